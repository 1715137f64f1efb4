package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.ErrorCode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares maps, which hold numbers and booleans as text, with JSON values. */
final class MapComparisonTest {
  private static final String QUERY =
      """
      SELECT %s FROM (SELECT m, m::jsonb AS document, m -> 'n' AS entry
        FROM (SELECT '{"n": 1, "b": true, "s": "a", "a": [3, "4"], "o": {"n": 2}}'::map<text, text> AS m) AS maps) AS t""";

  private final SqlFixture fixture = new SqlFixture();

  @Test
  void refusesAComparisonOfAMapValueThatOnlyTheRecursiveTermReads() {
    SqlFixture.assertErrorCode(
        fixture.session,
        """
        WITH RECURSIVE r(n, v) AS (SELECT 0, '0'::jsonb
          UNION ALL SELECT 1, '{"n": 1}'::map<text, text> -> 'n' FROM r WHERE n = 0)
        SELECT v = '1' FROM r""",
        ErrorCode.FEATURE_NOT_SUPPORTED);
  }

  @Test
  void followsAMapValueThroughTheColumnsOfTheRecursiveTerm() {
    String query =
        """
        WITH RECURSIVE r(n, a, b, is_equal) AS (SELECT 0, NULL::jsonb, NULL::jsonb, false
          UNION ALL (WITH maps AS (SELECT '{"n": 1, "s": "a"}'::map<text, text> AS m)
            SELECT n + 1, m -> '%s', a, b = '%s' FROM r, maps WHERE n < 3))
        SELECT n FROM r WHERE is_equal""";
    assertThat(fixture.queryRows(query.formatted("s", "\"a\""))).containsExactly("3");
    SqlFixture.assertErrorCode(
        fixture.session, query.formatted("n", "1"), ErrorCode.FEATURE_NOT_SUPPORTED);
  }

  /** Each query has one row if its two operands are equal. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT %s UNION SELECT %s",
        "SELECT %2$s UNION SELECT %1$s",
        "SELECT %s INTERSECT SELECT %s",
        "SELECT %s INTERSECT ALL SELECT %s",
        "VALUES (%s), ('{}') EXCEPT SELECT %s",
        "VALUES (%2$s), (%2$s) EXCEPT ALL SELECT %1$s",
        "SELECT DISTINCT v FROM (SELECT %s UNION ALL SELECT %s) AS u(v)",
        "SELECT DISTINCT ON (v) 1 FROM (VALUES (%s), (%s)) AS u(v)",
        "SELECT v FROM (SELECT %s UNION ALL SELECT %s) AS u(v) GROUP BY v",
        "SELECT 1 FROM (VALUES (%s), (%s)) AS u(v) HAVING count(DISTINCT v) = 1",
        "SELECT DISTINCT sum(n) OVER (PARTITION BY v) FROM (VALUES (%s, 1), (%s, 2)) AS u(v, n)",
        "SELECT DISTINCT CASE n WHEN 1 THEN %s ELSE %s END FROM generate_series(1, 2) AS n",
        "SELECT DISTINCT unnest(ARRAY[%s, %s])",
        "SELECT DISTINCT a[1] FROM (SELECT ARRAY[%s::jsonb] UNION ALL SELECT ARRAY[%s]) AS u(a)",
        "SELECT 1 WHERE %s IN (SELECT %s)",
        "SELECT 1 WHERE %2$s IN (SELECT %1$s)",
        "SELECT 1 FROM (SELECT %s) AS a(v) JOIN (SELECT %s) AS b(v) USING (v)"
      })
  void mergesMapValuesOnlyWithJsonThatAMapPreserves(String template) {
    String map = "('{\"k\": %s}'::map<text, text>)";
    Map.of(
            "(" + map + " -> 'k')",
            "'%s'::jsonb",
            map + "::jsonb",
            "'{\"k\": %s}'::jsonb",
            map,
            "'{\"k\": %s}'::jsonb")
        .forEach(
            (mapOperand, jsonOperand) -> {
              String query = template.formatted(mapOperand, jsonOperand);
              for (String value : List.of("\"a\"", "[1, true]")) {
                assertThat(fixture.queryRows(query.replace("%s", value))).as(query).hasSize(1);
              }
              for (String value : List.of("1", "true")) {
                SqlFixture.assertErrorCode(
                    fixture.session, query.replace("%s", value), ErrorCode.FEATURE_NOT_SUPPORTED);
              }
            });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "m @> '{\"n\": 1}'",
        "m <@ '{\"b\": true}'",
        "'{\"n\": 1}'::jsonb <@ m",
        "m @> '{\"s\": \"[]\"}'",
        "m -> 'n' IN ('1', '2')",
        "m #> '{b}' = 'true'",
        "document = '{\"n\": 1}'",
        "document -> 'n' = '1'",
        "document['n'] = '1'",
        "entry <> '1'",
        "entry -> 0 = '1'",
        "m -> 'b' -> -1 -> 0 = 'true'",
        "coalesce(entry, document) -> 0 = '1'",
        "(ARRAY[entry]::jsonb[])[1] = '1'",
        "entry #> '{}' = '1'",
        "document #> '{}' @> '{\"n\": 1}'",
        "(SELECT bool_or(value = '1') FROM jsonb_each(m))",
        "(SELECT bool_or(value = 'true') FROM jsonb_each(document))",
        "coalesce(entry, '0'::jsonb) = '1'",
        "coalesce('1'::jsonb, entry) = entry",
        "CASE WHEN m ? 'n' THEN document ELSE '{}'::jsonb END @> '{\"n\": 1}'",
        "CASE WHEN m ? 'n' THEN entry ELSE document END = '1'",
        "(SELECT bool_or(v = '1') FROM (SELECT '2'::jsonb AS v UNION ALL SELECT entry) AS mixed)"
      })
  void refusesAComparisonThatNeedsTheOriginalType(String condition) {
    SqlFixture.assertErrorCode(
        fixture.session, QUERY.formatted(condition), ErrorCode.FEATURE_NOT_SUPPORTED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "m @> '{\"s\": \"a\"}'",
        "document @> '{\"o\": {\"n\": 2.0}}'",
        "m #> '{o,n}' = '2'",
        "m -> 'o' -> 'n' = '2'",
        "entry::int = 1",
        "m -> 'a' -> 0 = '3' AND m -> 'a' -> 1 = '\"4\"'",
        "m -> 's' -> 0 = '\"a\"' AND entry -> 1 IS NULL AND entry ->> 0 = '1'",
        "entry -> 0 ->> 'key' IS NULL AND entry -> 0 -> 'key' IS NULL",
        "m @> m",
        "(SELECT bool_or(value = '\"a\"') FROM jsonb_each(m))",
        "entry = entry AND document = document",
        "coalesce(m -> 'o', '{}'::jsonb) @> '{\"n\": 2}'",
        "pg_typeof(entry) = 'jsonb'"
      })
  void comparesStringsAndNestedValues(String condition) {
    assertThat(fixture.queryRows(QUERY.formatted(condition))).containsExactly("t");
  }
}
