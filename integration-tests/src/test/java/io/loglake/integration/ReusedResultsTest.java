package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.server.local.SqlConnections;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares queries that reuse partial results with ones that a volatile condition keeps from it.
 */
class ReusedResultsTest {
  private static final List<String> TIME_ZONES = List.of("UTC", "America/New_York", "Asia/Kolkata");
  private static final List<String> QUERIES =
      List.of(
          "SELECT date_trunc('day', at), count(*), count(DISTINCT user_id), sum(amount) FROM %s GROUP BY 1 ORDER BY 1",
          "SELECT at::date, extract(hour FROM at), avg(amount), max(to_char(at, 'HH24:MI')) FROM %s GROUP BY 1, 2 ORDER BY 1, 2",
          "SELECT amount, count(DISTINCT user_id) FROM %s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
          "SELECT count(DISTINCT kind), count(DISTINCT amount), percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM %s",
          "SELECT depth, count(*) FROM (SELECT window_funnel(INTERVAL '2' DAY, at, kind = 0, kind = 1, kind = 2) AS depth FROM %s GROUP BY user_id) AS users GROUP BY 1 ORDER BY 1");

  private final Random random = new Random(1);

  @Test
  void answersEquallyAfterChangesOfRowsSchemaTimeZoneAndGrants() throws SQLException {
    try (TestCluster cluster =
            TestCluster.start(
                TestCluster.SMALL
                    .withSetting("scan.result_reuse", "always")
                    .withSetting("cache.segment_rows", "300")
                    .withSetting("compaction.level0_delay", "5s"));
        Connection admin = cluster.connect()) {
      cluster.execute(
          "CREATE TABLE events (user_id BIGINT, at TIMESTAMPTZ(3), kind INTEGER, amount INTEGER, other INTEGER) WITH (time_column = 'at', bucket_by = 'user_id')");
      for (int day = 8; day < 12; day++) {
        cluster.execute(createInsert(day));
      }
      for (String change :
          List.of(
              createInsert(12),
              createInsert(9),
              "DELETE FROM events WHERE user_id = 7",
              "ALTER TABLE events RENAME COLUMN amount TO former; ALTER TABLE events RENAME COLUMN other TO amount",
              createInsert(10),
              "ALTER TABLE events DROP COLUMN amount; ALTER TABLE events ADD COLUMN amount INTEGER",
              createInsert(13),
              "ALTER TABLE events ALTER COLUMN at TYPE TIMESTAMP(3) USING at AT TIME ZONE 'UTC'")) {
        cluster.execute(change);
        compareQueries(admin, admin, "events");
      }

      cluster.execute("CREATE USER partner PASSWORD 'secret' ROLE restricted");
      cluster.execute("CREATE VIEW visible AS SELECT * FROM events WHERE user_id < 20");
      cluster.execute("GRANT SELECT ON visible TO partner");
      try (Connection partner =
          SqlConnections.connect(cluster.getSqlUrl().replaceFirst("//.*@", "//partner:secret@"))) {
        compareQueries(partner, admin, "visible");
        cluster.execute("REVOKE SELECT ON visible FROM partner");
        for (String relation : List.of("visible", "events")) {
          assertThatThrownBy(() -> queryRows(partner, QUERIES.getFirst().formatted(relation)))
              .isInstanceOfSatisfying(
                  SQLException.class,
                  failure -> assertThat(failure.getSQLState()).isEqualTo("42501"));
        }
      }
    }
  }

  /** New York changes to daylight saving time on day 10. */
  private String createInsert(int day) {
    return IntStream.range(0, 200)
        .mapToObj(
            _ ->
                "(%d, '2024-03-%02d %02d:%02d:00+00', %d, %d)"
                    .formatted(
                        random.nextInt(60),
                        day,
                        random.nextInt(24),
                        random.nextInt(60),
                        random.nextInt(6),
                        random.nextInt(30)))
        .collect(
            Collectors.joining(", ", "INSERT INTO events (user_id, at, kind, amount) VALUES ", ""));
  }

  /** A restricted user's plans of a view name no scan path, so {@code admin} reads the paths. */
  private void compareQueries(Connection connection, Connection admin, String relation)
      throws SQLException {
    for (String timeZone : TIME_ZONES) {
      for (Connection session : List.of(connection, admin)) {
        try (Statement statement = session.createStatement()) {
          statement.execute("SET TIME ZONE '" + timeZone + "'");
        }
      }
      for (String query : QUERIES) {
        String rows =
            "%s WHERE at >= '2024-03-%02d %02d:00:00'"
                .formatted(relation, random.nextInt(7, 10), random.nextInt(24));
        String reusing = query.formatted(rows);
        String scanning = query.formatted(rows + " AND random() < 2");
        assertThat(queryRows(connection, reusing))
            .as("timeZone=%s, sql=%s", timeZone, reusing)
            .isEqualTo(queryRows(connection, scanning));
        if (timeZone.equals("UTC")) {
          assertThat(queryRows(admin, "EXPLAIN ANALYZE " + reusing))
              .anyMatch(line -> line.contains("stored partial results"));
          assertThat(queryRows(admin, "EXPLAIN ANALYZE " + scanning))
              .noneMatch(line -> line.contains("stored partial results"));
        }
      }
    }
  }

  private static List<String> queryRows(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return TestCluster.readRows(statement.executeQuery(sql));
    }
  }
}
