package io.loglake.scan;

import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.scan.filter.Selection;
import org.jspecify.annotations.Nullable;

/**
 * Adds the runs of one segment to a {@link FunnelState}, each with its steps and the level that it
 * reaches on its own. It works on batches, in loops without dependent loads.
 */
final class FunnelScan {
  private static final int BATCH_RUNS = 256;
  private static final int MAX_SPARSE_RUNS = 6;
  private static final int PREFETCH_WORDS = 16;
  private static final long LOW_BIT_OF_EACH_BYTE = 0x0101010101010101L;

  final MixedRunScan mixedRuns;
  private final FunnelState state;
  private final int stepCount;
  private final long windowMillis;
  private final boolean needsExactSteps;
  private final Grouping grouping;
  private final Prefetcher prefetcher = new Prefetcher();

  /**
   * Bitmaps over the 64 runs of one word, and their transposition to one byte per run and eight
   * steps.
   */
  private final long[] stepWords;

  private final long[] levelWords;
  private final long[] stepBytes;
  private final long[] levelBytes;

  /** Per run of a batch: the run, and a state that has {@code EXISTS} only if it is final. */
  private final int[] batchRuns = new int[BATCH_RUNS + Long.SIZE];

  private final long[] batchStates = new long[BATCH_RUNS + Long.SIZE];
  private final int[] batchGroups = new int[BATCH_RUNS + Long.SIZE];
  private final int[] pending = new int[BATCH_RUNS + Long.SIZE];
  private int batchSize;

  /** The number of batch indexes in {@link #pending} whose state is not final. */
  private int undecidedCount;

  /**
   * One segment's part of a funnel.
   *
   * @param existence the rows that make an entity exist, or null if those are the rows of the steps
   * @param runOrdinals the address of each run's key ordinal
   */
  record Input(
      SegmentSteps steps,
      Selection filter,
      @Nullable Selection existence,
      @Nullable SpanIndex index,
      long runOrdinals) {}

  FunnelScan(
      FunnelState state,
      int stepCount,
      long windowMillis,
      boolean needsExactSteps,
      Grouping grouping) {
    this.state = state;
    this.stepCount = stepCount;
    this.windowMillis = windowMillis;
    this.needsExactSteps = needsExactSteps;
    this.grouping = grouping;
    mixedRuns = new MixedRunScan(state, grouping, stepCount, windowMillis);
    stepWords = new long[stepCount];
    levelWords = new long[stepCount];
    stepBytes = new long[Long.BYTES];
    levelBytes = new long[stepBytes.length];
  }

  void addSegment(Input input) {
    int wordCount = input.filter.getAnyRuns().length;
    for (int word = 0; word < wordCount; word++) {
      if (word % PREFETCH_WORDS == 0) {
        prefetchWords(input, word, Math.min(wordCount, word + PREFETCH_WORDS));
      }
      if ((input.existence == null ? input.filter : input.existence).getAnyRuns()[word] != 0) {
        collectRuns(input, word);
      }
      if (batchSize >= BATCH_RUNS || word == wordCount - 1) {
        state.ensureCapacity(batchSize);
        int firstRecord = state.recordCount;
        if (!grouping.isEmpty()) {
          assignGroups(input);
        }
        addRecords(input, firstRecord);
        evaluatePendingRuns(input, firstRecord);
        batchSize = 0;
      }
    }
  }

  private void prefetchWords(Input input, int from, int to) {
    for (int word = from; word < to; word++) {
      long runs = input.filter.getAnyRuns()[word];
      if (runs != 0) {
        int first = Long.numberOfTrailingZeros(runs);
        prefetcher.addRange(
            input.runOrdinals + 4L * (word << 6 | first),
            4 * (Long.SIZE - Long.numberOfLeadingZeros(runs) - first));
        if (input.index != null) {
          input.index.prefetchWord(word, prefetcher);
        }
      }
    }
    prefetcher.loadLines();
  }

