package io.loglake.integration.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.integration.Programs;
import io.loglake.integration.TestCluster;
import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.TimeZone;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Drivers in a zone other than UTC get the same results from LogLake as from PostgreSQL. */
class TimeZoneClientsTest {
  private static final List<String> TIMES =
      List.of(
          "2024-02-29T14:59:59.999Z",
          "2024-02-29T20:06:00Z",
          "2024-03-01T10:00:00Z",
          "2024-03-01T23:30:00Z");

  @BeforeAll
  static void loadTables() throws SQLException {
    String definition =
        "CREATE TABLE zoned_events (id INTEGER, instant TIMESTAMPTZ(3), local_time TIMESTAMP(3))";
    TestCluster cluster = TestCluster.getShared();
    cluster.execute(definition + " WITH (time_column = 'instant')");
    List<String> records = new ArrayList<>();
    try (Connection postgres = ReferencePostgres.getShared().connect()) {
      postgres.createStatement().execute(definition);
      for (String time : TIMES) {
        postgres
            .createStatement()
            .execute(
                "INSERT INTO zoned_events VALUES (%d, '%s', '%s')"
                    .formatted(records.size(), time, time));
        records.add(
            "{\"id\": %d, \"instant\": \"%s\", \"local_time\": \"%s\"}"
                .formatted(records.size(), time, time));
      }
    }
    cluster.produce("zoned_events", records);
    cluster.waitForRowCount("zoned_events", records.size());
  }

