package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.ErrorCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares maps, which hold numbers and booleans as text, with JSON values. */
final class MapComparisonTest {
  private static final String QUERY =
      """
      SELECT %s FROM (SELECT m, m::jsonb AS document, m -> 'n' AS entry
        FROM (SELECT '{"n": 1, "b": true, "s": "a", "o": {"n": 2}}'::map<text, text> AS m) AS maps) AS t""";

  private final SqlFixture fixture = new SqlFixture();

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
        "entry <> '1'"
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
        "pg_typeof(entry) = 'jsonb'"
      })
  void comparesStringsAndNestedValues(String condition) {
    assertThat(fixture.queryRows(QUERY.formatted(condition))).containsExactly("t");
  }
}
