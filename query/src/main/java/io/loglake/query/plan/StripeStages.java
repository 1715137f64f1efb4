package io.loglake.query.plan;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.engine.AggregateSplit;
import io.loglake.engine.AggregateSplitter;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SemiJoins;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a fragment that needs all rows of each key on the time stripes of hot buckets, without
 * reading such a bucket on one node.
 */
final class StripeStages {
  private static final long MAX_GATHERED_BYTES = 8 << 20;

  /** Up to this many rows of a key in one stripe, its events cost less than a second stage. */
  private static final long MAX_LIGHT_KEY_ROWS = 1024;

  private final StageFactory factory;
  private final StageEvaluator evaluator;
  private final StagePlacement.Shards stripes;
  private final Map<Integer, StageInput> inputs;

  StripeStages(
      StageFactory factory,
      StageEvaluator evaluator,
      StagePlacement.Shards stripes,
      Map<Integer, StageInput> inputs) {
    this.factory = factory;
    this.evaluator = evaluator;
    this.stripes = stripes;
    this.inputs = inputs;
  }

  /**
   * Like {@link #tryCreateStage}, with a stage for each branch of a partial aggregate with DISTINCT
   * calls.
   */
  @Nullable List<Stage> tryCreateStages(Fragment fragment, Runnable beforeWaiting) {
    List<Stage> stages = new ArrayList<>();
    boolean hasBranches =
        fragment.plan() instanceof PlanNode.UnionAll && fragment.combinePlan() != null;
    for (PlanNode branch : hasBranches ? fragment.plan().getChildren() : List.of(fragment.plan())) {
      Stage stage =
          tryCreateStage(
              new Fragment(branch, fragment.combinePlan(), fragment.rowLimit()), beforeWaiting);
      if (stage == null) {
        return null;
      }
      stages.add(stage);
    }
    return stages;
  }

  /**
   * Returns a stage with the output of {@code fragment} for the hot buckets, or null if there is
   * none. Runs {@code beforeWaiting} before it waits for the bounds of a funnel.
   */
  private @Nullable Stage tryCreateStage(Fragment fragment, Runnable beforeWaiting) {
    PlanNode plan = tryInlineJoins(fragment.plan());
    if (plan == null) {
      return null;
    }
    PlanNode unprojected = plan instanceof PlanNode.Project project ? project.input() : plan;
    // The next stage removes the rows that several stripes have.
    boolean isPartialDistinct =
        fragment.combinePlan() instanceof PlanNode.Aggregate
            && unprojected instanceof PlanNode.Aggregate distinct
            && distinct.calls().isEmpty()
            && isRowWiseScan(distinct.input());
    if (isPartialDistinct
        || isRowWiseScan(plan instanceof PlanNode.Sort sort ? sort.input() : plan)) {
      return new Stage(
          new Fragment(plan, fragment.combinePlan(), fragment.rowLimit()), stripes, inputs);
    }
    PlanNode.Aggregate aggregate = findLowestAggregate(plan);
    if (aggregate == null || AggregateSplitter.split(aggregate, Set.of()).isEmpty()) {
      return null;
    }
    FunnelBounds bounds = tryMatchBounds(aggregate);
    if (bounds != null) {
      beforeWaiting.run();
    }
    // The result that is merged from the stripes replaces the aggregate.
    StageBuilder merged =
        bounds == null
            ? mergeStripes(aggregate, stripes, aggregate.equals(unprojected))
            : mergeFunnels(bounds, plan, aggregate);
    return new Stage(
        Fragment.of(replaceNode(plan, aggregate, merged.plan())),
        merged.placement(),
        merged.inputs());
  }

  /** Replaces the joins on the bucket key by expressions; hot buckets have few keys. */
  private @Nullable PlanNode tryInlineJoins(PlanNode node) {
    if (node instanceof PlanNode.TableScan) {
      return node;
    }
    List<PlanNode> children = new ArrayList<>(node.getChildren());
    PlanNode input =
        node instanceof PlanNode.Join || children.size() == 1
            ? tryInlineJoins(children.getFirst())
            : null;
    if (input == null) {
      return null;
    }
    if (node instanceof PlanNode.Join join && !isBroadcast(join)) {
      return factory.tryInlineJoin(join, input, () -> tryCreateRightStages(join));
    }
    children.set(0, input);
    return node.withChildren(children);
  }

