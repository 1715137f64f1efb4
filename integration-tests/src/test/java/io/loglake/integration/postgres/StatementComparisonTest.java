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
    comparison.createTableWithTopic(
        "CREATE TABLE day_sales (day INTEGER, amount DECIMAL(8, 2), note VARCHAR)");
    comparison.createTableWithTopic("CREATE TABLE status_codes (code smallint)");
    comparison.assertSameResults("ALTER TABLE status_codes ADD COLUMN retries int2");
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
  void castsACatalogTableToRegclass() {
    comparison.assertSameResults("SELECT 'pg_class'::regclass IS NULL");
  }

  @Test
  void showsARegclassAsItsName() {
    comparison.assertSameResults("SELECT concat('day_sales'::regclass)");
  }

  @Test
  void convertsOidAliasesLikePostgres() {
"""
SELECT 'day_sales'::regclass, to_regclass('day_sales'), 'pg_catalog.pg_class'::regclass, 'pg_class'::regclass::oid, 'information_schema.tables'::regclass
SELECT name::regclass::oid FROM unnest('{pg_am,pg_attrdef,pg_attribute,pg_auth_members,pg_collation,pg_constraint,pg_database,pg_depend,pg_description,pg_enum,pg_extension,pg_index,pg_inherits,pg_namespace,pg_opclass,pg_policy,pg_proc,pg_publication,pg_publication_namespace,pg_publication_rel,pg_range,pg_rewrite,pg_sequence,pg_statistic_ext,pg_tablespace,pg_trigger,pg_type}'::text[]) name ORDER BY 1
SELECT 0::regclass, '-'::regclass::oid, 7::regclass, '1259'::regclass, NULL::regclass, pg_typeof(1259::regclass)::text
SELECT r, r::text, r || '!', format('%s %I', r, r), concat_ws(',', r, 1), r::varchar(4), coalesce(r, 0), nullif(r, 0::regclass), r::int FROM (SELECT 1259::regclass) t (r)
SELECT r FROM (VALUES ('pg_class'::regclass), ('pg_type'::regclass), ('pg_am'::regclass)) t (r) ORDER BY r
SELECT min(r), array_agg(r ORDER BY r), array_to_string(array_agg(r ORDER BY r), ' '), count(DISTINCT r) FROM (VALUES (1259::regclass), (1247), (NULL)) t (r)
SELECT attrelid::regclass, count(*) > 0 FROM pg_attribute WHERE attrelid::regclass = 'day_sales'::regclass GROUP BY 1
SELECT attrelid::regclass::text FROM pg_attribute WHERE attrelid = 'day_sales'::regclass GROUP BY attrelid::regclass::text
SELECT upper(attrelid::regclass::text) FROM pg_attribute WHERE attrelid = 'day_sales'::regclass GROUP BY attrelid
SELECT 'pg_class'::regclass UNION SELECT 1259::regclass
SELECT 'int'::regtype, 'pg_catalog.int8[]'::regtype, 'VARCHAR(3)'::regtype::oid, 25::regtype, 'public'::regnamespace, 'array_in'::regproc
"""
        .lines()
        .forEach(comparison::assertSameResults);
  }

  @Test
  void recomputesAGroupKeyWithASubqueryInsideAnExpression() {
    comparison.assertSameResults(
        "SELECT coalesce((SELECT 2), day) + 1 FROM day_sales GROUP BY day, ROLLUP (coalesce((SELECT 2), day)) ORDER BY 1");
  }

  @Test
  void recomputesAGroupKeyInsideANestedOr() {
    comparison.assertSameResults(
        "SELECT (day > 1 OR day < 0) OR (day > 1 OR day < 0) FROM day_sales GROUP BY GROUPING SETS (day > 1 OR day < 0, day) ORDER BY 1");
  }

  @Test
  void comparesCharWithATextArray() {
    comparison.assertSameResults(
        "SELECT count(*) FROM day_sales WHERE 'a'::char = ANY (string_to_array(note, ','))");
  }

  @Test
  void combinesARegclassWithATextLiteral() {
    comparison.assertSameResults("SELECT coalesce('day_sales'::regclass, 'day_sales')::text");
  }

  @Test
  void comparesARegclassWithNumbersAndNames() {
    comparison.assertSameResults(
        "SELECT 'day_sales'::regclass IN (1, 'day_sales')",
        "SELECT 'day_sales'::regclass NOT IN (1::bigint, 'status_codes', NULL)",
        "SELECT coalesce(NULL::integer, 'day_sales', 'status_codes'::regclass)::text",
        "SELECT ARRAY[1, 'day_sales', 'status_codes'::regclass]::text");
  }

  /** psql's description of a relation starts with its row in pg_class. */
  @Test
  @ExpectedFailure(value = "RC1", message = "actual=[]")
  void listsPgClassInPgClass() {
    comparison.assertSameResults("SELECT relname FROM pg_class WHERE relname = 'pg_class'");
  }

  @Test
  void givesNullIfOfAnUntypedNullTheTypeOfItsSecondOperand() {
    comparison.assertSameResults(
        "SELECT coalesce(nullif(NULL, 1::smallint), 200::smallint) * 200::smallint");
    returnsTheResultOfPostgresOrRefuses(
        "SELECT pg_typeof(nullif(NULL, code))::text FROM status_codes " + REFUSAL_MARKER);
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
  @ExpectedFailure(value = "N119", message = "actual=ERROR 22012")
  void raisesNoErrorWithinTheSubqueryOfARowPastTheLimit() {
    comparison.assertSameResults(
        "SELECT n, (SELECT max(1 / (day - 1)) FROM day_sales WHERE day = n) FROM generate_series(1, 3) n ORDER BY -n LIMIT 2");
  }

  @Test
  void evaluatesTheSubqueryOfALimitedLookupOnlyForItsKey() {
    comparison.assertSameResults(
        "SELECT amount, (SELECT count(*) FROM day_sales y WHERE y.day = o.day AND 100 / (y.day - 1) > 5) FROM day_sales o WHERE day = 2 ORDER BY amount LIMIT 20");
  }

  @Test
  void keepsTheGuardsOfAPivotOverALargeCaseColumn() {
    comparePivot(12);
  }

  @Test
  void keepsTheGuardsOfAPivotThatIsTooLargeToInline() {
    comparePivot(200);
  }

  @Test
  void keepsTheGuardsOfALargeDividend() {
    compareQuotients("CASE %s END / (day - 1)", "WHEN day = %1$d THEN %1$d");
  }

  @Test
  @ExpectedFailure(value = "N225", message = "actual=ERROR 22012")
  void keepsTheGuardsOfAColumnWithManyCallsThatCanFail() {
    compareQuotients("CASE %s END", "WHEN day = %1$d THEN %1$d / (day - 1)");
  }

  private void compareQuotients(String quotientFormat, String branchFormat) {
    String branches =
        IntStream.range(0, 60).mapToObj(branchFormat::formatted).collect(Collectors.joining(" "));
    String sums =
        IntStream.rangeClosed(1, 100)
            .mapToObj("sum(quotient) FILTER (WHERE day > %d)"::formatted)
            .collect(Collectors.joining(", "));

    returnsTheResultOfPostgresOrRefuses(
        "SELECT %s FROM (SELECT day, %s AS quotient FROM generate_series(1, 9) AS day) s"
            .formatted(sums, quotientFormat.formatted(branches)));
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
