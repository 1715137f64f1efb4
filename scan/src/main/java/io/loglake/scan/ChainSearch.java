package io.loglake.scan;

import io.loglake.cache.column.TimeColumn;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Looks for a chain in the chunks of many slots at once. Each slot follows its latest chain
 * backwards, which starts with the rarest step of a typical funnel. No chain has a later row for
 * any step, so when this one gets longer than the window, the next attempt ends one window after
 * its last row. All slots take one step per iteration, in loops without branches. Reused between
 * shards.
 */
final class ChainSearch {
  /** An iteration reads every chunk of a slot, so after this many, sorting its rows is cheaper. */
  private static final int MAX_ITERATIONS = 200;

  private static final int FOUND = -1;
  private static final int FAILED = -2;

  private final FunnelChunks chunks;

  /** Per slot, the step to look for, {@link #FOUND} or {@link #FAILED}. */
  private int[] steps = new int[0];

  /** Per slot: the time up to which to look, the latest time found, and the end of the chain. */
  private long[] maxTimes = new long[0];

  private long[] latestTimes = new long[0];
  private long[] endTimes = new long[0];

  /** Per slot, the position of the latest row found. */
  private int[] latestPositions = new int[0];

  private int[] activeSlots = new int[0];
  private int activeSlotCount;
  private int[] activeChunks = new int[0];
  private int activeChunkCount;

  /** The chunks that have their slot's step, its rows, and the time of the last one. */
  private int[] candidates = new int[0];

  private long[] candidateRows = new long[0];
  private int[] candidateOffsets = new int[0];

  ChainSearch(FunnelChunks chunks) {
    this.chunks = chunks;
  }

  /**
   * Searches {@code slots[0..count)} for chains that end with their element of {@code lastSteps}.
   * The owners of the chunks are slots, which are below {@code slotCount}.
   */
  void findChains(FunnelQuery query, int[] lastSteps, int[] slots, int count, int slotCount) {
    ensureCapacity(slotCount, chunks.count);
    Arrays.fill(steps, 0, slotCount, FAILED);
    for (int index = 0; index < count; index++) {
      steps[slots[index]] = lastSteps[slots[index]];
    }
    System.arraycopy(slots, 0, activeSlots, 0, count);
    activeSlotCount = count;
    Arrays.fill(maxTimes, 0, slotCount, query.maxTime());
    Arrays.fill(latestTimes, 0, slotCount, FunnelQuery.NULL_TIME);
    activeChunkCount = chunks.count;
    for (int chunk = 0; chunk < activeChunkCount; chunk++) {
      activeChunks[chunk] = chunk;
    }
    for (int iteration = 0; iteration < MAX_ITERATIONS && activeSlotCount > 0; iteration++) {
      int laterCount = addLatestTimes(collectCandidates());
      addLatestTimes(removeLaterRows(laterCount));
      advanceSlots(query, lastSteps);
      finishChainsInChunks(query);
    }
  }

  /** Returns 1 or 0. */
  int hasChain(int slot) {
    return steps[slot] >>> 31 & steps[slot];
  }

  IntStream listUnfinishedSlots() {
    return Arrays.stream(activeSlots, 0, activeSlotCount);
  }

  private int collectCandidates() {
    int[] active = activeChunks;
    int[] owners = chunks.owners;
    long[][] stepRows = chunks.stepRows;
    int activeCount = 0;
    for (int index = 0; index < activeChunkCount; index++) {
      int chunk = active[index];
      active[activeCount] = chunk;
      activeCount += ~steps[owners[chunk]] >>> 31;
    }
    activeChunkCount = activeCount;
    int count = 0;
    for (int index = 0; index < activeCount; index++) {
      int chunk = active[index];
      int slot = owners[chunk];
      long rows = stepRows[steps[slot]][chunk];
      candidates[count] = chunk;
      candidateRows[count] = rows;
      count += (int) (((rows | -rows) & ~(maxTimes[slot] - chunks.baseTimes[chunk])) >>> 63);
    }
    return count;
  }

  /** Adds the last row of each candidate to its slot, and keeps those where it is too late. */
  private int addLatestTimes(int count) {
    TimeColumn[] times = chunks.times;
    int[] columns = chunks.columns;
    int[] firstRows = chunks.firstRows;
    for (int index = 0; index < count; index++) {
      int chunk = candidates[index];
      candidateOffsets[index] =
          times[columns[chunk]].getOffset(
              firstRows[chunk] + 63 - Long.numberOfLeadingZeros(candidateRows[index]));
    }
    int laterCount = 0;
    for (int index = 0; index < count; index++) {
      int chunk = candidates[index];
      int slot = chunks.owners[chunk];
      long time = chunks.baseTimes[chunk] + candidateOffsets[index];
      long isLater = (maxTimes[slot] - time) >> 63;
      long gain = time - latestTimes[slot];
      long isBest = ~(isLater | gain >> 63);
      long rows = candidateRows[index];
      latestTimes[slot] += gain & isBest;
      latestPositions[slot] ^=
          (latestPositions[slot] ^ (chunk << 6 | 63 - Long.numberOfLeadingZeros(rows)))
              & (int) isBest;
      rows &= Long.MAX_VALUE >>> Long.numberOfLeadingZeros(rows);
      candidates[laterCount] = chunk;
      candidateRows[laterCount] = rows;
      laterCount += (int) ((isLater & -rows) >>> 63);
    }
    return laterCount;
  }

