package io.loglake.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.assertj.core.data.Offset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlackPolicyTest {
  /** With a fixed number of clients, what the large scans lose the small ones gain. */
  @ParameterizedTest
  @CsvSource({"1.0, 1.0, 1.0", "2.0, 1.8, 2.3", "2.2, 1.8, 2.8", "3.0, 3.0, 3.0", "8.0, 8.0, 8.0"})
  void givesTheLeastSlackThatMeetsTheMedian(
      double meanSeconds, double expectedSmallSeconds, double expectedLargeSeconds) {
    SlackPolicy policy = new SlackPolicy(Duration.ofSeconds(2));
    double smallNanos = 0;
    for (int index = 0; index < 2000; index++) {
      long rowCount = index * 37 % 100;
      smallNanos = meanSeconds * 1e9 - 0.4 * policy.getSlackNanos(99);
      long slackNanos = policy.getSlackNanos(rowCount);
      policy.recordScan(
          rowCount, slackNanos, index % 41 == 0 ? (long) 60e9 : (long) smallNanos + slackNanos);
    }

    assertThat(policy.getSlackNanos(55)).isZero();
    assertThat(smallNanos / 1e9).isCloseTo(expectedSmallSeconds, Offset.offset(0.1));
    assertThat((smallNanos + policy.getSlackNanos(99)) / 1e9)
        .isCloseTo(expectedLargeSeconds, Offset.offset(0.1));
  }
}
