package io.loglake.integration.transactions;

import static io.loglake.integration.transactions.RowChangeComparisonTest.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.integration.TestCluster;
import io.loglake.integration.postgres.PostgresComparison;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Compares the forms, errors and privileges of ON CONFLICT with PostgreSQL. */
final class ConflictClauseTest {
  @Test
  void matchesEachFormAndError() throws SQLException {
    try (PostgresComparison session = PostgresComparison.open()) {
      session.assertSameResults(
          "CREATE TABLE stock (shop TEXT, \"Item\" INTEGER, price DECIMAL(6, 2) NOT NULL, tags TEXT[], seen TIMESTAMP(3), doc JSONB, PRIMARY KEY (shop, \"Item\"))",
          "CREATE TABLE stock_log (conflict BOOLEAN, id INTEGER)",
          "CREATE TABLE excluded (at TIMESTAMP(3), id UUID, n NUMERIC, CONSTRAINT by_time PRIMARY KEY (at, id, n))");
      assertSameChanges(
          session,
          "TABLE stock",
          """
          INSERT INTO stock VALUES ('a', 1, 1), ('a', 2, 2), ('a', 1, 3) ON CONFLICT DO NOTHING
          INSERT INTO stock VALUES ('a', 2, 4), ('b', 2, 5) ON CONFLICT ("Item", shop, shop) DO NOTHING
          INSERT INTO stock VALUES ('a', 2, NULL) ON CONFLICT DO NOTHING
          INSERT INTO stock VALUES (NULL, 2, 1) ON CONFLICT DO NOTHING
          INSERT INTO stock VALUES ('a', 1.6, 1) ON CONFLICT ON CONSTRAINT stock_pkey DO UPDATE SET price = stock.price + excluded.price
          INSERT INTO stock VALUES ('c', 1, 1.005, '{x}', '2027-01-01 10:00:00.0006', '{"b": 1, "a": 2}') ON CONFLICT (shop, "Item") DO UPDATE SET price = 0
          INSERT INTO public.stock AS s (price, "Item", shop, tags) VALUES (7, 1, 'c', '{y}') ON CONFLICT (shop, "Item") DO UPDATE SET tags = s.tags || excluded.tags, (seen, doc) = (excluded.seen, DEFAULT)
          INSERT INTO public.stock VALUES ('c', 1, 8) ON CONFLICT (shop, "Item") WHERE price > 0 DO UPDATE SET price = public.stock.price * 2
          INSERT INTO stock VALUES ('a', 1, 1), ('a', 1, 2) ON CONFLICT (shop, "Item") DO UPDATE SET price = excluded.price
          INSERT INTO stock VALUES ('d', 1, 1), ('d', 1, 2) ON CONFLICT (shop, "Item") DO UPDATE SET price = 0 WHERE false
          INSERT INTO stock VALUES ('a', 1, 0), ('a', 1, 9) ON CONFLICT (shop, "Item") DO UPDATE SET price = excluded.price WHERE excluded.price > stock.price
          INSERT INTO stock VALUES ('a', 1, 20), ('a', 1, 0) ON CONFLICT (shop, "Item") DO UPDATE SET price = excluded.price WHERE excluded.price > stock.price
          INSERT INTO stock VALUES ('a', 1, 0), ('e', 1, 0) ON CONFLICT (shop, "Item") DO UPDATE SET price = 1 / excluded.price WHERE excluded.price > 0
          INSERT INTO stock VALUES ('a', 1, 0) ON CONFLICT (shop, "Item") DO UPDATE SET "Item" = 2
          INSERT INTO stock VALUES ('a', 1, 0) ON CONFLICT (shop, "Item") DO UPDATE SET "Item" = 3
          INSERT INTO stock VALUES ('a', 2, 0) ON CONFLICT (shop, "Item") DO UPDATE SET price = NULL
          INSERT INTO stock VALUES ('a', 2, 0) ON CONFLICT (shop, "Item") DO UPDATE SET price = (SELECT max(price) FROM stock o WHERE o.shop = excluded.shop)
          INSERT INTO stock WITH o AS (TABLE stock) SELECT * FROM o ORDER BY 1, 2 LIMIT 2 ON CONFLICT (shop, "Item") DO UPDATE SET price = excluded.price + 1
          INSERT INTO stock SELECT 'f', a.id, 1 FROM stock_log a JOIN (SELECT 1) b ON conflict ON CONFLICT DO NOTHING
          INSERT INTO stock VALUES ('a', 2, 0) ON CONFLICT (shop, "Item") DO UPDATE SET price = price
          INSERT INTO stock AS s VALUES ('a', 2, 0) ON CONFLICT (shop, "Item") DO UPDATE SET price = stock.price
          INSERT INTO stock VALUES ('a', 2, 0) ON CONFLICT (shop, "Item") DO UPDATE SET missing = 1
          INSERT INTO stock VALUES ('a', 2, 0) ON CONFLICT (shop, "Item") DO UPDATE SET price = excluded.missing
          INSERT INTO stock VALUES ('a', 2, 0) ON CONFLICT (shop, "Item") DO UPDATE SET price = count(*)
          INSERT INTO stock VALUES ('a', 2, 0) ON CONFLICT (shop) DO NOTHING
          INSERT INTO stock VALUES ('a', 2, 0) ON CONFLICT (missing) DO NOTHING
          INSERT INTO stock VALUES ('a', 2, 0) ON CONFLICT ON CONSTRAINT missing DO NOTHING
          INSERT INTO stock VALUES ('a', 2, 0) ON CONFLICT DO UPDATE SET price = 1
          INSERT INTO stock VALUES ('a', 2, 0) ON CONFLICT DO NOTHING WHERE true
          INSERT INTO stock VALUES ('a', 2, 0) ON CONFLICT
          INSERT INTO stock VALUES ('a', 2, ON CONFLICT DO NOTHING
          INSERT INTO stock_log VALUES (true, 1), (true, 1) ON CONFLICT DO NOTHING
          INSERT INTO stock_log VALUES (true, 1) ON CONFLICT (id) DO NOTHING
          INSERT INTO excluded VALUES ('2027-01-01 10:00:00.0006', 'A0EEBC999C0B4EF8BB6D6BB9BD380A11', 1.0) ON CONFLICT ON CONSTRAINT by_time DO NOTHING
          INSERT INTO excluded VALUES ('2027-01-01 10:00:00.001', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 1.00) ON CONFLICT DO NOTHING
          BEGIN; TRUNCATE stock; ALTER TABLE stock ADD COLUMN n INTEGER; INSERT INTO stock VALUES ('a', 1, 1)
          INSERT INTO stock VALUES ('a', 1, 2), ('a', 2, 2) ON CONFLICT (shop, "Item") DO UPDATE SET n = 1
          INSERT INTO stock VALUES ('a', 1, 2), ('a', 2, 2) ON CONFLICT (shop, "Item") DO UPDATE SET n = stock.n + 1
          COMMIT""");
    }
  }

