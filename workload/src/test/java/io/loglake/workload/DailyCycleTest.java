package io.loglake.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DailyCycleTest {
  private static final long PEAK_MILLIS = 1_800_000_123_456L;
  private static final long HOUR_MILLIS = 3_600_000;

  private static long countEvents(EventGenerator generator, long startMillis, long endMillis) {
    AtomicLong count = new AtomicLong();
    generator.generateEvents(startMillis, endMillis, _ -> true, _ -> count.incrementAndGet());
    return count.get();
  }

  @Test
  void keepsTheMeanRateAndPeaksInTheEvening() {
    DailyCycle cycle = new DailyCycle(PEAK_MILLIS, 100);
    EventGenerator generator = new EventGenerator(1, 100, 1000, true, 0, cycle);
    long midnightMillis = cycle.getMidnightMillis() - 48 * HOUR_MILLIS;

    assertThat(countEvents(generator, midnightMillis, midnightMillis + 24 * HOUR_MILLIS))
        .isCloseTo(100 * 86_400, withinPercentage(2));
    assertThat(
            countEvents(
                generator, midnightMillis + 4 * HOUR_MILLIS, midnightMillis + 5 * HOUR_MILLIS))
        .isCloseTo(18 * 3600, withinPercentage(10));
    assertThat(
            countEvents(
                generator, midnightMillis + 20 * HOUR_MILLIS, midnightMillis + 21 * HOUR_MILLIS))
        .isCloseTo(234 * 3600, withinPercentage(5));
  }

  @ParameterizedTest
  @ValueSource(doubles = {100, 3900})
  void reachesTheLiveRateAtOnce(double meanRate) {
    EventGenerator generator =
        new EventGenerator(
            1, meanRate, 1000, true, 0, new DailyCycle(PEAK_MILLIS, 10_000 / meanRate));
    AtomicLong streamedCount = new AtomicLong();

    new EventStream(generator, PEAK_MILLIS, _ -> true)
        .advanceTo(PEAK_MILLIS + 10_000, _ -> streamedCount.incrementAndGet());

    assertThat(streamedCount.get())
        .isCloseTo(100_000, withinPercentage(3))
        .isEqualTo(countEvents(generator, PEAK_MILLIS, PEAK_MILLIS + 10_000));
    assertThat(countEvents(generator, PEAK_MILLIS - 600_000, PEAK_MILLIS + 1))
        .isCloseTo((long) (2.34 * meanRate * 600), withinPercentage(5));
  }
}
