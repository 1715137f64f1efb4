package io.loglake.scan;

import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.NativeMemory;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.ScanTask.ShardReader;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.Selection;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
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

  /** Longer than any span of valid times, and safe to subtract from one. */
  private static final long MAX_WINDOW_MILLIS = 1L << 60;

  private final ScanTask task;
  private final PlanNode.Aggregate aggregate;
  private final List<Expression> groupExpressions;
  private final int keyPosition;
  private final long windowMillis;
  private final List<List<Condition>> stepConditions;

  /** The WHERE conditions that every step implies. They only decide which keys exist. */
  private final List<Condition> impliedConditions;

  private final List<Condition> filterConditions;
  private final boolean isImpliedExactly;
  private final FunnelState state = new FunnelState();
  private final Long2IntOpenHashMap entityByKeyAndGroup = new Long2IntOpenHashMap();
  private int[] entityByOrdinal = new int[0];

  /** Throws {@link KernelDeclinedException} if {@code aggregate} has another shape. */
  FunnelKernel(ScanTask task, PlanNode.Aggregate aggregate) {
    this.task = task;
    this.aggregate = aggregate;
    List<Expression> outputs = task.pipeline.outputs();
    AggregateCall funnel = aggregate.calls().getFirst();
    groupExpressions = aggregate.groupColumns().stream().map(outputs::get).toList();
    int[] keyPositions =
        IntStream.range(0, groupExpressions.size())
            .filter(
                index ->
                    task.pipeline.isColumn(
                        groupExpressions.get(index), task.schema.bucketFieldId()))
            .toArray();
    if (keyPositions.length != 1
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
  }

  static boolean isFunnel(PlanNode.Aggregate aggregate) {
    return !aggregate.calls().isEmpty()
        && aggregate.calls().getFirst().function().equals(LEVEL_FUNCTION);
  }

  /** Returns the aggregate's output. */
  Batch computeRows() {
    Grouping grouping = new Grouping(task, groupExpressions);
    IntArrayList groups = new IntArrayList();
    LongArrayList levels = new LongArrayList();
    LongArrayList steps = new LongArrayList();
    computeShards(
        grouping,
        () -> {
          for (int entity = 1; entity <= state.entityCount; entity++) {
            groups.add(state.entityGroups[entity]);
            levels.add(state.entityLevels[entity]);
            steps.add(Integer.toUnsignedLong(state.entitySteps[entity]));
          }
        });
    List<ColumnVector> columns = grouping.decodeGroups(groups.toIntArray());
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
    List<Expression> otherExpressions = new ArrayList<>(groupExpressions);
    Expression key = otherExpressions.remove(keyPosition);
    Grouping grouping = new Grouping(task, otherExpressions);
    int levelCount = stepConditions.size() + 1;
    LongArrayList counts = new LongArrayList();
    computeShards(
        grouping,
        () -> {
          counts.size(Math.multiplyExact(grouping.getGroupLimit(), levelCount));
          long[] elements = counts.elements();
          for (int entity = 1; entity <= state.entityCount; entity++) {
            elements[state.entityGroups[entity] * levelCount + state.entityLevels[entity]]++;
          }
        });
    int[] cells =
        IntStream.range(0, counts.size()).filter(cell -> counts.getLong(cell) != 0).toArray();
    List<ColumnVector> columns =
        grouping.decodeGroups(Arrays.stream(cells).map(cell -> cell / levelCount).toArray());
    columns.add(
        keyPosition, Vectors.createVector(key.type(), Collections.nCopies(cells.length, null)));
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

  private void computeShards(Grouping grouping, Runnable stateConsumer) {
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
    try (MemoryAccount memory = new MemoryAccount(task.context)) {
      for (Shard shard : task.shards) {
        ScanFilter filter = task.createFilter(shard).withConditions(filterConditions);
        try (ShardReader reader = task.openShard(shard, columns)) {
          state.clear();
          entityByKeyAndGroup.clear();
          Arrays.fill(entityByOrdinal, 0);
          KeyOrdinals ordinals = reader.view().getKeyOrdinals();
          List<SegmentSteps> segments = new ArrayList<>();
          for (SegmentReader segment : reader.segments()) {
            task.context.checkCanceled();
            Selection selection = filter.selectRows(segment, task.context);
            task.recordRows(segment, selection);
            if (!selection.isEmpty()) {
              grouping.bind(reader.view(), segment, selection);
              SegmentScan scan =
                  new SegmentScan(segment, segments.size(), selection, grouping, ordinals);
              scan.addRuns();
              segments.add(scan.steps);
              memory.updateUsage(state.getSizeBytes() + 24L * entityByKeyAndGroup.size());
            }
          }
          new FunnelSolver(state, segments.toArray(SegmentSteps[]::new), windowMillis, memory)
              .computeLevels();
          task.recordFiles(reader);
        }
        stateConsumer.run();
      }
    }
  }

  /** Adds the runs of one segment to the state. */
  private final class SegmentScan {
    private final SegmentSteps steps;
    private final int segmentIndex;
    private final Selection stepFilter;
    private final Grouping grouping;
    private final long runOrdinals;

    /** The rows that make an entity exist, or null if those are the rows of the steps. */
    private final @Nullable Selection existence;

    SegmentScan(
        SegmentReader segment,
        int segmentIndex,
        Selection selection,
        Grouping grouping,
        KeyOrdinals ordinals) {
      this.segmentIndex = segmentIndex;
      this.grouping = grouping;
      stepFilter =
          task.getTimes().minMillis() > Long.MIN_VALUE
              ? selection
              : ScanFilter.restrictTimes(selection, NON_NULL_TIMES, segment);
      existence =
          isImpliedExactly && stepFilter.equals(selection)
              ? null
              : ScanFilter.restrict(selection, impliedConditions, segment, task.context);
      Selection candidates = stepFilter.selectWholeRuns();
      steps =
          new SegmentSteps(
              segment,
              stepFilter,
              stepConditions.stream()
                  .map(
                      conditions ->
                          ScanFilter.restrict(candidates, conditions, segment, task.context))
                  .toArray(Selection[]::new));
      runOrdinals = ordinals.getRunOrdinals(segment);
      if (entityByOrdinal.length < ordinals.getLimit()) {
        entityByOrdinal =
            Arrays.copyOf(entityByOrdinal, ordinals.getLimit() + ordinals.getLimit() / 4);
      }
    }

    void addRuns() {
      int stepCount = stepConditions.size();
      long[] stepRuns = new long[stepCount];
      long[] filterRuns = stepFilter.getAllRuns();
      for (int word = 0; word < filterRuns.length; word++) {
        long anyStep = 0;
        long uncertain = ~filterRuns[word];
        for (int step = 0; step < stepCount; step++) {
          stepRuns[step] = steps.getStep(step).getAnyRuns()[word];
          anyStep |= stepRuns[step];
          uncertain |= steps.getStep(step).getUncertainRuns()[word];
        }
        for (long bits = existence == null ? anyStep : existence.getAnyRuns()[word];
            bits != 0;
            bits &= bits - 1) {
          int run = word << 6 | Long.numberOfTrailingZeros(bits);
          int runSteps = 0;
          for (int step = 0; step < stepCount; step++) {
            runSteps |= ((int) (stepRuns[step] >>> run) & 1) << step;
          }
          if ((uncertain >>> run & 1) != 0 && runSteps != 0) {
            steps.openRun(run);
            runSteps = steps.findSteps(runSteps);
          }
          if (runSteps != 0 || (existence != null && existence.hasRows(run))) {
            addRun(run, runSteps);
          }
        }
      }
    }

    private void addRun(int run, int runSteps) {
      int ordinal = NativeMemory.getInt(runOrdinals, run);
      int group = grouping.getRunGroup(run);
      if (group == Grouping.MIXED) {
        addMixedRun(run, ordinal, runSteps);
        return;
      }
      int entity = findEntity(ordinal, group);
      if (runSteps != 0) {
        state.addRecord(entity, segmentIndex, run, runSteps);
      }
    }

    private void addMixedRun(int run, int ordinal, int runSteps) {
      int[] groups = new int[Long.SIZE];
      int[] rowSteps = new int[Long.SIZE];
      for (int offset = 0, length = steps.runs.getLength(run);
          offset < length;
          offset += Long.SIZE) {
        long rows = existence == null ? 0 : existence.matchRows(run, offset, length);
        for (int bits = runSteps; bits != 0; bits &= bits - 1) {
          steps.openRun(run);
          long stepRows = steps.readRows(Integer.numberOfTrailingZeros(bits), offset);
          rows |= stepRows;
          for (; stepRows != 0; stepRows &= stepRows - 1) {
            rowSteps[Long.numberOfTrailingZeros(stepRows)] |= Integer.lowestOneBit(bits);
          }
        }
        if (rows != 0) {
          grouping.readGroups(run, offset, Math.min(Long.SIZE, length - offset), groups, 0);
        }
        for (; rows != 0; rows &= rows - 1) {
          int index = Long.numberOfTrailingZeros(rows);
          int entity = findEntity(ordinal, groups[index]);
          if (rowSteps[index] != 0) {
            state.addEvent(entity, steps.getTime(offset + index), rowSteps[index]);
            rowSteps[index] = 0;
          }
        }
      }
    }

    /** The first entity of a key is found by ordinal, and its other groups by hash. */
    private int findEntity(int ordinal, int group) {
      int entity = entityByOrdinal[ordinal];
      if (entity == 0) {
        entity = state.addEntity(group);
        entityByOrdinal[ordinal] = entity;
      } else if (state.entityGroups[entity] != group) {
        entity =
            entityByKeyAndGroup.putIfAbsent((long) ordinal << 32 | group, state.entityCount + 1);
        entity = entity == 0 ? state.addEntity(group) : entity;
      }
      return entity;
    }
  }
}
