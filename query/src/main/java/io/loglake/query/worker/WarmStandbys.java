package io.loglake.query.worker;

import io.loglake.core.table.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Selects the standby shards of one table that a node keeps in memory like its own, so that they
 * can take tasks from a slow owner. One thread updates it, and any thread reads it.
 */
public final class WarmStandbys {
  /** A shard is added if all shards would then fill at most this share of the cache's memory. */
  private static final double MAX_SHARE_TO_ADD = 0.85;

  private static final double MAX_SHARE_TO_KEEP = 0.95;

  private final List<Shard> shards = new ArrayList<>();
  private volatile Set<Long> loadedShardIds = Set.of();

  /**
   * The state of a node's cache.
   *
   * @param isWarm whether all shards that it was asked to keep warm are loaded
   * @param memoryShare the share of its memory that those shards fill, for all tables
   * @param shardShare the mean share of one of them, for this table
   */
  public record CacheState(boolean isWarm, double memoryShare, double shardShare) {}

  /** Adds or removes at most one of {@code candidates}, and returns the shards to keep warm. */
  public List<Shard> updateShards(List<Shard> candidates, CacheState cache) {
    shards.retainAll(candidates);
    if (cache.memoryShare() > MAX_SHARE_TO_KEEP && !shards.isEmpty()) {
      shards.removeLast();
    }
    loadedShardIds =
        shards.stream()
            .map(Shard::getId)
            .filter(shardId -> cache.isWarm() || loadedShardIds.contains(shardId))
            .collect(Collectors.toUnmodifiableSet());
    if (cache.isWarm()
        && cache.shardShare() > 0
        && cache.memoryShare() + cache.shardShare() <= MAX_SHARE_TO_ADD) {
      candidates.stream()
          .filter(shard -> !shards.contains(shard))
          .findFirst()
          .ifPresent(shards::add);
    }
    return List.copyOf(shards);
  }

  Set<Long> getLoadedShardIds() {
    return loadedShardIds;
  }
}
