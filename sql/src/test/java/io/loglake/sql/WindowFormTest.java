package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The reference allows every aggregate in a window, with ROWS and RANGE frames. */
final class WindowFormTest {
  private final SqlFixture fixture = new SqlFixture();

  @Test
  @ExpectedFailure(value = "OP8", message = "in the arguments of a window function")
  void countsDistinctValuesInAWindow() {
    assertThat(queryWindow("count(DISTINCT x) OVER ()")).containsExactly("3", "3", "3", "3");
  }

  @Test
  @ExpectedFailure(value = "OP8", message = "in the arguments of a window function")
  void computesAPercentileInAWindow() {
    assertThat(queryWindow("percentile_disc(0.75) WITHIN GROUP (ORDER BY x) OVER ()"))
        .containsExactly("2", "2", "2", "2");
  }

  @Test
  @ExpectedFailure(value = "OP8", message = "RANGE with an offset over type")
  void appliesARangeOffsetToDoubles() {
    assertThat(queryWindow("count(*) OVER (ORDER BY x::double precision RANGE 1.5 PRECEDING)"))
        .containsExactly("2", "2", "3", "1");
  }

  private List<String> queryWindow(String expression) {
    return fixture.queryRows(
        "SELECT " + expression + " FROM (VALUES (1), (1), (2), (5)) t (x) ORDER BY x");
  }
}
