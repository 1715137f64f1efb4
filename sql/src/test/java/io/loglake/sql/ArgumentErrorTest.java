package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Invalid arguments have PostgreSQL's SQLSTATE, and unsupported ones have 0A000. */
final class ArgumentErrorTest {
  private final SqlFixture fixture = new SqlFixture();

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "SELECT 1 LIMIT -1; 2201W",
        "SELECT 1 OFFSET -1; 2201X",
        "SELECT width_bucket(1, ARRAY[1, 2]); 0A000",
        "SELECT nullif('40000', 1::smallint); 22003",
        "SELECT coalesce('-32769', 1::smallint); 22003",
        "SELECT CASE WHEN true THEN '40000' ELSE 1::smallint END; 22003",
        "SELECT '32768' = 1::smallint; 22003",
        "SELECT '40000' UNION SELECT 1::smallint; 22003"
      })
  void reportsTheSqlState(String query, String expectedState) {
    assertThatThrownBy(() -> fixture.queryRows(query))
        .hasFieldOrPropertyWithValue("errorCode.sqlState", expectedState);
  }

  @Test
  @ExpectedFailure(value = "N1006", message = "Expecting code to raise a throwable")
  void refusesALiteralBeyondTheElementTypeOfASmallintArray() {
    assertThatThrownBy(() -> fixture.queryRows("SELECT array_append(ARRAY[1::smallint], '40000')"))
        .hasFieldOrPropertyWithValue("errorCode.sqlState", "22003");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "SELECT coalesce('-32768', 1::smallint); -32768",
        "SELECT coalesce('40000', 1::smallint, 1); 40000",
        "SELECT 1::smallint IN ('40000', 1); t",
        "SELECT count(*) FROM codes WHERE code = '40000'; 0"
      })
  void acceptsALiteralWithinTheResolvedType(String query, String expectedRow) {
    fixture.queryRows("CREATE TABLE codes (code smallint)");

    assertThat(fixture.queryRows(query)).containsExactly(expectedRow);
  }
}
