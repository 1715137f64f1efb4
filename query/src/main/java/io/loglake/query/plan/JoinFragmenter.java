package io.loglake.query.plan;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.KeyColumns;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanNode.Join;
import io.loglake.engine.plan.PlanNode.JoinType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses between a co-located, a broadcast and a partitioned join. */
final class JoinFragmenter {
  private final CatalogSnapshot snapshot;
  private final StageFactory factory;
  private final Predicate<List<Stage>> canBroadcast;

  JoinFragmenter(
      CatalogSnapshot snapshot, StageFactory factory, Predicate<List<Stage>> canBroadcast) {
    this.snapshot = snapshot;
    this.factory = factory;
    this.canBroadcast = canBroadcast;
  }

  StageBuilder distributeJoin(Join join, StageBuilder left, StageBuilder right) {
    if (left.isOnCoordinator() && right.isOnCoordinator()) {
      return createJoin(join, left, right, left.placement(), false);
    }
    if (left.placement() instanceof StagePlacement.Shards leftShards
        && right.placement() instanceof StagePlacement.Shards rightShards
        && joinsOnKeys(join, left, right)) {
      Set<Integer> buckets =
          keepsUnmatchedRight(join)
              ? null
              : leftShards.buckets() == null && join.type() == JoinType.INNER
                  ? rightShards.buckets()
                  : leftShards.buckets();
      return createJoin(
          join, left, right, Fragmenter.mergePlacements(leftShards, rightShards, buckets), true);
    }
    if (join.leftKeys().isEmpty() && (left.isOnCoordinator() || keepsUnmatchedRight(join))) {
      return createJoin(
          join,
          factory.gather(left),
          factory.gather(right),
          new StagePlacement.Coordinator(),
          false);
    }
    if (left.isOnCoordinator() && !keepsUnmatchedRight(join)) {
      // Only the right rows that match a left row need to leave their shard.
      List<Stage> leftStages = factory.createStages(left);
      Join semiJoin =
          new Join(
              JoinType.SEMI, right.plan(), left.plan(), join.rightKeys(), join.leftKeys(), null);
      StageBuilder matches =
          canBroadcast.test(leftStages) ? createBroadcastJoin(semiJoin, right, leftStages) : right;
      return createPartitionedJoin(join, leftStages, factory.createStages(matches));
    }
    List<Stage> rightStages = factory.createStages(right);
    PlanNode inlined =
        left.placement() instanceof StagePlacement.Shards
            ? factory.tryInlineJoin(join, left.plan(), () -> rightStages)
            : null;
    if (inlined != null) {
      return left.replacePlan(inlined);
    }
    return !keepsUnmatchedRight(join)
            && (canBroadcast.test(rightStages) || join.leftKeys().isEmpty())
        ? createBroadcastJoin(join, left, rightStages)
        : createPartitionedJoin(join, factory.createStages(left), rightStages);
  }

  private StageBuilder createBroadcastJoin(Join join, StageBuilder left, List<Stage> rightStages) {
    return createJoin(join, left, factory.gather(rightStages), left.placement(), false);
  }

  private StageBuilder createPartitionedJoin(
      Join join, List<Stage> leftStages, List<Stage> rightStages) {
    return createJoin(
        join,
        factory.repartition(leftStages, join.leftKeys()),
        factory.repartition(rightStages, join.rightKeys()),
        new StagePlacement.HashPartitions(),
        false);
  }

  private static StageBuilder createJoin(
      Join join,
      StageBuilder left,
      StageBuilder right,
      StagePlacement placement,
      boolean isColocated) {

    return new StageBuilder(
        join.withChildren(List.of(left.plan(), right.plan())),
        placement,
        left.mergeInputs(right),
        findKeys(join, left, right, isColocated),
        isColocated || left.needsWholeKeys());
  }

  private static Set<Integer> addEqualRightColumns(Join join, Set<Integer> leftColumns) {
    Set<Integer> columns = new HashSet<>(leftColumns);
    List<DataType> types = join.getOutputTypes();
    for (int index = 0; index < join.leftKeys().size() && join.type() == JoinType.INNER; index++) {
      int leftKey = join.leftKeys().get(index);
      int rightKey = join.left().getOutputTypes().size() + join.rightKeys().get(index);
      if (leftColumns.contains(leftKey) && types.get(leftKey).equals(types.get(rightKey))) {
        columns.add(rightKey);
      }
    }
    return columns;
  }

  private boolean joinsOnKeys(Join join, StageBuilder left, StageBuilder right) {
    return KeyColumns.listOtherEqualities(
                join, left.findNullableKeys(snapshot), right.findNullableKeys(snapshot))
            .size()
        < join.leftKeys().size();
  }

  /** Returns the partitioning keys of {@code join}. */
  private static @Nullable List<Set<Integer>> findKeys(
      Join join, StageBuilder left, StageBuilder right, boolean isColocated) {
    if (isColocated && join.type() == JoinType.RIGHT) {
      int leftWidth = join.left().getOutputTypes().size();
      return List.of(
          right.getDisjointColumns().stream()
              .map(column -> leftWidth + column)
              .collect(Collectors.toSet()));
    }
    return keepsUnmatchedRight(join) || left.keys() == null
        ? null
        : left.keys().stream().map(columns -> addEqualRightColumns(join, columns)).toList();
  }

  private static boolean keepsUnmatchedRight(Join join) {
    return join.type() == JoinType.RIGHT || join.type() == JoinType.FULL;
  }
}
