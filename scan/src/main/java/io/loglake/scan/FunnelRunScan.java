package io.loglake.scan;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Raises each entity to the best rank of its single runs. It reads the rows of a run only if its
 * record leaves that open and the run can still add to its entity. Reused between shards.
 */
final class FunnelRunScan {
  private static final int BATCH_RUNS = 256;
  private static final int[] BATCH_INDEXES = IntStream.range(0, BATCH_RUNS).toArray();

  /** A pass reads this many times more runs of one entity than the pass before. */
  private static final int PASS_GROWTH = 8;

  private final FunnelState state;
  private final FunnelRecords records;
  private final FunnelChunks chunks;

  /** The records whose bounds differ, in order. */
  private int[] openRecords = new int[0];

  private final int[] batchRecords = new int[BATCH_RUNS];
  private final int[] batchRuns = new int[BATCH_RUNS];
  private final int[] batchEndChunks = new int[BATCH_RUNS];
  private final int[] batchFirstChunks = new int[BATCH_RUNS];
  private final int[] timedIndexes = new int[BATCH_RUNS];

  /** Per run of the batch, a state whose rank ignores the window. */
  private final long[] batchStates = new long[BATCH_RUNS];

  /** Per chunk: the rows that end a chain of the steps so far, and its part of a batch state. */
  private long[] chainEnds = new long[0];

  private long[] chunkStates = new long[0];

  FunnelRunScan(FunnelState state, FunnelRecords records, FunnelChunks chunks) {
    this.state = state;
    this.records = records;
    this.chunks = chunks;
  }

  void addRecords(FunnelQuery query) {
    openRecords = IntArrays.grow(openRecords, records.count + 1, 0);
    int openCount = addKnownRanks();
    for (long runLimit = 1; openCount > 0; runLimit *= PASS_GROWTH) {
      openCount = readOpenRecords(query, openCount, (int) Math.min(runLimit, openCount));
    }
  }

  /** Returns the number of open records. Their steps are added once they are final. */
  private int addKnownRanks() {
    long[] states = state.states;
    int[] listed = state.entities;
    int[] open = openRecords;
    int[] entities = records.entities;
    int[] steps = records.steps;
    byte[] minRanks = records.minRanks;
    byte[] maxRanks = records.maxRanks;
    int listedCount = 0;
    int openCount = 0;
    for (int record = 0, end = records.count; record < end; record++) {
      int entity = entities[record];
      int isOpen = (minRanks[record] - maxRanks[record]) >>> 31;
      long previous = states[entity];
      states[entity] =
          previous
              | FunnelState.LISTED
              | FunnelState.encodeRank(minRanks[record])
              | (steps[record] & (isOpen - 1));
      listed[listedCount] = entity;
      listedCount += (int) (~previous >>> 63);
      open[openCount] = record;
      openCount += isOpen;
    }
    state.entityCount = listedCount;
    return openCount;
  }

  /**
   * Reads up to {@code runLimit} consecutive runs of each entity, since those often settle it, and
   * returns the number of records that stay open.
   */
  private int readOpenRecords(FunnelQuery query, int openCount, int runLimit) {
    long[] states = state.states;
    int[] open = openRecords;
    int exactSteps = query.needsExactSteps() ? -1 : 0;
    int remainingCount = 0;
    int lastEntity = -1;
    int streak = 0;
    for (int index = 0, segment = 0; index < openCount; ) {
      while (open[index] >= records.segmentEnds.getInt(segment)) {
        segment++;
      }
      int batchSize = 0;
      for (int end = records.segmentEnds.getInt(segment);
          index < openCount && batchSize < BATCH_RUNS && open[index] < end;
          index++) {
        int record = open[index];
        int entity = records.entities[record];
        int steps = records.steps[record];
        long known = states[entity];
        int needsRows =
            ((FunnelState.getRank(known) - records.maxRanks[record])
                    | -(steps & ~(int) known & exactSteps))
                >>> 31;
        states[entity] = known | (steps & (needsRows - 1));
        streak = (streak & ((entity ^ lastEntity) - 1) >> 31) + needsRows;
        lastEntity = entity;
        int isDeferred = (runLimit - streak) >>> 31 & needsRows;
        open[remainingCount] = record;
        remainingCount += isDeferred;
        batchRecords[batchSize] = record;
        batchSize += needsRows - isDeferred;
      }
      readBatch(query, records.segments.get(segment), batchSize);
    }
    return remainingCount;
  }

