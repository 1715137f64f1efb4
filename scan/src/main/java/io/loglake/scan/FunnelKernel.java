package io.loglake.scan;

import com.google.common.base.Suppliers;
import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.column.Runs;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.ScanTask.ShardReader;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.BlockName;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.KeyFilter;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.Selection;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@code window_funnel} over the table's time, grouped by the bucket key and other
 * dimensions.
 */
final class FunnelKernel {
  /** Smaller segments are merged before the cost of an index is amortized. */
  private static final int MIN_INDEXED_ROWS = 1 << 16;

  /** The index is read as a whole, which is faster if one in this many runs is selected. */
  private static final int MAX_RUNS_PER_SELECTED_TO_READ = 128;

  private static final int MAX_RUNS_PER_SELECTED_TO_BUILD = 8;

  /** The arrays for this many runs fit the second cache of a CPU core. */
  private static final int PART_RUNS = 10_000;

  private static final long OUTPUT_BYTES_PER_KEY = 48;

  private final ScanTask task;
  private final MemoryAccount memory;
  private final PlanNode.Aggregate aggregate;

  /** The group columns other than the key. */
  private final Grouping grouping;

  private final DataType keyType;
  private final int keyPosition;
  private final FunnelQuery query;
  private final List<List<Condition>> stepConditions;

  /** The WHERE conditions that every step implies. They only decide which keys exist. */
  private final List<Condition> impliedConditions;

  private final List<Condition> filterConditions;
  private final boolean isImpliedExactly;

  /** Names the span index block of each prefix of the steps that is in repeated use. */
  private final List<BlockName> prefixNames = new ArrayList<>();

  /** Numbers the keys if the output has them. */
  private GroupDimension.@Nullable Key keys;

  /** The part of {@link #memory} for the lists that collect the output. */
  private long outputBytes;

  /** Throws {@link KernelDeclinedException} if {@code aggregate} has another shape. */
  FunnelKernel(ScanTask task, PlanNode.Aggregate aggregate) {
    this.task = task;
    memory = MemoryAccount.createForKernel(task.context);
    this.aggregate = aggregate;
    List<Expression> outputs = task.pipeline.outputs();
    AggregateCall funnel = aggregate.calls().getFirst();
    List<Expression> groupExpressions =
        new ArrayList<>(aggregate.groupColumns().stream().map(outputs::get).toList());
    int[] keyPositions =
        IntStream.range(0, groupExpressions.size())
            .filter(
                index ->
                    task.pipeline.isColumn(
                        groupExpressions.get(index), task.schema.bucketFieldId()))
            .toArray();
    if (keyPositions.length != 1
        || funnel.arguments().size() - 1 > FunnelState.MAX_STEP_COUNT
        || !task.pipeline.isColumn(
            outputs.get(funnel.arguments().getFirst()), task.schema.timeFieldId())
        // The second constant is the list of modes.
        || funnel.constants().size() != 1
        || !(funnel.constants().getFirst().value() instanceof Long window && window >= 0)
        || !aggregate.calls().stream()
            .allMatch(
                call -> call.filterColumn() < 0 && call.arguments().equals(funnel.arguments()))
        || !aggregate.calls().stream()
            .skip(1)
            .allMatch(call -> call.function().equals(AggregateCall.FUNNEL_STEPS_FUNCTION))) {
      throw new KernelDeclinedException("unsupported funnel");
    }
    keyPosition = keyPositions[0];
    keyType = groupExpressions.remove(keyPosition).type();
    grouping = new Grouping(task, groupExpressions);
    stepConditions =
        funnel.arguments().stream()
            .skip(1)
            .map(column -> task.createConditions(outputs.get(column)))
            .toList();
    query =
        FunnelQuery.create(stepConditions, window, task.getTimes(), aggregate.calls().size() > 1);
    impliedConditions =
        task.getConditions().stream()
            .filter(
                condition ->
                    stepConditions.stream()
                        .allMatch(
                            step ->
                                step.stream().anyMatch(conjunct -> implies(conjunct, condition))))
            .toList();
    filterConditions =
        task.getConditions().stream()
            .filter(condition -> !impliedConditions.contains(condition))
            .sorted(Comparator.comparing(condition -> !condition.isOnCodes()))
            .toList();
    isImpliedExactly =
        impliedConditions.size() == 1
            && query.hasSimpleSteps()
            && stepConditions.stream()
                .flatMap(step -> Objects.requireNonNull(step.getFirst().getValues()).stream())
                .collect(Collectors.toSet())
                .equals(impliedConditions.getFirst().getValues());
    List<Object> stepNames = new ArrayList<>(List.of(SpanIndex.class));
    boolean isIndexed = aggregate.calls().size() == 1;
    for (List<Condition> step : stepConditions) {
      stepNames.add(step.stream().map(Condition::getName).toList());
      BlockName name = BlockName.of(stepNames.toArray());
      isIndexed &= step.stream().allMatch(Condition::isOnCodes) && task.recordUse(name);
      if (isIndexed) {
        prefixNames.add(name);
      }
    }
  }

