package io.loglake.scan;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.funnel.FunnelPath;
import io.loglake.scan.ordered.KeyOrderPlanner;
import io.loglake.scan.rows.RowPath;
import io.loglake.scan.task.FileSearches;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanPlan;
import io.loglake.scan.task.TableRead;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the {@link ScanPlan} of a plan node, without reading any data or state of the cache. */
public final class ScanPlanner {
  private ScanPlanner() {}

  public static ScanPlan createPlan(PlanNode node, TableDefinition table) {
    ScanPlan plan = createKernelPlan(node, table);
    return Objects.requireNonNullElse(KeyOrderPlanner.tryPlan(plan, table), plan);
  }

  private static ScanPlan createKernelPlan(PlanNode node, TableDefinition table) {
    if (TableRead.tryMatch(node, table) instanceof TableRead read) {
      return new ScanPlan.Rows(node, read);
    }
    if (CohortPath.tryPlan(node, table) instanceof ScanPlan cohort) {
      return cohort;
    }
    ScanPlan plan =
        switch (node) {
          case PlanNode.Sort sort -> RowPath.tryPlan(sort, table);
          case PlanNode _ when FunnelPath.matches(node) -> FunnelPath.tryPlan(node, table);
          case PlanNode.Aggregate aggregate
              when TableRead.tryMatch(aggregate.input(), table) instanceof TableRead read ->
              new ScanPlan.Aggregate(aggregate, read);
          default -> null;
        };
    return plan != null ? plan : new ScanPlan.EngineOperator(node);
  }

  /**
   * Returns the text of {@code EXPLAIN} for the plan of {@code node}, or null if the engine runs
   * that node.
   */
  public static @Nullable String describePlan(PlanNode node, TableDefinition table) {
    String method =
        switch (createPlan(node, table)) {
          case ScanPlan.Rows _ -> "rows";
          case ScanPlan.LatestRows _ -> "latest rows";
          case ScanPlan.Aggregate _ -> "aggregate";
          case ScanPlan.Funnel _ -> "funnel";
          case ScanPlan.Cohort _ -> "cohort";
          case ScanPlan.KeyOrder plan ->
              plan.isOptional() ? "key order or aggregates" : "key order";
          case ScanPlan.EngineOperator _ -> null;
        };
    return method == null
        ? null
        : method + " of " + listColumns(node, table).map(Column::name).distinct().toList();
  }

  private static Stream<Column> listColumns(PlanNode node, TableDefinition table) {
    return ScanPipeline.tryMatch(node, table) instanceof ScanPipeline pipeline
        ? FileSearches.listReferencedColumns(pipeline).stream()
        : node.getChildren().stream().flatMap(child -> listColumns(child, table));
  }
}
