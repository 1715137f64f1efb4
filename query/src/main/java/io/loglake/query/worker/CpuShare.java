package io.loglake.query.worker;

/** A token bucket that limits some tasks to a share of the CPU time of all tasks. Thread-safe. */
final class CpuShare {

  private final long maxCreditNanos;
  private final long maxDebtNanos;
  private volatile long creditNanos;

  CpuShare(long maxCreditNanos, long maxDebtNanos) {

    this.maxCreditNanos = maxCreditNanos;
    this.maxDebtNanos = maxDebtNanos;
    creditNanos = maxCreditNanos;
  }

  /**
   * Adds the share {@code earnedNanos} of some CPU time, and charges {@code limitedNanos} of it.
   */
  synchronized void recordCpu(long earnedNanos, long limitedNanos) {
    creditNanos =
        Math.clamp(creditNanos + earnedNanos - limitedNanos, -maxDebtNanos, maxCreditNanos);
  }

  boolean hasCredit() {
    return creditNanos > 0;
  }
}
