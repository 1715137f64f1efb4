package io.loglake.query.worker;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Detects within about a second that a busy process has lost most of its CPU time, as when its
 * machine is throttled. The mean cost of a row needs several seconds for that, because it must
 * average over the workload. The signal is the CPU time of the whole process, so collections,
 * compilation, loads and index builds do not trigger it. Thread-safe.
 */
final class StarvationDetector {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** One pause of the process, however long, affects at most two windows. */
  private static final int MIN_STARVED_WINDOW_COUNT = 3;

  private static final double MIN_SLOWDOWN = 3;
  private static final double MIN_CPU_SHARE = 0.01;

  /** The weight of a window in {@link #meanCpuShare}. */
  private static final double WINDOW_WEIGHT = 1.0 / 32;

  private final int coreCount;
  private final LongSupplier clock;
  private final LongSupplier processCpuClock;
  private long windowStartNanos;
  private long windowStartCpuNanos;
  private long windowBusyNanos;
  private double meanCpuShare;
  private double usualNanosPerRow;
  private int starvedWindowCount;
  private volatile double starvedNanosPerRow;

  StarvationDetector(int coreCount, LongSupplier clock, LongSupplier processCpuClock) {
    this.coreCount = coreCount;
    this.clock = clock;
    this.processCpuClock = processCpuClock;
    windowStartNanos = clock.getAsLong();
    windowStartCpuNanos = processCpuClock.getAsLong();
  }

  /** Records that a scan has held a core for {@code busyNanos}. */
  synchronized void recordSlice(long busyNanos, double meanNanosPerRow) {
    windowBusyNanos += busyNanos;
    long elapsedNanos = clock.getAsLong() - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    long cpuNanos = processCpuClock.getAsLong() - windowStartCpuNanos;
    boolean isBusy = 2 * windowBusyNanos > elapsedNanos * coreCount;
    double cpuShare =
        isBusy ? Math.clamp((double) cpuNanos / windowBusyNanos, MIN_CPU_SHARE, 1) : 1;
    double slowdown = meanCpuShare / cpuShare;
    if (slowdown < MIN_SLOWDOWN) {
      starvedWindowCount = 0;
      usualNanosPerRow = meanNanosPerRow;
    } else {
      starvedWindowCount++;
    }
    starvedNanosPerRow =
        starvedWindowCount < MIN_STARVED_WINDOW_COUNT ? 0 : slowdown * usualNanosPerRow;
    if (isBusy) {
      meanCpuShare += WINDOW_WEIGHT * (cpuShare - meanCpuShare);
    }
    windowStartNanos += elapsedNanos;
    windowStartCpuNanos += cpuNanos;
    windowBusyNanos = 0;
  }

  /** Returns for how long a row now holds a core, or 0 if the process is not starved. */
  double getStarvedNanosPerRow() {
    return starvedNanosPerRow;
  }
}
