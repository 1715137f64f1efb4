package io.loglake.scan.aggregate;

import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.QueryContext.Counter;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanScope;
import io.loglake.scan.task.ScanTask;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens an aggregate that is directly over a scan. */
public final class AggregatePath {
  private AggregatePath() {}

  /** Returns null if the engine must compute {@code aggregate}. */
  public static @Nullable BatchStream tryOpen(ScanScope scope, PlanNode.Aggregate aggregate) {
    ScanPipeline pipeline = scope.tryMatchPipeline(aggregate.input());
    if (pipeline == null) {
      return null;
    }
    ScanTask task = scope.createTask(pipeline);
    return task.isLookupOnWideColumns() || isLookupWithWideOutputs(task)
        ? null
        : task.tryRunKernel(Counter.PATH_AGGREGATE, () -> computeRows(task, aggregate));
  }

  /** Returns whether the kernel would load a wide column of a whole shard for a few keys. */
  private static boolean isLookupWithWideOutputs(ScanTask task) {
    return task.isLookup()
        && task.pipeline.outputs().stream()
            .flatMapToInt(output -> Expressions.findColumns(output).stream())
            .mapToObj(task.pipeline.scan().columns()::get)
            .anyMatch(
                column ->
                    column.fieldId() != task.schema.bucketFieldId()
                        && !column.type().isLongBacked()
                        && (column.type().kind() == TypeKind.MAP
                            || !task.getDictionaries().getDictionary(column).isSmall()));
  }

  private static BatchStream computeRows(ScanTask task, PlanNode.Aggregate aggregate) {
    Batch result = CoveringKernel.tryComputeRows(task, aggregate);
    return result == null
        ? AggregateKernel.computeRows(task, aggregate)
        : BatchStream.of(result.rowCount() == 0 ? List.of() : List.of(result));
  }
}
