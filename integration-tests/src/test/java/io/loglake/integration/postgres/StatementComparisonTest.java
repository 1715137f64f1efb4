package io.loglake.integration.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.loglake.integration.TestCluster;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each line of {@code statements.sql} on LogLake and on PostgreSQL. */
final class StatementComparisonTest {
  private static final String REFUSAL_MARKER = "-- refused";

  private static PostgresComparison comparison;

  @BeforeAll
  static void loadTable() throws SQLException {
    comparison = PostgresComparison.open();
    comparison.assertSameResults(
        "CREATE TABLE day_sales (day INTEGER, amount DECIMAL(8, 2), note VARCHAR)",
        "CREATE TABLE status_codes (code smallint)",
        "ALTER TABLE status_codes ADD COLUMN retries int2");
    assertThat(
            StatementResult.executeStatement(
                    comparison.postgres(), "INSERT INTO status_codes VALUES (200, 3)")
                .sqlState())
        .isEmpty();
    TestCluster.getShared().produce("status_codes", List.of("{\"code\": 200, \"retries\": 3}"));
    List<String> records =
        StatementResult.executeStatement(
                comparison.postgres(),
"""
INSERT INTO day_sales VALUES (1, 10, 'a'), (1, 10, 'a'), (2, 20.5, 'b'), (9, 40, NULL), (9, NULL, 'b'), (NULL, NULL, NULL)
RETURNING row_to_json(day_sales)""")
            .rows()
            .stream()
            .map(List::getFirst)
            .toList();
    assertThat(records).hasSize(6);
    TestCluster.getShared().produce("day_sales", records);
    TestCluster.getShared().waitForRowCount("day_sales", records.size());
    TestCluster.getShared().waitForRowCount("status_codes", 1);
  }

  @AfterAll
  static void closeSessions() throws SQLException {
    comparison.close();
  }

  static Stream<String> listStatements() throws IOException {
    return Resources.readLines(
            Resources.getResource(StatementComparisonTest.class, "statements.sql"),
            StandardCharsets.UTF_8)
        .stream()
        .filter(line -> !line.isEmpty() && !line.startsWith("--"));
  }

  @Test
  void sortsByAKeywordThatIsAlsoAnAlias() {
    comparison.assertSameResults(
        "SELECT -x AS \"current_date\" FROM (VALUES (1), (2)) v (x) ORDER BY current_date, x LIMIT 1");
  }

  @Test
  void comparesAnAggregateInAnInListSeparately() {
    comparison.assertSameResults(
        "SELECT date '2024-11-03' IN ('2024-11-03 10:00', max(t)) FROM (VALUES (timestamp '2020-01-01'), (timestamp '2021-01-01')) v (t)");
  }

  @Test
  void sortsByTheInputColumnOfACollatedName() {
    comparison.assertSameResults(
        "SELECT upper(s) AS s FROM (VALUES ('a'), ('B')) v (s) ORDER BY s COLLATE \"C\" LIMIT 1");
  }

  @ParameterizedTest
  @MethodSource("listStatements")
  void returnsTheResultOfPostgresOrRefuses(String sql) {
    if (sql.endsWith(REFUSAL_MARKER)) {
      assertThat(StatementResult.executeStatement(comparison.postgres(), sql).sqlState())
          .as(sql)
          .isEmpty();
      assertThat(StatementResult.executeStatement(comparison.logLake(), sql).sqlState())
          .as(sql)
          .isEqualTo("0A000");
    } else {
      assertThat(StatementResult.executeStatement(comparison.postgres(), sql).isError())
          .as(sql)
          .isEqualTo(sql.endsWith("-- error"));
      comparison.assertSameResults(sql);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (x + x) << 14 FROM (SELECT 1::smallint) t (x)",
        "SELECT max(x) = 'a ' FROM (SELECT 'a'::char) t (x)"
      })
  void keepsNarrowTypesThroughArithmeticAndAggregates(String sql) {
    if (!StatementResult.executeStatement(comparison.logLake(), sql).isUnsupported()) {
      comparison.assertSameResults(sql);
    }
  }

