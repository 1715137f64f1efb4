package io.loglake.scan.funnel;

import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.Runs;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.filter.Bitmaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Compares the times of the runs of each undecided unit, without reading a row.
 *
 * <p>An end run has a step that its unit has not reached. A longer chain ends in such a run, so
 * only the runs in the window before one are needed. If one of those has the unit's chain and lies
 * within the window of every row of an end run with the next step, the level rises without a
 * search.
 */
final class RunPruner {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

  /** The runs of a unit are the bits of a word. A unit with more keeps all. */
  private static final int MAX_UNIT_RUNS = Long.SIZE;

  /** Above a run's steps, its summary has these flags and its count of certain levels. */
  private static final int CERTAIN_STEPS_BIT = Integer.SIZE;

  private static final int UNORDERED_BIT = Integer.SIZE + 1;
  private static final int LEVEL_COUNT_SHIFT = Integer.SIZE + 2;

  /** By position, the index in the list of each run of an undecided unit. */
  int[] indexes = new int[0];

  private final FunnelContext context;
  private final FunnelUnits units;
  private final Pieces pieces;
  private final IntArrayList segmentStarts = new IntArrayList();

  /** By position, the number of earlier runs of the same unit. */
  private int[] runNumbers = new int[0];

  /** By slot. The runs of a unit have adjacent slots. */
  private long[] minTimes = new long[0];

  private long[] maxTimes = new long[0];
  private long[] summaries = new long[0];

  /** By unit. Between calls, all run counts are 0. */
  private int[] runCounts = new int[0];

  private int[] firstSlots = new int[0];
  private long[] neededRuns = new long[0];

  /** By unit, -1 if a chain across runs may reach the next level; otherwise 0. */
  private int[] openMasks = new int[0];

  /**
   * The positions of the end runs, and for each the runs in the window before it and their steps.
   */
  private int[] endPositions = new int[0];

  private long[] nearRuns = new long[0];
  private int[] nearSteps = new int[0];
  private int endCount;

  RunPruner(FunnelContext context, FunnelUnits units, Pieces pieces) {
    this.context = context;
    this.units = units;
    this.pieces = pieces;
  }

  /** Prepares {@link #testNeeded}. {@code list} has all runs of its units, except mixed ones. */
  void analyzeRuns(RunList list, int[] undecidedUnits, int undecidedCount, byte[] undecidedFlags) {
    int count = selectRuns(list, undecidedFlags);
    reserveRuns(count);
    numberRuns(list, count);
    for (int index = 0, slot = 0; index < undecidedCount; index++) {
      int unit = undecidedUnits[index];
      firstSlots[unit] = slot;
      slot += runCounts[unit];
      neededRuns[unit] = 0;
      openMasks[unit] = 0;
    }
    FunnelQuery query = context.getQuery();
    if (!query.needsEvents) {
      for (int segment = 0; segment < context.segments.size(); segment++) {
        describeRuns(context.segments.get(segment), list, getStart(segment), getEnd(segment));
      }
      for (int end = 0; end < endCount; end++) {
        compareEndRun(end, list.units[indexes[endPositions[end]]], query.windowMillis);
      }
      collectNeededRuns(list);
    }
    finishUnits(undecidedUnits, undecidedCount);
  }

  int getStart(int segmentIndex) {
    return segmentStarts.getInt(segmentIndex);
  }

  int getEnd(int segmentIndex) {
    return getStart(segmentIndex + 1);
  }

  /** Returns 1 if the run at {@code position} of {@link #indexes}, of {@code unit}, is needed. */
  int testNeeded(int position, int unit) {
    return (int) (neededRuns[unit] >>> runNumbers[position]) & 1;
  }

  private int selectRuns(RunList list, byte[] undecidedFlags) {
    indexes = context.memory.grow(indexes, list.count);
    segmentStarts.clear();
    int count = 0;
    for (int segment = 0; segment < context.segments.size(); segment++) {
      segmentStarts.add(count);
      for (int index = list.getStart(segment), end = list.getEnd(segment); index < end; index++) {
        indexes[count] = index;
        count += undecidedFlags[list.units[index]];
      }
    }
    segmentStarts.add(count);
    return count;
  }

  private void reserveRuns(int count) {
    MemoryAccount memory = context.memory;
    runNumbers = memory.grow(runNumbers, count);
    minTimes = memory.grow(minTimes, (long) count + LONGS.length());
    maxTimes = memory.grow(maxTimes, (long) count + LONGS.length());
    summaries = memory.grow(summaries, (long) count + LONGS.length());
    endPositions = memory.grow(endPositions, count);
    nearRuns = memory.grow(nearRuns, count);
    nearSteps = memory.grow(nearSteps, count);
    runCounts = memory.grow(runCounts, units.count);
    firstSlots = memory.grow(firstSlots, units.count);
    neededRuns = memory.grow(neededRuns, units.count);
    openMasks = memory.grow(openMasks, units.count);
  }

  /** Counts the runs of each unit, and lists the end runs. */
  private void numberRuns(RunList list, int count) {
    int listedCount = 0;
    for (int position = 0; position < count; position++) {
      int index = indexes[position];
      int unit = list.units[index];
      runNumbers[position] = runCounts[unit]++;
      endPositions[listedCount] = position;
      listedCount += StepMasks.testNonZero(list.steps[index] & getUnreachedSteps(unit));
    }
    endCount = listedCount;
  }

