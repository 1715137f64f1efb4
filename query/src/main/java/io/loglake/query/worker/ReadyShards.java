package io.loglake.query.worker;

import io.loglake.core.table.Shard;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The shards of one table that a node offers to scan, because it can do so without a load. One
 * thread updates it once a second, and any thread reads it.
 */
final class ReadyShards {
  private volatile Set<Long> shardIds = Set.of();

  /**
   * A shard stays ready while it is among {@code prefetched}, so a new column moves no scans. Of
   * those that another node serves, one is added a round, and none while this node is behind: its
   * first scans build indexes and compile code.
   */
  void updateShards(List<ShardState> prefetched, Set<Shard> warmShards, WorkerLoad load) {
    boolean canTakeShard = !load.hasQueue() || load.nanosPerRow() > 0;
    Set<Long> updatedIds = new HashSet<>();
    for (ShardState state : prefetched) {
      boolean isWarm = warmShards.contains(state.shard());
      if (contains(state.shard())
          || state.isServed()
          || (isWarm && !state.others().hasHealthyNode())) {
        updatedIds.add(state.shard().getId());
      } else if (isWarm
          && canTakeShard
          && (!load.hasQueue() || load.backlogNanos() <= state.others().backlogNanos())) {
        updatedIds.add(state.shard().getId());
        canTakeShard = false;
      }
    }
    shardIds = Set.copyOf(updatedIds);
  }

  void clear() {
    shardIds = Set.of();
  }

  boolean contains(Shard shard) {
    return shardIds.contains(shard.getId());
  }

  Set<Long> getShardIds() {
    return shardIds;
  }
}