  private @Nullable List<Stage> tryCreateRightStages(PlanNode.Join join) {
    PlanNode rows = join.right();
    if (join.type() == PlanNode.JoinType.SEMI || join.type() == PlanNode.JoinType.ANTI) {
      List<DataType> types = rows.getOutputTypes();
      rows =
          new PlanNode.Project(
              SemiJoins.selectRightKeys(join),
              IntStream.range(0, types.size())
                  .<Expression>mapToObj(
                      column ->
                          join.rightKeys().contains(column)
                              ? new Expression.ColumnReference(
                                  join.rightKeys().indexOf(column), types.get(column))
                              : new Expression.Literal(null, types.get(column)))
                  .toList());
    }
    // One row more than can be inlined shows that there are too many.
    Stage stage =
        tryCreateStage(
            Fragment.of(
                new PlanNode.Sort(rows, List.of(), 0, StageFactory.MAX_INLINED_ROW_COUNT + 1)),
            () -> {});
    return stage == null ? null : List.of(stage);
  }

  private static boolean isBroadcast(PlanNode node) {
    return node instanceof PlanNode.Join join && join.right() instanceof PlanNode.Input;
  }

  /**
   * {@code canPartition} allows merging per hash partition of the groups, if no operator above
   * needs whole keys.
   */
  private StageBuilder mergeStripes(
      PlanNode.Aggregate aggregate, StagePlacement.Shards placement, boolean canPartition) {
    AggregateSplit split = splitForStripes(aggregate, placement);
    StageBuilder partialRows =
        factory.repartition(
            List.of(new Stage(StageFactory.createPartialFragment(split), placement, inputs)),
            split.getGroupColumns().subList(0, canPartition ? aggregate.groupColumns().size() : 0));
    return partialRows.replacePlan(split.createFinish(split.createCombine(partialRows.plan())));
  }

  /** Splits an aggregate over a scan of {@code shards}, whose stripes have few keys each. */
  static AggregateSplit splitForStripes(
      PlanNode.Aggregate aggregate, StagePlacement.Shards shards) {
    return AggregateSplitter.split(
            aggregate,
            Set.of(),
            StageFactory.findKeyColumns(aggregate.input(), shards.table().getDefinition().schema()))
        .orElseThrow();
  }

  private @Nullable FunnelBounds tryMatchBounds(PlanNode.Aggregate aggregate) {
    return PlanNode.isRepeatableScan(aggregate.input())
        ? FunnelBounds.tryMatch(
            aggregate,
            StageFactory.findKeyColumns(
                aggregate.input(), stripes.table().getDefinition().schema()))
        : null;
  }

  /** Returns whether an operator between {@code aggregate} and {@code node} may need whole keys. */
  private boolean groupsKeysAbove(PlanNode node, PlanNode.Aggregate aggregate) {
    if (node.equals(aggregate)) {
      return false;
    }
    PlanNode input = node.getChildren().getFirst();
    return groupsKeysAbove(input, aggregate)
        || !(node instanceof PlanNode.Project
            || node instanceof PlanNode.Filter
            || StageFactory.findKeyColumns(input, stripes.table().getDefinition().schema())
                .isEmpty());
  }

  /** Many groups, such as the items of a hot key, are merged by hash partition. */
  private StageBuilder mergeFunnels(
      FunnelBounds bounds, PlanNode plan, PlanNode.Aggregate aggregate) {
    List<Stage> stripeStages = createStripeStages(bounds);
    int groupColumnCount = aggregate.groupColumns().size();
    boolean dropsGroups =
        plan instanceof PlanNode.Aggregate outer
            && outer.input() instanceof PlanNode.Project project
            && project.input().equals(aggregate)
            && project.expressions().stream()
                    .flatMapToInt(expression -> Expressions.findColumns(expression).stream())
                    .distinct()
                    .filter(column -> column < groupColumnCount)
                    .count()
                < groupColumnCount - 1;
    return mergeCalls(
        bounds,
        stripeStages,
        groupColumnCount > 1
            && !groupsKeysAbove(plan, aggregate)
            && (dropsGroups || evaluator.measureBytes(stripeStages) > MAX_GATHERED_BYTES));
  }

