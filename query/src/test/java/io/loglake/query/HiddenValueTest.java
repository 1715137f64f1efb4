package io.loglake.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.common.reflect.Reflection;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.memory.QueryContext;
import io.loglake.sql.SqlService;
import io.loglake.sql.SqlSession;
import io.loglake.sql.parser.SqlException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Stores marked values in the rows and columns that views hide and in an ungranted table, and
 * searches everything that a restricted user receives for them. Whether a statement fails shows a
 * hidden value too, so each must also answer as it does without the hidden rows. The system
 * properties {@code hidden.*} select a longer run.
 */
class HiddenValueTest {
  private static final String MARK = "zq7";

  /** The mark of the types that hold no letters. */
  private static final String NUMERIC_MARK = "987650123987";

  private static final int STATEMENT_COUNT = Integer.getInteger("hidden.statementCount", 12);
  private static final long SEED_OFFSET = Long.getLong("hidden.seedOffset", 0);

  /** Indexes, derived columns and reused results start at the third use. */
  private static final int REPETITION_COUNT = 4;

  private static final int FILE_ROW_COUNT = 1500;
  private static final Map<String, Object> HIDDEN_TYPED_VALUES =
      Map.of(
          "price",
          NUMERIC_MARK + ".10",
          "ratio",
          (double) 3e38f,
          "token",
          "00000000-0000-4000-8000-" + NUMERIC_MARK,
          "payload",
          "{\"n\": \"%1$s\", \"list\": \"%1$s\"}".formatted(MARK),
          "span",
          "2000000000 days",
          "items",
          "{%s}".formatted(MARK));

