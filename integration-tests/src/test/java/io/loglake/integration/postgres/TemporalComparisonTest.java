package io.loglake.integration.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.integration.TestCluster;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Compares date and time expressions with PostgreSQL. {@code -Dtemporal.seed=N} varies the
 * arguments.
 */
class TemporalComparisonTest {
  static final List<String> REGIONS = TemporalArguments.REGIONS;

  private static final int REPETITION_COUNT = Integer.getInteger("temporal.repetitions", 1);
  private static final Set<String> VALUE_KINDS =
      Set.of(
          "date",
          "timestamp",
          "timestamptz",
          "time",
          "interval",
          "stride",
          "zone",
          "unit",
          "template",
          "double");

  private static final String EXPRESSIONS =
      """
      {time}::date
      {time}::timestamp
      {time}::timestamptz
      {time}::text
      {time}::timestamptz({digits})
      timestamp({digits}) {time_text}
      {timestamp}::text::timestamptz
      {time} + {interval}
      {interval} + {time}
      {time} - {interval}
      {time} - {time}
      {timestamptz} - {time_text}
      {timestamptz} + '1 day'
      {date} + {integer}
      {time} < {time}
      {time} <= {time_text}
      {time} IN ({time}, {time})
      greatest({time}, {time})
      coalesce({timestamp}, {timestamptz})
      {time} AT TIME ZONE {zone}
      {time} AT TIME ZONE {zone} AT TIME ZONE {zone}
      {time} AT TIME ZONE INTERVAL '-05:30'
      ({date} + {interval}) AT TIME ZONE {zone}
      date_trunc({unit}, {time})
      date_trunc({unit}, {time}, {zone})
      date_trunc({unit}, {interval})
      date_bin({stride}, {time}, {time})
      extract({day_field} FROM {time})
      extract({field} FROM {timestamp})
      extract({field} FROM {timestamptz})
      extract({field} FROM {interval})
      extract({day_field} FROM {interval})
      date_part('{field}', {time})::numeric(18, 4)
      date_part({unit}, {interval})::numeric(18, 6)
      age({time}, {time})
      to_char({time}, {template})
      to_char({interval}, {interval_template})
      to_timestamp(1300000000 + {double} * 1000.001)
      to_timestamp({timestamp}::text, 'YYYY-MM-DD HH24:MI:SS.US')
      to_timestamp(to_char({time}, 'Dy Mon DD YY HH12:MI:SS.FF2 PM TZH:TZM'), 'Dy Mon DD YY HH12:MI:SS.FF2 PM TZH:TZM')
      to_timestamp(to_char({time}, 'YYYYMMDD"T"HH24MISSMS'), 'YYYYMMDD"T"HH24MISSMS')
      to_date(to_char({time}, 'Month DDth, YYYY BC'), 'Month DDth, YYYY BC')
      to_date('2012 {integer} {integer}', 'YYYY MM DD')
      make_date(2012, {positive}, {integer})
      make_timestamp(2012, 2, {positive}, {integer}, 0, 1.000001)
      make_timestamptz(2011, {positive}, 13, 2, 30, 0.5)
      make_timestamptz(2011, {positive}, 13, 2, 30, 0.5, {zone})
      make_interval({integer}, {integer}, {integer}, {integer}, {integer}, {integer}, {double})
      make_interval(days => {integer}, secs => {double})
      INTERVAL {interval_text} {qualifier}
      {interval_text}::interval {qualifier}
      CAST({interval} AS interval {qualifier})
      {interval}::interval({digits})
      {interval}::text::interval
      ({integer} || ' months')::interval
      {interval} + {interval}
      {interval} - '1 hour'
      -{interval}
      {interval} * {double}
      {integer} * {interval}
      {interval} / {integer}
      {interval} < {interval}
      justify_hours({interval})
      justify_days({interval})
      justify_interval({interval})
      {time} || ' ' || {interval}
      concat({time}, {interval}, ARRAY[{timestamptz}])
      format('%s %L', {time}, {time})
      array_to_string(ARRAY[{time}, {time}], ',')
      ARRAY[{time}, {time}]
      ARRAY[{timestamp}]::timestamptz[]
      ARRAY[{interval}, NULL]
      """;

