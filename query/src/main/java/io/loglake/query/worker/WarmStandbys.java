package io.loglake.query.worker;

import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import io.loglake.core.table.Shard;
import io.loglake.query.layout.ShardLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Selects the standby shards of one table that a node keeps in memory like its own, so that they
 * can take tasks from a slow owner. One thread updates it, and any thread reads it.
 */
public final class WarmStandbys {
  /**
   * A shard is added if all shards would then fill at most this share of the cache's memory. The
   * rest is for later indexes and for the output of compaction.
   */
  private static final double MAX_SHARE_TO_ADD = 0.75;

  private static final double MAX_SHARE_TO_KEEP = 0.85;

  /** Above this share, shards in use evict each other, so none is reported as warm. */
  private static final double MAX_SHARE_TO_OFFER = 1.15;

  private final List<Shard> shards = new ArrayList<>();
  private volatile Set<Long> loadedShardIds = Set.of();

  /** The updates since the last addition in which a shard could have been added. */
  private int idleRoundCount;

  /**
   * The state of a node's cache.
   *
   * @param isWarm whether all shards that it was asked to keep warm are loaded
   * @param memoryShare the share of its memory that those shards fill, for all tables
   * @param shardShare the mean share of one of them, for this table
   */
  public record CacheState(boolean isWarm, double memoryShare, double shardShare) {}

  /**
   * Returns the shards whose standby is {@code nodeId}, taking their owners in turn, so that every
   * owner can shed load even if few fit in memory.
   */
  public static List<Shard> listCandidates(List<ShardLayout.Entry> entries, String nodeId) {
    Map<String, Integer> shardCountByOwner = new HashMap<>();
    Multimap<Integer, Shard> shardsByRank = MultimapBuilder.treeKeys().arrayListValues().build();
    for (ShardLayout.Entry entry : entries) {
      if (entry.standby().equals(nodeId)) {
        shardsByRank.put(shardCountByOwner.merge(entry.owner(), 1, Integer::sum), entry.shard());
      }
    }
    return List.copyOf(shardsByRank.values());
  }

  /**
   * Adds or removes at most one of {@code candidates}, and returns the shards to keep warm. These
   * include all of {@code shardsInUse}, which displace the others.
   */
  public List<Shard> updateShards(
      List<Shard> candidates, List<Shard> shardsInUse, CacheState cache, int slowdown) {
    shards.retainAll(candidates);
    shards.removeAll(shardsInUse);
    shards.addAll(0, shardsInUse);
    if (cache.memoryShare() > MAX_SHARE_TO_KEEP && shards.size() > shardsInUse.size()) {
      shards.removeLast();
    }
    loadedShardIds =
        shards.stream()
            .filter(
                shard ->
                    cache.memoryShare() <= MAX_SHARE_TO_OFFER
                        && (cache.isWarm()
                            || shardsInUse.contains(shard)
                            || loadedShardIds.contains(shard.getId())))
            .map(Shard::getId)
            .collect(Collectors.toUnmodifiableSet());
    if (cache.isWarm()
        && cache.shardShare() > 0
        && cache.memoryShare() + cache.shardShare() <= MAX_SHARE_TO_ADD
        && ++idleRoundCount >= slowdown) {
      idleRoundCount = 0;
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
