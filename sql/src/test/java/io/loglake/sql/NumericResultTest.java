package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.ErrorCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** CREATE TABLE AS stores a NUMERIC as a double only if it is approximate. */
final class NumericResultTest {
  private final SqlFixture fixture = new SqlFixture();

  NumericResultTest() {
    fixture.service.attachWriteCommitter(
        (_, definitions, _) -> fixture.catalog.changeDefinitions(definitions));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "123456789.0123456789",
        "123456789.0123456789 + 1",
        "'123456789.0123456789'::numeric",
        "(SELECT max(amount) + 123456789.0123456789 FROM events)",
        "campaign_id * 123456789.0123456789 FROM events",
        "1 / 3.0 AS third, 123456789.0123456789",
        "round(1e9 / 3.0, 12)"
      })
  void refusesAnExactValueThatNoDecimalHolds(String outputs) {
    SqlFixture.assertErrorCode(
        fixture.session,
        "CREATE TABLE result AS SELECT " + outputs,
        ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "1 / 3.0; DOUBLE PRECISION",
        "10 / 4.0; DOUBLE PRECISION",
        "coalesce(sum(amount), 0) FROM events WHERE amount > (SELECT coalesce(avg(amount), 0) FROM events WHERE amount < 0); DECIMAL(18, 2)",
        "100 * (1 / 3.0); DOUBLE PRECISION",
        "CASE WHEN true THEN sqrt(2.0) END; DOUBLE PRECISION",
        "sum(campaign_id * (1 / 3.0)) FROM events; DOUBLE PRECISION",
        "2 * (SELECT avg(amount) / 3 FROM events); DOUBLE PRECISION",
        "(SELECT (SELECT 1 / 3.0) + 1); DOUBLE PRECISION",
        "third * 2 FROM (SELECT 1 / 3.0 AS third) s; DOUBLE PRECISION",
        "round(1 / 3.0, 2); DECIMAL(18, 2)",
        "(SELECT sum(amount) FROM events); DECIMAL(18, 2)",
        "12345678.0123456789; DECIMAL(18, 10)"
      })
  void choosesTheTypeByTheComputation(String output, String expectedType) {
    fixture.queryRows("CREATE TABLE result (value) AS SELECT " + output);

    assertThat(
            fixture.queryRows(
                "SELECT data_type FROM system.columns WHERE table_name = 'result' AND column_name = 'value'"))
        .containsExactly(expectedType);
  }
}
