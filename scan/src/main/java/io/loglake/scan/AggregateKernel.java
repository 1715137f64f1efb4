package io.loglake.scan;

import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.ScanTask.ShardReader;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.Selection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Computes counts, exact distinct keys, sums and extremes, grouped by coded columns, time bins or
 * the bucket key. Its cost is per run wherever the filter and the groups are constant in a run.
 */
final class AggregateKernel {
  private static final int BATCH_ROWS = 16_384;
  private static final int MAX_BATCH_RUNS = 256;

  private final ScanTask task;
  private final MemoryAccount memory;
  private final PlanNode.Aggregate aggregate;
  private final Grouping grouping;
  private final Accumulator.RowCount rowCounts;

  /** One pass over the rows per distinct FILTER clause, keyed by its column or -1. */
  private final Map<Integer, Pass> passes = new LinkedHashMap<>();

  private final List<Accumulator> accumulatorByCall = new ArrayList<>();
  private final RangeGroups batch = new RangeGroups();
  private long reservedGroupingBytes;

  private record Pass(List<Condition> conditions, Map<Object, Accumulator> accumulators) {}

  /** Throws {@link KernelDeclinedException} if {@code aggregate} has another shape. */
  AggregateKernel(ScanTask task, PlanNode.Aggregate aggregate) {
    this.task = task;
    memory = MemoryAccount.createForKernel(task.context);
    this.aggregate = aggregate;
    rowCounts = new Accumulator.RowCount(memory);
    List<Expression> outputs = task.pipeline.outputs();
    grouping = new Grouping(task, aggregate.groupColumns().stream().map(outputs::get).toList());
    passes.put(
        -1,
        new Pass(List.of(), new LinkedHashMap<>(Map.of(Accumulator.RowCount.class, rowCounts))));
    for (AggregateCall call : aggregate.calls()) {
      Pass pass =
          passes.computeIfAbsent(
              call.filterColumn(),
              column ->
                  new Pass(task.createConditions(outputs.get(column)), new LinkedHashMap<>()));
      accumulatorByCall.add(findAccumulator(call, pass.accumulators));
    }
  }

  Batch computeRows(ResultMemory resultMemory) {
    List<Column> columns =
        Stream.of(
                grouping.getColumns(),
                accumulatorByCall.stream().flatMap(Accumulator::getColumns),
                Stream.concat(
                        task.getConditions().stream(),
                        passes.values().stream().flatMap(pass -> pass.conditions.stream()))
                    .flatMap(condition -> condition.getColumns().stream()))
            .flatMap(Function.identity())
            .distinct()
            .toList();
    task.table.recordUse(columns, task.context);
    List<Accumulator> accumulators =
        passes.values().stream().flatMap(pass -> pass.accumulators.values().stream()).toList();
    try (memory) {
      for (Shard shard : task.shards) {
        ScanFilter filter = task.createFilter(shard);
        try (ShardReader reader = task.openShard(shard, columns)) {
          KeyOrdinals ordinals = reader.view().getKeyOrdinals();
          for (SegmentReader segment : reader.segments()) {
            task.context.checkCanceled();
            addSegment(ordinals, segment, filter.selectRows(segment, task.context));
            segment.close();
            memory.updateUsage(
                grouping.getSizeBytes()
                    + accumulators.stream().mapToLong(Accumulator::getSizeBytes).sum());
          }
          task.recordFiles(reader);
        }
        accumulators.forEach(Accumulator::finishShard);
      }
      return buildBatch(resultMemory);
    }
  }

  private Batch buildBatch(ResultMemory resultMemory) {
    int[] groups = grouping.isEmpty() ? new int[1] : rowCounts.findGroups();
    resultMemory.reserveBytes(groups.length * grouping.estimateRowBytes());
    List<ColumnVector> result = grouping.decodeGroups(groups);
    for (int index = 0; index < accumulatorByCall.size(); index++) {
      Accumulator accumulator = accumulatorByCall.get(index);
      AggregateCall call = aggregate.calls().get(index);
      result.add(
          resultMemory.buildColumn(
              call, groups.length, () -> accumulator.buildResult(call, groups)));
    }
    return new Batch(result, groups.length);
  }

  private void addSegment(KeyOrdinals ordinals, SegmentReader segment, Selection selection) {
    task.recordRows(segment, selection);
    if (selection.isEmpty()) {
      return;
    }
    grouping.bind(ordinals, segment, selection);
    reserveGrouping();
    for (Pass pass : passes.values()) {
      Selection rows = ScanFilter.restrict(selection, pass.conditions, segment, task.context);
      int[] runs = Bitmaps.listBits(rows.getAnyRuns(), Bitmaps.countBits(rows.getAnyRuns()));
      int batchRuns =
          Math.clamp(
              (long) BATCH_ROWS * segment.getRuns().getRunCount() / segment.getRuns().getRowCount(),
              1,
              MAX_BATCH_RUNS);
      for (int from = 0; from < runs.length; from += batchRuns) {
        batch.collectRows(rows, runs, from, Math.min(runs.length, from + batchRuns));
        grouping.computeGroups(batch);
        reserveGrouping();
        for (Accumulator accumulator : pass.accumulators.values()) {
          accumulator.addBatch(ordinals, segment, batch, grouping.getGroupLimit());
        }
      }
    }
  }

  private void reserveGrouping() {
    long sizeBytes = grouping.getSizeBytes();
    memory.reserve(sizeBytes - reservedGroupingBytes);
    reservedGroupingBytes = sizeBytes;
  }

  private Accumulator findAccumulator(AggregateCall call, Map<Object, Accumulator> accumulators) {
    KernelCall kernelCall = KernelCall.match(task, call);
    Column column = kernelCall.column();
    if (column == null) {
      return kernelCall.kind() == KernelCall.Kind.ROW_COUNT
          ? accumulators.computeIfAbsent(
              Accumulator.RowCount.class, _ -> new Accumulator.RowCount(memory))
          : accumulators.computeIfAbsent(
              DistinctKeyCount.class, _ -> new DistinctKeyCount(task.resources, memory));
    }
    ColumnStatistics statistics =
        (ColumnStatistics)
            accumulators.computeIfAbsent(column, _ -> new ColumnStatistics(column, memory));
    statistics.addFunction(call.function());
    return statistics;
  }
}