  /** {@code $time} is each temporal column in turn. */
  private static final String TABLE_QUERIES =
      """
      SELECT count(*), sum(id) FROM $table WHERE $time < {time}
      SELECT count(*), sum(id) FROM $table WHERE $time <= {timestamptz}
      SELECT count(*), sum(id) FROM $table WHERE $time > {timestamptz}
      SELECT count(*), sum(id) FROM $table WHERE {time} <= $time
      SELECT count(*), sum(id) FROM $table WHERE $time = {time}
      SELECT count(*), sum(id) FROM $table WHERE NOT $time = {timestamptz}
      SELECT count(*), sum(id) FROM $table WHERE $time IS DISTINCT FROM {time}
      SELECT count(*), sum(id) FROM $table WHERE $time BETWEEN {time_text} AND {time_text}
      SELECT count(*), sum(id) FROM $table WHERE $time IN ({timestamptz}, {timestamptz})
      SELECT count(*), sum(id) FROM $table WHERE $time::date = {date}
      SELECT count(*), sum(id) FROM $table WHERE $time AT TIME ZONE {zone} > {time}
      SELECT count(*), sum(id) FROM $table WHERE $time IN (SELECT instant FROM $table)
      SELECT count(*) FROM $table AS a JOIN $table AS b ON a.$time = b.local_time + {step}
      SELECT $time FROM $table UNION SELECT {time} ORDER BY 1
      SELECT date_trunc({unit}, $time), count(*) FROM $table GROUP BY 1 ORDER BY 1
      SELECT date_trunc('hour', $time), count(*) FROM $table WHERE $time > {time} GROUP BY 1 ORDER BY 1
      SELECT date_trunc('day', $time), count(*) FROM $table WHERE $time BETWEEN {time} AND {time} GROUP BY 1 ORDER BY 1
      SELECT date_trunc({unit}, $time), count(*) FROM $table WHERE $time >= '2012-01-20' AND $time < '2012-02-10' GROUP BY 1 ORDER BY 1
      SELECT date_bin({stride}, $time, {time}), count(*) FROM $table GROUP BY 1 ORDER BY 1
      SELECT date_bin({stride}, $time, (SELECT min($time) FROM $table)), count(*) FROM $table GROUP BY 1 ORDER BY 1
      SELECT $time::date, min($time), max($time) FROM $table GROUP BY 1 ORDER BY 1
      SELECT sum(gap), avg(gap), min(gap), count(DISTINCT gap), percentile_cont(0.3) WITHIN GROUP (ORDER BY gap) FROM (SELECT $time - {timestamp} AS gap FROM $table) AS gaps
      SELECT percentile_disc(ARRAY[0.1, 0.5, 0.9]) WITHIN GROUP (ORDER BY $time - {timestamp} + id % 2 * INTERVAL '1 month 7 microseconds') FROM $table
      SELECT $time - {timestamp}, sum(id * {interval}) FROM $table GROUP BY 1 ORDER BY 1
      SELECT id, count(*) OVER (ORDER BY $time RANGE BETWEEN {stride} PRECEDING AND INTERVAL '1 hour' FOLLOWING) FROM $table ORDER BY 1
      SELECT id, count(*) OVER (ORDER BY $time::date DESC RANGE {step} PRECEDING) FROM $table ORDER BY 1
      SELECT id, sum(id * {interval}) OVER (ORDER BY $time - {timestamp} RANGE {step} PRECEDING) FROM $table ORDER BY 1
      SELECT id, value FROM $table, generate_series($time, $time + INTERVAL '3 days', {step}) AS value WHERE id < 5 ORDER BY 1, 2
      SELECT generate_series({time}, DATE '2060-01-01', {step}) LIMIT 40
      """;

