package io.loglake.scan;

import com.google.common.collect.Lists;
import io.loglake.cache.shard.IndexSources;
import io.loglake.cache.shard.UnpublishedSnapshot;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.filter.ExpressionSizes;
import io.loglake.scan.streaming.StreamingPolicy;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanPredicates;
import java.util.List;

/** A plan that {@code service} has opened, and can open again for the indexes that this builds. */
record RepeatableScan(ScanService service, PlanNode plan) implements IndexSources.Source {
  /** A kernel that needs more memory for one segment stops, and queries build its indexes. */
  private static final long MAX_MEMORY_BYTES = 32 << 20;

  private static final int PLAN_NODE_BYTES = 512;

  @Override
  public long estimateHeapBytes() {
    return estimatePlanBytes(plan);
  }

  private static long estimatePlanBytes(PlanNode node) {
    long expressionBytes =
        switch (node) {
          case PlanNode.Filter filter -> ExpressionSizes.estimateHeapBytes(filter.predicate());
          case PlanNode.Project project -> ExpressionSizes.estimateHeapBytes(project.expressions());
          default -> 0;
        };
    return PLAN_NODE_BYTES
        + expressionBytes
        + node.getChildren().stream().mapToLong(RepeatableScan::estimatePlanBytes).sum();
  }

  @Override
  public void repeatScan(UnpublishedSnapshot snapshot, Shard shard, long minMillis) {
    // Kernels read all their segments when they are opened.
    BatchStream rows =
        service
            .createSource(
                snapshot,
                List.of(shard),
                new SimpleQueryContext(MAX_MEMORY_BYTES),
                StreamingPolicy.NEVER)
            .tryOpen(replaceTimes(plan, snapshot.getDefinition().schema(), minMillis));
    if (rows != null) {
      rows.close();
    }
  }

  /** Replaces the time bounds of each scan that has any by the lower bound {@code minMillis}. */
  private static PlanNode replaceTimes(PlanNode node, TableSchema schema, long minMillis) {
    ScanPipeline pipeline = ScanPipeline.tryMatch(node);
    if (pipeline == null) {
      return node.withChildren(
          node.getChildren().stream()
              .map(child -> replaceTimes(child, schema, minMillis))
              .toList());
    }
    List<Column> columns = pipeline.scan().columns();
    PlanNode input = pipeline.scan();
    for (Expression conjunct : pipeline.conjuncts()) {
      ScanPredicates predicates = ScanPredicates.extract(schema, columns, conjunct);
      boolean isTimeBound =
          predicates.residual().isEmpty() && !predicates.times().equals(TimeRange.ALL);
      input =
          new PlanNode.Filter(
              input, isTimeBound ? createLowerBound(schema, columns, minMillis) : conjunct);
    }
    return new PlanNode.Project(input, pipeline.outputs());
  }

  private static Expression createLowerBound(
      TableSchema schema, List<Column> columns, long minMillis) {
    int timeIndex = Lists.transform(columns, Column::fieldId).indexOf(schema.timeFieldId());
    DataType type = columns.get(timeIndex).type();
    return new Call(
        ">=",
        List.of(new ColumnReference(timeIndex, type), new Literal(minMillis, type)),
        DataType.BOOLEAN);
  }
}
