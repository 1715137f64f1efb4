package io.loglake.scan;

import com.google.common.base.Suppliers;
import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.column.Runs;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.ScanTask.ShardReader;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.BlockName;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.Selection;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@code window_funnel} over the table's time, grouped by the bucket key and other
 * dimensions.
 */
final class FunnelKernel {
  private static final String LEVEL_FUNCTION = "window_funnel";
  private static final String STEPS_FUNCTION = "window_funnel_steps";
  private static final TimeRange NON_NULL_TIMES = new TimeRange(Long.MIN_VALUE + 1, Long.MAX_VALUE);

  /** Smaller segments are merged before an index repays its cost. */
  private static final int MIN_INDEXED_ROWS = 1 << 16;

  private static final long OUTPUT_BYTES_PER_KEY = 48;

  /** Longer than any span of valid times, and safe to subtract from one. */
  private static final long MAX_WINDOW_MILLIS = 1L << 60;

  private final ScanTask task;
  private final PlanNode.Aggregate aggregate;

  /** The group columns other than the key. */
  private final Grouping grouping;

  private final DataType keyType;
  private final int keyPosition;
  private final long windowMillis;
  private final List<List<Condition>> stepConditions;

  /** The WHERE conditions that every step implies. They only decide which keys exist. */
  private final List<Condition> impliedConditions;

  private final List<Condition> filterConditions;
  private final boolean isImpliedExactly;

  /** Names the span index block of each prefix of the steps; empty if the funnel is not indexed. */
  private final List<BlockName> prefixNames = new ArrayList<>();

  /** A query indexes one segment per shard, which bounds what building adds to its latency. */
  private boolean mayBuildIndex;

  /** Numbers the keys if the output has them. */
  private GroupDimension.@Nullable Key keys;