  /** Removes the rows that are too late from the candidates, and keeps those with others. */
  private int removeLaterRows(int count) {
    for (int index = 0; index < count; index++) {
      chunks.prefetchTimes(candidates[index], candidates[index] + 1);
    }
    chunks.loadTimes();
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      int chunk = candidates[index];
      int slot = chunks.owners[chunk];
      long rows = candidateRows[index];
      int rowCount =
          chunks.times[chunks.columns[chunk]].countRowsUpTo(
              chunks.firstRows[chunk],
              Long.SIZE - Long.numberOfLeadingZeros(rows),
              (int) (maxTimes[slot] - chunks.baseTimes[chunk]));
      rows &= ~(-1L << rowCount);
      chunks.stepRows[steps[slot]][chunk] = rows;
      candidates[keptCount] = chunk;
      candidateRows[keptCount] = rows;
      keptCount += (int) (-rows >>> 63);
    }
    return keptCount;
  }

  /**
   * Finishes the slots whose remaining steps all precede the last row found in its chunk, within
   * the window. Most chains end this way, without a search for their frequent steps.
   */
  private void finishChainsInChunks(FunnelQuery query) {
    int count = activeSlotCount;
    for (int index = 0; index < count; index++) {
      int position = latestPositions[activeSlots[index]];
      candidates[index] = position >>> 6;
      candidateRows[index] = 1L << position;
      candidateOffsets[index] = steps[activeSlots[index]];
    }
    for (int step = chunks.stepCount - 2; step >= 0; step--) {
      long[] stepRows = chunks.stepRows[step];
      for (int index = 0; index < count; index++) {
        long rows = candidateRows[index];
        long earlierRows =
            stepRows[candidates[index]]
                & -1L >>> Long.numberOfLeadingZeros(rows)
                & (rows | -rows) >> 63;
        candidateRows[index] =
            earlierRows ^ ((earlierRows ^ rows) & (candidateOffsets[index] - step) >> 31);
      }
    }
    long minTime = query.getMinStepTime();
    int activeCount = 0;
    for (int index = 0; index < count; index++) {
      int slot = activeSlots[index];
      long rows = candidateRows[index];
      long time = chunks.getTime(candidates[index], 63 - Long.numberOfLeadingZeros(rows | 1));
      int isFound =
          (int)
              (((rows | -rows)
                      & ~((time - minTime) | (time + query.windowMillis() - endTimes[slot])))
                  >> 63);
      steps[slot] |= isFound;
      activeSlots[activeCount] = slot;
      activeCount += 1 + isFound;
    }
    activeSlotCount = activeCount;
  }

  private void advanceSlots(FunnelQuery query, int[] lastSteps) {
    long minTime = query.getMinStepTime();
    long windowMillis = query.windowMillis();
    int activeCount = 0;
    for (int index = 0; index < activeSlotCount; index++) {
      int slot = activeSlots[index];
      int step = steps[slot];
      long time = latestTimes[slot];
      latestTimes[slot] = FunnelQuery.NULL_TIME;
      long isInner = (step - lastSteps[slot]) >> 31;
      long endTime = time + ((endTimes[slot] - time) & isInner);
      long isTooLong = (windowMillis - (endTime - time)) >> 63;
      endTimes[slot] = endTime;
      maxTimes[slot] = time + (windowMillis & isTooLong);
      step += ((lastSteps[slot] - step + 1) & (int) isTooLong) - 1;
      step += (FAILED - step) & (int) ((time - minTime) >> 63);
      steps[slot] = step;
      activeSlots[activeCount] = slot;
      activeCount += ~step >>> 31;
    }
    activeSlotCount = activeCount;
  }

  private void ensureCapacity(int slotCount, int chunkCount) {
    if (steps.length < slotCount) {
      steps = new int[2 * slotCount];
      activeSlots = new int[steps.length];
      latestPositions = new int[steps.length];
      maxTimes = new long[steps.length];
      latestTimes = new long[steps.length];
      endTimes = new long[steps.length];
    }
    if (activeChunks.length < chunkCount) {
      activeChunks = IntArrays.grow(activeChunks, chunkCount, 0);
      candidates = new int[activeChunks.length];
      candidateRows = new long[activeChunks.length];
      candidateOffsets = new int[activeChunks.length];
    }
  }

  long getSizeBytes() {
    return 36L * steps.length + 20L * activeChunks.length;
  }
}
