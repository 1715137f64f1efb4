package io.loglake.scan.rows;

import static io.loglake.core.ShortLists.allMatch;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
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
import io.loglake.scan.task.ScanPlan;
import io.loglake.scan.task.ScanScope;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.TableRead;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens the scans whose output is rows of the table. */
public final class RowPath {
  private static final int MAX_TOP_ROWS = 100_000;

  private RowPath() {}

  public static BatchStream openRows(ScanScope scope, TableRead read) {
    return openRows(scope, read, RowStream.Usage.ALL_ROWS);
  }

  private static BatchStream openRows(ScanScope scope, TableRead read, RowStream.Usage usage) {
    ScanTask task = scope.createStreamingTask(read);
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

  /**
   * Returns null unless {@code sort} keeps a few rows of {@code table}, by time or in any order.
   */
  public static ScanPlan.@Nullable LatestRows tryPlan(PlanNode.Sort sort, TableDefinition table) {
    if (sort.limit() <= 0
        || sort.limit() > MAX_TOP_ROWS
        || sort.offset() > MAX_TOP_ROWS
        || !(TableRead.tryMatch(sort.input(), table) instanceof TableRead read)
        || !allMatch(read.pipeline().conjuncts(), Expressions::isDeterministic)) {
      return null;
    }
    if (sort.keys().isEmpty()) {
      // Without an order, any rows are a valid result, so the newest are.
      return new ScanPlan.LatestRows(sort, read, new SortKey(0, true, false));
    }
    SortKey order = sort.keys().getFirst();
    return read.pipeline()
            .isColumn(read.pipeline().outputs().get(order.column()), table.schema().timeFieldId())
        ? new ScanPlan.LatestRows(sort, read, order)
        : null;
  }

  /**
   * Narrows the time range, so that only the result is materialized. Returns null if that would
   * cost more than the engine's sort.
   */
  public static @Nullable BatchStream tryOpen(ScanScope scope, ScanPlan.LatestRows plan) {
    PlanNode.Sort sort = plan.node();
    SortKey order = plan.order();
    ScanPipeline pipeline = plan.read().pipeline();
    TableSchema schema = scope.getSchema();
    ScanTask task = scope.createStreamingTask(plan.read());
    if (task.isLookupOnWideColumns()
        || (sort.keys().isEmpty() && !allMatch(task.getConditions(), Condition::isOnCodes))) {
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
        openRows(scope, TableRead.of(pipeline, schema), RowStream.Usage.FEW_ROWS));
  }
}