  /** Throws {@link KernelDeclinedException} if {@code aggregate} has another shape. */
  FunnelKernel(ScanTask task, PlanNode.Aggregate aggregate) {
    this.task = task;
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
        || !(funnel.constants().getFirst().value() instanceof Long window && window >= 0)
        || !aggregate.calls().stream()
            .allMatch(
                call -> call.filterColumn() < 0 && call.arguments().equals(funnel.arguments()))
        || !aggregate.calls().stream()
            .skip(1)
            .allMatch(call -> call.function().equals(STEPS_FUNCTION))) {
      throw new KernelDeclinedException("unsupported funnel");
    }
    keyPosition = keyPositions[0];
    keyType = groupExpressions.remove(keyPosition).type();
    grouping = new Grouping(task, groupExpressions);
    windowMillis = Math.min(window, MAX_WINDOW_MILLIS);
    stepConditions =
        funnel.arguments().stream()
            .skip(1)
            .map(column -> task.createConditions(outputs.get(column)))
            .toList();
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
            .toList();
    isImpliedExactly =
        impliedConditions.size() == 1
            && stepConditions.stream().allMatch(step -> step.size() == 1)
            && stepConditions.stream()
                .flatMap(step -> Objects.requireNonNull(step.getFirst().getValues()).stream())
                .collect(Collectors.toSet())
                .equals(impliedConditions.getFirst().getValues());
    List<Object> stepNames = new ArrayList<>(List.of(SpanIndex.class));
    boolean isIndexed = aggregate.calls().size() == 1;
    for (List<Condition> step : stepConditions) {
      stepNames.add(step.stream().map(Condition::getName).toList());
      prefixNames.add(BlockName.of(stepNames.toArray()));
      isIndexed &=
          step.stream().allMatch(Condition::isOnCodes) && task.recordUse(prefixNames.getLast());
    }
    if (!isIndexed) {
      prefixNames.clear();
    }
  }

  static boolean isFunnel(PlanNode.Aggregate aggregate) {
    return !aggregate.calls().isEmpty()
        && aggregate.calls().getFirst().function().equals(LEVEL_FUNCTION);
  }

  /** Returns the aggregate's output. */
  Batch computeRows() {
    GroupDimension.Key keyCodes = new GroupDimension.Key(keyType);
    keys = keyCodes;
    IntArrayList codes = new IntArrayList();
    IntArrayList groups = new IntArrayList();
    LongArrayList levels = new LongArrayList();
    LongArrayList steps = new LongArrayList();
    computeShards(
        (state, entity, group) -> {
          codes.add(keyCodes.getOrdinalCode(state.getOrdinal(entity)));
          groups.add(group);
          levels.add(FunnelState.getLevel(state.states[entity]));
          steps.add((int) state.states[entity]);
        });
    List<ColumnVector> columns = grouping.decodeGroups(groups.toIntArray());
    columns.add(keyPosition, keyCodes.decodeCodes(codes.toIntArray()));
    aggregate
        .calls()
        .forEach(
            call ->
                columns.add(
                    new LongVector(
                        (call.function().equals(LEVEL_FUNCTION) ? levels : steps).elements(),
                        null,
                        groups.size())));
    return new Batch(columns, groups.size());
  }

  /** Returns the distinct rows of the aggregate's output with a NULL key, and then their counts. */
  Batch computeHistogram() {
    int levelCount = stepConditions.size() + 1;
    LongArrayList counts = new LongArrayList();
    computeShards(
        (state, entity, group) -> {
          int cell = group * levelCount + FunnelState.getLevel(state.states[entity]);
          if (cell >= counts.size()) {
            counts.size(Math.multiplyExact(grouping.getGroupLimit(), levelCount));
          }
          counts.elements()[cell]++;
        });
    int[] cells =
        IntStream.range(0, counts.size()).filter(cell -> counts.getLong(cell) != 0).toArray();
    List<ColumnVector> columns =
        grouping.decodeGroups(Arrays.stream(cells).map(cell -> cell / levelCount).toArray());
    columns.add(
        keyPosition, Vectors.createVector(keyType, Collections.nCopies(cells.length, null)));
    columns.add(
        new LongVector(
            Arrays.stream(cells).mapToLong(cell -> cell % levelCount).toArray(),
            null,
            cells.length));
    columns.add(
        new LongVector(
            Arrays.stream(cells).mapToLong(counts::getLong).toArray(), null, cells.length));
    return new Batch(columns, cells.length);
  }

  private static boolean implies(Condition premise, Condition conclusion) {
    return premise.getColumns().equals(conclusion.getColumns())
        && premise.getValues() != null
        && conclusion.getValues() != null
        && conclusion.getValues().containsAll(premise.getValues());
  }

  private void computeShards(EntityConsumer consumer) {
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
    boolean isGrouped = !grouping.isEmpty();
    FunnelState state = task.resources.takeFunnelState();
    FunnelScan scan =
        new FunnelScan(
            state, stepConditions.size(), windowMillis, aggregate.calls().size() > 1, grouping);
    try (MemoryAccount memory = new MemoryAccount(task.context)) {
      for (Shard shard : task.shards) {
        try (ShardReader reader = task.openShard(shard, columns)) {
          computeShard(
              reader,
              task.createFilter(shard).withConditions(filterConditions),
              state,
              scan,
              memory);
          task.recordFiles(reader);
        }
        for (int index = 0; index < state.entityCount; index++) {
          int entity = state.entities[index];
          if (state.states[entity] < 0) {
            consumer.accept(state, entity, isGrouped ? state.groups[entity] : 0);
          }
        }
      }
    }
    state.clear(0, 0);
    task.resources.returnFunnelState(state);
  }

  private void computeShard(
      ShardReader reader,
      ScanFilter filter,
      FunnelState state,
      FunnelScan scan,
      MemoryAccount memory) {
    Map<SegmentReader, Selection> selections = new LinkedHashMap<>();
    for (SegmentReader segment : reader.segments()) {
      Selection selection = filter.selectRows(segment, task.context);
      task.recordRows(segment, selection);
      if (!selection.isEmpty()) {
        selections.put(segment, selection);
      }
    }
    mayBuildIndex = true;
    KeyOrdinals ordinals = reader.view().getKeyOrdinals();
    selections.forEach(
        (segment, selection) -> {
          ordinals.getRunOrdinals(segment);
          if (keys != null) {
            keys.bind(ordinals, segment, selection);
          }
        });
    int groupedRunCount =
        grouping.isEmpty()
            ? 0
            : selections.values().stream()
                .mapToInt(selection -> Bitmaps.countBits(selection.getAnyRuns()))
                .sum();
    List<SegmentSteps> segments = new ArrayList<>();
    IntArrayList recordEnds = new IntArrayList();
    for (boolean skipsRows = true;
        skipsRows || scan.mixedRuns.hasLostNeededEvents();
        skipsRows = false) {
      state.clear(ordinals.getLimit(), groupedRunCount);
      scan.mixedRuns.startShard(skipsRows);
      segments.clear();
      recordEnds.clear();
      selections.forEach(
          (segment, selection) -> {
            task.context.checkCanceled();
            grouping.bind(ordinals, segment, selection);
            FunnelScan.Input input = createInput(segment, selection, ordinals);
            scan.addSegment(input);
            segments.add(input.steps());
            recordEnds.add(state.recordCount);
            memory.updateUsage(
                state.getSizeBytes()
                    + grouping.getSizeBytes()
                    + (keys == null ? 0 : OUTPUT_BYTES_PER_KEY * keys.getCodeLimit()));
          });
    }
    new FunnelSolver(state, segments, windowMillis, memory).resolveLevels(recordEnds);
  }

  private FunnelScan.Input createInput(
      SegmentReader segment, Selection selection, KeyOrdinals ordinals) {
    Selection stepFilter =
        task.getTimes().minMillis() > Long.MIN_VALUE
            ? selection
            : selection.restrictTimes(NON_NULL_TIMES, segment);
    Selection existence =
        isImpliedExactly && stepFilter.equals(selection)
            ? null
            : ScanFilter.restrict(selection, impliedConditions, segment, task.context);
    Runs runs = segment.getRuns();
    boolean usesIndex =
        !prefixNames.isEmpty()
            && runs.getRowCount() >= Math.min(MIN_INDEXED_ROWS, task.table.getSegmentRows() / 4)
            && Bitmaps.countBits(stepFilter.getAllRuns()) > runs.getRunCount() / Long.SIZE;
    if (usesIndex && !prefixNames.stream().allMatch(name -> segment.findBlock(name) != null)) {
      usesIndex = mayBuildIndex;
      mayBuildIndex = false;
    }
    SpanIndex index =
        usesIndex
            ? new SpanIndex(
                segment,
                prefixNames,
                windowMillis,
                Suppliers.memoize(() -> bindSteps(segment, Selection.selectAll(runs))))
            : null;
    return new FunnelScan.Input(
        bindSteps(segment, stepFilter),
        stepFilter,
        existence,
        index,
        ordinals.getRunOrdinals(segment));
  }

  private SegmentSteps bindSteps(SegmentReader segment, Selection filter) {
    Selection candidates = filter.selectWholeRuns();
    return new SegmentSteps(
        segment,
        filter,
        stepConditions.stream()
            .map(conditions -> ScanFilter.restrict(candidates, conditions, segment, task.context))
            .toArray(Selection[]::new));
  }

  private interface EntityConsumer {
    void accept(FunnelState state, int entity, int group);
  }
}
