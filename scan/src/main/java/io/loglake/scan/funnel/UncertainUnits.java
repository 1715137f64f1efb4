package io.loglake.scan.funnel;

import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.funnel.LaneFunnel.Interval;
import java.util.Objects;

/**
 * Decides the units that an uncertain event of the {@link LaneMatcher} may raise. A chain with such
 * an event lies within the window of it, so only those rows are read, with their exact times. A
 * <em>search</em> is one unit's range of times to read.
 */
final class UncertainUnits {
  private final FunnelContext context;
  private final FunnelUnits units;
  private final LaneUnits lanes;
  private final LaneStates states;
  private final UnitEvents events;
  private final RunEventReader reader;

  /** By lane with uncertain events: its unit, their steps, and bounds of their times. */
  private int[] reportedUnits = new int[0];

  private int[] reportedSteps = new int[0];
  private long[] reportedTimes = new long[0];
  private int reportedCount;

  /** The units that have a search. Between calls all bits are 0. */
  private long[] searchedUnits = new long[0];

  /** For each of {@link #searchedUnits}, its last search. */
  private int[] lastSearches = new int[0];

  /** By search: its unit, that unit's previous search or -1, and its result. */
  private int[] searchUnits = new int[0];

  private int[] previousSearches = new int[0];
  private int[] levels = new int[0];

  /** By search: the times to read, and the last interval that was read. */
  private long[] minTimes = new long[0];

  private long[] maxTimes = new long[0];
  private int[] lastIntervals = new int[0];
  private int searchCount;

  /** The lanes of {@link #searchedUnits} in one interval. */
  private int[] searchedLanes = new int[0];

  UncertainUnits(
      FunnelContext context,
      FunnelUnits units,
      LaneUnits lanes,
      LaneStates states,
      UnitEvents events) {
    this.context = context;
    this.units = units;
    this.lanes = lanes;
    this.states = states;
    this.events = events;
    reader = new RunEventReader(context, events);
  }

  void clear() {
    reportedCount = 0;
  }

  /** Notes uncertain events with {@code steps} from {@code minMillis} to {@code maxMillis}. */
  void addEvents(int unit, int steps, long minMillis, long maxMillis) {
    if (reportedCount == reportedUnits.length) {
      reportedUnits = context.memory.grow(reportedUnits, reportedCount + 1L);
      reportedSteps = context.memory.grow(reportedSteps, reportedUnits.length);
      reportedTimes = context.memory.grow(reportedTimes, 2L * reportedUnits.length);
    }
    states.addUncertainSteps(unit, steps | steps >>> LaneMatcher.BOUND_SHIFT);
    reportedUnits[reportedCount] = unit;
    reportedSteps[reportedCount] = steps;
    reportedTimes[2 * reportedCount] = minMillis;
    reportedTimes[2 * reportedCount++ + 1] = maxMillis;
  }

  /** The units must have the levels of their states. */
  void raiseLevels(LaneFunnel funnel) {
    listSearches();
    if (searchCount == 0) {
      return;
    }
    reader.startReading(funnel.fieldId, funnel.stepCodes, searchCount);
    if (funnel.chains != null) {
      readChainSegments(funnel.chains);
    }
    for (int index = 0, firstLane = 0; index < funnel.intervals.size(); index++) {
      int endLane = funnel.intervals.get(index).endLane;
      int count = listSearchedLanes(firstLane, endLane);
      if (count > 0) {
        readInterval(funnel, index, count);
      }
      firstLane = endLane;
    }
    int[] flags = reader.finishReading();
    for (int search = 0; search < searchCount; search++) {
      // A search that lacks a step up to the next level keeps none of its events.
      levels[search] = Math.max(levels[search], LaneStates.getLevel(flags[search]));
      flags[search] =
          StepMasks.testLess(
              levels[search], StepMasks.getMaxLevel(flags[search] & LaneMatcher.STEP_MASK));
    }
    events.retainUnits(flags);
    events.matchLevels(searchCount, levels);
    for (int search = 0; search < searchCount; search++) {
      int unit = searchUnits[search];
      units.levels[unit] = Math.max(units.levels[unit], levels[search]);
      searchedUnits[unit >>> 6] = 0;
    }
  }

  private void listSearches() {
    FunnelQuery query = context.getQuery();
    searchedUnits = context.memory.grow(searchedUnits, units.count / Long.SIZE + 1L);
    lastSearches = context.memory.grow(lastSearches, units.count);
    searchCount = 0;
    for (int index = 0; index < reportedCount; index++) {
      int unit = reportedUnits[index];
      int level = units.levels[unit];
      int maxLevel = StepMasks.getMaxLevel(states.getPossibleSteps(unit));
      int steps = reportedSteps[index];
      // A longer chain has all steps up to the next, and at least one of them is uncertain.
      int mayRise =
          StepMasks.testNonZero(
                  steps & ((1 << level + 1) - 1 | 1 << LaneMatcher.BOUND_SHIFT + level))
              & StepMasks.testLess(level, maxLevel);
      if ((mayRise | StepMasks.testLess(level, 0)) != 0) {
        steps = (steps | steps >>> LaneMatcher.BOUND_SHIFT) & LaneMatcher.STEP_MASK;
        // No chain has an event before its first step, or after its last.
        long beforeMillis = steps > 1 ? query.windowMillis : 0;
        long afterMillis =
            Integer.numberOfTrailingZeros(steps) < maxLevel - 1 ? query.windowMillis : 0;
        addSearch(
            unit,
            Math.max(query.minTime, reportedTimes[2 * index] - beforeMillis),
            Math.min(query.maxTime, reportedTimes[2 * index + 1] + afterMillis));
      }
    }
  }

