package io.loglake.compaction;

import java.util.function.LongSupplier;

/**
 * The wall clock, except that it follows a forward jump at only twice the real speed. Retention
 * cannot be undone, and one jump of one node's clock must not expire a table. Thread-safe.
 */
final class RetentionClock {
  private static final int MAX_SPEED = 2;
  private final LongSupplier wallMillis;
  private final LongSupplier monotonicMillis;
  private long lastMillis;
  private long lastMonotonicMillis;

  RetentionClock(LongSupplier wallMillis, LongSupplier monotonicMillis) {
    this.wallMillis = wallMillis;
    this.monotonicMillis = monotonicMillis;
    lastMillis = wallMillis.getAsLong();
    lastMonotonicMillis = monotonicMillis.getAsLong();
  }

  /** Must be called regularly: a jump is accepted up to the time since the previous call. */
  synchronized long readMillis() {
    long elapsedMillis = monotonicMillis.getAsLong() - lastMonotonicMillis;
    lastMonotonicMillis += elapsedMillis;
    // A backward jump is not remembered, so that its correction takes effect at once.
    long nowMillis = wallMillis.getAsLong();
    lastMillis =
        Math.clamp(
            nowMillis,
            lastMillis + elapsedMillis / MAX_SPEED,
            lastMillis + MAX_SPEED * elapsedMillis);
    return Math.min(nowMillis, lastMillis);
  }
}
