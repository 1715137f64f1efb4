package io.loglake.scan;

import io.loglake.cache.column.Runs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Computes the level of every entity. The steps that an entity has bound its level from above, and
 * single runs bound it from below; only where the bounds differ does it search across runs.
 */
final class FunnelSolver {
  /** An entity with more records is searched in sorted arrays rather than run by run. */
  private static final int MAX_SEARCHED_RECORDS = 48;

  private final FunnelState state;
  private final SegmentSteps[] segments;
  private final long windowMillis;
  private final MemoryAccount memory;
  private final IntArrayList records = new IntArrayList();
  private final long[] minTimes = new long[MAX_SEARCHED_RECORDS];
  private final long[] maxTimes = new long[MAX_SEARCHED_RECORDS];

  private interface StepTimes {
    /** Returns the first time of {@code step} at or after {@code minTime}, or {@code NO_TIME}. */
    long findEarliestTime(int step, long minTime);
  }

  FunnelSolver(
      FunnelState state, SegmentSteps[] segments, long windowMillis, MemoryAccount memory) {
    this.state = state;
    this.segments = segments;
    this.windowMillis = windowMillis;
    this.memory = memory;
  }

  void computeLevels() {
    for (int entity = 1; entity <= state.entityCount; entity++) {
      state.entityLevels[entity] = (byte) (state.entitySteps[entity] & 1);
    }
    // Runs that can reach the upper bound go first: most of them make the others unnecessary.
    for (int record = 1; record <= state.recordCount; record++) {
      int entity = state.recordEntities[record];
      int maxLevel = FunnelState.countLeadingSteps(state.recordSteps[record]);
      if (maxLevel > state.entityLevels[entity]
          & maxLevel == FunnelState.countLeadingSteps(state.entitySteps[entity])) {
        evaluateRun(entity, record, maxLevel);
      }
    }
    for (int entity = 1; entity <= state.entityCount; entity++) {
      if (state.entityLevels[entity] < FunnelState.countLeadingSteps(state.entitySteps[entity])) {
        resolveEntity(entity);
      }
    }
  }

  private void evaluateRun(int entity, int record, int maxLevel) {
    SegmentSteps segment = openRecord(record);
    // With ties, row order misses chains, so this is only a lower bound.
    int level = segment.computeLevel(state.entityLevels[entity], maxLevel, windowMillis);
    state.entityLevels[entity] = (byte) Math.max(level, state.entityLevels[entity]);
  }

  private void resolveEntity(int entity) {
    int upperBound = FunnelState.countLeadingSteps(state.entitySteps[entity]);
    records.clear();
    for (int record = state.lastRecords[entity];
        record != 0;
        record = state.previousRecords[record]) {
      records.add(record);
      int maxLevel = FunnelState.countLeadingSteps(state.recordSteps[record]);
      if (maxLevel > state.entityLevels[entity] && maxLevel < upperBound) {
        evaluateRun(entity, record, maxLevel);
      }
    }
    int level = state.entityLevels[entity];
    if (state.lastEvents[entity] != 0 || records.size() > MAX_SEARCHED_RECORDS) {
      StepTimes times = sortTimes(entity, upperBound);
      while (level < upperBound && hasChain(times, level + 1, Long.MIN_VALUE)) {
        level++;
      }
    } else if (records.size() > 1 || hasTies(records.getInt(0))) {
      for (int index = 0; index < records.size(); index++) {
        Runs runs = segments[state.recordSegments[records.getInt(index)]].runs;
        minTimes[index] = runs.getMinTime(state.recordRuns[records.getInt(index)]);
        maxTimes[index] = runs.getMaxTime(state.recordRuns[records.getInt(index)]);
      }
      while (level < upperBound && hasChainAcrossRuns(level + 1)) {
        level++;
      }
    }
    state.entityLevels[entity] = (byte) level;
  }

