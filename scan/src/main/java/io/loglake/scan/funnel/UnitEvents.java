package io.loglake.scan.funnel;

import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.engine.aggregate.FunnelMatcher;
import io.loglake.scan.group.RangeBatch;
import java.util.Arrays;
import java.util.List;

/**
 * The events of some units of a part, which it sorts by unit and time and matches against the
 * funnel.
 */
final class UnitEvents {
  private static final int PREFETCH_STRIDE = 8;

  int count;

  private final FunnelContext context;

  /** By event, in the order of addition. */
  private int[] units = new int[0];

  private long[] times = new long[0];
  private int[] masks = new int[0];

  /** By event, in the order of the units. */
  private long[] sortedTimes = new long[0];

  private int[] sortedMasks = new int[0];

  /** By unit, the end of its sorted events. */
  private int[] unitEnds = new int[0];

  /** By step, the last time at which it can extend a chain of the steps before it. */
  private final long[] deadlines = new long[Integer.SIZE + 1];

  UnitEvents(FunnelContext context) {
    this.context = context;
  }

  /** Adds an event without steps for each of {@code rows}, whose groups are their units. */
  void addEvents(SegmentReader reader, RangeBatch rows) {
    int first = count;
    reserveEvents(rows.count);
    count += rows.count;
    System.arraycopy(rows.groups, 0, units, first, rows.count);
    Arrays.fill(masks, first, count, 0);
    readTimes(reader.getRuns(), reader.getTimes(), rows, first);
  }

  /** Must precede up to {@code additionalCount} calls of {@link #addEventIfStep}. */
  void reserveEvents(int additionalCount) {
    long capacity = (long) count + additionalCount;
    if (capacity > masks.length) {
      units = context.memory.grow(units, capacity);
      times = context.memory.grow(times, capacity);
      masks = context.memory.grow(masks, capacity);
    }
  }

  /** Adds an event unless {@code steps} is 0. */
  void addEventIfStep(int unit, long timeMillis, int steps) {
    units[count] = unit;
    times[count] = timeMillis;
    masks[count] = steps;
    count += StepMasks.testNonZero(steps);
  }

  /** Keeps the events of the units whose {@code flags} are 1, and removes those with 0. */
  void retainUnits(int[] flags) {
    int keptCount = 0;
    for (int event = 0; event < count; event++) {
      units[keptCount] = units[event];
      times[keptCount] = times[event];
      masks[keptCount] = masks[event];
      keptCount += flags[units[event]];
    }
    count = keptCount;
  }

  /** Raises {@code levels} to those of the events, for a funnel that needs nothing else. */
  void matchLevels(int unitCount, int[] levels) {
    matchEvents(new UnitResults(unitCount, levels, levels, levels, levels, new Object[0]));
  }

