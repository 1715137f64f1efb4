package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reference allows every aggregate in a window, with ROWS and RANGE frames. */
final class WindowFormTest {
  private final SqlFixture fixture = new SqlFixture();

  @Test
  void countsDistinctValuesInAWindow() {
    assertThat(queryWindow("count(DISTINCT x) OVER ()")).containsExactly("3", "3", "3", "3");
  }

  @Test
  void computesAPercentileInAWindow() {
    assertThat(queryWindow("percentile_disc(0.75) WITHIN GROUP (ORDER BY x) OVER ()"))
        .containsExactly("2", "2", "2", "2");
  }

  @Test
  void appliesARangeOffsetToDoubles() {
    assertThat(queryWindow("count(*) OVER (ORDER BY x::double precision RANGE 1.5 PRECEDING)"))
        .containsExactly("2", "2", "3", "1");
  }

  @Test
  void countsDistinctValuesInMovingFrames() {
    assertThat(queryWindow("count(DISTINCT x) OVER (ORDER BY x)"))
        .containsExactly("1", "1", "2", "3");
    assertThat(queryWindow("sum(DISTINCT x) OVER (ORDER BY x RANGE 1 PRECEDING)"))
        .containsExactly("1", "1", "3", "5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"array_agg(DISTINCT x)", "array_agg(x ORDER BY x)", "lag(DISTINCT x)"})
  void refusesAModifierThatAFrameCannotApply(String call) {
    SqlFixture.assertErrorCode(
        fixture.session,
        "SELECT " + call + " OVER () FROM (VALUES (1)) t (x)",
        ErrorCode.FEATURE_NOT_SUPPORTED);
  }

  private List<String> queryWindow(String expression) {
    return fixture.queryRows(
        "SELECT " + expression + " FROM (VALUES (1), (1), (2), (5)) t (x) ORDER BY x");
  }
}
