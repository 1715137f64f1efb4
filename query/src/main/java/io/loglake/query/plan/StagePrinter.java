package io.loglake.query.plan;

import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.value.ValueText;
import io.loglake.scan.ScanPlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats a tree of stages for {@code EXPLAIN}. */
public final class StagePrinter {
  private final List<Stage> stages = new ArrayList<>();
  private final List<String> lines = new ArrayList<>();

  private StagePrinter() {}

  public static List<String> formatStages(Stage root) {
    StagePrinter printer = new StagePrinter();
    printer.getStageNumber(root);
    for (int index = 0; index < printer.stages.size(); index++) {
      Stage stage = printer.stages.get(index);
      printer.lines.add("Stage " + index + " " + formatPlacement(stage.getPlacement()));
      printer.appendNode(
          stage,
          stage.getFragment().plan(),
          1,
          stage.getPlacement() instanceof StagePlacement.Shards shards
              ? shards.table().getDefinition()
              : null);
    }
    return printer.lines;
  }

  private int getStageNumber(Stage stage) {
    if (!stages.contains(stage)) {
      stages.add(stage);
    }
    return stages.indexOf(stage);
  }

  private static String formatPlacement(StagePlacement placement) {
    return switch (placement) {
      case StagePlacement.Coordinator _ -> "on the coordinator";
      case StagePlacement.TopGroups _ ->
          "on the coordinator, for the groups that can be in the top rows";
      case StagePlacement.HashPartitions _ -> "per hash partition";
      case StagePlacement.Shards shards ->
          (shards.hasOnlyStripes() ? "per hot bucket stripe of " : "per shard of ")
              + shards.table().getDefinition().name()
              + (shards.buckets() instanceof Set<Integer> buckets
                  ? " (%d of %d buckets)".formatted(buckets.size(), Buckets.BUCKET_COUNT)
                  : "");
    };
  }

  /** Marks the nodes that a scan of {@code table} computes with their inputs, unless it is null. */
  private void appendNode(Stage stage, PlanNode node, int depth, @Nullable TableDefinition table) {
    String scanPlan = table == null ? null : ScanPlanner.describePlan(node, table);
    lines.add(
        "  ".repeat(depth)
            + switch (node) {
              case PlanNode.TableScan scan ->
                  "TableScan " + scan.columns().stream().map(Column::name).toList();
              case PlanNode.Input input ->
                  formatInput(Objects.requireNonNull(stage.getInputs().get(input.inputId())));
              case PlanNode.Filter filter -> "Filter " + formatExpression(filter.predicate());
              case PlanNode.Project project ->
                  "Project " + project.expressions().stream().map(this::formatExpression).toList();
              case PlanNode.Aggregate aggregate ->
                  "Aggregate by " + aggregate.groupColumns() + " " + formatCalls(aggregate.calls());
              case PlanNode.Sort sort ->
                  "Sort "
                      + sort.keys().stream()
                          .map(key -> "#" + key.column() + (key.descending() ? " DESC" : ""))
                          .toList()
                      + (sort.limit() < 0 ? "" : " limit " + sort.limit());
              case PlanNode.Join join ->
                  "Join " + join.type() + " " + join.leftKeys() + " = " + join.rightKeys();
              case PlanNode.Window window ->
                  "Window by " + window.partitionColumns() + " " + formatCalls(window.calls());
              case PlanNode.Replicate replicate -> "Replicate by #" + replicate.countColumn();
              case PlanNode.UnionAll _ -> "UnionAll";
            }
            + (scanPlan == null ? "" : "  -- scan plan: " + scanPlan));
    node.getChildren()
        .forEach(child -> appendNode(stage, child, depth + 1, scanPlan == null ? table : null));
  }

  private String formatInput(StageInput input) {
    return input instanceof StageInput.Constant
        ? "Values"
        : "Input from stages "
            + input.producers().stream().map(this::getStageNumber).toList()
            + (input instanceof StageInput.Partitioned partitioned
                ? " partitioned by " + partitioned.keyColumns()
                : "");
  }

  private static List<String> formatCalls(List<AggregateCall> calls) {
    return calls.stream()
        .map(
            call ->
                call.function()
                    + (call.distinct() ? "(DISTINCT " : "(")
                    + call.arguments().stream()
                        .map(column -> "#" + column)
                        .collect(Collectors.joining(", "))
                    + ")")
        .toList();
  }

  private String formatExpression(Expression expression) {
    return switch (expression) {
      case Expression.ColumnReference reference -> "#" + reference.index();
      case Expression.Literal(Object value, DataType type) ->
          value == null ? "NULL" : "'" + ValueText.format(value, type) + "'";
      case Expression.Call call ->
          call.function()
              + call.arguments().stream()
                  .map(this::formatExpression)
                  .collect(Collectors.joining(", ", "(", ")"));
    };
  }
}
