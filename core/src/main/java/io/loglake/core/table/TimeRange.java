package io.loglake.core.table;

/** Epoch milliseconds, both bounds inclusive. A NULL time counts as {@code Long.MIN_VALUE}. */
public record TimeRange(long minMillis, long maxMillis) {
  public static final TimeRange ALL = new TimeRange(Long.MIN_VALUE, Long.MAX_VALUE);

  public boolean overlaps(TimeRange other) {
    return minMillis <= other.maxMillis && other.minMillis <= maxMillis;
  }
}
