package io.loglake.writer;

/**
 * A token bucket that allows a quiet table one read per interval, and a few in quick succession.
 */
final class ReadSchedule {
  static final int MAX_BURST_READ_COUNT = 4;

  private double tokenCount = MAX_BURST_READ_COUNT;
  private long refillNanos;

  ReadSchedule(long nowNanos) {
    refillNanos = nowNanos;
  }

  boolean isReadDue(long nowNanos, long intervalNanos) {
    tokenCount =
        Math.min(
            MAX_BURST_READ_COUNT, tokenCount + (double) (nowNanos - refillNanos) / intervalNanos);
    refillNanos = nowNanos;
    return tokenCount >= 1;
  }

  /** A read that was not due delays the next one by at most one interval. */
  void recordRead() {
    tokenCount = Math.max(0, tokenCount - 1);
  }
}
