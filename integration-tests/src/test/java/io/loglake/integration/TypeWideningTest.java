package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TypeWideningTest {
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), count(DISTINCT user_id), sum(id), sum(amount), min(id), max(id) FROM %s",
          "SELECT kind, count(*), sum(level), sum(amount) FROM %s GROUP BY 1 ORDER BY 1",
          "SELECT user_id, sum(level) FROM %s GROUP BY 1 ORDER BY 1",
          "SELECT * FROM %s WHERE user_id IN (-7, 5, 4294967301) ORDER BY id",
          "SELECT * FROM %s WHERE id IN (-123000, 4294967296, 777000) ORDER BY id",
          "SELECT count(*) FROM %s WHERE kind IN (1, 4294967298) AND level <> 2 AND amount < -50",
          "SELECT sum(steps) FROM (SELECT window_funnel(INTERVAL '1' HOUR, event_time, kind = 1, level > 2) AS steps FROM %s GROUP BY user_id) AS users");

  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void answersLikeATableThatWasAlwaysWide() throws SQLException {
    String definition =
        "CREATE TABLE %s (id %2$s, user_id %2$s, kind %2$s, level %2$s, amount %3$s, event_time TIMESTAMP) WITH (source = 'none', bucket_by = 'user_id', partition_by = 'kind', time_column = 'event_time')";
    cluster.execute(definition.formatted("widened", "INTEGER", "DECIMAL(9, 2)"));
    cluster.execute(definition.formatted("wide", "BIGINT", "DECIMAL(18, 2)"));
    insertRows(-20_000, 20_000, 0);
    assertEqualAnswers();
    String snapshotId = cluster.queryRows("SELECT current_snapshot_id('widened')").getFirst();
    List<String> oldTotals = cluster.queryRows(QUERIES.getFirst().formatted("widened"));

    for (String column : List.of("id", "user_id", "kind", "level")) {
      cluster.execute(
          "SET TimeZone = 'Asia/Tokyo'; ALTER TABLE widened ALTER COLUMN "
              + column
              + " TYPE BIGINT");
    }
    cluster.execute("ALTER TABLE widened ALTER amount TYPE DECIMAL(18, 2)");
    assertEqualAnswers();
    for (int part = 0; part < 2; part++) {
      insertRows(2000 * part, 2000 * part + 1999, part % 2 == 0 ? 1L << 32 : 1);
    }
    assertEqualAnswers();
    // This rewrites the file with the narrow types.
    cluster.execute("DELETE FROM widened WHERE id = -5000");
    cluster.execute("DELETE FROM wide WHERE id = -5000");

    assertEqualAnswers();
    try (var connection = cluster.connect();
        var statement = connection.createStatement()) {
      statement.execute("SET snapshot_id = " + snapshotId);
      assertThat(
              TestCluster.readRows(statement.executeQuery(QUERIES.getFirst().formatted("widened"))))
          .isEqualTo(oldTotals);
    }
  }

  @Test
  void savesAWideValueProducedAfterEachChange() throws SQLException {
    cluster.execute(
        "CREATE TABLE streamed (id INTEGER, price DECIMAL(3, 2)) WITH (kafka_partitions = '1')");
    cluster.produce("streamed", List.of("{\"id\": 1, \"price\": 1}"));
    cluster.waitForRowCount("streamed", 1);

    cluster.execute("ALTER TABLE streamed ALTER COLUMN id TYPE BIGINT");
    cluster.produce("streamed", List.of("{\"id\": 4294967296}"));
    cluster.waitForRowCount("streamed", 2);
    for (int exponent = 1; exponent <= 2; exponent++) {
      cluster.execute(
          "ALTER TABLE streamed ALTER price TYPE DECIMAL(%d, 2)".formatted(3 + exponent));
      cluster.produce("streamed", List.of("{\"price\": 1e" + exponent + "}"));
      cluster.waitForRowCount("streamed", 2 + exponent);
    }

    assertThat(cluster.queryRows("SELECT sum(id), sum(price) FROM streamed"))
        .containsExactly("4294967297|111.00");
  }

  @Test
  void storesNullsAfterDropNotNull() throws SQLException {
    cluster.execute(
        """
        CREATE TABLE relaxed (id INTEGER NOT NULL, page TEXT NOT NULL, time TIMESTAMP NOT NULL,
          tags MAP<VARCHAR, VARCHAR> NOT NULL)
        WITH (kafka_partitions = '1', bucket_by = 'id', partition_by = 'page', time_column = 'time')
        """);
    String record = "{\"id\":%d,\"page\":\"a\",\"time\":\"2027-01-01\",\"tags\":{\"k\":\"v\"}}";
    cluster.produce(
        "relaxed", List.of(record.formatted(1), record.formatted(2), record.formatted(3)));
    cluster.waitForRowCount("relaxed", 3);
    String countQuery =
        "SELECT count(*), count(id), count(page), count(time), count(tags), count(tags['k']), sum(id) FROM relaxed";
    assertThat(cluster.queryRows(countQuery)).containsExactly("3|3|3|3|3|3|6");

    for (String column : List.of("id", "page", "time", "tags", "tags")) {
      cluster.execute("ALTER TABLE relaxed ALTER COLUMN " + column + " DROP NOT NULL");
    }
    cluster.produce("relaxed", List.of("{}"));
    cluster.waitForRowCount("relaxed", 4);
    // Each change alone must restart the writers.
    cluster.execute("ALTER TABLE relaxed ALTER id TYPE BIGINT");
    cluster.produce("relaxed", List.of("{\"id\":4294967296}"));
    cluster.waitForRowCount("relaxed", 5);
    cluster.execute("INSERT INTO relaxed (page) VALUES ('b')");

    assertThat(cluster.queryRows(countQuery)).containsExactly("6|4|4|3|3|3|4294967302");
    cluster.execute("DELETE FROM relaxed WHERE id = 2");
    assertThat(cluster.queryRows(countQuery)).containsExactly("5|3|3|2|2|2|4294967300");
    assertThat(
            cluster.queryRows(
                "SELECT DISTINCT is_nullable FROM information_schema.columns WHERE table_name = 'relaxed'"))
        .containsExactly("YES");
    Programs.runLogLake("verify", "--dir", cluster.getDirectory().toString(), "--table", "relaxed")
        .requireSuccess();
  }

  @Test
  void writesNoRowWithAnOutdatedDefinition() throws SQLException {
    cluster.execute(
        "CREATE TABLE pending (a INTEGER NOT NULL, b INTEGER NOT NULL, c INTEGER) WITH (source = 'none')");
    cluster.execute(
        """
        BEGIN; INSERT INTO pending VALUES (1, 1, 1);
        ALTER TABLE pending ALTER a DROP NOT NULL; ALTER TABLE pending ALTER a TYPE BIGINT;
        INSERT INTO pending VALUES (NULL, 2, 2), (4294967296, 3, 3); COMMIT
        """);
    for (String change : List.of("b DROP NOT NULL", "c TYPE BIGINT")) {
      try (var connection = cluster.connect();
          var statement = connection.createStatement()) {
        statement.execute("BEGIN; INSERT INTO pending VALUES (4, 4, 4)");
        cluster.execute("ALTER TABLE pending ALTER " + change);

        assertThatThrownBy(
                () -> statement.execute("INSERT INTO pending VALUES (5, NULL, 5); COMMIT"))
            .hasFieldOrPropertyWithValue("SQLState", "40001");
      }
    }

    assertThat(cluster.queryRows("SELECT count(*), count(a), sum(a), sum(b) FROM pending"))
        .containsExactly("3|2|4294967297|6");
  }

  @Test
  void keepsViewsAndPreparedStatementsRight() throws SQLException {
    cluster.execute(
        """
        CREATE TABLE prepared (id INTEGER NOT NULL, viewed INTEGER NOT NULL) WITH (source = 'none');
        INSERT INTO prepared VALUES (-1, 1); CREATE VIEW prepared_view AS SELECT viewed FROM prepared
        """);
    try (var connection = cluster.connect();
        var rows = connection.prepareStatement("SELECT id FROM prepared ORDER BY 1");
        var counts =
            connection.prepareStatement("SELECT count(viewed), sum(id + 1) FROM prepared")) {
      // The driver prepares a statement on the server from its fifth use.
      for (int round = 0; round < 7; round++) {
        assertThat(TestCluster.readRows(rows.executeQuery())).containsExactly("-1");
        assertThat(TestCluster.readRows(counts.executeQuery())).containsExactly("1|0");
      }

      cluster.execute("ALTER TABLE prepared ALTER id TYPE BIGINT");
      cluster.execute("ALTER TABLE prepared ALTER viewed DROP NOT NULL");
      cluster.execute("INSERT INTO prepared VALUES (4294967296, NULL)");

      assertThat(TestCluster.readRows(rows.executeQuery())).containsExactly("-1", "4294967296");
      assertThat(TestCluster.readRows(counts.executeQuery())).containsExactly("1|4294967297");
    }
    assertThat(cluster.queryRows("SELECT count(*), count(viewed) FROM prepared_view"))
        .containsExactly("2|1");
    assertThatThrownBy(() -> cluster.execute("ALTER TABLE prepared ALTER viewed TYPE BIGINT"))
        .hasMessageContaining("prepared_view");
  }

  @Test
  void refusesOtherChanges() throws SQLException {
    cluster.execute(
        "CREATE TABLE fixed_types (small INTEGER, large BIGINT, price DECIMAL(9, 2)) WITH (source = 'none')");
    for (String change :
        List.of(
            "large TYPE INTEGER",
            "small TYPE SMALLINT",
            "small TYPE TEXT",
            "small TYPE DECIMAL(18, 0)",
            "price TYPE DECIMAL(8, 2)",
            "price TYPE DECIMAL(12, 3)",
            "price TYPE DECIMAL(19, 2)",
            "price TYPE NUMERIC",
            "small TYPE BIGINT USING small + 1",
            "small SET NOT NULL",
            "_source_offset DROP NOT NULL",
            "_source_partition TYPE BIGINT")) {
      assertThatThrownBy(
              () -> cluster.execute("ALTER TABLE fixed_types ALTER COLUMN " + change), change)
          .hasFieldOrPropertyWithValue("SQLState", "0A000");
    }
  }

  private void insertRows(int first, int last, long base) throws SQLException {
    for (String table : List.of("widened", "wide")) {
      cluster.execute(
          """
          INSERT INTO %s SELECT n * 1000 + %2$d, n %% 300 + %2$d, n %% 7 + %2$d, nullif(n %% 11, 0) + %2$d,
            (n + %2$d) * 0.01, TIMESTAMP '2026-01-01 12:00' + n * INTERVAL '1 second'
          FROM generate_series(%3$d, %4$d) AS numbers (n)
          """
              .formatted(table, base, first, last));
    }
  }

  /** Repeats the queries, so that they also use cached columns and reused results. */
  private void assertEqualAnswers() throws SQLException {
    for (String query : QUERIES) {
      List<String> expected = cluster.queryRows(query.formatted("wide"));
      for (int round = 0; round < 3; round++) {
        assertThat(cluster.queryRows(query.formatted("widened")))
            .as(query)
            .isNotEmpty()
            .isEqualTo(expected);
      }
    }
  }
}
