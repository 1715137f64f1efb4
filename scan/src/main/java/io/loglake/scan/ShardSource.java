package io.loglake.scan;

import io.loglake.cache.TableCache;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.Engine;
import io.loglake.engine.PlanSource;
import io.loglake.engine.QueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SortKey;
import io.loglake.scan.filter.Condition;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Matches the nodes of a plan to the scan paths, for some shards of one table. */
final class ShardSource implements PlanSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardSource.class);
  private static final int MAX_TOP_ROWS = 100_000;

  private final TableCache table;
  private final TableSnapshot snapshot;
  private final List<Shard> shards;
  private final QueryContext context;
  private final ScanResources resources;

  ShardSource(
      TableCache table,
      TableSnapshot snapshot,
      List<Shard> shards,
      QueryContext context,
      ScanResources resources) {
    this.table = table;
    this.snapshot = snapshot;
    this.shards = shards;
    this.context = context;
    this.resources = resources;
  }

  @Override
  public @Nullable BatchStream tryOpen(PlanNode node) {
    if (node instanceof PlanNode.Aggregate aggregate) {
      return resources.usesKernels ? tryOpenAggregate(aggregate) : null;
    }
    if (node instanceof PlanNode.Sort sort) {
      return tryOpenTopRows(sort);
    }
    ScanPipeline pipeline = tryMatchPipeline(node);
    return pipeline == null ? null : openRows(pipeline, RowStream.Usage.ALL_ROWS);
  }

  private @Nullable ScanPipeline tryMatchPipeline(PlanNode node) {
    ScanPipeline pipeline = ScanPipeline.tryMatch(node);
    return pipeline != null && pipeline.scan().tableId() == snapshot.getDefinition().tableId()
        ? pipeline
        : null;
  }

  private BatchStream openRows(ScanPipeline pipeline, RowStream.Usage usage) {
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
    return executeOver(
        new PlanNode.Project(input, outputs), new RowStream(createTask(pipeline), columns, usage));
  }

  /** Narrows the time range of a small sort by time, so that only its result is materialized. */
  private @Nullable BatchStream tryOpenTopRows(PlanNode.Sort sort) {
    ScanPipeline pipeline = tryMatchPipeline(sort.input());
    if (pipeline == null
        || sort.limit() <= 0
        || sort.limit() > MAX_TOP_ROWS
        || sort.offset() > MAX_TOP_ROWS
        || !pipeline.conjuncts().stream().allMatch(Expressions::isDeterministic)) {
      return null;
    }
    TableSchema schema = snapshot.getDefinition().schema();
    // Without an order, any rows are a valid result, so the newest are.
    SortKey order = sort.keys().isEmpty() ? new SortKey(0, true, false) : sort.keys().getFirst();
    ScanTask task = createTask(pipeline);
    if ((!sort.keys().isEmpty()
            && !pipeline.isColumn(pipeline.outputs().get(order.column()), schema.timeFieldId()))
        || task.isLookupOnWideColumns()
        || (sort.keys().isEmpty()
            && !task.getConditions().stream().allMatch(Condition::isOnCodes))) {
      return null;
    }
    OptionalLong cutoff =
        runKernel(
            task,
            () -> new TimeCutoff(task, order, (int) (sort.offset() + sort.limit())).findTime());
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
    return executeOver(
        sort.withChildren(List.of(new PlanNode.Input(0, sort.getOutputTypes()))),
        openRows(pipeline, RowStream.Usage.FEW_ROWS));
  }

  /** Runs a SELECT DISTINCT in the engine, over one row of each run that is constant. */
  private @Nullable BatchStream tryOpenDistinctRows(
      PlanNode.Aggregate aggregate, ScanPipeline input) {
    if (!aggregate.calls().isEmpty()
        || !input.outputs().stream().allMatch(Expressions::isDeterministic)) {
      return null;
    }
    return Engine.execute(
        aggregate,
        node -> {
          ScanPipeline pipeline = tryMatchPipeline(node);
          return pipeline == null ? null : openRows(pipeline, RowStream.Usage.DISTINCT_ROWS);
        },
        context);
  }

  private @Nullable BatchStream tryOpenAggregate(PlanNode.Aggregate aggregate) {
    ScanPipeline pipeline = tryMatchPipeline(aggregate.input());
    if (pipeline != null) {
      ScanTask task = createTask(pipeline);
      Batch result =
          task.isLookupOnWideColumns()
              ? null
              : runKernel(
                  task,
                  () ->
                      FunnelKernel.isFunnel(aggregate)
    }
    FunnelHistogram histogram = FunnelHistogram.tryMatch(aggregate);
    pipeline = histogram == null ? null : tryMatchPipeline(histogram.funnel().input());
    if (histogram == null
        || pipeline == null
        || !histogram.ignoresKey(pipeline, snapshot.getDefinition().schema())) {
      return null;
    }
    ScanTask task = createTask(pipeline);
    Batch counts =
        runKernel(task, () -> new FunnelKernel(task, histogram.funnel()).computeHistogram());
    return counts == null
        ? null
        : executeOver(histogram.createWeightedPlan(), BatchStream.of(List.of(counts)));
  }

  private static Batch computeAggregate(ScanTask task, PlanNode.Aggregate aggregate) {
    Batch result = CoveringKernel.tryComputeRows(task, aggregate);
    return result != null ? result : new AggregateKernel(task, aggregate).computeRows();
  }

  /**
   * Returns null if the kernel declines. Kernels evaluate predicates in their own order, so after a
   * data error the engine decides whether the query fails. The engine can also work in less memory.
   */
  private <T> @Nullable T runKernel(ScanTask task, Supplier<T> kernel) {
    while (true) {
      try {
        return kernel.get();
      } catch (KernelDeclinedException | ArithmeticException reason) {
        LOGGER.debug("Kernel declined: reason={}", reason.getMessage());
        return null;
      } catch (LogLakeException failure) {
        if (failure.getErrorCode().getSqlState().startsWith("22")
            || failure.getErrorCode() == ErrorCode.OUT_OF_MEMORY) {
          return null;
        }
        if (!task.recoverFrom(failure)) {
          throw failure;
        }
      }
    }
  }

  private ScanTask createTask(ScanPipeline pipeline) {
    return new ScanTask(resources, table, snapshot, shards, pipeline, context);
  }

  private BatchStream executeOver(PlanNode plan, BatchStream input) {
    return Engine.execute(plan, node -> node instanceof PlanNode.Input ? input : null, context);
  }
}