  /** Adds {@code step} to the events from {@code first} on that have a bit in {@code bitmap}. */
  void addStep(int step, long[] bitmap, int first) {
    for (int word = 0; word << 6 < count - first; word++) {
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1) {
        masks[first + (word << 6 | Long.numberOfTrailingZeros(bits))] |= 1 << step;
      }
    }
  }

  /** Sets the level, step times or state of each unit that has an event. */
  void matchEvents(UnitResults results) {
    FunnelQuery query = context.getQuery();
    long minTime = Long.MAX_VALUE;
    long maxTime = Long.MIN_VALUE;
    for (int event = 0; event < count; event++) {
      minTime = Math.min(minTime, times[event]);
      maxTime = Math.max(maxTime, times[event]);
    }
    long window = Math.min(query.windowMillis, maxTime - minTime);
    int timeBits = StepMasks.getBitLength(maxTime - minTime + window);
    countEvents(results.count());
    if (query.hasModes
        || query.needsEvents
        || timeBits + StepMasks.getBitLength(results.count()) >= Long.SIZE) {
      groupEvents(0, 0);
      matchEachUnit(results);
    } else {
      // With the unit above the time's bits, no window reaches from one unit to the next.
      groupEvents(minTime, 1L << timeBits);
      sortUnits(timeBits);
      matchAllUnits(window, timeBits, results.levels());
    }
  }

  /** Sets {@link #unitEnds} to the start of each unit. */
  private void countEvents(int unitCount) {
    sortedTimes = context.memory.grow(sortedTimes, count);
    sortedMasks = context.memory.grow(sortedMasks, count);
    unitEnds = context.memory.grow(unitEnds, unitCount);
    Arrays.fill(unitEnds, 0, unitCount, 0);
    for (int event = 0; event < count; event++) {
      unitEnds[units[event]]++;
    }
    for (int unit = 0, start = 0; unit < unitCount; unit++) {
      int eventCount = unitEnds[unit];
      unitEnds[unit] = start;
      start += eventCount;
    }
  }

  /**
   * A sorted time is the distance from {@code originMillis}, plus {@code unitMillis} times the
   * unit.
   */
  private void groupEvents(long originMillis, long unitMillis) {
    for (int event = 0; event < count; event++) {
      int unit = units[event];
      int position = unitEnds[unit]++;
      sortedTimes[position] = times[event] - originMillis + unit * unitMillis;
      sortedMasks[position] = masks[event];
    }
  }

  /** Sorts the events of the few units whose runs were not in time order. */
  private void sortUnits(int timeBits) {
    for (int event = findDescent(1); event < count; ) {
      int unit = (int) (sortedTimes[event] >>> timeBits);
      context.getMatcher().sortEvents(sortedTimes, sortedMasks, getStart(unit), unitEnds[unit]);
      event = findDescent(unitEnds[unit]);
    }
  }

  private int findDescent(int event) {
    while (event < count && sortedTimes[event - 1] <= sortedTimes[event]) {
      event++;
    }
    return event;
  }

  private void matchAllUnits(long window, int timeBits, int[] levels) {
    long[] deadlines = this.deadlines;
    Arrays.fill(deadlines, -1);
    long previousTime = -1;
    int mask = 0;
    for (int event = 0; event < count; event++) {
      long time = sortedTimes[event];
      int unit = (int) (time >>> timeBits);
      // Rows of equal time may be chained in any order, so each also has the steps of those before.
      mask = sortedMasks[event] | (mask & ~(int) ((previousTime - time) >> 63));
      previousTime = time;
      deadlines[0] = time + window;
      int steps = mask;
      do {
        int step = Integer.numberOfTrailingZeros(steps);
        long deadline = deadlines[step];
        deadlines[step + 1] = deadline;
        levels[unit] = Math.max(levels[unit], (step + 1) & ~(int) ((deadline - time) >> 63));
        steps &= steps - 1;
      } while (steps != 0);
    }
  }

  private void matchEachUnit(UnitResults results) {
    FunnelQuery query = context.getQuery();
    FunnelMatcher matcher = context.getMatcher();
    for (int unit = 0; unit < results.count(); unit++) {
      int from = getStart(unit);
      int to = unitEnds[unit];
      if (from == to) {
        continue;
      }
      if (query.writesStates) {
        results.eventResults()[unit] =
            matcher.encodeState(sortedTimes, sortedMasks, from, to, query.needsStepTimes);
      } else if (query.needsStepTimes) {
        List<Long> stepTimes = matcher.computeStepTimes(sortedTimes, sortedMasks, from, to);
        results.eventResults()[unit] = stepTimes;
        results.levels()[unit] = stepTimes == null ? 0 : stepTimes.size();
      } else {
        results.levels()[unit] = matcher.computeLevel(sortedTimes, sortedMasks, from, to);
      }
    }
  }

  private int getStart(int unit) {
    return unit == 0 ? 0 : unitEnds[unit - 1];
  }

  private void readTimes(Runs runs, TimeColumn offsets, RangeBatch rows, int first) {
    // This first pass overlaps the cache misses.
    for (int row = 0; row < rows.count; row += PREFETCH_STRIDE) {
      times[first + row] = runs.getMinTime(rows.runs[row]) + offsets.getOffset(rows.rows[row]);
    }
    for (int row = 0; row < rows.count; row++) {
      times[first + row] = runs.getMinTime(rows.runs[row]) + offsets.getOffset(rows.rows[row]);
    }
  }
}