  @Test
  @ExpectedFailure("TS1")
  void castsACatalogTableToRegclass() {
    comparison.assertSameResults("SELECT 'pg_class'::regclass IS NULL");
  }

  @Test
  @ExpectedFailure("TS1")
  void showsARegclassAsItsName() {
    comparison.assertSameResults("SELECT concat('day_sales'::regclass)");
  }

  @Test
  @ExpectedFailure("TS2")
  void recomputesAGroupKeyWithASubqueryInsideAnExpression() {
    comparison.assertSameResults(
        "SELECT coalesce((SELECT 2), day) + 1 FROM day_sales GROUP BY day, ROLLUP (coalesce((SELECT 2), day)) ORDER BY 1");
  }

  @Test
  @ExpectedFailure("TS2")
  void recomputesAGroupKeyInsideANestedOr() {
    comparison.assertSameResults(
        "SELECT (day > 1 OR day < 0) OR (day > 1 OR day < 0) FROM day_sales GROUP BY GROUPING SETS (day > 1 OR day < 0, day) ORDER BY 1");
  }

  @Test
  @ExpectedFailure("N102")
  void comparesCharWithATextArray() {
    comparison.assertSameResults(
        "SELECT count(*) FROM day_sales WHERE 'a'::char = ANY (string_to_array(note, ','))");
  }

  @Test
  void keepsDeclaredTypesThroughAView() {
    comparison.assertSameResults(
        "CREATE VIEW narrow_values AS SELECT 200::smallint AS n",
        "SELECT n * n FROM narrow_values",
        "DROP VIEW narrow_values");
  }

  @Test
  void keepsTheTypeOfASmallintColumn() {
    comparison.assertSameResults("CREATE TABLE smallint_values (n smallint)");
    String sql = "SELECT coalesce(max(n), 2::smallint) << 14 FROM smallint_values";
    if (!StatementResult.executeStatement(comparison.logLake(), sql).isUnsupported()) {
      comparison.assertSameResults(sql);
    }
  }

  @Test
  @ExpectedFailure("N119")
  void raisesNoErrorWithinTheSubqueryOfARowPastTheLimit() {
    comparison.assertSameResults(
        "SELECT n, (SELECT max(1 / (day - 1)) FROM day_sales WHERE day = n) FROM generate_series(1, 3) n ORDER BY -n LIMIT 2");
  }

  @Test
  void keepsTheGuardsOfAPivotOverALargeCaseColumn() {
    comparePivot(12);
  }

  @Test
  @ExpectedFailure("N225")
  void keepsTheGuardsOfAPivotThatIsTooLargeToInline() {
    comparePivot(200);
  }

  private void comparePivot(int sumCount) {
    String branches =
        IntStream.range(0, 60)
            .mapToObj(day -> "WHEN day = %d THEN 'c%d'".formatted(day, day))
            .collect(Collectors.joining(" "));
    String sums =
        IntStream.range(0, sumCount)
            .mapToObj(
                day ->
                    "sum(CASE WHEN channel = 'c%d' AND day > 1 THEN quotient END)".formatted(day))
            .collect(Collectors.joining(", "));

    returnsTheResultOfPostgresOrRefuses(
        "SELECT %s FROM (SELECT day, CASE %s END AS channel, 100 / (day - 1) AS quotient FROM day_sales) s"
            .formatted(sums, branches));
  }

  @Test
  void widensArithmeticOnSmallintColumns() {
    assertThat(
            StatementResult.executeStatement(
                    comparison.logLake(), "SELECT code * code FROM status_codes")
                .rows())
        .containsExactly(List.of("40000"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT set_config('jit', 'off', false)",
        "WITH RECURSIVE t (id) AS (SELECT 1016::oid UNION ALL SELECT typelem FROM pg_type, t WHERE oid = id) SELECT id FROM t ORDER BY 1"
      })
  void supportsTheTypeIntrospectionOfAsyncpg(String sql) {
    comparison.assertSameResults(sql);
  }
}
