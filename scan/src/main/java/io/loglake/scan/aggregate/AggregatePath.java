package io.loglake.scan.aggregate;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.Engine;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.rows.RowPath;
import io.loglake.scan.task.KernelDriver;
import io.loglake.scan.task.ResultMemory;
import io.loglake.scan.task.ScanPlan;
import io.loglake.scan.task.ScanScope;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.TableRead;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens an aggregate that is directly over a scan. */
public final class AggregatePath {
  private AggregatePath() {}

  /** Returns null if the engine must compute {@code plan}. */
  public static @Nullable BatchStream tryOpen(ScanScope scope, ScanPlan.Aggregate plan) {
    PlanNode.Aggregate aggregate = plan.node();
    ScanTask task = scope.createTask(plan.read());
    BatchStream rows =
        task.isLookupOnWideColumns() || isLookupWithWideOutputs(task)
            ? null
            : KernelDriver.tryRun(task, Counter.PATH_AGGREGATE, () -> computeRows(task, aggregate));
    return rows == null
            && isSingleDistinctCount(aggregate)
            && plan.read().pipeline().outputs().stream().allMatch(Expressions::isDeterministic)
        ? openDistinctCount(scope, aggregate)
        : rows;
  }

  private static boolean isSingleDistinctCount(PlanNode.Aggregate aggregate) {
    return aggregate.groupColumns().isEmpty()
        && aggregate.calls().size() == 1
        && aggregate.calls().stream()
            .allMatch(
                call ->
                    call.function().equals("count") && call.distinct() && call.filterColumn() < 0);
  }

  /** Counts the rows of a SELECT DISTINCT, which unlike one set can be divided into passes. */
  private static BatchStream openDistinctCount(ScanScope scope, PlanNode.Aggregate aggregate) {
    PlanNode distinct =
        new PlanNode.Aggregate(
            aggregate.input(), aggregate.calls().getFirst().arguments(), List.of());
    AggregateCall count =
        new AggregateCall("count", List.of(0), List.of(), false, -1, List.of(), DataType.BIGINT);
    return Engine.execute(
        new PlanNode.Aggregate(distinct, List.of(), List.of(count)),
        node ->
            TableRead.tryMatch(node, scope.getDefinition()) instanceof TableRead read
                ? RowPath.openRows(scope, read)
                : null,
        scope.context());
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
    try (ResultMemory memory = new ResultMemory(task.context)) {
      if (CoveringKernel.tryComputeRows(task, aggregate, memory) instanceof Batch result) {
        return memory.openStream(List.of(result));
      }
    }
    return AggregateKernel.computeRows(task, aggregate);
  }
}