  static boolean isFunnel(PlanNode.Aggregate aggregate) {
    return !aggregate.calls().isEmpty()
        && aggregate.calls().getFirst().function().equals(AggregateCall.FUNNEL_FUNCTION);
  }

  /** Returns the aggregate's output. */
  Batch computeRows(ResultMemory resultMemory) {
    try (memory) {
      return collectRows(resultMemory);
    }
  }

  private Batch collectRows(ResultMemory resultMemory) {
    GroupDimension.Key keyCodes = new GroupDimension.Key(keyType);
    keys = keyCodes;
    IntArrayList codes = new IntArrayList();
    IntArrayList groups = new IntArrayList();
    LongArrayList levels = new LongArrayList();
    LongArrayList steps = new LongArrayList();
    computeShards(
        state -> {
          reserveOutput(OUTPUT_BYTES_PER_KEY * ((long) codes.size() + state.entityCount));
          for (int index = 0; index < state.entityCount; index++) {
            int entity = state.entities[index];
            long key = grouping.isEmpty() ? entity : state.keys[entity];
            if (FunnelState.getRank(state.states[entity]) > 0) {
              codes.add(keyCodes.getOrdinalCode((int) key));
              groups.add(FunnelState.getGroup(key));
              levels.add(FunnelState.getLevel(state.states[entity]));
              steps.add((int) state.states[entity]);
            }
          }
        });
    resultMemory.reserveBytes(
        groups.size() * (grouping.estimateRowBytes() + keyCodes.estimateValueBytes())
            + ResultMemory.BYTES_PER_VALUE * aggregate.calls().size() * levels.elements().length);
    List<ColumnVector> columns = grouping.decodeGroups(groups.toIntArray());
    columns.add(keyPosition, keyCodes.decodeCodes(codes.toIntArray()));
    aggregate
        .calls()
        .forEach(
            call ->
                columns.add(
                    new LongVector(
                        (call.function().equals(AggregateCall.FUNNEL_FUNCTION) ? levels : steps)
                            .elements(),
                        null,
                        groups.size())));
    return new Batch(columns, groups.size());
  }

  /** Returns the distinct rows of the aggregate's output with a NULL key, and then their counts. */
  Batch computeHistogram(ResultMemory resultMemory) {
    try (memory) {
      return collectHistogram(resultMemory);
    }
  }

  private Batch collectHistogram(ResultMemory resultMemory) {
    int rankCount = query.stepCount() + 2;
    LongArrayList counts = new LongArrayList();
    computeShards(
        state -> {
          int cellCount = Math.multiplyExact(Math.max(1, grouping.getGroupLimit()), rankCount);
          reserveOutput((long) Long.BYTES * cellCount);
          counts.size(cellCount);
          state.countRanks(!grouping.isEmpty(), rankCount, counts.elements());
        });
    int[] cells =
        IntStream.range(0, counts.size())
            .filter(cell -> counts.getLong(cell) != 0 && cell % rankCount != 0)
            .toArray();
    resultMemory.reserveBytes(
        cells.length * (grouping.estimateRowBytes() + 3 * ResultMemory.BYTES_PER_VALUE));
    List<ColumnVector> columns =
        grouping.decodeGroups(Arrays.stream(cells).map(cell -> cell / rankCount).toArray());
    columns.add(
        keyPosition, Vectors.createVector(keyType, Collections.nCopies(cells.length, null)));
    columns.add(
        new LongVector(
            Arrays.stream(cells).mapToLong(cell -> cell % rankCount - 1).toArray(),
            null,
            cells.length));
    columns.add(
        new LongVector(
            Arrays.stream(cells).mapToLong(counts::getLong).toArray(), null, cells.length));
    return new Batch(columns, cells.length);
  }

  private void reserveOutput(long totalBytes) {
    if (totalBytes > outputBytes) {
      memory.reserve(totalBytes - outputBytes);
      outputBytes = totalBytes;
    }
  }