  private int getUnreachedSteps(int unit) {
    int steps = units.possibleSteps[unit];
    // Adding 1 clears the steps before the first missing one, which are the reachable steps.
    return steps & ~(steps + 1) & -1 << units.levels[unit];
  }

  private void describeRuns(FunnelSegment segment, RunList list, int from, int to) {
    FunnelQuery query = context.getQuery();
    Runs runs = segment.runs;
    long hasModes = query.hasModes ? 1 : 0;
    long hasCertainSteps = from < to && !query.hasModes && segment.hasCertainSteps() ? 1 : 0;
    // A loop of loads alone overlaps their cache misses.
    int sum = 0;
    for (int position = from; position < to; position++) {
      sum += runs.getStart(list.runs[indexes[position]]);
    }
    Prefetcher.keepLoads(sum);
    for (int position = from; position < to; position++) {
      int index = indexes[position];
      int run = list.runs[index];
      int slot = firstSlots[list.units[index]] + runNumbers[position];
      long minTime = Math.max(runs.getMinTime(run), query.minTime - 1);
      long maxTime = Math.max(runs.getMaxTime(run), query.minTime - 1);
      // The sign of either difference tells that the run leaves the time range.
      long isInRange = ~((minTime - query.minTime) | (query.maxTime - maxTime)) >>> 63;
      minTimes[slot] = minTime;
      maxTimes[slot] = maxTime;
      summaries[slot] =
          (long) list.certainLevelCounts[index] << LEVEL_COUNT_SHIFT
              | (hasModes | (runs.hasTies(run) ? 1 : 0)) << UNORDERED_BIT
              | (isInRange & hasCertainSteps) << CERTAIN_STEPS_BIT
              | Integer.toUnsignedLong(list.steps[index]);
    }
  }

  private void compareEndRun(int end, int unit, long windowMillis) {
    int first = firstSlots[unit];
    int slot = first + runNumbers[endPositions[end]];
    int count = Math.min(runCounts[unit], MAX_UNIT_RUNS);
    int level = units.levels[unit];
    long near = 0;
    long steps = 0;
    long prefixRuns = 0;
    int number = 0;
    do {
      LongVector starts = LongVector.fromArray(LONGS, minTimes, first + number);
      LongVector ends = LongVector.fromArray(LONGS, maxTimes, first + number);
      LongVector others = LongVector.fromArray(LONGS, summaries, first + number);
      VectorMask<Long> isNear =
          VectorMask.fromLong(LONGS, Bitmaps.getLowBits(count - number))
              .and(starts.compare(VectorOperators.LE, maxTimes[slot]))
              .and(ends.compare(VectorOperators.GE, minTimes[slot] - windowMillis));
      near |= isNear.toLong() << number;
      steps |= others.reduceLanes(VectorOperators.OR, isNear);
      prefixRuns |=
          isNear
              .and(starts.compare(VectorOperators.GE, maxTimes[slot] - windowMillis))
              .and(ends.compare(VectorOperators.LE, minTimes[slot]))
              .and(others.compare(VectorOperators.GE, (level + 1L) << LEVEL_COUNT_SHIFT))
              .toLong();
      number += LONGS.length();
    } while (number < count);
    nearRuns[end] = near;
    nearSteps[end] = (int) steps;
    long hasNextStep = summaries[slot] >>> level & summaries[slot] >>> CERTAIN_STEPS_BIT;
    units.levels[unit] += (int) hasNextStep & StepMasks.testNonZero(prefixRuns);
  }

  private void collectNeededRuns(RunList list) {
    for (int end = 0; end < endCount; end++) {
      int position = endPositions[end];
      int unit = list.units[indexes[position]];
      int level = units.levels[unit];
      long summary = summaries[firstSlots[unit] + runNumbers[position]];
      neededRuns[unit] |=
          nearRuns[end] & -StepMasks.testNonZero((int) summary & getUnreachedSteps(unit));
      // RunChains has found the chains within one run, unless its row order is not their order.
      int nearCount = Long.bitCount(nearRuns[end]) + ((int) (summary >>> UNORDERED_BIT) & 1);
      openMasks[unit] |=
          -((int) (summary >>> level)
              & StepMasks.testLess(1, nearCount)
              & StepMasks.testLess(level, StepMasks.getMaxLevel(nearSteps[end])));
    }
  }

  private void finishUnits(int[] undecidedUnits, int undecidedCount) {
    int needsEvents = context.getQuery().needsEvents ? -1 : 0;
    for (int index = 0; index < undecidedCount; index++) {
      int unit = undecidedUnits[index];
      // All ones for a unit with rows in mixed runs, or with too many runs.
      int keepsAll = (-pieces.pieceCounts[unit] | (MAX_UNIT_RUNS - runCounts[unit])) >> 31;
      units.possibleSteps[unit] &= openMasks[unit] | keepsAll | needsEvents;
      neededRuns[unit] = ((neededRuns[unit] | keepsAll) & -units.testUndecided(unit)) | needsEvents;
      runCounts[unit] = 0;
    }
  }
}
