package io.loglake.cache.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures for how long the snapshots that queries read on this node have been out of date, which
 * is about their time in its queue. Thread-safe.
 */
final class SnapshotLag {
  /** The lag is at most this, and is this until it has been measured. */
  static final long MAX_MILLIS = 20_000;

  /** The estimate rises at once, and falls by this share of the elapsed time. */
  private static final double DECAY_RATE = 0.25;

  private final AtomicLong minQueriedVersion = new AtomicLong(Long.MAX_VALUE);
  private final Deque<Sample> samples = new ArrayDeque<>();
  private volatile long lagMillis = MAX_MILLIS;

  private record Sample(long latestVersion, long timeMillis) {}

  void recordQuery(long version) {
    if (version < minQueriedVersion.get()) {
      minQueriedVersion.accumulateAndGet(version, Math::min);
    }
  }

  /** Is called about once a second. Without queries, as on a stalled node, the estimate rises. */
  synchronized void updateLag(long latestVersion, long nowMillis) {
    long elapsedMillis =
        samples.isEmpty() ? 0 : Math.max(0, nowMillis - samples.getLast().timeMillis);
    samples.add(new Sample(latestVersion, nowMillis));
    while (samples.size() > MAX_MILLIS / 1000) {
      samples.remove();
    }
    long version = minQueriedVersion.getAndSet(Long.MAX_VALUE);
    long currentMillis =
        version == Long.MAX_VALUE
            ? lagMillis + elapsedMillis
            : samples.stream()
                .filter(sample -> sample.latestVersion > version)
                .mapToLong(sample -> nowMillis - sample.timeMillis)
                .findFirst()
                .orElse(0);
    lagMillis =
        Math.clamp(
            Math.max(currentMillis, lagMillis - (long) (DECAY_RATE * elapsedMillis)),
            0,
            MAX_MILLIS);
  }

  long getLagMillis() {
    return lagMillis;
  }
}