  /** A threshold of -1 makes pgjdbc use the binary format, and 0 the text format. */
  @ParameterizedTest
  @CsvSource({"Asia/Tokyo, 0", "Asia/Tokyo, -1", "America/Los_Angeles, -1", "GMT+05:30, 0"})
  void pgjdbcBindsTheTimesThatItRead(String zone, int prepareThreshold) throws SQLException {
    TestCluster cluster = TestCluster.getShared();
    TimeZone defaultZone = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone(zone));
    try (Connection logLake =
            DriverManager.getConnection(
                "jdbc:" + cluster.getSqlUrl().replaceFirst("//.*@", "//"),
                "admin",
                cluster.getAdminPassword());
        Connection postgres = ReferencePostgres.getShared().connect()) {
      assertThat(runJdbcQueries(logLake, prepareThreshold))
          .isEqualTo(runJdbcQueries(postgres, prepareThreshold));
      assertThat(
              queryRows(
                  logLake,
                  "SELECT count(*) FROM zoned_events WHERE _arrival_time BETWEEN now() - INTERVAL '1 hour' AND now()"))
          .containsExactly("4");
    } finally {
      TimeZone.setDefault(defaultZone);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "b"})
  void psycopgBindsTheTimesThatItRead(String format) {
    String script =
        """
        import os, sys, psycopg
        from datetime import date, datetime, timedelta, timezone
        url, value_format = sys.argv[1:]
        os.environ["PGTZ"] = "Asia/Tokyo"
        with psycopg.connect(url) as connection:
            def query_rows(sql, *values):
                return connection.execute(sql.replace("?", "%" + value_format), values, binary=value_format == "b").fetchall()
            [(now,)] = query_rows("SELECT now()")
            assert abs(now - datetime.now(timezone.utc)) < timedelta(minutes=5), now
            for row in query_rows("SELECT instant, local_time, instant AT TIME ZONE 'America/New_York' FROM zoned_events ORDER BY id"):
                print(*row, query_rows("SELECT id FROM zoned_events WHERE instant = ? AND local_time = ?", *row[:2]))
            origin = datetime(2024, 3, 1, 10, 0, 0, 500, timezone.utc)
            print(query_rows("SELECT ?, ?, ?, ?", origin, [origin], timedelta(days=-2, microseconds=7), date(1, 1, 1)))
            for value in origin, origin.replace(microsecond=0):
                print(query_rows("SELECT date_bin(?, instant, ?), count(*) FROM zoned_events WHERE instant < ? GROUP BY 1 ORDER BY 1",
                                 timedelta(hours=6), value, value))
            connection.execute("SET LOCAL TIME ZONE 'america/new_york'")
            print(connection.info.timezone, query_rows("SELECT min(instant), now() = ? FROM zoned_events", now))
            connection.rollback()
            print(connection.info.timezone)
        """;
    assertThat(
            Programs.runPython(script, TestCluster.getShared().getSqlUrl(), format)
                .requireSuccess())
        .isEqualTo(
            Programs.runPython(script, ReferencePostgres.getShared().getSqlUrl(), format)
                .requireSuccess())
        .contains("2024-03-01 05:06:00+09:00 2024-02-29 20:06:00 2024-02-29 15:06:00 [(1,)]");
  }

  @Test
  void commandLineClientUsesUtc() {
    List<String> command =
        new ArrayList<>(
            Programs.createLogLakeCommand(
                "sql",
                "--dir",
                TestCluster.getShared().getDirectory().toString(),
                "-c",
                "SHOW TIME ZONE; RESET ALL; SHOW TIME ZONE"));
    command.add(1, "-Duser.timezone=Asia/Tokyo");
    assertThat(Programs.run(command, "").requireSuccess()).contains("UTC").doesNotContain("Tokyo");
  }

  @Test
  void convertsTheTimeColumnOfALoadedTable() throws SQLException {
    TestCluster cluster = TestCluster.getShared();
    cluster.execute(
        "CREATE TABLE converted (id BIGINT, ts TIMESTAMP) WITH (time_column = 'ts', bucket_by = 'id')");
    List<String> records =
        TIMES.stream().map(time -> "{\"id\": 1, \"ts\": \"" + time + "\"}").toList();
    cluster.produce("converted", records);
    cluster.waitForRowCount("converted", 4);
    String dailyCounts =
        "SELECT date_trunc('day', ts), count(*) FROM converted WHERE ts >= '2024-03-01' GROUP BY 1 ORDER BY 1";
    String funnel =
        "SELECT window_funnel(INTERVAL '6 hours', ts, id > 0, id < 2, id = 1) FROM converted GROUP BY id";
    String conversion = "ALTER TABLE converted ALTER COLUMN ts TYPE timestamp with time zone";
    try (Connection connection = cluster.connect()) {
      assertThat(queryRows(connection, dailyCounts)).containsExactly("2024-03-01 00:00:00|2");
      List<String> levels = queryRows(connection, funnel);
      connection.createStatement().execute("SET TIME ZONE 'Asia/Tokyo'");
      assertThat(
              List.of(
                  conversion,
                  conversion + " USING ts AT TIME ZONE 'JST'",
                  "ALTER TABLE converted ALTER id TYPE timestamptz USING id AT TIME ZONE 'UTC'"))
          .allMatch(sql -> StatementResult.executeStatement(connection, sql).isUnsupported());

      connection.createStatement().execute(conversion + " USING ts AT TIME ZONE 'UTC'");

      assertThat(queryRows(connection, dailyCounts))
          .containsExactly("2024-03-01 00:00:00+09|2", "2024-03-02 00:00:00+09|1");
      assertThat(queryRows(connection, funnel)).isEqualTo(levels);
      cluster.produce("converted", records);
      cluster.waitForRowCount("converted", 8);
      assertThat(
              queryRows(
                  connection, "SELECT ts FROM converted WHERE id = 1 ORDER BY ts DESC LIMIT 2"))
          .containsExactly("2024-03-02 08:30:00+09", "2024-03-02 08:30:00+09");
      for (String sql :
          List.of(
              dailyCounts,
              funnel,
              "SELECT date_bin('15 minutes', ts, TIMESTAMP '2000-01-01'), count(*) FROM converted WHERE ts < now() GROUP BY 1")) {
        assertThat(queryRows(connection, "EXPLAIN ANALYZE " + sql))
            .anyMatch(line -> line.matches("Path: .* kernel: .*"));
      }
    }
  }

  private static List<Object> runJdbcQueries(Connection connection, int prepareThreshold)
      throws SQLException {
    connection.unwrap(PGConnection.class).setPrepareThreshold(prepareThreshold);
    List<Object> results = new ArrayList<>();
    for (String column : List.of("instant", "local_time")) {
      String prefix = "SELECT id FROM zoned_events WHERE " + column;
      try (ResultSet rows =
          connection
              .prepareStatement("SELECT id, " + column + ", now() FROM zoned_events ORDER BY id")
              .executeQuery()) {
        while (rows.next()) {
          assertThat(queryRows(connection, prefix + " = ?", rows.getTimestamp(2)))
              .containsExactly(rows.getString(1));
          assertThat(rows.getTimestamp(3).toInstant())
              .isBetween(Instant.now().minusSeconds(300), Instant.now());
          results.add(rows.getTimestamp(2).toInstant());
        }
      }
      LocalDate day = LocalDate.of(2024, 3, 1);
      for (Function<LocalDate, Object> conversion :
          List.<Function<LocalDate, Object>>of(
              date -> date,
              Date::valueOf,
              LocalDate::atStartOfDay,
              date -> Timestamp.valueOf(date.atStartOfDay()),
              date -> date.atStartOfDay().atOffset(ZoneOffset.ofHours(2)))) {
        results.add(
            queryRows(
                connection,
                prefix + " >= ? AND " + column + " < ? ORDER BY id",
                conversion.apply(day),
                conversion.apply(day.plusDays(1))));
      }
    }
    results.add(connection.unwrap(PGConnection.class).getParameterStatus("TimeZone"));
    return results;
  }

  private static List<String> queryRows(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      return TestCluster.readRows(statement.executeQuery());
    }
  }
}
