package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.ErrorCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A scalar subquery may have several rows for an outer row that a LIMIT drops. */
final class SubqueryLimitTest {
  /** The subquery has several rows from x = 3 on. */
  private static final String ROWS =
      "SELECT x, (SELECT y FROM generate_series(1, 5) y WHERE y = x OR y < x - 1) AS match"
          + " FROM generate_series(5, 1, -1) x";

  private final SqlFixture fixture = new SqlFixture();

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SELECT * FROM (%s ORDER BY x) s LIMIT 2; 1|1,2|2",
        "SELECT match * 10 FROM (%s ORDER BY x) s LIMIT 1 OFFSET 1; 20",
        "SELECT * FROM (%s ORDER BY x OFFSET 1) s LIMIT 1; 2|2",
        "SELECT * FROM (%s ORDER BY x LIMIT 4) s LIMIT 1; 1|1",
        "SELECT * FROM (%s ORDER BY x LIMIT 1) s LIMIT 4; 1|1",
        "SELECT * FROM (%s ORDER BY x) s WHERE x <> 1 LIMIT 1; 2|2",
        "SELECT * FROM (%s ORDER BY x) s ORDER BY x LIMIT 1; 1|1",
        "SELECT * FROM (%s) s ORDER BY -x DESC LIMIT 2; 1|1,2|2",
        "SELECT * FROM (%s ORDER BY x LIMIT 2) s ORDER BY x DESC LIMIT 1; 2|2",
        "SELECT * FROM (SELECT *, 7 AS k FROM (%s) r) s ORDER BY k, x LIMIT 1; 1|1|7",
        "WITH s AS (%s ORDER BY x) SELECT * FROM (TABLE s) t LIMIT 1; 1|1"
      })
  void skipsTheRowsPastAnOuterLimit(String query, String expectedRows) {
    assertThat(fixture.queryRows(query.formatted(ROWS))).containsExactly(expectedRows.split(","));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM (%s ORDER BY x) s LIMIT 3",
        "SELECT * FROM (%s ORDER BY x) s ORDER BY match LIMIT 1",
        "SELECT * FROM (%s ORDER BY x) s ORDER BY x DESC LIMIT 1"
      })
  void checksTheRowsThatAreRead(String query) {
    SqlFixture.assertErrorCode(
        fixture.session, query.formatted(ROWS), ErrorCode.CARDINALITY_VIOLATION);
  }
}