  private void readBatch(FunnelQuery query, FunnelSegment segment, int batchSize) {
    for (int index = 0; index < batchSize; index++) {
      batchRuns[index] = records.runs[batchRecords[index]];
    }
    chunks.clear(query.stepCount());
    chunks.addRuns(segment, batchRuns, BATCH_INDEXES, 0, batchSize, query);
    computeBatchStates(batchSize);
    long[] states = state.states;
    int timedCount = 0;
    for (int index = 0; index < batchSize; index++) {
      int record = batchRecords[index];
      int entity = records.entities[record];
      long runState = batchStates[index];
      // The bound from the span index is tighter, because it considers the window.
      runState &= FunnelState.encodeRank(records.maxRanks[record]) | 0xffffffffL;
      batchStates[index] = runState;
      long isLong = (query.windowMillis() - chunks.runSpans[index]) >> 63;
      long certain = runState & ~(isLong & -1L << (Integer.SIZE + 2));
      long known = states[entity] | certain;
      records.minRanks[record] = (byte) FunnelState.getRank(certain);
      states[entity] = known;
      records.steps[record] = (int) runState;
      timedIndexes[timedCount] = index;
      timedCount += (int) (-(runState & ~known) >>> 63);
    }
    applyWindow(query, timedCount);
  }

  /** Advances the earliest chain of every run by one step at a time. */
  private void computeBatchStates(int batchSize) {
    int chunkCount = chunks.count;
    if (chainEnds.length < chunkCount) {
      chainEnds = new long[2 * chunkCount];
      chunkStates = new long[chainEnds.length];
    }
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      chainEnds[chunk] = 1;
      chunkStates[chunk] = (chunks.rows[chunk] | -chunks.rows[chunk]) >>> 63 << Integer.SIZE;
    }
    for (int step = 0; step < chunks.stepCount; step++) {
      advanceChains(step, chunkCount);
    }
    Arrays.fill(batchStates, 0, batchSize, 0);
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      batchStates[chunks.owners[chunk]] |= chunkStates[chunk];
      batchEndChunks[chunks.owners[chunk]] = chunk + 1;
      batchFirstChunks[chunks.owners[chunkCount - 1 - chunk]] = chunkCount - 1 - chunk;
    }
  }

  private void advanceChains(int step, int chunkCount) {
    long[] stepRows = chunks.stepRows[step];
    int[] owners = chunks.owners;
    long[] ends = chainEnds;
    long[] states = chunkStates;
    int startedOwner = -1;
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      long rows = stepRows[chunk];
      long laterRows = ends[chunk] | -ends[chunk];
      // Owners ascend, so the largest one with a chain tells whether an earlier chunk has one.
      long matches = rows & (laterRows | ~(startedOwner - owners[chunk]) >> 31);
      startedOwner = Math.max(startedOwner, owners[chunk] | (int) (~laterRows >> 63));
      ends[chunk] = matches;
      states[chunk] |= ((rows | -rows) >>> 63 | (matches | -matches) >>> 63 << 33) << step;
    }
  }

  private void applyWindow(FunnelQuery query, int timedCount) {
    for (int position = 0; position < timedCount; position++) {
      int index = timedIndexes[position];
      chunks.prefetchTimes(batchFirstChunks[index], batchEndChunks[index]);
    }
    chunks.loadTimes();
    for (int position = 0; position < timedCount; position++) {
      int index = timedIndexes[position];
      int entity = records.entities[batchRecords[index]];
      int knownLevel = FunnelState.getLevel(state.states[entity]);
      int level = FunnelState.getLevel(batchStates[index]);
      while (level > knownLevel && !hasChain(index, level, query.windowMillis())) {
        level--;
      }
      state.states[entity] |= FunnelState.encodeRank(level + 1);
    }
  }

  /** Tries each minimal chain of {@code level} steps in a run of the batch. */
  private boolean hasChain(int index, int level, long windowMillis) {
    for (int start = Long.SIZE * batchFirstChunks[index]; ; start++) {
      int last = chunks.findChainEnd(level, start, batchEndChunks[index]);
      if (last < 0) {
        return false;
      }
      start = chunks.findChainStart(level, last);
      if (chunks.getDistance(start, last) <= windowMillis) {
        return true;
      }
    }
  }

  long getSizeBytes() {
    return 4L * openRecords.length + 16L * chainEnds.length;
  }
}