  @ParameterizedTest
  @FieldSource("REGIONS")
  void evaluatesExpressionsOfLiteralsAndOfColumns(String region) throws SQLException {
    TemporalArguments arguments = new TemporalArguments(region);
    List<String> statements = new ArrayList<>(List.of("SET TIME ZONE '" + region + "'"));
    for (String template : EXPRESSIONS.repeat(REPETITION_COUNT).lines().toList()) {
      String expression = arguments.fillPlaceholders(template);
      statements.add("SELECT %s, pg_typeof(%s)".formatted(expression, expression));
      List<String> values = new ArrayList<>(List.of("0"));
      String overColumns =
          TemporalArguments.PLACEHOLDER
              .matcher(template)
              .replaceAll(
                  match -> {
                    if (!VALUE_KINDS.contains(match.group(1))) {
                      return match.group();
                    }
                    values.add(arguments.generateLiteral(match.group(1)));
                    return "column" + values.size();
                  });
      String row = String.join(", ", values);
      statements.add(
          "SELECT %s FROM (VALUES (%s), (%s)) AS arguments"
              .formatted(arguments.fillPlaceholders(overColumns), row, row));
    }
    try (PostgresComparison comparison = PostgresComparison.open()) {
      comparison.assertSameResults(statements);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "America/New_York, instant",
    "America/New_York, local_time",
    "America/Havana, instant",
    "America/Sao_Paulo, local_time",
    "Australia/Lord_Howe, instant",
    "Asia/Kathmandu, instant",
    "UTC, local_time"
  })
  void filtersAndGroupsStoredColumns(String region, String timeColumn) throws SQLException {
    TemporalArguments arguments = new TemporalArguments(region);
    String table = (region.replace('/', '_') + "_" + timeColumn).toLowerCase(Locale.ROOT);
    try (PostgresComparison comparison = PostgresComparison.open()) {
      loadTable(comparison, table, timeColumn, arguments, ZoneId.of(region));
      // A merge join assumes that local times and instants have the same order, which is false in a
      // skipped hour.
      comparison.postgres().createStatement().execute("SET enable_mergejoin = off");
      comparison.assertSameResults("SET TIME ZONE '" + region + "'");
      comparison.assertSameResults(
          Stream.of("instant", "local_time", "local_date")
              .flatMap(
                  column ->
                      TABLE_QUERIES
                          .repeat(REPETITION_COUNT)
                          .replace("$time", column)
                          .replace("$table", table)
                          .lines())
              .map(arguments::fillPlaceholders)
              .toList());
    }
  }

  @Test
  void interpretsZoneSettings() throws SQLException {
    try (PostgresComparison comparison = PostgresComparison.open()) {
      comparison.assertSameResults(
          Stream.of(
                  "'europe/paris'",
                  "'CET'",
                  "'EST'",
                  "'utc'",
                  "'GMT-09:00'",
                  "'+09:00'",
                  "9",
                  "-3.5",
                  "'-7'",
                  "0",
                  "'Mars/Base'",
                  "'PDT'",
                  "INTERVAL '+05:45' HOUR TO MINUTE",
                  "'EST5EDT'",
                  "'<+03>-3'")
              .flatMap(
                  zone ->
                      Stream.of(
                          "SET TIME ZONE " + zone,
                          "SHOW TIME ZONE",
                          "SELECT TIMESTAMPTZ '2024-07-01 00:00Z', date_trunc('day', TIMESTAMPTZ '2024-07-01 12:00')"))
              .toList());
    }
  }

  @Test
  void givesKnownAbbreviationsTheirOffsets() throws SQLException {
    try (PostgresComparison comparison = PostgresComparison.open()) {
      List<String> statements =
          StatementResult.executeStatement(
                  comparison.postgres(), "SELECT abbrev FROM pg_timezone_abbrevs")
              .rows()
              .stream()
              .map(
                  row ->
                      "SELECT t AT TIME ZONE '%s' FROM generate_series(TIMESTAMPTZ '1975-01-01Z', '2030-01-01Z', '1000 days') AS t"
                          .formatted(row.getFirst()))
              .filter(sql -> !StatementResult.executeStatement(comparison.logLake(), sql).isError())
              .toList();
      assertThat(statements).hasSizeGreaterThan(50);
      comparison.assertSameResults(statements);
    }
  }

