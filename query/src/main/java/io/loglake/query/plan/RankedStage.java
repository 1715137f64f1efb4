package io.loglake.query.plan;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.aggregate.TopGroupFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stage of partial rows and their measure. It creates the variants of that stage that a top-N of
 * groups may run instead.
 *
 * @param isPlainOrder whether the top-N sorts all groups, unfiltered, by the measure itself
 */
public record RankedStage(Stage stage, Ranking ranking, boolean isPlainOrder) {
  /** Returns a copy of the stage whose tasks may return only bounds, or else the stage itself. */
  public Stage createBoundingStage() {
    int callIndex = ranking.measure().column() - ranking.keyTypes().size();
    if (!(stage.getFragment().plan() instanceof PlanNode.Aggregate aggregate
        && aggregate.groupColumns().size() == ranking.keyTypes().size()
        && GroupRestriction.canRestrict(aggregate))) {
      return stage;
    }
    List<AggregateCall> calls = new ArrayList<>(aggregate.calls());
    calls.set(
        callIndex,
        TopGroupFilter.markCall(
            calls.get(callIndex),
            ranking.topGroupCount(),
            ranking.getBoundCount(true),
            ranking.getNullRank(),
            isPlainOrder));
    return stage.replacePlan(
        new PlanNode.Aggregate(aggregate.input(), aggregate.groupColumns(), calls));
  }

  /**
   * If the stage lists the bucket keys of each group in the stripes of hot buckets, returns a stage
   * that counts all of those keys. No group has more. Otherwise returns null.
   */
  public @Nullable Stage tryCreateKeyCountStage() {
    if (!ranking.measure().countsValues()
        || !(findKeyBranch(stage.getFragment().plan()) instanceof PlanNode.Aggregate branch)
        || !GroupRestriction.canRestrict(branch)) {
      return null;
    }
    PlanNode keys =
        new PlanNode.Aggregate(branch.input(), List.of(branch.groupColumns().getLast()), List.of());
    AggregateCall count =
        new AggregateCall("count", List.of(0), List.of(), true, -1, List.of(), DataType.BIGINT);
    return new Stage(
        Fragment.of(
            new PlanNode.Aggregate(
                new PlanNode.Input(0, keys.getOutputTypes()), List.of(), List.of(count))),
        new StagePlacement.Coordinator(),
        Map.of(
            0,
            new StageInput.Complete(
                List.of(new Stage(Fragment.of(keys), stage.getPlacement(), stage.getInputs())))));
  }

  /** Returns the aggregate under {@code node} that outputs the measure. */
  private @Nullable PlanNode findKeyBranch(PlanNode node) {
    return switch (node) {
      case PlanNode.UnionAll union ->
          union.inputs().stream()
              .flatMap(input -> Stream.ofNullable(findKeyBranch(input)))
              .findFirst()
              .orElse(null);
      case PlanNode.Project project ->
          project.expressions().get(ranking.measure().column()) instanceof Expression.Literal
              ? null
              : project.input();
      default -> node;
    };
  }

  /**
   * Where only bounds of the stage are known, returns one with the rows of at least the groups
   * {@code keys}.
   */
  public Stage createRestrictedStage(Batch keys) {
    return stage.replacePlan(restrictAggregates(stage.getFragment().plan(), keys));
  }

  private PlanNode restrictAggregates(PlanNode node, Batch keys) {
    return node instanceof PlanNode.Aggregate aggregate
        ? GroupRestriction.restrictInput(aggregate, ranking.keyTypes().size(), List.of(keys))
        : node.withChildren(
            node.getChildren().stream().map(child -> restrictAggregates(child, keys)).toList());
  }
}
