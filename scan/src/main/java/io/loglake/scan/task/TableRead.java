package io.loglake.scan.task;

import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.engine.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/** What a plan reads from a table: a pipeline, and the times and keys that its literals select. */
public record TableRead(ScanPipeline pipeline, ScanPredicates predicates) {
  public static TableRead of(ScanPipeline pipeline, TableSchema schema) {
    return new TableRead(pipeline, pipeline.extractPredicates(schema));
  }

  /** Returns null unless {@code node} is projections and filters over a scan of {@code table}. */
  public static @Nullable TableRead tryMatch(PlanNode node, TableDefinition table) {
    return ScanPipeline.tryMatch(node, table) instanceof ScanPipeline pipeline
        ? of(pipeline, table.schema())
        : null;
  }

  /** Returns whether literals list the bucket keys. */
  public boolean isLookup() {
    return predicates.keys() != null;
  }
}