  @Test
  void evaluatesBoundaryCases() throws SQLException {
    try (PostgresComparison comparison = PostgresComparison.open()) {
      comparison.assertSameResults(
          """
          (DATE '2024-01-01' + INTERVAL '9 hours') AT TIME ZONE 'Asia/Tokyo'
          TIMESTAMPTZ '2024-07-01 12:00Z' AT TIME ZONE 'CET'
          TIMESTAMPTZ '2024-07-01 12:00Z' AT TIME ZONE 'EST'
          TIMESTAMPTZ '2024-07-01 12:00Z' AT TIME ZONE 'europe/paris'
          sum(us * INTERVAL '1 microsecond') FROM (VALUES (1500000), (2000000)) AS t (us)
          to_char(sum(n * INTERVAL '1 hour'), 'HH24:MI') FROM (VALUES (15), (25)) AS t (n)
          TIMESTAMP '2024-01-01 10:00' < '2024-01-01 10:00:00.0005'
          INTERVAL '1-2', INTERVAL '1.5' HOUR, INTERVAL '36 hours'
          to_char(TIMESTAMP '2024-05-01', 'TMMonth'), to_char(TIMESTAMP '2024-05-01', '')
          count(DISTINCT i) FROM (VALUES (INTERVAL '1 month'), ('30 days'), ('720 hours')) AS t (i)
          DATE '0044-03-15 BC', TIMESTAMPTZ '0044-03-15 12:00+00 BC', to_char(DATE '0044-03-15 BC', 'CC YYYY BC J')
          TIMESTAMP '2024-01-01 12:30 AM', TIMESTAMP '2024-01-01 24:00', TIMESTAMP '2024-01-01 23:59:59.9999995'
          TIMESTAMP '2024-02-30'
          TIMESTAMP '2024-01-01' + INTERVAL '300000 years'
          TIMESTAMPTZ '2024-01-01' - INTERVAL '2000000000 days'
          INTERVAL '2000000000 months' * 2
          INTERVAL '1 day' * 'NaN'::float8
          TIMESTAMP '2024-01-01' AT TIME ZONE 'Mars/Base'
          date_trunc('fortnight', TIMESTAMP '2024-01-01')
          date_bin('1 month', TIMESTAMP '2024-01-01', TIMESTAMP '2000-01-01')
          date_bin('0 seconds', TIMESTAMP '2024-01-01', TIMESTAMP '2000-01-01')
          to_timestamp('2024-01-01 13:00', 'YYYY-MM-DD HH:MI')
          to_date('2024   JUN', 'YYYY MON'), to_date('2024/366', 'YYYY-DDD'), to_date('95', 'YY')
          now() = transaction_timestamp(), pg_typeof(now()), pg_typeof(localtimestamp), 'Today'::date = current_date, age(current_date - 1)
          """
              .lines()
              .map(line -> "SELECT " + line)
              .toList());
    }
  }

  private static void loadTable(
      PostgresComparison comparison,
      String table,
      String timeColumn,
      TemporalArguments arguments,
      ZoneId zone)
      throws SQLException {
    String definition =
        "CREATE TABLE "
            + table
            + " (id INTEGER, instant TIMESTAMPTZ(3), local_time TIMESTAMP(3), local_date DATE)";
    List<String> records = new ArrayList<>(List.of("{\"id\": 0}"));
    List<String> rows = new ArrayList<>(List.of("(0, NULL, NULL, NULL)"));
    for (int id = 1; id < 200; id++) {
      LocalDateTime time = arguments.generateTime().truncatedTo(ChronoUnit.MILLIS);
      Object[] values = {
        id,
        time.atZone(zone).toInstant().plusSeconds(3600L * (id % 2)),
        time.format(DateTimeFormatter.ISO_DATE_TIME),
        time.toLocalDate()
      };
      records.add(
          "{\"id\": %d, \"instant\": \"%s\", \"local_time\": \"%s\", \"local_date\": \"%s\"}"
              .formatted(values));
      rows.add("(%d, '%s', '%s', '%s')".formatted(values));
    }
    TestCluster cluster = TestCluster.getShared();
    cluster.execute(definition + " WITH (bucket_by = 'id', time_column = '" + timeColumn + "')");
    cluster.produce(table, records);
    comparison
        .postgres()
        .createStatement()
        .execute(definition + "; INSERT INTO " + table + " VALUES " + String.join(", ", rows));
    cluster.waitForRowCount(table, records.size());
  }
}
