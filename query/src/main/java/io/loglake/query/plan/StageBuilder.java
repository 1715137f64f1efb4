package io.loglake.query.plan;

import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.AggregateSplit;
import io.loglake.engine.AggregateSplitter;
import io.loglake.engine.plan.PlanNode;
import io.loglake.query.plan.Placement.Selection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Closes relations into stages and opens relations over their outputs. */
final class StageBuilder {
  private final StageEvaluator evaluator;
  private final Predicate<Placement.Shards> hasStripes;
  private int nextInputId;

  StageBuilder(int firstInputId, StageEvaluator evaluator, Predicate<Placement.Shards> hasStripes) {
    nextInputId = firstInputId;
    this.evaluator = evaluator;
    this.hasStripes = hasStripes;
  }

  List<Stage> createStages(Relation relation) {
    return createStages(relation, Fragment.of(relation.plan()));
  }

  /**
   * Returns the stages whose concatenated outputs are the rows of {@code fragment} over {@code
   * relation}.
   */
  List<Stage> createStages(Relation relation, Fragment fragment) {
    if (!(relation.placement() instanceof Placement.Shards shards)
        || !relation.needsWholeKeys()
        || !hasStripes.test(select(shards, Selection.ONLY_STRIPES))) {
      return List.of(new Stage(fragment, relation.placement(), relation.inputs()));
    }
    PlanNode.Aggregate aggregate = findLowestAggregate(fragment.plan());
    if (aggregate == null
        || !relation.inputs().isEmpty()
        || AggregateSplitter.split(aggregate, Set.of()).isEmpty()) {
      return List.of(
          new Stage(fragment, select(shards, Selection.WHOLE_BUCKETS), relation.inputs()));
    }
    // The result that is merged from the stripes replaces the aggregate in the fragment.
    Placement.Shards stripes = select(shards, Selection.ONLY_STRIPES);
    FunnelBounds bounds =
        FunnelBounds.tryMatch(
            aggregate, findKeyColumns(aggregate.input(), shards.table().getDefinition().schema()));
    Stage wholeKeys = new Stage(fragment, select(shards, Selection.WITHOUT_STRIPES), Map.of());
    // Planning waits for the bounds. Only an output without a combine step could be streamed later.
    if (bounds != null && fragment.combinePlan() != null) {
      evaluator.startStage(wholeKeys);
    }
    Relation merged =
        bounds == null
            ? mergeStripes(aggregate, stripes, aggregate.equals(fragment.plan()))
            : mergeFunnels(bounds, stripes);
    return List.of(
        wholeKeys,
        new Stage(
            Fragment.of(replaceNode(fragment.plan(), aggregate, merged.plan())),
            merged.placement(),
            merged.inputs()));
  }

  /**
   * {@code canPartition} allows merging per hash partition of the groups, if no operator above
   * needs whole keys.
   */
  private Relation mergeStripes(
      PlanNode.Aggregate aggregate, Placement.Shards stripes, boolean canPartition) {
    AggregateSplit split = splitForStripes(aggregate, stripes);
    Relation partialRows =
        repartition(
            List.of(new Stage(createPartialFragment(split), stripes, Map.of())),
            split.getGroupColumns().subList(0, canPartition ? aggregate.groupColumns().size() : 0));
    return partialRows.replacePlan(split.createFinish(split.createCombine(partialRows.plan())));
  }

  /** Splits an aggregate over a scan of {@code shards}, whose stripes have few keys each. */
  static AggregateSplit splitForStripes(PlanNode.Aggregate aggregate, Placement.Shards shards) {
    return AggregateSplitter.split(
            aggregate,
            Set.of(),
            findKeyColumns(aggregate.input(), shards.table().getDefinition().schema()))
        .orElseThrow();
  }

  private Relation mergeFunnels(FunnelBounds bounds, Placement.Shards stripes) {
    Relation stripeRows =
        gather(List.of(new Stage(Fragment.of(bounds.createStripePlan()), stripes, Map.of())));
    List<Stage> mergeStages =
        createStages(stripeRows.replacePlan(bounds.createMergePlan(stripeRows.plan())));
    Relation merged = gather(mergeStages);
    List<List<@Nullable Object>> rows =
        evaluator.readRows(mergeStages.getFirst()).orElse(List.of()).stream()
            .flatMap(batch -> Vectors.toRows(merged.plan().getOutputTypes(), batch).stream())
            .toList();
    Relation decided = merged.replacePlan(bounds.selectDecidedGroups(merged.plan(), rows));
    if (bounds.findUndecidedGroups(rows).isEmpty()) {
      return decided;
    }
    Relation recomputed = mergeStripes(bounds.restrictFunnel(rows), stripes, false);
    return new Relation(
        new PlanNode.UnionAll(List.of(decided.plan(), recomputed.plan())),
        decided.placement(),
        decided.mergeInputs(recomputed),
        null,
        false);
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

  /** Returns the output columns of a filtered and projected scan that are the bucket key. */
  static Set<Integer> findKeyColumns(PlanNode node, TableSchema schema) {
    return node instanceof PlanNode.TableScan scan
        ? Relation.findIndexes(scan.columns(), column -> column.fieldId() == schema.bucketFieldId())
        : Relation.mapColumns(node, findKeyColumns(node.getChildren().getFirst(), schema));
  }

  private Relation openInput(
      StageInput input, Placement placement, @Nullable List<Set<Integer>> keys) {
    int inputId = nextInputId++;
    List<DataType> types = input.producers().getFirst().getFragment().plan().getOutputTypes();
    return new Relation(
        new PlanNode.Input(inputId, types), placement, Map.of(inputId, input), keys, false);
  }

  private static Placement.Shards select(Placement.Shards shards, Selection selection) {
    return new Placement.Shards(shards.table(), shards.buckets(), shards.times(), selection);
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
