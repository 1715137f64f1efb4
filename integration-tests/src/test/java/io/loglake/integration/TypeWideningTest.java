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
