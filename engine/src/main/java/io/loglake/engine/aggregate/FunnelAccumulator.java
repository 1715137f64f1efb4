package io.loglake.engine.aggregate;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.sort.RadixSorter;
import org.jspecify.annotations.Nullable;

/**
 * {@code window_funnel}. It keeps the time and condition bits of each row that satisfies a
 * condition.
 */
final class FunnelAccumulator implements Accumulator {
  static final int MAX_CONDITION_COUNT = Integer.SIZE;
  private final AggregateStep step;
  private final long windowMillis;

  /** The maximum if the input is states, which do not tell the count. */
  private final int conditionCount;

  private final MemoryAccount memory;
  private final RadixSorter sorter;
  private int[] eventGroups = new int[0];
  private long[] eventTimes = new long[0];
  private int[] eventMasks = new int[0];
  private int eventCount;
  private int groupCount;
  private @Nullable GroupIndex index;
  private long[] groupTimes = new long[0];
  private int[] groupMasks = new int[0];

  /** Per step, the latest first time of any chain that has reached it. */
  private final long[] startTimes;

  FunnelAccumulator(AggregateCall call, MemoryAccount memory) {
    if (!(call.constants().getFirst().value() instanceof Long window) || window < 0) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "The window of window_funnel must not be negative or NULL");
    }
    this.memory = memory;
    step = AggregateStep.parseStep(call.function());
    windowMillis = window;
    conditionCount = step.readsStates() ? MAX_CONDITION_COUNT : call.arguments().size() - 1;
    startTimes = new long[conditionCount];
    sorter = new RadixSorter(memory);
  }

  @Override
  public void ensureGroups(int groupCount) {
    this.groupCount = groupCount;
    discardIndex();
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    discardIndex();
    int rowCount = arguments.rowCount();
    if (step.readsStates()) {
      BytesVector states = Vectors.flatten(arguments.getColumn(0));
      for (int row = 0; row < rowCount; row++) {
        int group = groups[row];
        if (!states.isNull(row)) {
          FunnelEvents.decode(
              states,
              row,
              (time, mask) -> {
                ensureRemaining(1);
                appendEvent(group, time, mask);
              });
        }
      }
      return;
    }
    int[] masks = new int[rowCount];
    for (int bit = 0; bit < conditionCount; bit++) {
      LongVector condition = (LongVector) arguments.getColumn(bit + 1);
      for (int row = 0; row < rowCount; row++) {
        masks[row] |= ((int) condition.values()[row] & (condition.isNull(row) ? 0 : 1)) << bit;
      }
    }
    ensureRemaining(rowCount);
    LongVector times = (LongVector) arguments.getColumn(0);
    for (int row = 0; row < rowCount; row++) {
      appendEvent(groups[row], times.values()[row], times.isNull(row) ? 0 : masks[row]);
    }
  }

  private void ensureRemaining(long count) {
    eventGroups = memory.grow(eventGroups, eventCount + count);
    eventTimes = memory.grow(eventTimes, eventCount + count);
    eventMasks = memory.grow(eventMasks, eventCount + count);
  }

  private void appendEvent(int group, long time, int mask) {
    eventGroups[eventCount] = group;
    eventTimes[eventCount] = time;
    eventMasks[eventCount] = mask;
    eventCount += (mask | -mask) >>> 31;
  }

  private void discardIndex() {
    if (index != null) {
      memory.release(Integer.BYTES * (index.positions().length + index.offsets().length - 1L));
      index = null;
    }
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    if (index == null) {
      memory.reserve(Integer.BYTES * ((long) eventCount + groupCount));
      index = GroupIndex.create(eventGroups, eventCount, groupCount);
    }
    VectorBuilder results =
        new VectorBuilder(step.writesStates() ? DataType.BINARY : DataType.INTEGER);
    for (int group = start; group < start + count; group++) {
      int groupSize = loadEvents(index, group);
      int level = computeLevel(groupSize);
      if (!step.writesStates()) {
        results.appendLong(level);
      } else if (level == conditionCount) {
        // No other row can raise the level, and one event with all conditions gives the same.
        results.appendValue(FunnelEvents.encode(groupTimes, new int[] {-1 >>> -conditionCount}, 1));
      } else {
        results.appendValue(
            groupSize == 0 ? null : FunnelEvents.encode(groupTimes, groupMasks, groupSize));
      }
    }
    return results.build();
  }

  /** Copies the events of {@code group} in time order and returns their count. */
  private int loadEvents(GroupIndex events, int group) {
    int offset = events.offsets()[group];
    int count = events.offsets()[group + 1] - offset;
    groupTimes = memory.grow(groupTimes, count);
    groupMasks = memory.grow(groupMasks, count);
    for (int event = 0; event < count; event++) {
      groupTimes[event] = eventTimes[events.positions()[offset + event]];
      groupMasks[event] = eventMasks[events.positions()[offset + event]];
    }
    sorter.sort(groupTimes, groupMasks, 0, count);
    return count;
  }

  private int computeLevel(int count) {
    int level = 0;
    for (int event = 0; event < count && level < conditionCount; ) {
      long time = groupTimes[event];
      int mask = 0;
      // Rows of equal time may be chained in any order, so they act as one row.
      while (event < count && groupTimes[event] == time) {
        mask |= groupMasks[event++];
      }
      for (; mask != 0; mask &= mask - 1) {
        int bit = Integer.numberOfTrailingZeros(mask);
        if (bit == 0 || (bit <= level && time - startTimes[bit - 1] <= windowMillis)) {
          startTimes[bit] = bit == 0 ? time : startTimes[bit - 1];
          level = Math.max(level, bit + 1);
        }
      }
    }
    return level;
  }
}