  private List<Stage> createStripeStages(FunnelBounds bounds) {
    return List.of(
        new Stage(Fragment.of(bounds.createStripePlan(selectLightKeys())), stripes, inputs));
  }

  /** Returns the bucket keys that have few rows in a stripe, within the scanned times. */
  private PlanNode selectLightKeys() {
    TableSchema schema = stripes.table().getDefinition().schema();
    Column time = schema.getColumn(schema.timeFieldId());
    PlanNode rows =
        new PlanNode.TableScan(
            stripes.getTableId(), List.of(schema.getColumn(schema.bucketFieldId()), time));
    List<Expression> bounds = new ArrayList<>();
    if (stripes.times().minMillis() > Long.MIN_VALUE) {
      bounds.add(compareColumn(1, time.type(), ">=", stripes.times().minMillis()));
    }
    if (stripes.times().maxMillis() < Long.MAX_VALUE) {
      bounds.add(compareColumn(1, time.type(), "<=", stripes.times().maxMillis()));
    }
    PlanNode counts =
        new PlanNode.Aggregate(
            bounds.isEmpty()
                ? rows
                : new PlanNode.Filter(rows, GroupPredicates.combinePredicates("and", bounds)),
            List.of(0),
            List.of(FunnelBounds.createCall("count", List.of(), DataType.BIGINT)));
    return new PlanNode.Project(
        new PlanNode.Filter(counts, compareColumn(1, DataType.BIGINT, "<=", MAX_LIGHT_KEY_ROWS)),
        Expressions.createReferences(counts.getOutputTypes().subList(0, 1)));
  }

  private static Expression compareColumn(int column, DataType type, String operator, long value) {
    return FunctionCatalog.createCall(
        operator,
        List.of(new Expression.ColumnReference(column, type), new Expression.Literal(value, type)));
  }

  private StageBuilder mergeCalls(
      FunnelBounds bounds, List<Stage> stripeStages, boolean isPartitioned) {
    StageBuilder levels = mergeLevels(bounds, stripeStages, isPartitioned);
    PlanNode.Aggregate side = bounds.tryCreateSideAggregate();
    if (side == null) {
      return levels;
    }
    FunnelBounds sideBounds = tryMatchBounds(side);

    StageBuilder sideRows =
        sideBounds == null
            ? mergeStripes(side, stripes, isPartitioned)
            : mergeCalls(sideBounds, createStripeStages(sideBounds), isPartitioned);
    return new StageBuilder(
        bounds.attachSideResults(levels.plan(), sideRows.plan()),
        levels.placement(),
        levels.mergeInputs(sideRows),
        null,
        false);
  }

  private StageBuilder mergeLevels(
      FunnelBounds bounds, List<Stage> stripeStages, boolean isPartitioned) {
    StageBuilder stripeRows =
        factory.repartition(stripeStages, isPartitioned ? bounds.listGroupColumns() : List.of());
    StageBuilder merging = stripeRows.replacePlan(bounds.createMergePlan(stripeRows.plan()));
    // The coordinator keeps its result for both uses, and partitions merge twice.
    StageBuilder merged = isPartitioned ? merging : factory.gather(factory.createStages(merging));
    List<List<@Nullable Object>> rows =
        factory.readRows(merged.replacePlan(bounds.selectUndecidedGroups(merged.plan())));
    if (rows.size() > FunnelBounds.MAX_UNDECIDED_COUNT || !factory.canListValues(rows.size())) {
      return mergeStripes(bounds.getFunnel(), stripes, isPartitioned);
    }
    StageBuilder decided = merged.replacePlan(bounds.selectDecidedGroups(merged.plan(), rows));
    if (rows.isEmpty()) {
      return decided;
    }
    StageBuilder recomputed =
        mergeStripes(
            bounds.restrictFunnel(rows),
            stripes.selectStripes(bounds.findBuckets(rows)),
            isPartitioned);
    return new StageBuilder(
        new PlanNode.UnionAll(List.of(decided.plan(), recomputed.plan())),
        decided.placement(),
        decided.mergeInputs(recomputed),
        null,
        false);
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

  static boolean isRowWiseScan(PlanNode node) {
    return node instanceof PlanNode.TableScan
        || ((isBroadcast(node)
                || node instanceof PlanNode.Filter
                || node instanceof PlanNode.Project)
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
