package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Compacted files keep their indexes and values when columns are widened or lose NOT NULL. */
class WidenedFilesTest {
  private static final List<String> TABLES = List.of("widened", "wide");
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), count(id), count(DISTINCT user_id), count(time), sum(id), sum(amount) FROM %s",
          "SELECT kind, count(*), count(amount), sum(amount), count(DISTINCT user_id) FROM %s GROUP BY 1 ORDER BY 1",
          "SELECT * FROM %s WHERE user_id IN (-7, 5, 4294967301) ORDER BY 1, 2, 3, 4, 5",
          "SELECT count(*), sum(amount) FROM %s WHERE id IN (-12300, 4294979596)",
          "SELECT count(*), sum(id) FROM %s WHERE kind IN (77, 4294967373)",
          "SELECT count(*) FROM %s WHERE kind IS NULL OR user_id IS NULL",
          "SELECT sum(steps) FROM (SELECT window_funnel(INTERVAL '3' HOUR, time, kind = 1, amount > 100) AS steps FROM %s GROUP BY user_id) AS users");

  @AutoClose
  private final TestCluster cluster =
      TestCluster.start(
          TestCluster.SMALL
              .withSetting("compaction.level0_delay", "1s")
              .withSetting("compaction.level1_delay", "3s"));

  @Test
  void answersLikeAWideTableBeforeAndAfterAMergeOfBothWidths() throws SQLException {
    String definition =
        "CREATE TABLE %s (id %2$s, user_id %2$s, kind %2$s, amount %3$s, time %4$s) WITH (source = 'none', bucket_by = 'user_id', partition_by = 'kind', time_column = 'time')";
    cluster.execute(
        definition.formatted(
            "widened", "INTEGER NOT NULL", "DECIMAL(9, 2) NOT NULL", "TIMESTAMP NOT NULL"));
    cluster.execute(definition.formatted("wide", "BIGINT", "DECIMAL(18, 2)", "TIMESTAMP"));
    insertRows(-50_000, 50_000, 0);
    waitForLevel2();
    assertEqualAnswers();

    for (String change :
        List.of(
            "id TYPE BIGINT",
            "user_id TYPE BIGINT",
            "kind TYPE BIGINT",
            "amount TYPE DECIMAL(18, 2)")) {
      cluster.execute("ALTER TABLE widened ALTER " + change);
    }
    for (String column : List.of("id", "user_id", "kind", "amount", "time")) {
      cluster.execute("ALTER TABLE widened ALTER " + column + " DROP NOT NULL");
    }
    assertEqualAnswers();
    insertRows(0, 50_000, 1L << 32);
    for (String table : TABLES) {
      cluster.execute(
          "INSERT INTO %s (id, time) VALUES (NULL, TIMESTAMP '2026-01-01'), (1, NULL)"
              .formatted(table));
    }
    assertEqualAnswers();
    waitForLevel2();

    assertEqualAnswers();
    Programs.runLogLake("verify", "--dir", cluster.getDirectory().toString(), "--table", "widened")
        .requireSuccess();
  }

  private void insertRows(int first, int last, long base) throws SQLException {
    for (String table : TABLES) {
      cluster.execute(
          """
          INSERT INTO %s SELECT n * 100 + %2$d, n %% 3000 + %2$d * (n %% 2),
            CASE WHEN n %% 997 = 0 THEN 77 + %2$d ELSE n %% 5 END, (n + %2$d) * 0.01,
            TIMESTAMP '2026-01-01' + abs(n) * INTERVAL '1 second'
          FROM generate_series(%3$d, %4$d) AS numbers (n)
          """
              .formatted(table, base, first, last));
    }
  }

  /** The table is small enough to be merged into one file. */
  private void waitForLevel2() {
    String query = "SELECT compaction_level FROM system.files WHERE table_name = 'widened'";
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() -> assertThat(cluster.queryRows(query)).containsExactly("2"));
  }

  /** Repeats the queries, so that they also use cached columns and indexes. */
  private void assertEqualAnswers() throws SQLException {
    for (String query : QUERIES) {
      List<String> expected = cluster.queryRows(query.formatted("wide"));
      for (int round = 0; round < 3; round++) {
        assertThat(cluster.queryRows(query.formatted("widened"))).as(query).isEqualTo(expected);
      }
    }
  }
}