  /** Extends the last search of {@code unit} instead, if their times overlap. */
  private void addSearch(int unit, long minMillis, long maxMillis) {
    int previous = (searchedUnits[unit >>> 6] >>> unit & 1) == 0 ? -1 : lastSearches[unit];
    if (previous >= 0 && minMillis <= maxTimes[previous] && maxMillis >= minTimes[previous]) {
      minTimes[previous] = Math.min(minTimes[previous], minMillis);
      maxTimes[previous] = Math.max(maxTimes[previous], maxMillis);
      return;
    }
    if (searchCount == searchUnits.length) {
      MemoryAccount memory = context.memory;
      searchUnits = memory.grow(searchUnits, searchCount + 1L);
      previousSearches = memory.grow(previousSearches, searchUnits.length);
      levels = memory.grow(levels, searchUnits.length);
      minTimes = memory.grow(minTimes, searchUnits.length);
      maxTimes = memory.grow(maxTimes, searchUnits.length);
      lastIntervals = memory.grow(lastIntervals, searchUnits.length);
    }
    int search = searchCount++;
    searchedUnits[unit >>> 6] |= 1L << unit;
    lastSearches[unit] = search;
    searchUnits[search] = unit;
    previousSearches[search] = previous;
    levels[search] = units.levels[unit];
    minTimes[search] = minMillis;
    maxTimes[search] = maxMillis;
    lastIntervals[search] = -1;
  }

  private void readChainSegments(ChainBinder.Binding chains) {
    ChainIndex index = chains.index();
    for (int search = 0; search < searchCount; search++) {
      int key = index.findKey(units.ordinals[searchUnits[search]]);
      if (key == index.keyCount) {
        continue;
      }
      int first = index.getFirstRun(key);
      int end = first;
      while (end < index.getFirstRun(key + 1) && endsSince(chains, end, minTimes[search])) {
        end++;
      }
      // The run that ends last is first, and the events should be nearly in order.
      while (end > first) {
        int keyRun = index.getRun(--end);
        reader.addRun(
            reader.openRows(
                Objects.requireNonNull(chains.readers()[keyRun >>> ChainIndex.RUN_BITS])),
            ChainIndexBuilder.getRun(keyRun),
            search,
            minTimes[search],
            maxTimes[search]);
      }
    }
  }

  private static boolean endsSince(ChainBinder.Binding chains, int position, long timeMillis) {
    int keyRun = chains.index().getRun(position);
    return chains.readers()[keyRun >>> ChainIndex.RUN_BITS] instanceof SegmentReader segment
        && segment.getRuns().getMaxTime(ChainIndexBuilder.getRun(keyRun)) >= timeMillis;
  }

  /** Fills {@link #searchedLanes} from the lanes {@code from..to}, and returns their number. */
  private int listSearchedLanes(int from, int to) {
    searchedLanes = context.memory.grow(searchedLanes, to - from + 1L);
    int[] laneUnits = lanes.units;
    int count = 0;
    for (int lane = from; lane < to; lane++) {
      int unit = laneUnits[lane];
      if ((searchedUnits[unit >>> 6] >>> unit & 1) != 0) {
        searchedLanes[count++] = lane;
      }
    }
    return count;
  }

  private void readInterval(LaneFunnel funnel, int index, int laneCount) {
    Interval interval = funnel.intervals.get(index);
    LaneIndex laneIndex = interval.segment.index();
    SegmentReader segment = interval.segment.reader();
    CodedRows rows = reader.openRows(segment);
    long runOrdinals = funnel.ordinals.getRunOrdinals(segment);
    int runCount = rows.runs().getRunCount();
    // A loop of loads alone overlaps their cache misses.
    int sum = 0;
    for (int position = 0; position < laneCount; position++) {
      int run = laneIndex.getRun(lanes.indexes[searchedLanes[position]]);
      sum += funnel.needsRunLanes ? run : NativeMemory.getInt(runOrdinals, run);
    }
    Prefetcher.keepLoads(sum);
    for (int position = 0; position < laneCount; position++) {
      int unit = lanes.units[searchedLanes[position]];
      int lane = lanes.indexes[searchedLanes[position]];
      boolean isMerged = (laneIndex.getFlags(lane / LaneIndex.LANE_COUNT) & LaneIndex.MERGED) != 0;
      for (int search = lastSearches[unit]; search >= 0; search = previousSearches[search]) {
        long minMillis = Math.max(minTimes[search], interval.baseMillis);
        long maxMillis = Math.min(maxTimes[search], interval.endMillis - 1);
        // The pieces of a long lane each name all runs of their key.
        if (minMillis <= maxMillis && !(isMerged && lastIntervals[search] == index)) {
          lastIntervals[search] = index;
          int run = laneIndex.getRun(lane);
          do {
            reader.addRun(rows, run++, search, minMillis, maxMillis);
          } while (isMerged
              && run < runCount
              && NativeMemory.getInt(runOrdinals, run) == units.ordinals[unit]);
        }
      }
    }
  }
}
