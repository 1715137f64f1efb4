package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each expression takes many minutes for one row, unless the function stops at the statement
 * timeout.
 */
final class FunctionTimeoutTest {
  @ParameterizedTest
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @ValueSource(
      strings = {
        "strpos(a || a, a || 'b')",
        "replace(a || a, a || 'b', '')",
        "split_part(a || a, a || 'b', 1)",
        "string_to_array(a || a, a || 'b')",
        "btrim(upper(a), a || 'A')",
        "translate(upper(a), a, '')",
        "a || a LIKE '%' || a || 'baa%'",
        "a || a LIKE '%_' || a || 'b%'",
        "a || a ~ '(a{250}){250}b'",
        "regexp_count(a, 'a|a*b')",
        "regexp_replace(a, 'a()', repeat('\\1', 2000000), 'g')",
        "string_to_array(left(a, 400000), NULL) && string_to_array(upper(left(a, 400000)), NULL)"
      })
  void stopsAtTheStatementTimeout(String expression) {
    SqlFixture fixture = new SqlFixture();
    fixture.queryRows("SET statement_timeout = '700ms'");

    assertThatThrownBy(
            () ->
                fixture.queryRows(
                    "SELECT "
                        + expression
                        + " FROM (SELECT repeat('a', n) AS a FROM (VALUES (4000000)) v (n)) t"))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.QUERY_CANCELED);
  }
}
