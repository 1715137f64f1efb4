package io.loglake.engine.aggregate;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.sort.RadixSorter;
import java.util.Arrays;

/**
 * {@code window_funnel}. It keeps the time and condition bits of each row that satisfies a
 * condition.
 */
final class FunnelAccumulator implements Accumulator {
  static final int MAX_CONDITION_COUNT = Integer.SIZE;
  private final long windowMillis;
  private final int conditionCount;
  private final MemoryAccount memory;
  private final RadixSorter sorter;
  private int[] eventGroups = new int[0];
  private long[] eventTimes = new long[0];
  private int[] eventMasks = new int[0];
  private int eventCount;
  private int groupCount;
  private long[] levels = new long[0];
  private boolean areLevelsCurrent;

  FunnelAccumulator(long windowMillis, int conditionCount, MemoryAccount memory) {
    if (windowMillis < 0) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "The window of window_funnel must not be negative: windowMillis=" + windowMillis);
    }
    this.windowMillis = windowMillis;
    this.conditionCount = conditionCount;
    this.memory = memory;
    sorter = new RadixSorter(memory);
  }

  @Override
  public void ensureGroups(int groupCount) {
    this.groupCount = groupCount;
    areLevelsCurrent = false;
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    int rowCount = arguments.rowCount();
    int[] masks = new int[rowCount];
    for (int step = 0; step < conditionCount; step++) {
      LongVector condition = (LongVector) arguments.getColumn(step + 1);
      for (int row = 0; row < rowCount; row++) {
        masks[row] |= ((int) condition.values()[row] & (condition.isNull(row) ? 0 : 1)) << step;
      }
    }
    eventGroups = memory.grow(eventGroups, (long) eventCount + rowCount);
    eventTimes = memory.grow(eventTimes, (long) eventCount + rowCount);
    eventMasks = memory.grow(eventMasks, (long) eventCount + rowCount);
    LongVector times = (LongVector) arguments.getColumn(0);
    for (int row = 0; row < rowCount; row++) {
      eventGroups[eventCount] = groups[row];
      eventTimes[eventCount] = times.values()[row];
      eventMasks[eventCount] = masks[row];
      eventCount += masks[row] == 0 || times.isNull(row) ? 0 : 1;
    }
    areLevelsCurrent = false;
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    if (!areLevelsCurrent) {
      computeLevels();
    }
    return new LongVector(Arrays.copyOfRange(levels, start, start + count), null, count);
  }

  private void computeLevels() {
    levels = memory.grow(levels, groupCount);
    try (MemoryAccount indexMemory = new MemoryAccount(memory.getContext())) {
      indexMemory.reserve(Integer.BYTES * ((long) eventCount + groupCount));
      GroupIndex index = GroupIndex.create(eventGroups, eventCount, groupCount);
      long[] times = new long[0];
      int[] masks = new int[0];
      long[] startTimes = new long[conditionCount];
      for (int group = 0; group < groupCount; group++) {
        int offset = index.offsets()[group];
        int count = index.offsets()[group + 1] - offset;
        times = indexMemory.grow(times, count);
        masks = indexMemory.grow(masks, count);
        for (int event = 0; event < count; event++) {
          times[event] = eventTimes[index.positions()[offset + event]];
          masks[event] = eventMasks[index.positions()[offset + event]];
        }
        sorter.sort(times, masks, 0, count);
        levels[group] = computeLevel(times, masks, count, startTimes);
      }
    }
    areLevelsCurrent = true;
  }

  /**
   * {@code startTimes[k]} is the latest first time of any chain that has reached step {@code k}.
   */
  private int computeLevel(long[] times, int[] masks, int count, long[] startTimes) {
    int level = 0;
    for (int event = 0; event < count && level < conditionCount; ) {
      long time = times[event];
      int mask = 0;
      // Rows of equal time may be chained in any order, so they act as one row.
      while (event < count && times[event] == time) {
        mask |= masks[event++];
      }
      for (; mask != 0; mask &= mask - 1) {
        int step = Integer.numberOfTrailingZeros(mask);
        if (step == 0 || (step <= level && time - startTimes[step - 1] <= windowMillis)) {
          startTimes[step] = step == 0 ? time : startTimes[step - 1];
          level = Math.max(level, step + 1);
        }
      }
    }
    return level;
  }
}
