package io.loglake.bench.fanout;

import io.loglake.core.table.Shard;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The shards that a lightweight node has in memory. It prefetches one at a time, and evicts the
 * least recently used, those that it does not prefetch first. Thread-safe.
 */
final class SimulatedCache {
  private static final long PREFETCH_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final int capacity;
  private final SequencedSet<Shard> loadedShards = new LinkedHashSet<>();
  private List<Shard> prefetchedShards = List.of();
  private @Nullable Shard loadingShard;
  private long loadEndNanos;

  /** Until the first scan, prefetches take no time. */
  private boolean hasScanned;

  SimulatedCache(int capacity) {
    this.capacity = capacity;
  }

  /** Returns whether the shard was in memory. It is afterwards. */
  synchronized boolean readShard(Shard shard) {
    hasScanned = true;
    return addShard(shard);
  }

  private boolean addShard(Shard shard) {
    boolean wasLoaded = loadedShards.contains(shard);
    loadedShards.addLast(shard);
    if (loadedShards.size() > capacity) {
      loadedShards.remove(
          loadedShards.stream()
              .filter(other -> !other.equals(shard) && !prefetchedShards.contains(other))
              .findFirst()
              .orElse(loadedShards.getFirst()));
    }
    return wasLoaded;
  }

  /** Advances the prefetch of {@code shards}, and returns whether it has started a load. */
  synchronized boolean prefetchShards(List<Shard> shards) {
    prefetchedShards = shards;
    if (!hasScanned) {
      shards.forEach(this::addShard);
    }
    if (loadingShard != null) {
      if (System.nanoTime() - loadEndNanos < 0) {
        return false;
      }
      addShard(loadingShard);
    }
    List<Shard> missingShards = new ArrayList<>(shards);
    missingShards.removeAll(loadedShards);
    loadingShard =
        missingShards.isEmpty() || shards.size() > capacity ? null : missingShards.getFirst();
    loadEndNanos = System.nanoTime() + PREFETCH_NANOS;
    return loadingShard != null;
  }

  synchronized boolean isWarm() {
    return loadedShards.containsAll(prefetchedShards) || prefetchedShards.size() > capacity;
  }

  synchronized void clear() {
    loadedShards.clear();
  }

  double getShardShare() {
    return 1.0 / capacity;
  }
}