  private static boolean implies(Condition premise, Condition conclusion) {
    return premise.getColumns().equals(conclusion.getColumns())
        && premise.getValues() != null
        && conclusion.getValues() != null
        && conclusion.getValues().containsAll(premise.getValues());
  }

  private void computeShards(Consumer<FunnelState> consumer) {
    List<Column> columns =
        Stream.concat(
                grouping.getColumns(),
                Stream.concat(
                        task.getConditions().stream(),
                        stepConditions.stream().flatMap(List::stream))
                    .flatMap(condition -> condition.getColumns().stream()))
            .distinct()
            .toList();
    task.table.recordUse(columns, task.context);
    FunnelScan scan = task.resources.takeFunnelScan();
    Runnable progressListener =
        () -> {
          task.context.checkCanceled();
          reserveOutput(keys == null ? 0 : OUTPUT_BYTES_PER_KEY * keys.getCodeLimit());
          memory.updateUsage(scan.getSizeBytes() + grouping.getSizeBytes() + outputBytes);
        };
    for (Shard shard : task.shards) {
      try (ShardReader reader = task.openShard(shard, columns)) {
        KeyOrdinals ordinals = reader.view().getKeyOrdinals();
        ScanFilter filter = task.createFilter(shard);
        List<RunBounds> segments = new ArrayList<>();
        for (SegmentReader segment : reader.segments()) {
          task.context.checkCanceled();
          RunBounds bounds = computeBounds(segment, filter, ordinals, scan.chunks);
          if (bounds != null) {
            segments.add(bounds);
          }
        }
        scan.computeShard(
            query,
            grouping,
            new FunnelScan.ShardSegments(
                shard.buckets(),
                ordinals,
                segments,
                Math.clamp(task.table.getSegmentRows() / 32, 1, PART_RUNS)),
            consumer,
            progressListener);
        task.recordFiles(reader);
      }
    }
    task.resources.returnFunnelScan(scan);
  }

  /** Returns null if no run is selected. */
  private @Nullable RunBounds computeBounds(
      SegmentReader reader, ScanFilter filter, KeyOrdinals ordinals, FunnelChunks chunks) {
    RunTimeFilter times = new RunTimeFilter(reader.getRuns(), query);
    Selection selection = Selection.selectAll(reader.getRuns()).restrict(times);
    if (filter.keys() != null) {
      selection = selection.restrict(new KeyFilter(reader, filter.keys()));
    }
    selection =
        ScanFilter.restrict(selection.selectWholeRuns(), filterConditions, reader, task.context);
    task.recordRows(reader, selection);
    if (selection.isEmpty()) {
      return null;
    }
    if (keys != null) {
      keys.bind(ordinals, reader, selection);
    }
    Selection existence =
        isImpliedExactly
            ? null
            : ScanFilter.restrict(selection, impliedConditions, reader, task.context);
    return new RunBounds(
        bindSteps(reader, selection, existence), times, findIndex(reader, selection, chunks));
  }

  private @Nullable SpanIndex findIndex(
      SegmentReader reader, Selection selection, FunnelChunks chunks) {
    Runs runs = reader.getRuns();
    int runCount = Bitmaps.countBits(selection.getAllRuns());
    if (runs.getRowCount() < Math.min(MIN_INDEXED_ROWS, task.table.getSegmentRows() / 4)
        || runCount <= runs.getRunCount() / MAX_RUNS_PER_SELECTED_TO_READ) {
      return null;
    }
    int stepCount = 0;
    while (stepCount < prefixNames.size() && reader.findBlock(prefixNames.get(stepCount)) != null) {
      stepCount++;
    }
    // A query builds one block a segment, which costs about as much as reading its runs once.
    if (stepCount < prefixNames.size()
        && runCount > runs.getRunCount() / MAX_RUNS_PER_SELECTED_TO_BUILD
        && reader.isIndexWorthBuilding(prefixNames.get(stepCount))) {
      stepCount++;
    }
    if (stepCount == 0) {
      return null;
    }
    return new SpanIndex(
        reader,
        prefixNames.subList(0, stepCount),
        query.windowMillis(),
        Suppliers.memoize(() -> bindSteps(reader, Selection.selectAll(runs), null)),
        chunks);
  }

  private FunnelSegment bindSteps(
      SegmentReader reader, Selection filter, @Nullable Selection existence) {
    Selection candidates = filter.selectWholeRuns();
    return new FunnelSegment(
        reader,
        filter,
        existence,
        stepConditions.stream()
            .map(conditions -> ScanFilter.restrict(candidates, conditions, reader, task.context))
            .toArray(Selection[]::new));
  }
}