  /** Searches only near runs with the last step that have a neighbor in the window, or ties. */
  private boolean hasChainAcrossRuns(int level) {
    long candidates = 0;
    long minTime = Long.MAX_VALUE;
    for (int last = 0; last < records.size(); last++) {
      if ((state.recordSteps[records.getInt(last)] >>> (level - 1) & 1) == 0) {
        continue;
      }
      long neighbors = 0;
      int steps = 0;
      for (int other = 0; other < records.size(); other++) {
        if (minTimes[other] <= maxTimes[last] && maxTimes[other] >= minTimes[last] - windowMillis) {
          neighbors |= 1L << other;
          steps |= state.recordSteps[records.getInt(other)];
        }
      }
      if (FunnelState.countLeadingSteps(steps) >= level
          && (Long.bitCount(neighbors) > 1 || hasTies(records.getInt(last)))) {
        candidates |= neighbors;
        minTime = Math.min(minTime, minTimes[last] - windowMillis);
      }
    }
    long searched = candidates;
    return searched != 0
        && hasChain((step, time) -> findEarliestTime(searched, step, time), level, minTime);
  }

  private long findEarliestTime(long candidates, int step, long minTime) {
    long earliest = SegmentSteps.NO_TIME;
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int index = Long.numberOfTrailingZeros(bits);
      int record = records.getInt(index);
      if ((state.recordSteps[record] >>> step & 1) != 0
          && maxTimes[index] >= minTime
          && minTimes[index] < earliest) {
        earliest = Math.min(earliest, openRecord(record).findEarliestTime(step, minTime));
      }
    }
    return earliest;
  }

  /**
   * Follows the earliest chain from {@code minTime}. Every chain ends no earlier than that one, so
   * if it is too long, the next attempt starts one window before its end.
   */
  private boolean hasChain(StepTimes times, int level, long minTime) {
    while (true) {
      long firstTime = times.findEarliestTime(0, minTime);
      long lastTime = firstTime;
      for (int step = 1; step < level && lastTime != SegmentSteps.NO_TIME; step++) {
        lastTime = times.findEarliestTime(step, lastTime);
      }
      if (lastTime == SegmentSteps.NO_TIME || lastTime - firstTime <= windowMillis) {
        return lastTime != SegmentSteps.NO_TIME;
      }
      minTime = lastTime - windowMillis;
    }
  }

  private StepTimes sortTimes(int entity, int stepCount) {
    LongArrayList[] timesByStep = new LongArrayList[stepCount];
    long sizeBytes = state.getSizeBytes();
    for (int step = 0; step < stepCount; step++) {
      LongArrayList times = new LongArrayList();
      for (int event = state.lastEvents[entity]; event != 0; event = state.previousEvents[event]) {
        if ((state.eventSteps[event] >>> step & 1) != 0) {
          times.add(state.eventTimes[event]);
        }
      }
      for (int index = 0; index < records.size(); index++) {
        if ((state.recordSteps[records.getInt(index)] >>> step & 1) != 0) {
          collectTimes(records.getInt(index), step, times);
          memory.updateUsage(sizeBytes + 12L * times.size());
        }
      }
      Arrays.sort(times.elements(), 0, times.size());
      sizeBytes += 12L * times.size();
      timesByStep[step] = times;
    }
    return (step, minTime) -> {
      LongArrayList times = timesByStep[step];
      int index = Arrays.binarySearch(times.elements(), 0, times.size(), minTime);
      return index >= 0
          ? minTime
          : ~index < times.size() ? times.getLong(~index) : SegmentSteps.NO_TIME;
    };
  }

  private void collectTimes(int record, int step, LongArrayList times) {
    SegmentSteps segment = openRecord(record);
    for (int offset = 0, length = segment.runs.getLength(state.recordRuns[record]);
        offset < length;
        offset += Long.SIZE) {
      for (long rows = segment.readRows(step, offset); rows != 0; rows &= rows - 1) {
        times.add(segment.getTime(offset + Long.numberOfTrailingZeros(rows)));
      }
    }
  }

  private boolean hasTies(int record) {
    return (segments[state.recordSegments[record]].runs.getFlags(state.recordRuns[record])
            & Runs.HAS_TIES)
        != 0;
  }

  private SegmentSteps openRecord(int record) {
    SegmentSteps segment = segments[state.recordSegments[record]];
    segment.openRun(state.recordRuns[record]);
    return segment;
  }
}
