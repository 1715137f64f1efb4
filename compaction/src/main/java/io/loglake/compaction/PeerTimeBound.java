package io.loglake.compaction;

import java.util.function.LongSupplier;

/**
 * The last time that {@link PeerClocks} confirmed, advanced by the monotonic clock. Retention thus
 * continues while the peers are down, and still ignores the local wall clock. Thread-safe.
 */
final class PeerTimeBound {
  private final LongSupplier monotonicMillis;
  private long medianMillis;
  private long readAtMillis;

  PeerTimeBound(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
  }

  /** {@code newMedianMillis} is a result of {@link PeerClocks#readMedianMillis}. */
  synchronized void recordMedian(long newMedianMillis) {
    if (newMedianMillis != 0 || !isConfirmed()) {
      medianMillis = newMedianMillis;
      readAtMillis = monotonicMillis.getAsLong();
    }
  }

  /** Returns whether a peer has answered. */
  synchronized boolean isConfirmed() {
    return medianMillis != 0 && medianMillis != Long.MAX_VALUE;
  }

  synchronized long readMillis() {
    return medianMillis + (isConfirmed() ? monotonicMillis.getAsLong() - readAtMillis : 0);
  }
}
