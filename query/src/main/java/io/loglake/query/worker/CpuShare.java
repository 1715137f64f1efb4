package io.loglake.query.worker;

import java.util.concurrent.TimeUnit;

/** A token bucket that limits some tasks to a share of the CPU time of all tasks. */
final class CpuShare {
  private static final long MAX_CREDIT_NANOS_PER_CORE = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_DEBT_NANOS_PER_CORE = TimeUnit.MILLISECONDS.toNanos(500);

  private final int coreCount;
  private long creditNanos;

  CpuShare(int coreCount) {
    this.coreCount = coreCount;
    creditNanos = MAX_CREDIT_NANOS_PER_CORE * coreCount;
  }

  /**
   * Adds the share {@code earnedNanos} of some CPU time, and charges {@code limitedNanos} of it.
   */
  void recordCpu(long earnedNanos, long limitedNanos) {
    creditNanos =
        Math.clamp(
            creditNanos + earnedNanos - limitedNanos,
            -MAX_DEBT_NANOS_PER_CORE * coreCount,
            MAX_CREDIT_NANOS_PER_CORE * coreCount);
  }

  boolean hasCredit() {
    return creditNanos > 0;
  }
}
