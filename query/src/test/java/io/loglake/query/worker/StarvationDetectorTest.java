package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StarvationDetectorTest {
  private static final double NANOS_PER_ROW = 2;

  private long nowNanos;
  private long cpuNanos;
  private final StarvationDetector detector =
      new StarvationDetector(2, () -> nowNanos, () -> cpuNanos);

  @Test
  void scalesTheRowCostWhileTheProcessIsThrottled() {
    assertThat(runSlices(2000, 50, 1, 1)).isZero();

    assertThat(runSlices(24, 50, 1, 0.1)).isBetween(9 * NANOS_PER_ROW, 10 * NANOS_PER_ROW);

    runSlices(8, 50, 1, 1);
    assertThat(detector.getStarvedNanosPerRow()).isZero();
  }

  @Test
  void ignoresOneLongPause() {
    runSlices(2000, 50, 1, 1);

    assertThat(runSlices(1, 8000, 1, 0)).isZero();
    assertThat(runSlices(100, 50, 1, 1)).isZero();
  }

  @Test
  void ignoresIdleCores() {
    runSlices(2000, 50, 1, 1);

    assertThat(runSlices(100, 50, 0.01, 0)).isZero();
  }

  @Test
  void ignoresAShareThatHasAlwaysBeenLow() {
    runSlices(2000, 50, 0.01, 0);

    assertThat(runSlices(2000, 50, 1, 0.1)).isZero();
  }

  /** Returns the greatest reported row cost. The shares are those of the time of both cores. */
  private double runSlices(int sliceCount, long sliceMillis, double busyShare, double cpuShare) {
    long sliceNanos = TimeUnit.MILLISECONDS.toNanos(sliceMillis);
    double maxNanosPerRow = 0;
    for (int index = 0; index < sliceCount; index++) {
      nowNanos += sliceNanos;
      cpuNanos += (long) (2 * cpuShare * sliceNanos);
      for (int coreIndex = 0; coreIndex < 2; coreIndex++) {
        detector.recordSlice((long) (busyShare * sliceNanos), NANOS_PER_ROW);
        maxNanosPerRow = Math.max(maxNanosPerRow, detector.getStarvedNanosPerRow());
      }
    }
    return maxNanosPerRow;
  }
}