  private void collectRuns(Input input, int word) {
    SpanIndex index = input.index;
    long anyStep = 0;
    long undecided = ~input.filter.getAllRuns()[word];
    for (int step = 0; step < stepCount; step++) {
      Selection rows = input.steps.getStep(step);
      stepWords[step] = rows.getAnyRuns()[word];
      anyStep |= stepWords[step];
      undecided |= rows.getUncertainRuns()[word];
      if (index != null) {
        levelWords[step] = index.matchCertainRuns(step, word);
        undecided |= index.matchUndecidedRuns(step, word);
      } else {
        levelWords[step] = step == 0 ? stepWords[0] : 0;
      }
    }
    if (index == null && stepCount > 1) {
      undecided |= stepWords[0] & stepWords[1];
    }
    long runs = anyStep;
    if (input.existence != null) {
      runs = input.existence.getAnyRuns()[word];
      undecided |= ~anyStep & input.existence.getUncertainRuns()[word];
    }
    boolean isDense = Long.bitCount(runs) > MAX_SPARSE_RUNS;
    if (isDense) {
      transposeWords(stepWords, stepBytes);
      transposeWords(levelWords, levelBytes);
    }
    int firstIndex = batchSize;
    int size = batchSize;
    for (long bits = runs; bits != 0; bits &= bits - 1, size++) {
      int bit = Long.numberOfTrailingZeros(bits);
      long runState =
          stepBytes[bit >>> 3] >>> (bit << 3) & 0xff
              | (levelBytes[bit >>> 3] >>> (bit << 3) & 0xff) << Integer.SIZE;
      if (!isDense || stepCount > Byte.SIZE) {
        runState = 0;
        for (int step = 0; step < stepCount; step++) {
          runState |=
              (stepWords[step] >>> bit & 1 | (levelWords[step] >>> bit & 1) << Integer.SIZE)
                  << step;
        }
      }
      batchRuns[size] = word << 6 | bit;
      batchStates[size] =
          (runState | FunnelState.EXISTS) & (0xffffffffL | (undecided >>> bit & 1) - 1);
    }
    batchSize = size;
    for (long bits = runs & ~undecided & input.filter.getClippedRuns(word);
        bits != 0;
        bits &= bits - 1) {
      checkClippedRun(input, firstIndex + Long.bitCount(runs & (Long.lowestOneBit(bits) - 1)));
    }
  }

  /** A clipped run keeps the level of the whole run if the indexed chain lies within the range. */
  private void checkClippedRun(Input input, int index) {
    int run = batchRuns[index];
    int level = FunnelState.getLevel(batchStates[index]);
    if (input.index == null
        || level == 0
        || input.filter.getStart(run) > input.index.getChainStart(level, run)
        || input.filter.hasClippedEnd(run)) {
      batchStates[index] &= 0xffffffffL;
    } else {
      batchStates[index] |= FunnelState.CLIPPED;
    }
  }

  /** Gives each of 64 runs a byte with its bits of the first eight {@code words}. */
  private void transposeWords(long[] words, long[] bytes) {
    for (int part = 0; part < Long.BYTES; part++) {
      bytes[part] = Long.expand(words[0] >>> (Byte.SIZE * part), LOW_BIT_OF_EACH_BYTE);
    }
    for (int step = 1; step < Math.min(stepCount, Byte.SIZE); step++) {
      long word = words[step];
      long mask = LOW_BIT_OF_EACH_BYTE << step;
      for (int part = 0; part < Long.BYTES; part++) {
        bytes[part] |= Long.expand(word >>> (Byte.SIZE * part), mask);
      }
    }
  }

  /** Finds each run's group, and takes the runs of several groups out of the batch. */
  private void assignGroups(Input input) {
    int size = 0;
    for (int index = 0; index < batchSize; index++) {
      batchGroups[size] = grouping.getRunGroup(batchRuns[index]);
      if (batchGroups[size] == Grouping.MIXED) {
        mixedRuns.addRun(input, batchRuns[index], (int) batchStates[index]);
      } else {
        batchRuns[size] = batchRuns[index];
        batchStates[size++] = batchStates[index];
      }
    }
    batchSize = size;
    state.ensureCapacity(size);
  }

