package io.loglake.integration.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.loglake.integration.TestCluster;
import io.loglake.integration.postgres.PostgresComparison;
import io.loglake.server.local.SqlConnections;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares UPDATE, DELETE, MERGE and ON CONFLICT with PostgreSQL, alone and beside other sessions.
 */
final class RowChangeComparisonTest {
  private static final String LOCK_TIMEOUT = "ERROR 55P03";
  private static final String CONFLICT = "ERROR 40001";
  private static final List<String> TABLE_OPTIONS =
      List.of(
          "",
          " WITH (source = 'none', bucket_by = 'id', time_column = 'seen', partition_by = 'label')",
          " WITH (source = 'none', bucket_by = 'label')");
  private static final List<String> KEYED_TABLE_OPTIONS =
      List.of(
          "",
          " WITH (source = 'none', time_column = 'seen', partition_by = 'label', sequence_column = 'k')",
          " WITH (source = 'none', merge_engine = 'first_row')");

  private final List<String> history = new ArrayList<>();
  private final Multiset<String> outcomes = HashMultiset.create();

  static Stream<Arguments> listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("loglake.seedCount", 1))
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
  }

  @Test
  void matchesEachFormAndError() throws SQLException {
    String script =
        """
        CREATE TABLE plans (id BIGINT NOT NULL, tier TEXT, price DECIMAL(6, 2), "default" INTEGER, within SMALLINT)
        CREATE TABLE moves (id INTEGER, tier TEXT)
        CREATE VIEW paid AS SELECT * FROM plans WHERE price > 0
        INSERT INTO plans VALUES (1, 'free', 0, 5), (2, 'gold', 9.99, 6), (3, NULL, NULL, 7)
        INSERT INTO moves VALUES (1, 'gold'), (1, 'gold'), (4, 'free'), (NULL, 'none')
        UPDATE plans SET price = price * 1.075
        UPDATE ONLY public.plans SET id = "default", "default" = id
        UPDATE plans SET id = plans."default", within = within, tier = upper(public.plans.tier)
        UPDATE plans SET tier = price IS DISTINCT FROM 0, "default" = DEFAULT WHERE id = 3
        UPDATE plans SET tier = extract(year FROM DATE '2027-01-01'), price = (ARRAY[1, 2])[2] WHERE id = 3
        UPDATE plans SET (tier, price) = ROW('row', 1) WHERE id = 3
        UPDATE plans SET (tier, price) = (SELECT tier, id FROM moves WHERE id = 4) WHERE id = 3
        UPDATE plans SET (tier, price) = (SELECT tier, id FROM moves WHERE id = plans.id) WHERE id = 3
        UPDATE plans SET (tier, price) = (SELECT tier, id FROM moves)
        UPDATE plans SET (tier, price) = (SELECT tier FROM moves)
        UPDATE plans SET (tier, price) = ('a', 1, 2)
        UPDATE plans SET (tier, price) = 1
        UPDATE plans SET tier = moves.tier FROM moves WHERE moves.id = plans.id
        UPDATE plans p SET price = v.price FROM moves m, paid v WHERE m.id = p.id AND v.id = p.id + 1
        UPDATE plans p SET price = n FROM moves m LEFT JOIN generate_series(3, 4) n ON n = m.id WHERE m.id = p.id + 1
        UPDATE plans SET price = 1 / (id - 1) FROM moves WHERE moves.id = plans.id + 1
        UPDATE plans SET price = 1 / (plans.id - 1) FROM moves WHERE moves.id = plans.id + 1
        UPDATE plans SET price = 1 / (id - 1)
        UPDATE plans SET price = 10000
        UPDATE plans SET id = NULL WHERE id = 2
        UPDATE plans SET id = NULL WHERE id = 20
        UPDATE plans SET id = 'x'
        UPDATE plans SET id = tier
        UPDATE plans SET id = 1, id = 2
        UPDATE plans SET missing = 1
        UPDATE plans SET plans.id = 1
        UPDATE plans p SET id = plans.id
        UPDATE plans SET id = count(*)
        UPDATE plans SET id = generate_series(1, 2)
        UPDATE plans SET id = 1 WHERE id
        UPDATE plans SET id = 1 ORDER BY id
        UPDATE plans SET id = 1 WHERE id = 1 LIMIT 1
        UPDATE plans SET id = 1 x
        UPDATE plans SET id = , tier = 'a'
        UPDATE plans SET id = 1 + WHERE true
        UPDATE plans SET id = (1
        UPDATE plans SET id = 1)
        UPDATE plans SET id = SELECT 1
        UPDATE plans SET
        UPDATE plans SET id = 1 FROM
        UPDATE plans SET id = 1 FROM (SELECT plans.id) s
        UPDATE plans SET id = 1 FROM LATERAL (SELECT plans.id) s
        UPDATE missing SET id = 1
        BEGIN; CREATE TEMP TABLE batch AS TABLE moves; ALTER TABLE batch ADD COLUMN n INTEGER; UPDATE batch SET n = id + 1; UPDATE plans SET price = n FROM batch WHERE n = plans.id; COMMIT
        WITH plans AS (SELECT 2 AS id), b (id) AS (TABLE plans) UPDATE plans SET price = 2 WHERE id IN (TABLE b)
        WITH n (id) AS (SELECT generate_series(7, 9)) MERGE INTO plans USING n ON n.id = plans.id WHEN NOT MATCHED THEN INSERT VALUES (id)
        WITH old AS (SELECT 7 AS id) DELETE FROM plans USING old WHERE old.id = plans.id
        MERGE INTO plans p USING moves m ON m.id = p.id WHEN MATCHED THEN UPDATE SET tier = m.tier
        MERGE INTO plans p USING moves m ON m.id = p.id WHEN MATCHED THEN DELETE
        MERGE INTO plans p USING moves m ON m.id = p.id WHEN MATCHED THEN DO NOTHING WHEN NOT MATCHED THEN DO NOTHING
        MERGE INTO plans p USING moves m ON m.id = p.id WHEN NOT MATCHED THEN INSERT (id, tier) VALUES (id, tier)
        MERGE INTO plans p USING moves m ON m.id = p.id WHEN NOT MATCHED AND id > 0 THEN INSERT (tier, id, price) OVERRIDING SYSTEM VALUE VALUES (tier, id, DEFAULT)
        MERGE INTO plans p USING moves m ON m.id = p.id WHEN NOT MATCHED THEN INSERT (id) VALUES (p.id)
        MERGE INTO plans p USING moves m ON m.id = p.id WHEN NOT MATCHED THEN INSERT (id, id) VALUES (1, 1)
        MERGE INTO plans p USING moves m ON m.id = p.id WHEN NOT MATCHED THEN INSERT (id) VALUES (1, 2)
        MERGE INTO plans p USING moves m ON m.id = p.id WHEN NOT MATCHED THEN INSERT VALUES (1), (2)
        MERGE INTO plans p USING moves m ON m.id = p.id WHEN NOT MATCHED THEN DELETE
        MERGE INTO plans p USING moves m ON m.id = p.id WHEN MATCHED THEN DELETE WHEN MATCHED AND true THEN DELETE
        MERGE INTO plans p USING moves m ON id = 1 WHEN MATCHED THEN DELETE
        MERGE INTO plans p USING moves m, paid ON true WHEN MATCHED THEN DELETE
        MERGE INTO plans p USING moves m ON m.id = p.id
        MERGE INTO moves m USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
        MERGE INTO moves m USING plans a JOIN plans b ON a.id = b.id + 1 ON m.id = a.id WHEN MATCHED AND 1 / (a.id - 2) = 0 THEN UPDATE SET tier = b.tier WHEN NOT MATCHED THEN INSERT VALUES (a.id * 10)
        MERGE INTO plans p USING (SELECT 8 AS low) s ON p.id >= low WHEN MATCHED AND p.id = 8 THEN UPDATE SET price = 1 / (9 - p.id) WHEN MATCHED THEN DELETE
        MERGE INTO plans p USING (VALUES (1), (50)) s (id) ON p.id = s.id AND p.id IN (SELECT id FROM moves) WHEN MATCHED THEN UPDATE SET price = 3 WHEN NOT MATCHED THEN INSERT VALUES (s.id, (SELECT max(tier) FROM moves WHERE id < s.id))
        BEGIN READ ONLY
        UPDATE plans SET price = 0
        ROLLBACK""";
    List<String> differences = new ArrayList<>();
    try (PostgresComparison session = PostgresComparison.open()) {
      for (String sql : script.lines().toList()) {
        boolean readsTables = !sql.startsWith("CREATE") && !script.endsWith(sql + "\nROLLBACK");
        for (String step :
            readsTables ? List.of(sql, "TABLE plans", "TABLE moves") : List.of(sql)) {
          String actual = executeSql(session.logLake(), step);
          String expected = executeSql(session.postgres(), step);
          if (!actual.equals(expected)) {
            differences.add("%s%n  actual=%s%n  expected=%s".formatted(step, actual, expected));
          }
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesASequentialHistory(long seed, boolean hasKeys) throws SQLException {
    Random random = new Random(seed);
    try (PostgresComparison session = PostgresComparison.open()) {
      RowChangeGenerator generator =
          createTables(session, "sequential_" + seed + hasKeys, random, hasKeys);
      for (int round = 0; round < 60; round++) {
        if (random.nextBoolean()) {
          compareStatement(session, generator.generateStatement());
        } else {
          compareStatement(session, "BEGIN");
          for (int count = 1 + random.nextInt(5); count > 0; count--) {
            compareStatement(session, "SAVEPOINT step");
            if (compareStatement(session, generator.generateStatement()).startsWith("ERROR")
                || random.nextInt(8) == 0) {
              compareStatement(session, "ROLLBACK TO step");
            }
            compareTables(session, generator);
          }
          compareStatement(session, random.nextInt(6) == 0 ? "ROLLBACK" : "COMMIT");
        }
        compareTables(session, generator);
      }
    }
    assertThat(List.of("UPDATE", "MERGE", "DELETE"))
        .allSatisfy(name -> assertThat(outcomes.count(name)).as("%s", outcomes).isGreaterThan(5));
  }

  /**
   * Two transactions at READ COMMITTED conflict exactly where PostgreSQL makes one wait for a row
   * lock of the other.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void conflictsWherePostgresWaits(long seed, boolean hasKeys) throws SQLException {
    Random random = new Random(seed);
    try (PostgresComparison first = PostgresComparison.open();
        PostgresComparison second = PostgresComparison.open()) {
      RowChangeGenerator generator =
          createTables(first, "concurrent_" + seed + hasKeys, random, hasKeys);
      List.of(first, second)
          .forEach(session -> executeSql(session.postgres(), "SET lock_timeout = 50"));
      for (int round = 0; round < 40; round++) {
        interleaveTransactions(first, second, generator);
        compareTables(first, generator);
      }
    }
    assertThat(List.of("conflict", "concurrent commit"))
        .allSatisfy(name -> assertThat(outcomes.count(name)).as("%s", outcomes).isGreaterThan(3));
  }

  private void interleaveTransactions(
      PostgresComparison first, PostgresComparison second, RowChangeGenerator generator) {
    compareStatement(first, "BEGIN");
    compareStatement(second, "BEGIN");
    for (int count = 2 + generator.random().nextInt(4); count > 0; count--) {
      boolean isFirst = generator.random().nextBoolean();
      PostgresComparison session = isFirst ? first : second;
      String sql = generateLockingStatement(generator);
      compareStatement(session, "SAVEPOINT step");
      history.add((isFirst ? "first: " : "second: ") + sql);
      String expected = executeSql(session.postgres(), sql);
      String actual = executeSql(session.logLake(), sql);
      if (!expected.equals(LOCK_TIMEOUT)) {
        assertThat(actual).as(this::formatHistory).isEqualTo(expected);
      } else if (sql.endsWith("DO NOTHING") && sql.startsWith("INSERT")) {
        // PostgreSQL also waits for a row that it skips.
        compareStatement(session, "ROLLBACK TO step");
      } else if (!actual.startsWith("ERROR")) {
        executeSql(session.postgres(), "ROLLBACK");
        compareStatement(isFirst ? second : first, "COMMIT");
        assertThat(executeSql(session.logLake(), "COMMIT"))
            .as(this::formatHistory)
            .isEqualTo(CONFLICT);
        outcomes.add("conflict");
        return;
      }
      if (actual.startsWith("ERROR")) {
        compareStatement(session, "ROLLBACK TO step");
      }
    }
    compareStatement(first, "COMMIT");
    compareStatement(second, generator.generateInsert(generator.tableNames().getFirst()));
    compareTables(second, generator);
    compareStatement(second, "COMMIT");
    outcomes.add("concurrent commit");
  }

  /** PostgreSQL locks the rows that the condition of DO UPDATE leaves unchanged. */
  private static String generateLockingStatement(RowChangeGenerator generator) {
    return Stream.generate(generator::generateStatement)
        .filter(sql -> !sql.matches(".* DO UPDATE .* WHERE .*"))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void losesNoAutocommitUpdateBesideIngest() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    cluster.execute(
        "CREATE TABLE counters (id BIGINT, total BIGINT) WITH (bucket_by = 'id', kafka_partitions = '2')");
    cluster.produce("counters", List.of("{\"id\": 0, \"total\": 0}"));
    cluster.waitForRowCount("counters", 1);
    List<String> statements =
        List.of(
            "UPDATE counters SET total = total + 1 WHERE id = 0",
            "MERGE INTO counters c USING (SELECT 0 AS id) s ON c.id = s.id WHEN MATCHED THEN UPDATE SET total = total + 1");
    List<Callable<Void>> sessions = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      String sql = statements.get(index % statements.size());
      sessions.add(
          () -> {
            try (Connection connection = cluster.connect()) {
              for (int count = 0; count < 8; count++) {
                assertThat(executeSql(connection, sql)).isEqualTo("1");
                cluster.produce(
                    "counters",
                    IntStream.rangeClosed(1, 10).mapToObj("{\"id\": %d}"::formatted).toList());
              }
            }
            return null;
          });
    }

    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> result : executor.invokeAll(sessions)) {
        result.get();
      }
    }

    cluster.waitForRowCount("counters", 321);
    assertThat(cluster.queryRows("SELECT total FROM counters WHERE id = 0")).containsExactly("32");
  }

  @Test
  void changesMoreRowsThanAStatementKeepsInMemory() throws SQLException {
    try (PostgresComparison session = PostgresComparison.open()) {
      String checksum = "SELECT count(*), sum(id), count(DISTINCT note), max(note) FROM bulk";
      for (String sql :
          List.of(
              "CREATE TABLE bulk AS SELECT n::bigint AS id, md5(n::text) AS note FROM generate_series(1, 100000) n",
              "BEGIN",
              "UPDATE bulk SET id = id + 1, note = upper(note) WHERE id % 10 > 0",
              "UPDATE bulk b SET note = b.note || 'x' FROM bulk o WHERE o.id / 3 = b.id",
              "MERGE INTO bulk USING generate_series(50001, 150000) n ON id = n WHEN MATCHED AND n % 2 = 0 THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n, 'new')",
              checksum,
              "COMMIT",
              checksum)) {
        assertThat(compareStatement(session, sql)).doesNotStartWith("ERROR");
      }
    }
  }

  @Test
  void keepsTheArrivalTimeAndTheMapOfAnUpdatedRow() throws SQLException {
    TestCluster cluster = TestCluster.getShared();
    cluster.execute(
        "CREATE TABLE clicks (id BIGINT, tags MAP<VARCHAR, VARCHAR>) WITH (retention = '1d')");
    cluster.produce("clicks", List.of("{\"id\": 1, \"tags\": {\"a\": \"b\"}}", "{\"id\": 2}"));
    cluster.waitForRowCount("clicks", 2);
    String arrivalTimes = "SELECT _arrival_time FROM clicks WHERE id < 3 ORDER BY id";
    List<String> expectedTimes = cluster.queryRows(arrivalTimes);

    cluster.execute(
        """
        MERGE INTO clicks USING generate_series(1, 3) n ON id = n
        WHEN MATCHED AND n = 1 THEN UPDATE SET id = 0
        WHEN MATCHED THEN UPDATE SET tags = '{"a": "c"}'
        WHEN NOT MATCHED THEN INSERT VALUES (n)""");

    assertThat(cluster.queryRows("SELECT id, tags['a'] FROM clicks ORDER BY id"))
        .containsExactly("0|b", "2|c", "3|null");
    assertThat(cluster.queryRows(arrivalTimes)).isEqualTo(expectedTimes);
  }

  @Test
  void showsNothingOfHiddenRowsAndChecksTheGrantAtTheCommit() throws SQLException {
    TestCluster cluster = TestCluster.getShared();
    cluster.execute(
        """
        CREATE TABLE notes (id, note) AS VALUES (1, 'secret'), (2, '2');
        CREATE VIEW open_notes AS SELECT * FROM notes WHERE id = 2;
        CREATE TABLE scores (id, score) AS VALUES (1, 0), (2, 0);
        CREATE USER editor PASSWORD 'password';
        GRANT SELECT ON open_notes TO editor;
        GRANT ALL ON scores TO editor""");

    try (Connection editor =
        SqlConnections.connect(
            cluster.getSqlUrl().replaceFirst("//[^@]+@", "//editor:password@"))) {
      executeSql(editor, "BEGIN");
      assertThat(
              List.of(
                  "UPDATE scores s SET score = note::int FROM open_notes WHERE note::int = s.id",
                  "MERGE INTO scores s USING open_notes ON note::int = s.id WHEN MATCHED THEN UPDATE SET score = 1 WHEN NOT MATCHED AND note::int > 0 THEN INSERT VALUES (3)",
                  "DELETE FROM scores s USING open_notes WHERE note::int = s.id"))
          .allSatisfy(sql -> assertThat(executeSql(editor, sql)).isEqualTo("1"));
      cluster.execute("REVOKE UPDATE ON scores FROM editor");

      assertThat(executeSql(editor, "COMMIT")).isEqualTo("ERROR 42501");
    }
  }

  private RowChangeGenerator createTables(
      PostgresComparison session, String prefix, Random random, boolean hasKeys) {
    var generator =
        new RowChangeGenerator(
            random, List.of(prefix + "_a", prefix + "_b", prefix + "_c"), hasKeys);
    for (int index = 0; index < TABLE_OPTIONS.size(); index++) {
      String name = generator.tableNames().get(index);
      String definition =
          "CREATE TABLE %s %s"
              .formatted(
                  name,
                  RowChangeGenerator.COLUMNS.replace(
                      "NOT NULL", hasKeys ? "PRIMARY KEY" : "NOT NULL"));
      String options = (hasKeys ? KEYED_TABLE_OPTIONS : TABLE_OPTIONS).get(index);
      assertThat(executeSql(session.logLake(), definition + options))
          .isEqualTo(executeSql(session.postgres(), definition));
      compareStatement(session, generator.generateInsert(name));
      compareStatement(session, generator.generateInsert(name));
    }
    return generator;
  }

  private void compareTables(PostgresComparison session, RowChangeGenerator generator) {
    for (String name : generator.tableNames()) {
      assertThat(executeSql(session.logLake(), "TABLE " + name))
          .as(this::formatHistory)
          .isEqualTo(executeSql(session.postgres(), "TABLE " + name));
    }
  }

  private String compareStatement(PostgresComparison session, String sql) {
    history.add(sql);
    String expected = executeSql(session.postgres(), sql);
    assertThat(executeSql(session.logLake(), sql)).as(this::formatHistory).isEqualTo(expected);
    if (expected.matches("[1-9]\\d*")) {
      outcomes.add(sql.substring(0, sql.indexOf(' ')));
    }
    return expected;
  }

  private String formatHistory() {
    return String.join("\n", history.subList(Math.max(0, history.size() - 12), history.size()));
  }

  /** Returns the sorted rows of a query, the update count, or the SQLSTATE. */
  static String executeSql(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return statement.execute(sql)
          ? TestCluster.readRows(statement.getResultSet()).stream().sorted().toList().toString()
          : Integer.toString(statement.getUpdateCount());
    } catch (SQLException failure) {
      return "ERROR " + failure.getSQLState();
    }
  }
}