  @Test
  void enforcesAKeyThatCannotBeABucketKey() throws SQLException {
    try (PostgresComparison session = PostgresComparison.open()) {
      assertSameChanges(
          session,
          "TABLE daily_totals",
          """
          CREATE TABLE daily_totals (day DATE PRIMARY KEY, total BIGINT)
          INSERT INTO daily_totals VALUES ('2027-01-01', 1)
          INSERT INTO daily_totals VALUES ('2027-01-01', 2)
          INSERT INTO daily_totals VALUES ('2027-01-02', 3), ('2027-01-01', 4) ON CONFLICT (day) DO UPDATE SET total = excluded.total""");
    }
  }

  @Test
  void mergesMoreRowsThanAStatementKeepsInMemory() throws SQLException {
    try (PostgresComparison session = PostgresComparison.open()) {
      assertSameChanges(
          session,
          "SELECT count(*), sum(id * n), count(DISTINCT note), max(note) FROM bulk_keys",
          """
          CREATE TABLE bulk_keys (id BIGINT PRIMARY KEY, n BIGINT, note TEXT)
          INSERT INTO bulk_keys SELECT n % 40000, n, md5(n::text) FROM generate_series(1, 60000) n ORDER BY n DESC ON CONFLICT DO NOTHING
          INSERT INTO bulk_keys SELECT n, 1, md5(n::text) FROM generate_series(20000, 80000) n ON CONFLICT (id) DO UPDATE SET n = bulk_keys.n + 1, note = excluded.note""");
    }
  }

  @Test
  void needsThePrivilegesThatPostgresNeeds() throws SQLException {
    try (PostgresComparison admin = PostgresComparison.open();
        PostgresComparison clerk = admin.createUser("conflict_clerk")) {
      admin.assertSameResults(
          "CREATE TABLE wages (id INTEGER PRIMARY KEY, wage INTEGER)",
          "INSERT INTO wages VALUES (1, 100)");
      for (String privilege : List.of("INSERT", "UPDATE", "SELECT (id)", "SELECT (wage)")) {
        admin.assertSameResults("GRANT %s ON wages TO conflict_clerk".formatted(privilege));
        assertSameChanges(
            clerk,
            "TABLE wages",
            """
            INSERT INTO wages VALUES (1, 1), (2, 2) ON CONFLICT DO NOTHING
            INSERT INTO wages VALUES (1, 1) ON CONFLICT (id) DO NOTHING
            INSERT INTO wages VALUES (1, 1) ON CONFLICT ON CONSTRAINT wages_pkey DO NOTHING
            INSERT INTO wages VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET wage = 5
            INSERT INTO wages VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET wage = excluded.wage
            INSERT INTO wages VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET wage = 6 WHERE wages.wage > 0""");
      }
      admin.assertSameResults("DROP TABLE wages");
    }
  }

  @Test
  void losesNoIncrementOfConcurrentSessions() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    cluster.execute("CREATE TABLE visit_counts (page TEXT PRIMARY KEY, total BIGINT)");
    Callable<Void> session =
        () -> {
          try (Connection connection = cluster.connect();
              PreparedStatement upsert =
                  connection.prepareStatement(
                      "INSERT INTO visit_counts AS c VALUES (?, 1) ON CONFLICT (page) DO UPDATE SET total = c.total + ?")) {
            for (int count = 0; count < 6; count++) {
              upsert.setString(1, "page" + count % 3);
              upsert.setLong(2, 1);
              assertThat(upsert.executeUpdate()).isEqualTo(1);
            }
          }
          return null;
        };

    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> result : executor.invokeAll(Collections.nCopies(4, session))) {
        result.get();
      }
    }

    assertThat(cluster.queryRows("TABLE visit_counts"))
        .containsExactlyInAnyOrder("page0|8", "page1|8", "page2|8");
  }

  /** Compares the result of each line of {@code script}, and that of {@code query} after it. */
  private static void assertSameChanges(PostgresComparison session, String query, String script) {
    List<String> differences = new ArrayList<>();
    for (String sql : script.lines().toList()) {
      for (String step : List.of(sql, query)) {
        String actual = executeSql(session.logLake(), step);
        String expected = executeSql(session.postgres(), step);
        if (!actual.equals(expected)) {
          differences.add("%s%n  actual=%s%n  expected=%s".formatted(sql, actual, expected));
        }
      }
    }
    assertThat(differences).isEmpty();
  }
}
