package io.loglake.query.worker;

import io.loglake.core.table.Shard;
import io.loglake.engine.plan.PlanNode;
import io.loglake.query.plan.Fragment;
import java.util.ArrayList;
import java.util.List;

/** Decides which shards of a task run through the fragment together. */
final class ShardGroups {
  private static final int MAX_GROUP_SIZE = 16;

  /** With more queued tasks than this per core, other tasks keep the cores busy. */
  private static final int BUSY_TASK_COUNT_PER_CORE = 2;

  private static final int MIN_BUSY_GROUP_SIZE = 8;

  private ShardGroups() {}

  /**
   * Groups shards for an aggregation, which then builds its groups once and not once per shard.
   * Other operators hold their input, so they get one shard at a time. Without shards, returns one
   * empty group.
   */
  static List<List<Shard>> groupShards(
      List<Shard> shards, Fragment fragment, SchedulingPolicy policy) {
    int groupSize = 1;
    if (fragment.combinePlan() != null && isAggregationOfScan(fragment.plan())) {
      boolean isBusy = policy.getTaskCount() > BUSY_TASK_COUNT_PER_CORE * policy.getCoreCount();
      groupSize =
          Math.clamp(
              Math.ceilDiv(shards.size(), policy.getCoreCount()),
              isBusy ? MIN_BUSY_GROUP_SIZE : 1,
              MAX_GROUP_SIZE);
    }
    List<List<Shard>> groups = new ArrayList<>();
    groups.add(new ArrayList<>());
    for (Shard shard : shards) {
      List<Shard> group = groups.getLast();
      // Stripes of one bucket are adjacent in the list and must not share a group.
      if (group.size() == groupSize
          || (!group.isEmpty() && group.getLast().buckets().overlaps(shard.buckets()))) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(shard);
    }
    return groups;
  }

  private static boolean isAggregationOfScan(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan _ -> true;

      case PlanNode.Aggregate _, PlanNode.Project _, PlanNode.Filter _ ->
          isAggregationOfScan(node.getChildren().getFirst());
      default -> false;
    };
  }
}
