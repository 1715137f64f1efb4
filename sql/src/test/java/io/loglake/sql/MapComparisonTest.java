package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.ErrorCode;
import io.loglake.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares maps, which hold numbers and booleans as text, with JSON values. */
final class MapComparisonTest {
  private static final String QUERY =
      """
      SELECT %s FROM (SELECT m, m::jsonb AS document, m -> 'n' AS entry
        FROM (SELECT '{"n": 1, "b": true, "s": "a", "o": {"n": 2}}'::map<text, text> AS m) AS maps) AS t""";

  private final SqlFixture fixture = new SqlFixture();

  @Test
  @ExpectedFailure("TS3")
  void refusesAComparisonOfAMapValueThatOnlyTheRecursiveTermReads() {
    SqlFixture.assertErrorCode(
        fixture.session,
        """
        WITH RECURSIVE r(n, v) AS (SELECT 0, '0'::jsonb
          UNION ALL SELECT 1, '{"n": 1}'::map<text, text> -> 'n' FROM r WHERE n = 0)
        SELECT v = '1' FROM r""",
        ErrorCode.FEATURE_NOT_SUPPORTED);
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
