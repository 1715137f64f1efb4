package io.loglake.bench.fanout;

import io.loglake.core.table.Shard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The shards that a lightweight node has in memory. It prefetches one at a time, and evicts an
 * unused shard that it does not prefetch, else another unused one, else a random one. Thread-safe.
 */
final class SimulatedCache {
  private static final long PREFETCH_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long IN_USE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final int capacity;
  private final Map<Shard, Long> readNanosByShard = new HashMap<>();
  private final Set<Shard> loadedShards = new HashSet<>();
  private List<Shard> prefetchedShards = List.of();
  private @Nullable Shard loadingShard;
  private long loadEndNanos;
  private boolean isStopped;

  /** Until the first scan, prefetches take no time. */
  private boolean hasScanned;

  SimulatedCache(int capacity) {
    this.capacity = capacity;
  }

  /** Returns whether the shard was in memory. It is afterwards. */
  synchronized boolean readShard(Shard shard) {
    hasScanned = true;
    readNanosByShard.put(shard, System.nanoTime());
    return addShard(shard);
  }

  private boolean addShard(Shard shard) {
    boolean wasLoaded = loadedShards.contains(shard);
    if (!wasLoaded && loadedShards.size() == capacity) {
      List<Shard> victims = new ArrayList<>(loadedShards);
      Collections.shuffle(victims);
      loadedShards.remove(
          Collections.min(
              victims,
              Comparator.comparing(this::isInUse).thenComparing(prefetchedShards::contains)));
    }
    loadedShards.add(shard);
    return wasLoaded;
  }

  private boolean isInUse(Shard shard) {
    Long readNanos = readNanosByShard.get(shard);
    return readNanos != null && System.nanoTime() - readNanos < IN_USE_NANOS;
  }

  /** Advances the prefetch of {@code shards}, and returns whether it has started a load. */
  synchronized boolean prefetchShards(List<Shard> shards) {
    prefetchedShards = shards;
    if (isStopped) {
      return false;
    }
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

  synchronized Set<Shard> listWarmShards() {
    return Set.copyOf(loadedShards);
  }

  /** A stopped cache is empty and prefetches nothing. */
  synchronized void setStopped(boolean isNowStopped) {
    isStopped = isNowStopped;
    hasScanned = true;
    loadedShards.clear();
  }

  /** Returns the share of the memory that one prefetched shard needs. */
  synchronized double getShardShare() {
    return loadedShards.isEmpty() ? 0 : 1.0 / capacity;
  }
}
