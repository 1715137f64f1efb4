package io.loglake.query.worker;

import io.loglake.core.table.Shard;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SemiJoins;
import io.loglake.query.plan.Fragment;
import java.util.ArrayList;
import java.util.List;

/** Decides which shards of a task run through the fragment together. */
final class ShardGroups {
  private static final int MAX_GROUP_SIZE = 16;

  /** With more queued tasks than this per core, other tasks keep the cores busy. */
  private static final int BUSY_TASK_COUNT_PER_CORE = 2;

  private static final int MAX_TOP_ROWS = 10_000;

  private ShardGroups() {}

  /**
   * Groups shards for an aggregation, a top-N or a lookup, which then build their operators and
   * state once and not once per shard. Other operators hold their input, so they get one shard at a
   * time. Without shards, returns one empty group.
   */
  static List<List<Shard>> groupShards(
      List<Shard> shards, Fragment fragment, boolean isLookup, SchedulingPolicy policy) {
    int groupSize = 1;
    if (canGroup(fragment, isLookup)) {
      boolean isBusy = policy.getTaskCount() > BUSY_TASK_COUNT_PER_CORE * policy.getCoreCount();
      // More threads gain little on a busy node or for a lookup, and each step compiles the
      // fragment.
      groupSize =
          isBusy || isLookup
              ? MAX_GROUP_SIZE
              : Math.clamp(Math.ceilDiv(shards.size(), policy.getCoreCount()), 1, MAX_GROUP_SIZE);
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

  private static boolean canGroup(Fragment fragment, boolean isLookup) {
    if (fragment.plan() instanceof PlanNode.Sort sort) {
      return !sort.keys().isEmpty()
          && sort.limit() > 0
          && sort.limit() <= MAX_TOP_ROWS
          && isPipeline(sort.input());
    }
    return (isLookup || fragment.combinePlan() != null)
        && fragment.rowLimit() == Long.MAX_VALUE
        && isAggregationOfScan(fragment.plan());
  }

  private static boolean isPipeline(PlanNode node) {
    return node instanceof PlanNode.Project || node instanceof PlanNode.Filter
        ? isPipeline(node.getChildren().getFirst())
        : node instanceof PlanNode.TableScan;
  }

  private static boolean isAggregationOfScan(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan _, PlanNode.Join _ -> SemiJoins.isScanWithCohorts(node);

      case PlanNode.Aggregate _, PlanNode.Project _, PlanNode.Filter _ ->
          isAggregationOfScan(node.getChildren().getFirst());
      case PlanNode.UnionAll union ->
          union.inputs().stream().allMatch(ShardGroups::isAggregationOfScan);
      default -> false;
    };
  }
}
