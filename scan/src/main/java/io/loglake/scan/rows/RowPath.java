package io.loglake.scan.rows;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SortKey;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.task.KernelDriver;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanScope;
import io.loglake.scan.task.ScanTask;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens the scans whose output is rows of the table. */
public final class RowPath {
  private static final int MAX_TOP_ROWS = 100_000;

  private RowPath() {}

  /** Returns null unless {@code node} is projections and filters over a scan of the table. */
  public static @Nullable BatchStream tryOpenRows(ScanScope scope, PlanNode node) {
    ScanPipeline pipeline = scope.tryMatchPipeline(node);
    return pipeline == null ? null : openRows(scope, pipeline, RowStream.Usage.ALL_ROWS);
  }

  private static BatchStream openRows(
      ScanScope scope, ScanPipeline matched, RowStream.Usage usage) {
    ScanTask task = scope.createStreamingTask(matched);
    ScanPipeline pipeline = task.pipeline;
    scope.context().addCount(Counter.PATH_ROWS, 1);
    BitSet used = new BitSet();
    pipeline.outputs().forEach(output -> used.or(Expressions.findColumns(output)));
    List<Integer> indexes = used.stream().boxed().toList();
    List<Column> columns = indexes.stream().map(pipeline.scan().columns()::get).toList();
    PlanNode input = new PlanNode.Input(0, columns.stream().map(Column::type).toList());
    List<Expression> outputs =
        pipeline.outputs().stream()
            .map(
                output ->
                    Expressions.replaceColumns(
                        output,
                        reference ->
                            new ColumnReference(
                                indexes.indexOf(reference.index()), reference.type())))
            .toList();
    return scope.executeOver(
        new PlanNode.Project(input, outputs), new RowStream(task, columns, usage));
  }

  /** Narrows the time range of a small sort by time, so that only its result is materialized. */
  public static @Nullable BatchStream tryOpenTopRows(ScanScope scope, PlanNode.Sort sort) {
    ScanPipeline pipeline = scope.tryMatchPipeline(sort.input());
    if (pipeline == null
        || sort.limit() <= 0
        || sort.limit() > MAX_TOP_ROWS
        || sort.offset() > MAX_TOP_ROWS
        || !pipeline.conjuncts().stream().allMatch(Expressions::isDeterministic)) {
      return null;
    }
    TableSchema schema = scope.getSchema();
    // Without an order, any rows are a valid result, so the newest are.
    SortKey order = sort.keys().isEmpty() ? new SortKey(0, true, false) : sort.keys().getFirst();
    ScanTask task = scope.createStreamingTask(pipeline);
    if ((!sort.keys().isEmpty()
            && !pipeline.isColumn(pipeline.outputs().get(order.column()), schema.timeFieldId()))
        || task.isLookupOnWideColumns()
        || (sort.keys().isEmpty()
            && !task.getConditions().stream().allMatch(Condition::isOnCodes))) {
      return null;
    }
    OptionalLong cutoff =
        KernelDriver.tryRun(
            task,
            Counter.PATH_LATEST_ROWS,
            () ->
                KernelDriver.runKernel(
                    task, new TimeCutoff(task, order, (int) (sort.offset() + sort.limit()))));
    if (cutoff != null && cutoff.isPresent()) {
      Column time = schema.getColumn(schema.timeFieldId());
      List<Column> columns =
          Stream.concat(pipeline.scan().columns().stream(), Stream.of(time)).distinct().toList();
      pipeline =
          new ScanPipeline(
                  new PlanNode.TableScan(pipeline.scan().tableId(), columns),
                  pipeline.conjuncts(),
                  pipeline.outputs())
              .addConjunct(
                  new Call(
                      order.descending() ? ">=" : "<=",
                      List.of(
                          new ColumnReference(columns.indexOf(time), time.type()),
                          new Literal(cutoff.getAsLong(), time.type())),
                      DataType.BOOLEAN));
    }
    return scope.executeOver(
        sort.withChildren(List.of(new PlanNode.Input(0, sort.getOutputTypes()))),
        openRows(scope, pipeline, RowStream.Usage.FEW_ROWS));
  }
}
