package io.loglake.query.plan;

import io.loglake.core.type.DataType;
import io.loglake.engine.AggregateSplit;
import io.loglake.engine.AggregateSplitter;
import io.loglake.engine.plan.PlanNode;
import io.loglake.query.plan.Placement.Selection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Closes relations into stages and opens relations over their outputs. */
final class StageBuilder {
  private int nextInputId;

  StageBuilder(int firstInputId) {
    nextInputId = firstInputId;
  }

  List<Stage> createStages(Relation relation) {
    return createStages(relation, Fragment.of(relation.plan()));
  }

  /**
   * Returns the stages whose concatenated outputs are the rows of {@code fragment} over {@code
   * relation}.
   */
  List<Stage> createStages(Relation relation, Fragment fragment) {
    if (!(relation.placement() instanceof Placement.Shards shards) || !relation.needsWholeKeys()) {
      return List.of(new Stage(fragment, relation.placement(), relation.inputs()));
    }
    PlanNode.Aggregate aggregate = findLowestAggregate(fragment.plan());
    AggregateSplit split =
        aggregate == null || !relation.inputs().isEmpty()
            ? null
            : AggregateSplitter.split(aggregate, Set.of()).orElse(null);
    if (aggregate == null || split == null) {
      return List.of(
          new Stage(fragment, select(shards, Selection.WHOLE_BUCKETS), relation.inputs()));
    }
    // Stripes aggregate partially; the merged result replaces the aggregate in the fragment.
    Stage stripeStage =
        new Stage(createPartialFragment(split), select(shards, Selection.ONLY_STRIPES), Map.of());
    Relation partialRows = gather(List.of(stripeStage));
    PlanNode hotBucketPlan =
        replaceNode(
            fragment.plan(),
            aggregate,
            split.createFinish(split.createCombine(partialRows.plan())));
    return List.of(
        new Stage(fragment, select(shards, Selection.WITHOUT_STRIPES), Map.of()),
        new Stage(Fragment.of(hotBucketPlan), partialRows.placement(), partialRows.inputs()));
  }

  static Fragment createPartialFragment(AggregateSplit split) {
    return new Fragment(
        split.getPartial(),
        split.createCombine(Fragment.createCombineInput(split.getPartial())),
        Long.MAX_VALUE);
  }

  Relation gather(Relation relation) {
    return relation.isOnCoordinator() ? relation : gather(createStages(relation));
  }

  Relation gather(List<Stage> stages) {
    return openInput(new StageInput.Complete(stages), new Placement.Coordinator(), null);
  }

  /**
   * Opens the outputs of {@code stages} partitioned by {@code keyColumns}, or gathered if there is
   * none.
   */
  Relation repartition(List<Stage> stages, List<Integer> keyColumns) {
    return keyColumns.isEmpty()
        ? gather(stages)
        : openInput(
            new StageInput.Partitioned(stages, keyColumns),
            new Placement.HashPartitions(),
            keyColumns.stream().map(Set::of).toList());
  }

  private Relation openInput(
      StageInput input, Placement placement, @Nullable List<Set<Integer>> keys) {
    int inputId = nextInputId++;
    List<DataType> types = input.producers().getFirst().getFragment().plan().getOutputTypes();
    return new Relation(
        new PlanNode.Input(inputId, types), placement, Map.of(inputId, input), keys, false);
  }

  private static Placement select(Placement.Shards shards, Selection selection) {
    return new Placement.Shards(shards.table(), shards.buckets(), selection);
  }

  /**
   * Returns the aggregate that reads a filtered and projected scan, in a chain of single-input
   * operators.
   */
  private static PlanNode.@Nullable Aggregate findLowestAggregate(PlanNode node) {
    if (node instanceof PlanNode.Aggregate aggregate && isRowWiseScan(aggregate.input())) {
      return aggregate;
    }
    return node.getChildren().size() == 1
        ? findLowestAggregate(node.getChildren().getFirst())
        : null;
  }

  private static boolean isRowWiseScan(PlanNode node) {
    return node instanceof PlanNode.TableScan
        || ((node instanceof PlanNode.Filter || node instanceof PlanNode.Project)
            && isRowWiseScan(node.getChildren().getFirst()));
  }

  @SuppressWarnings("ReferenceEquality") // Replaces one instance.
  private static PlanNode replaceNode(PlanNode node, PlanNode target, PlanNode replacement) {
    return node == target
        ? replacement
        : node.withChildren(
            List.of(replaceNode(node.getChildren().getFirst(), target, replacement)));
  }
}