  private void addRecords(Input input, int firstRecord) {
    int[] entities = state.recordEntities;
    long[] states = state.states;
    int checksum = 0;
    for (int index = 0; index < batchSize; index++) {
      int ordinal = NativeMemory.getInt(input.runOrdinals, batchRuns[index]);
      entities[firstRecord + index] = ordinal;
      checksum += (int) states[ordinal];
    }
    Prefetcher.keepLoads(checksum);
    if (!grouping.isEmpty()) {
      assignEntities(firstRecord);
    }
    System.arraycopy(batchRuns, 0, state.recordRuns, firstRecord, batchSize);
    System.arraycopy(batchStates, 0, state.recordStates, firstRecord, batchSize);
    int[] listed = state.entities;
    int listedCount = state.entityCount;
    undecidedCount = 0;
    for (int index = 0; index < batchSize; index++) {
      int entity = entities[firstRecord + index];
      long previous = states[entity];
      long runState = batchStates[index];
      states[entity] = previous | FunnelState.LISTED | (runState & runState >> 63);
      listed[listedCount] = entity;
      listedCount += (int) (~previous >>> 62) & 1;
      pending[undecidedCount] = index;
      undecidedCount += (int) (~runState >>> 63);
    }
    state.entityCount = listedCount;
    state.recordCount += batchSize;
  }

  /** Replaces the key ordinals of the batch's records by entities. */
  private void assignEntities(int firstRecord) {
    int[] entities = state.recordEntities;
    int count = 0;
    for (int index = 0; index < batchSize; index++) {
      pending[count] = index;
      count += state.claimOrdinal(entities[firstRecord + index], batchGroups[index]);
    }
    int checksum = 0;
    for (int position = 0; position < count; position++) {
      checksum +=
          state.loadSlot(entities[firstRecord + pending[position]], batchGroups[pending[position]]);
    }
    Prefetcher.keepLoads(checksum);
    for (int position = 0; position < count; position++) {
      int record = firstRecord + pending[position];
      entities[record] = state.findEntity(entities[record], batchGroups[pending[position]]);
    }
  }

  /** Reads the rows of the undecided runs, except those that cannot raise their entity's level. */
  private void evaluatePendingRuns(Input input, int firstRecord) {
    int pendingCount = 0;
    for (int position = 0; position < undecidedCount; position++) {
      int index = pending[position];
      int entity = state.recordEntities[firstRecord + index];
      int steps = (int) batchStates[index];
      int needsRows = needsRows(state.states[entity], steps);
      state.states[entity] |= steps & (needsRows - 1);
      pending[pendingCount] = index;
      pendingCount += needsRows;
    }
    SegmentSteps steps = input.steps;
    for (int position = 0; position < pendingCount; position++) {
      steps.runs.prefetchRun(batchRuns[pending[position]], prefetcher);
    }
    prefetcher.loadLines();
    for (int position = 0; position < pendingCount; position++) {
      int run = batchRuns[pending[position]];
      int runSteps = (int) batchStates[pending[position]];
      steps.prefetchRun(
          run, runSteps, (runSteps & 3) == 3 && steps.runs.getSpan(run) > windowMillis, prefetcher);
    }
    prefetcher.loadLines();
    for (int position = 0; position < pendingCount; position++) {
      evaluateRun(input, firstRecord + pending[position]);
    }
  }

  /** Returns 1 if a run that may have {@code steps} can add to {@code entityState}, else 0. */
  private int needsRows(long entityState, int steps) {
    int newSteps = needsExactSteps ? steps & ~(int) entityState : 0;
    return ((FunnelState.getLevel(entityState) - Math.max(1, FunnelState.countLeadingSteps(steps)))
            | -newSteps)
        >>> 31;
  }

  private void evaluateRun(Input input, int record) {
    int run = state.recordRuns[record];
    int entity = state.recordEntities[record];
    int steps = (int) state.recordStates[record];
    int knownLevel = FunnelState.getLevel(state.states[entity]);
    int level = 0;
    if (steps != 0 && needsRows(state.states[entity], steps) != 0) {
      input.steps.openRun(run);
      level =
          input.steps.computeLevel(knownLevel, FunnelState.countLeadingSteps(steps), windowMillis);
      int reachedSteps = (1 << level) - 1;
      steps = reachedSteps | input.steps.findSteps(steps & ~reachedSteps);
      state.recordStates[record] =
          FunnelState.EXISTS
              | steps
              | FunnelState.encodeLevel(level > knownLevel ? level : steps & 1);
    }
    if (steps != 0 || (input.existence != null && input.existence.hasRows(run))) {
      state.states[entity] |= FunnelState.EXISTS | steps | FunnelState.encodeLevel(level);
    }
  }
}
