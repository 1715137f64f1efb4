package io.loglake.scan;

import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.Runs;
import io.loglake.scan.filter.Selection;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;

/**
 * Adds the runs of a funnel whose rows belong to different groups, as one event per row. In the
 * long runs of a hot key it follows each group's chains as it goes, and skips the rows of a group
 * that already has everything the run can give. That loses events, so the caller must check {@link
 * #hasLostNeededEvents}.
 */
final class MixedRunScan {
  private static final int MIN_SKIPPING_RUN_LENGTH = 256;
  private static final long NO_CHAIN = Long.MIN_VALUE;

  private final FunnelState state;
  private final Grouping grouping;
  private final int stepCount;
  private final long windowMillis;
  private final int[] groups = new int[Long.SIZE];
  private final int[] rowSteps = new int[Long.SIZE];

  /** The entities whose rows may have been skipped. */
  private final IntArrayList skippingEntities = new IntArrayList();

  private boolean maySkip;

  /** The groups of the current key that have an entity, and by group: that entity and its state. */
  private final IntArrayList keyGroups = new IntArrayList();

  private int[] entityByGroup = new int[0];
  private long[] stateByGroup = new long[0];

  /** By group and step, the latest start of a chain that reaches the step by {@link #lastTime}. */
  private long[] chainStarts = new long[0];

  private int keyOrdinal = -1;
  private long lastTime;

  /** The least level at which a run of the current key has skipped rows. */
  private int minSkippingLevel = Integer.MAX_VALUE;

  MixedRunScan(FunnelState state, Grouping grouping, int stepCount, long windowMillis) {
    this.state = state;
    this.grouping = grouping;
    this.stepCount = stepCount;
    this.windowMillis = windowMillis;
  }

  void startShard(boolean skipsRows) {
    maySkip = skipsRows;
    skippingEntities.clear();
    keyOrdinal = -1;
  }

  /** Returns whether an entity whose rows were skipped turned out to need a search across runs. */
  boolean hasLostNeededEvents() {
    forgetKeyGroups();
    return skippingEntities
        .intStream()
        .anyMatch(entity -> FunnelState.isUnresolved(state.states[entity]) != 0);
  }

  /** {@code runSteps} is a bit mask of the steps that {@code run} may have. */
  void addRun(FunnelScan.Input input, int run, int runSteps) {
    int ordinal = NativeMemory.getInt(input.runOrdinals(), run);
    Runs runs = input.steps().runs;
    if (ordinal != keyOrdinal || runs.getMinTime(run) < lastTime) {
      forgetKeyGroups();
      keyOrdinal = ordinal;
    }
    lastTime = runs.getMaxTime(run);
    long saturation =
        maySkip && runs.getLength(run) >= MIN_SKIPPING_RUN_LENGTH
            ? FunnelState.EXISTS
                | runSteps
                | FunnelState.encodeLevel(FunnelState.countLeadingSteps(runSteps))
            : -1;
    if (saturation != -1) {
      minSkippingLevel = Math.min(minSkippingLevel, FunnelState.countLeadingSteps(runSteps));
    }
    Selection candidates = Objects.requireNonNullElse(input.existence(), input.filter());
    for (int offset = candidates.getStart(run), end = candidates.getEnd(run);
        offset < end;
        offset += Long.SIZE) {
      long rows = candidates.matchRows(run, offset, end);
      if (rows != 0) {
        grouping.readGroups(run, offset, rows, groups, 0);
        ensureGroupCapacity();
        long missing = 0;
        for (int index = 0, count = Long.bitCount(rows); index < count; index++) {
          missing |= saturation & ~stateByGroup[groups[index]];
        }
        if (missing != 0) {
          addRows(input, run, runSteps, offset, rows, saturation);
        }
      }
    }
  }

  private void addRows(
      FunnelScan.Input input, int run, int runSteps, int offset, long rows, long saturation) {
    SegmentSteps steps = input.steps();
    for (int bits = runSteps; bits != 0; bits &= bits - 1) {
      steps.openRun(run);
      for (long stepRows = steps.readRows(Integer.numberOfTrailingZeros(bits), offset) & rows;
          stepRows != 0;
          stepRows &= stepRows - 1) {
        rowSteps[Long.numberOfTrailingZeros(stepRows)] |= Integer.lowestOneBit(bits);
      }
    }
    state.ensureCapacity(Long.SIZE);
    for (int index = 0; rows != 0; rows &= rows - 1, index++) {
      int bit = Long.numberOfTrailingZeros(rows);
      int group = groups[index];
      if ((saturation & ~stateByGroup[group]) != 0
          && (rowSteps[bit] != 0 || input.existence() != null)) {
        int entity = findEntity(group);
        state.addState(entity, FunnelState.EXISTS);
        if (rowSteps[bit] != 0) {
          addEvent(entity, group, steps.getTime(offset + bit), rowSteps[bit]);
        }
        stateByGroup[group] = state.states[entity];
      }
      rowSteps[bit] = 0;
    }
  }

  private int findEntity(int group) {
    if (stateByGroup[group] == 0) {
      entityByGroup[group] =
          state.claimOrdinal(keyOrdinal, group) == 0
              ? keyOrdinal
              : state.findEntity(keyOrdinal, group);
      keyGroups.add(group);
      Arrays.fill(chainStarts, group * stepCount, (group + 1) * stepCount, NO_CHAIN);
    }
    return entityByGroup[group];
  }

  private void addEvent(int entity, int group, long timeMillis, int steps) {
    state.addEvent(entity, timeMillis, steps);
    for (int bits = steps; bits != 0; bits &= bits - 1) {
      int step = Integer.numberOfTrailingZeros(bits);
      long chainStart = step == 0 ? timeMillis : chainStarts[group * stepCount + step - 1];
      if (chainStart != NO_CHAIN && timeMillis - chainStart <= windowMillis) {
        chainStarts[group * stepCount + step] = chainStart;
        state.states[entity] |= FunnelState.encodeLevel(step + 1);
      }
    }
  }

  private void forgetKeyGroups() {
    for (int index = 0; index < keyGroups.size(); index++) {
      int group = keyGroups.getInt(index);
      if (FunnelState.getLevel(stateByGroup[group]) >= minSkippingLevel) {
        skippingEntities.add(entityByGroup[group]);
      }
      stateByGroup[group] = 0;
    }
    keyGroups.clear();
    minSkippingLevel = Integer.MAX_VALUE;
  }

  private void ensureGroupCapacity() {
    if (stateByGroup.length < grouping.getGroupLimit()) {
      stateByGroup = Accumulator.ensureCapacity(stateByGroup, grouping.getGroupLimit());
      entityByGroup = Arrays.copyOf(entityByGroup, stateByGroup.length);
      chainStarts = Arrays.copyOf(chainStarts, Math.multiplyExact(stateByGroup.length, stepCount));
    }
  }
}
