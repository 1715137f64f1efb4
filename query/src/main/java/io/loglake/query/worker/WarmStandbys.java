package io.loglake.query.worker;

import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import io.loglake.core.table.Shard;
import io.loglake.query.layout.ShardLayout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

  /** A request for a shard expires after this many updates unless it is repeated. */
  private static final int REQUEST_ROUND_COUNT = 15;

  private final Map<Shard, Integer> requestAgeByShard = new ConcurrentHashMap<>();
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

  /** Records, from any thread, that the owner of {@code shard} is overloaded or degraded. */
  void requestShard(Shard shard) {
    requestAgeByShard.put(shard, 0);
  }

  /**
   * Adds or removes at most one requested shard or one of {@code candidates}, and returns the
   * shards to keep warm. These include all of {@code shardsInUse}. Those and the requested shards
   * displace the others.
   */
  public List<Shard> updateShards(
      List<Shard> candidates, List<Shard> shardsInUse, CacheState cache, int slowdown) {
    requestAgeByShard.replaceAll((_, roundCount) -> roundCount + 1);
    requestAgeByShard.values().removeIf(roundCount -> roundCount > REQUEST_ROUND_COUNT);
    List<Shard> requiredShards =
        Stream.concat(shardsInUse.stream(), shards.stream().filter(requestAgeByShard::containsKey))
            .distinct()
            .toList();
    shards.retainAll(candidates);
    shards.removeAll(requiredShards);
    shards.addAll(0, requiredShards);
    if (cache.memoryShare() > MAX_SHARE_TO_KEEP && shards.size() > requiredShards.size()) {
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
    if (!shards.containsAll(requestAgeByShard.keySet())) {
      if (cache.isWarm() && cache.memoryShare() <= 1) {
        addFirstMissingShard(requestAgeByShard.keySet());
      }
    } else if (cache.isWarm()
        && cache.shardShare() > 0
        && cache.memoryShare() + cache.shardShare() <= MAX_SHARE_TO_ADD
        && ++idleRoundCount >= slowdown) {
      idleRoundCount = 0;
      addFirstMissingShard(candidates);
    }
    return List.copyOf(shards);
  }

  private void addFirstMissingShard(Collection<Shard> candidates) {
    candidates.stream().filter(shard -> !shards.contains(shard)).findFirst().ifPresent(shards::add);
  }

  Set<Long> getLoadedShardIds() {
    return loadedShardIds;
  }
}