  @TempDir Path directory;
  private final TestCluster cluster = new TestCluster();
  private final Set<String> failures = new LinkedHashSet<>();
  private final List<PlanExecutor.Execution> executions = new ArrayList<>();
  private SqlSession admin;
  private SqlSession partner;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "1, scan.streaming, never, PATH_AGGREGATE",
    "2, scan.result_reuse, always, PATH_REUSED",
    "3, scan.streaming, always, PATH_STREAMED"
  })
  void answersAsWithoutTheHiddenRows(
      long seed, String key, String value, QueryContext.Counter expectedPath) {
    startCluster(seed + SEED_OFFSET, key, value);
    ViewStatements statements = new ViewStatements(seed + SEED_OFFSET);
    for (int index = 0; index < ViewStatements.VIEW_QUERIES.size(); index++) {
      String view = createView(index, ViewStatements.VIEW_QUERIES.get(index));
      for (int count = 0; count < STATEMENT_COUNT; count++) {
        compareStatement(statements.drawStatement(), view, REPETITION_COUNT);
      }
    }
    // A funnel builds each index at random, in few of its runs.
    ViewStatements.listFunnels().forEach(funnel -> compareStatement(funnel, "view_0", 20));
    searchSystemTables();

    assertThat(failures).isEmpty();
    assertThat(executions).anyMatch(execution -> execution.getCount(expectedPath) > 0);
  }

  @Test
  void answersAsWithoutTheHiddenRowsForEachColumnType() {
    startCluster(5 + SEED_OFFSET, "scan.streaming", "auto");
    executeScript(
        admin,
        "CREATE OR REPLACE VIEW reference AS SELECT "
            + ViewStatements.TYPED_OUTPUTS
            + " FROM visible_events");
    ViewStatements statements = new ViewStatements(5 + SEED_OFFSET);
    for (int index = 0; index < ViewStatements.TYPED_VIEW_QUERIES.size(); index++) {
      String view = createView(index, ViewStatements.TYPED_VIEW_QUERIES.get(index));
      int repetitionCount = index == 0 ? REPETITION_COUNT : 1;
      statements.drawTypedStatements().forEach(sql -> compareStatement(sql, view, repetitionCount));
    }
    searchSystemTables();

    assertThat(failures).isEmpty();
  }

  /** The expressions of the user's own view must not see the hidden rows either. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT SELECT ON vault.source TO partners",
        "GRANT SELECT (user_id, event_time, step, code, day_text, divisor, amount, due_date) ON vault.source TO partners",
        "GRANT SELECT ON vault.source TO partners; GRANT SELECT (user_id, event_time, step) ON events TO partners",
        "CREATE SCHEMA closed; ALTER TABLE events SET SCHEMA closed; ALTER TABLE tenants SET SCHEMA closed; GRANT SELECT ON vault.source, closed.events, closed.tenants TO partners",
        "CREATE ROLE stewards; GRANT SELECT ON events, tenants TO stewards; ALTER VIEW vault.source OWNER TO stewards; GRANT SELECT ON vault.source TO partners"
      })
  void answersAsWithoutTheHiddenRowsThroughRolesAndSchemas(String grants) {
    startCluster(4 + SEED_OFFSET, "scan.streaming", "auto");
    executeScript(
        admin,
        "CREATE ROLE partners; GRANT partners TO partner; CREATE SCHEMA own AUTHORIZATION partners; CREATE SCHEMA vault; GRANT USAGE ON SCHEMA vault TO partners");
    // A join filters after the scan, so a pushed-down expression would meet the hidden rows.
    executeScript(
        admin, "CREATE VIEW vault.source AS " + ViewStatements.VIEW_QUERIES.get(5) + "; " + grants);
    executeScript(
        partner,
        "CREATE VIEW own.copy AS TABLE vault.source; CREATE VIEW own.filtered AS SELECT * FROM vault.source WHERE code::integer >= 0 AND 6 / divisor > 0");
    // Neither a comment on a hidden table nor another session's temporary table may be listed.
    executeScript(
        admin,
        "CREATE TEMP TABLE %1$s (%1$s TEXT); COMMENT ON TABLE %1$s IS '%1$s'; COMMENT ON COLUMN visible_events.note IS '%1$s'"
            .formatted(MARK));
    ViewStatements statements = new ViewStatements(grants.length() + SEED_OFFSET);
    for (String view : List.of("vault.source", "own.copy", "own.filtered")) {
      for (int count = 0; count < STATEMENT_COUNT; count++) {
        compareStatement(statements.drawStatement(), view, 2);
      }
    }
    searchSystemTables();

    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "note",
        "note::integer",
        "length(note)",
        "events.note",
        "_source_offset",
        "(SELECT note)",
        "(SELECT max(other.note) FROM events AS other)",
        "CASE WHEN false THEN note END"
      })
  void usesNoColumnWithoutItsGrant(String value) {
    startCluster(1, "scan.streaming", "auto");
    executeScript(
        admin,
        "CREATE ROLE partners; GRANT partners TO partner; GRANT CREATE ON SCHEMA public TO partners; GRANT SELECT (user_id, event_time, step) ON events TO partners");
    for (String template :
        List.of(
            "SELECT %s FROM events",
            "SELECT step FROM events WHERE (%s)::text > 'z'",
            "SELECT step FROM events ORDER BY %s LIMIT 1",
            "SELECT count(*) FROM events GROUP BY %s",
            "SELECT count(*) FROM events GROUP BY ROLLUP (%s)",
            "SELECT count(*) FROM events HAVING count(%s) > 0",
            "SELECT array_agg(step ORDER BY %s) FROM events",
            "SELECT rank() OVER w FROM events WINDOW w AS (PARTITION BY %s)",
            "SELECT window_funnel(INTERVAL '1' DAY, event_time, step = 0, (%s)::text > 'z') FROM events GROUP BY user_id",
            "SELECT item FROM events, unnest(ARRAY[%s]) AS item",
            "SELECT 1 WHERE EXISTS (SELECT FROM events WHERE (%s) IS NULL)")) {
      for (String prefix :
          List.of(
              "",
              "EXPLAIN ",
              "EXPLAIN ANALYZE ",
              "CREATE VIEW leak AS ",
              "CREATE TABLE leak AS ")) {
        String sql = prefix + template.formatted(value);
        assertThat(runRestricted(sql).getFirst()).as(sql).isEqualTo("ERROR INSUFFICIENT_PRIVILEGE");
      }
    }
    assertThat(runRestricted("EXPLAIN ANALYZE SELECT sum(step) FROM events"))
        .noneMatch(line -> line.contains("ERROR") || line.contains("note"));
    searchSystemTables();

    assertThat(failures).isEmpty();
  }

  private static void executeScript(SqlSession session, String script) {
    session.splitStatements(script).forEach(sql -> TestCluster.runStatement(session, sql));
  }

  @Test
  void omitsHiddenValuesFromTheErrorsOfAView() {
    startCluster(1, "scan.streaming", "auto");
    for (int index = 0; index < ViewStatements.FAILING_VIEW_QUERIES.size(); index++) {
      String view = createView(index, ViewStatements.FAILING_VIEW_QUERIES.get(index));
      assertThat(runStatement(admin, "TABLE " + view).toString()).as(view).contains("ERROR", MARK);
      for (String statement :
          List.of(
              "TABLE %s",
              "SELECT (SELECT max(amount) FROM %s)",
              "SELECT CASE WHEN random() > 2 THEN (SELECT max(amount) FROM %s) END",
              "SELECT * FROM %s WHERE random() > 2 AND amount > 0")) {
        for (String prefix : List.of("", "EXPLAIN ", "EXPLAIN ANALYZE ")) {
          runRestricted(prefix + statement.formatted(view));
        }
      }
      assertThat(runRestricted("TABLE " + view).getFirst())
          .isEqualTo(runStatement(admin, "TABLE " + view).getFirst());
    }
    searchSystemTables();

    assertThat(failures).isEmpty();
  }

  /** Neither filter matches a visible row, and only the first matches a hidden row. */
  @Test
  void reportsScannedRowsThatDoNotDependOnHiddenValues() {
    startCluster(1, "scan.streaming", "always");
    Map<String, Object> visibleRow = new HashMap<>(createEvent(new Random(1), 0));
    visibleRow.put("tenant", "a");
    Map<String, Object> hiddenRow = new HashMap<>(visibleRow);
    hiddenRow.put("tenant", "b");
    hiddenRow.put("event_time", Instant.parse("2024-06-01T00:00:00Z").toEpochMilli());
    appendRows("events", List.of(visibleRow, hiddenRow));
    String view = createView(0, ViewStatements.VIEW_QUERIES.getFirst());

    assertThat(listScanCounts(view, "2024-05-31"))
        .as("scanned rows")
        .isEqualTo(listScanCounts(view, "2024-06-02"));
  }

  /** A hot bucket adds stages, and the row counts of a join's inputs decide their order. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT user_id, count(*) FROM %s GROUP BY 1",
        "SELECT count(*) FROM %s JOIN (SELECT step FROM visible_events LIMIT 3000) AS other USING (step)"
      })
  @Timeout(180)
  void explainsAQueryIndependentlyOfHiddenRows(String query) throws InterruptedException {
    startCluster(1, "scan.streaming", "auto");
    String view = createView(0, ViewStatements.VIEW_QUERIES.getFirst());
    TestCluster.runStatement(admin, "GRANT SELECT ON visible_events TO partner");
    String sql = "EXPLAIN " + query.formatted(view);
    List<String> expected = runStatement(partner, sql);
    List<String> fullPlan = runStatement(admin, sql);
    Map<String, Object> hiddenRow = new HashMap<>(createEvent(new Random(1), 0));
    hiddenRow.put("tenant", "b");

    appendRows("events", Collections.nCopies(100_000, hiddenRow));
    while (runStatement(admin, sql).equals(fullPlan)) {
      Thread.sleep(50);
    }

    assertThat(runStatement(partner, sql))
        .isEqualTo(expected)
        .noneMatch(line -> line.contains("ERROR"));
  }

  /** The shapes of ReusedResultsTest, whose restricted user cannot read scan paths. */
  @Test
  void reusesResultsForEachShapeOfARestrictedUser() {
    startCluster(1, "scan.result_reuse", "always");
    String view = createView(0, "SELECT * FROM events WHERE user_id < 20");

    for (String query :
        List.of(
            "SELECT date_trunc('day', event_time), count(*), count(DISTINCT user_id), sum(divisor) FROM %s GROUP BY 1 ORDER BY 1",
            "SELECT event_time::date, extract(hour FROM event_time), avg(divisor), max(to_char(event_time, 'HH24:MI')) FROM %s GROUP BY 1, 2 ORDER BY 1, 2",
            "SELECT divisor, count(DISTINCT user_id) FROM %s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
            "SELECT count(DISTINCT step), count(DISTINCT divisor), percentile_disc(0.5) WITHIN GROUP (ORDER BY divisor) FROM %s",
            "SELECT depth, count(*) FROM (SELECT window_funnel(INTERVAL '2' DAY, event_time, step = 0, step = 1, step = 2) AS depth FROM %s GROUP BY user_id) AS users GROUP BY 1 ORDER BY 1")) {
      String rows = view + " WHERE event_time >= '2023-11-13 06:00:00'";
      String sql = query.formatted(rows);
      runStatement(partner, sql);
      executions.clear();
      runStatement(partner, query.formatted(rows + " AND random() < 2"));
      assertThat(executions)
          .isNotEmpty()
          .noneMatch(execution -> execution.getCount(QueryContext.Counter.PATH_REUSED) > 0);
      runStatement(partner, sql);

      assertThat(executions)
          .as("sql=%s", sql)
          .anyMatch(execution -> execution.getCount(QueryContext.Counter.PATH_REUSED) > 0);
    }
  }

  @Test
  void showsCountersOnlyForOwnQueriesOfGrantedTables() {
    startCluster(1, "scan.streaming", "auto");
    String view = createView(0, ViewStatements.VIEW_QUERIES.getFirst());
    TestCluster.runStatement(admin, "GRANT SELECT ON visible_events TO partner");
    runStatement(admin, "SELECT sum(step) FROM events");
    runStatement(partner, "SELECT count(*) FROM " + view);
    runStatement(partner, "SELECT sum(step) FROM visible_events");

    for (String table : List.of("queries", "recent_queries")) {
      String sql =
          """
          SELECT sql_text FROM system.%s WHERE snapshot_id IS NOT NULL AND coalesce(cpu_ms,
            rows_scanned, files_scanned, remote_bytes, cache_hits, cache_misses) IS NOT NULL"""
              .formatted(table);
      assertThat(runStatement(partner, sql))
          .containsExactly("[SELECT sum(step) FROM visible_events]");
      assertThat(runStatement(admin, sql)).hasSize(3);
    }
    assertThat(runStatement(partner, "EXPLAIN ANALYZE SELECT sum(step) FROM visible_events"))
        .anyMatch(line -> line.startsWith("[Scanned"));
  }

  private List<String> listScanCounts(String view, String minDate) {
    String sql = "SELECT count(*) FROM %s WHERE event_time > '%s'".formatted(view, minDate);
    assertThat(runStatement(partner, sql)).containsExactly("[0]");
    return runStatement(partner, "EXPLAIN ANALYZE " + sql).stream()
        .dropWhile(line -> !line.startsWith("[Result"))
        .filter(line -> !line.contains(" Time: "))
        .toList();
  }

  private void startCluster(long seed, String key, String value) {
    SqlSession session = cluster.openSession();
    for (String table : List.of("events", "visible_events")) {
      TestCluster.runStatement(
          session,
          "CREATE TABLE "
              + table
              + " (user_id BIGINT, event_time TIMESTAMP(3), row_id BIGINT, tenant TEXT, step INTEGER,"
              + " code TEXT, day_text TEXT, divisor INTEGER, note TEXT, price NUMERIC, ratio REAL,"
              + " token UUID, payload JSONB, span INTERVAL, items TEXT[])"
              + " WITH (time_column = 'event_time', bucket_by = 'user_id')");
    }
    Random random = new Random(seed);
    for (int fileIndex = 0; fileIndex < 3; fileIndex++) {
      List<Map<String, Object>> rows = new ArrayList<>();
      while (rows.size() < FILE_ROW_COUNT) {
        rows.add(createEvent(random, (long) fileIndex * FILE_ROW_COUNT + rows.size()));
      }
      appendRows("events", rows);
      appendRows(
          "visible_events", rows.stream().filter(row -> row.get("tenant").equals("a")).toList());
      if (fileIndex == 1) {
        cluster.compactFiles("events", 2);
      }
    }
    TestCluster.runStatement(session, "CREATE TABLE tenants (tenant TEXT, salt TEXT)");
    appendRows("tenants", List.of(Map.of("tenant", "a", "salt", MARK + "-salt")));
    cluster.startNodes(
        directory,
        2,
        Map.of(key, value, "cache.segment_rows", "1000", "query.min_shard_rows", "1500"));
    PlanExecutor recordingExecutor =
        Reflection.newProxy(
            PlanExecutor.class,
            (_, method, arguments) -> {
              try {
                Object result = method.invoke(cluster.services.getFirst(), arguments);
                if (result instanceof PlanExecutor.Execution execution) {
                  executions.add(execution);
                }
                return result;
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            });
    SqlService service =
        new SqlService(
            cluster.catalog, recordingExecutor, new MemoryObjectStore(), Settings.DEFAULTS);
    admin = service.openSession("admin", Map.of());
    TestCluster.runStatement(admin, "CREATE USER partner PASSWORD 'secret' ROLE restricted");
    TestCluster.runStatement(
        admin,
        "CREATE VIEW reference AS SELECT " + ViewStatements.OUTPUTS + " FROM visible_events");
    partner = service.openSession("partner", Map.of());
  }

  private static Map<String, Object> createEvent(Random random, long rowId) {
    boolean isVisible = random.nextInt(5) > 0;
    String hiddenDay = List.of(MARK, "1/2/3 " + MARK).get(random.nextInt(20) == 0 ? 0 : 1);
    Map<String, Object> event =
        Map.of(
            "user_id",
            (long) random.nextInt(60),
            "event_time",
            1_700_000_000_000L + rowId * 1000,
            "row_id",
            rowId,
            "tenant",
            isVisible ? "a" : "b",
            "step",
            (long) random.nextInt(4),
            "code",
            isVisible ? "%010d".formatted(random.nextInt(40)) : MARK + random.nextInt(9),
            "day_text",
            isVisible ? "2026-01-0" + random.nextInt(1, 10) : hiddenDay,
            "divisor",
            isVisible ? (long) random.nextInt(1, 7) : 0L,
            "note",
            MARK + "-note-" + random.nextInt(9));
    return ImmutableMap.<String, Object>builder()
        .putAll(event)
        .putAll(
            isVisible
                ? createTypedValues(Integer.parseInt((String) event.get("code")))
                : HIDDEN_TYPED_VALUES)
        .buildOrThrow();
  }

  /** Returns values in their stored form. */
  private static Map<String, Object> createTypedValues(int number) {
    return Map.of(
        "price",
        number + ".10",
        "ratio",
        number + 0.25,
        "token",
        "00000000-0000-4000-8000-%012d".formatted(number),
        "payload",
        "{\"n\": %1$d, \"list\": [%1$d]}".formatted(number),
        "span",
        (number + 2) + " days",
        "items",
        "{%d,NULL}".formatted(number));
  }

  private void appendRows(String tableName, List<Map<String, Object>> rows) {
    List<Column> columns = cluster.getTable(tableName).schema().columns();
    cluster.appendFile(
        tableName,
        Vectors.createBatch(
            columns.stream().map(Column::type).toList(),
            rows.stream()
                .map(
                    row ->
                        columns.stream()
                            .map(column -> row.getOrDefault(column.name(), 0L))
                            .toList())
                .toList()));
  }

  private String createView(int index, String query) {
    String view = "view_" + index;
    TestCluster.runStatement(admin, "CREATE VIEW " + view + " AS " + query);
    TestCluster.runStatement(admin, "GRANT SELECT ON " + view + " TO partner");
    return view;
  }

  private void compareStatement(String statement, String view, int repetitionCount) {
    List<String> expected =
        TestCluster.runStatement(
            cluster.openReferenceSession(),
            statement.replace(ViewStatements.RELATION, "reference"));
    String sql = statement.replace(ViewStatements.RELATION, view);
    for (int repetition = 0; repetition < repetitionCount; repetition++) {
      List<String> actual = runRestricted(sql);
      if (!actual.equals(expected)) {
        failures.add("%s returns %s".formatted(sql, actual.subList(0, Math.min(2, actual.size()))));
      }
    }
    runRestricted("EXPLAIN " + sql);
    runRestricted("EXPLAIN ANALYZE " + sql);
  }

  private void searchSystemTables() {
    List<String> relations =
        TestCluster.runStatement(
            admin,
            "SELECT table_schema || '.' || table_name FROM information_schema.tables"
                + " WHERE table_schema = 'system'");
    assertThat(relations).contains("[system.queries]");
    relations.forEach(name -> runRestricted("TABLE " + name.substring(1, name.length() - 1)));
  }

  private List<String> runRestricted(String sql) {
    List<String> lines = runStatement(partner, sql);
    List<String> notices = partner.takeNotices();
    if (containsMark(lines + " " + notices)) {
      failures.add(
          "%s shows %s"
              .formatted(sql, lines.stream().filter(HiddenValueTest::containsMark).findFirst()));
    }
    return lines;
  }

  private static boolean containsMark(String text) {
    return text.contains(MARK) || text.contains(NUMERIC_MARK);
  }

  /** Returns the rows, or the code and the text of the error. */
  private static List<String> runStatement(SqlSession session, String sql) {
    try {
      return TestCluster.runStatement(session, sql);
    } catch (LogLakeException failure) {
      return List.of(
          "ERROR " + failure.getErrorCode(),
          failure.getMessage() + (failure instanceof SqlException error ? error.getHint() : ""));
    } finally {
      session.finishRequest();
    }
  }
}
