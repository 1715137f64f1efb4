package io.loglake.query.plan;

import io.loglake.core.type.TypeKind;
import io.loglake.engine.AggregateSplit;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Recognizes a descending top-N by a count or sum of a two-phase aggregation. */
final class TopGroupsMatcher {
  private static final int MAX_TOP_GROUP_COUNT = 1000;

  private final Map<PlanNode, Phases> phasesByAggregate = new IdentityHashMap<>();

  private record Phases(AggregateSplit split, List<Stage> partialStages) {}

  /** Returns whether a task has one partial row of a fixed size for a group. */
  static boolean hasSmallPartialRows(AggregateSplit split) {
    return split.isFinishRowWise()
        && split.getPartial().getOutputTypes().stream()
            .noneMatch(type -> type.kind() == TypeKind.BINARY || type.kind() == TypeKind.ARRAY);
  }

  static boolean keepsFewRows(PlanNode.Sort sort) {
    return sort.limit() > 0 && sort.limit() <= MAX_TOP_GROUP_COUNT - sort.offset();
  }

  /** Records that {@code partialStages} compute the partial rows of {@code aggregate}. */
  void addAggregate(PlanNode.Aggregate aggregate, AggregateSplit split, List<Stage> partialStages) {
    // The partial rows of the candidates meet on the coordinator, so each must be one small row.
    if (!aggregate.groupColumns().isEmpty() && hasSmallPartialRows(split)) {
      phasesByAggregate.put(aggregate, new Phases(split, partialStages));
    }
  }

  /**
   * Returns null unless {@code sort} reads a recorded aggregate through filters and projections.
   */
  StagePlacement.@Nullable TopGroups tryMatch(PlanNode.Sort sort) {
    if (sort.keys().isEmpty() || !sort.keys().getFirst().descending() || !keepsFewRows(sort)) {
      return null;
    }
    PlanNode node = sort.input();
    Expression key =
        Expressions.createReferences(node.getOutputTypes()).get(sort.keys().getFirst().column());
    boolean hasFilter = false;
    while (node instanceof PlanNode.Filter || node instanceof PlanNode.Project) {
      hasFilter |= node instanceof PlanNode.Filter;
      if (node instanceof PlanNode.Project project) {
        key = Expressions.replaceColumns(key, column -> project.expressions().get(column.index()));
      }
      node = node.getChildren().getFirst();
    }
    return phasesByAggregate.get(node) instanceof Phases phases
            && RankedCall.tryMatch(
                    key, sort.keys().getFirst().nullsFirst(), (PlanNode.Aggregate) node)
                instanceof RankedCall call
        ? createPlacement(
            sort, phases, call, !hasFilter && key instanceof Expression.ColumnReference)
        : null;
  }

  /** The stripes of hot buckets send the partial rows of the lowest aggregate. */
  private static boolean hasAggregate(PlanNode node) {
    return node instanceof PlanNode.Aggregate
        || (!node.getChildren().isEmpty() && hasAggregate(node.getChildren().getFirst()));
  }

  private static StagePlacement.@Nullable TopGroups createPlacement(
      PlanNode.Sort sort, Phases phases, RankedCall call, boolean isPlainOrder) {
    PlanNode.Aggregate partial = (PlanNode.Aggregate) phases.split.getPartial();
    Ranking ranking =
        new Ranking(
                List.copyOf(partial.getOutputTypes().subList(0, partial.groupColumns().size())),
                new AggregateSplit.Measure(call.column(), false),
                call.isNullGreatest(),
                call.filteredCountColumn(),
                (int) (sort.offset() + sort.limit()))
            .tryMapToPartialRows(phases.split);
    if (ranking == null) {
      return null;
    }
    List<RankedStage> sources = new ArrayList<>();
    for (Stage stage : phases.partialStages) {
      if (!sources.isEmpty()
          && stage.getPlacement() instanceof StagePlacement.HashPartitions
          && !hasAggregate(partial.input())) {
        // This stage merges the stripes of hot buckets, whose own rows are ranked instead.
        Stage stripes = stage.getInputs().values().iterator().next().producers().getFirst();
        Ranking stripeRanking =
            ranking.tryMapToPartialRows(
                StripeStages.splitForStripes(
                    partial, (StagePlacement.Shards) stripes.getPlacement()));
        if (stripeRanking == null) {
          return null;
        }
        sources.add(new RankedStage(stripes, stripeRanking, isPlainOrder));
      } else {
        sources.add(new RankedStage(stage, ranking, isPlainOrder));
      }
    }
    return new StagePlacement.TopGroups(sources, sort.keys().getFirst().column(), sort.limit());
  }
}
