package io.loglake.query.plan;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.AggregateSplit;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SortKey;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Recognizes a descending top-N by a count or sum of a two-phase aggregation. */
final class TopGroupsMatcher {
  private static final int MAX_TOP_GROUP_COUNT = 1000;

  private final Map<PlanNode, Phases> phasesByAggregate = new IdentityHashMap<>();

  private record Phases(AggregateSplit split, List<Stage> partialStages) {}

  /** Records that {@code partialStages} compute the partial rows of {@code aggregate}. */
  void addAggregate(PlanNode.Aggregate aggregate, AggregateSplit split, List<Stage> partialStages) {
    // The partial rows of the candidates meet on the coordinator, so each must be one small row.
    if (!aggregate.groupColumns().isEmpty()
        && split.isFinishRowWise()
        && split.getPartial().getOutputTypes().stream()
            .noneMatch(type -> type.kind() == TypeKind.BINARY || type.kind() == TypeKind.ARRAY)) {
      phasesByAggregate.put(aggregate, new Phases(split, partialStages));
    }
  }

  /**
   * Returns null unless {@code sort} reads a recorded aggregate through filters and projections.
   */
  Placement.@Nullable TopGroups tryMatch(PlanNode.Sort sort) {
    if (sort.keys().isEmpty()
        || !sort.keys().getFirst().descending()
        || sort.limit() <= 0
        || sort.limit() > MAX_TOP_GROUP_COUNT - sort.offset()) {
      return null;
    }
    PlanNode node = sort.input();
    int column = sort.keys().getFirst().column();
    while (node instanceof PlanNode.Filter || node instanceof PlanNode.Project) {
      if (node instanceof PlanNode.Project project) {
        if (!(project.expressions().get(column) instanceof Expression.ColumnReference reference)) {
          return null;
        }
        column = reference.index();
      }
      node = node.getChildren().getFirst();
    }
    Phases phases = phasesByAggregate.get(node);
    AggregateSplit.Measure measure =
        phases == null ? null : phases.split.findMeasure(column).orElse(null);
    return phases == null || measure == null ? null : createPlacement(sort, phases, measure);
  }

  private static Placement.@Nullable TopGroups createPlacement(
      PlanNode.Sort sort, Phases phases, AggregateSplit.Measure measure) {
    PlanNode.Aggregate partial = (PlanNode.Aggregate) phases.split.getPartial();
    List<DataType> keyTypes =
        List.copyOf(partial.getOutputTypes().subList(0, partial.groupColumns().size()));
    SortKey key = sort.keys().getFirst();
    boolean isNullGreatest =
        key.nullsFirst()
            && partial.calls().get(measure.column() - keyTypes.size()).function().equals("sum");
    Function<AggregateSplit.Measure, Ranking> createRanking =
        stageMeasure ->
            new Ranking(
                keyTypes, stageMeasure, isNullGreatest, (int) (sort.offset() + sort.limit()));
    List<Placement.RankedStage> sources = new ArrayList<>();
    for (Stage stage : phases.partialStages) {
      if (!sources.isEmpty() && stage.getPlacement() instanceof Placement.HashPartitions) {
        // This stage merges the stripes of hot buckets, whose own rows are ranked instead.
        Stage stripes = stage.getInputs().values().iterator().next().producers().getFirst();
        Optional<AggregateSplit.Measure> stripeMeasure =
            StageBuilder.splitForStripes(partial, (Placement.Shards) stripes.getPlacement())
                .findMeasure(measure.column());
        if (stripeMeasure.isEmpty()) {
          return null;
        }
        sources.add(new Placement.RankedStage(stripes, createRanking.apply(stripeMeasure.get())));
      } else {
        sources.add(new Placement.RankedStage(stage, createRanking.apply(measure)));
      }
    }
    return new Placement.TopGroups(sources, key.column(), sort.limit());
  }
}
