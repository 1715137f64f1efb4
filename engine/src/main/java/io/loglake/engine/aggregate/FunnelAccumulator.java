package io.loglake.engine.aggregate;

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
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** {@code window_funnel} and {@code window_funnel_times}. It keeps the events of all groups. */
final class FunnelAccumulator implements Accumulator {
  private static final int EVENT_BYTES = 16;

  private final AggregateStep step;
  private final FunnelDefinition funnel;
  private final boolean needsStepTimes;
  private final DataType resultType;
  private final MemoryAccount memory;
  private final FunnelMatcher matcher;

  /** The state of the groups whose events of earlier intervals have been removed. */
  private final Int2ObjectMap<FunnelChains> chainsByGroup = new Int2ObjectOpenHashMap<>();

  private int[] eventGroups = new int[0];
  private long[] eventTimes = new long[0];
  private int[] eventMasks = new int[0];
  private int eventCount;
  private int groupCount;
  private @Nullable GroupIndex index;
  private long[] groupTimes = new long[0];
  private int[] groupMasks = new int[0];

  FunnelAccumulator(AggregateCall call, MemoryAccount memory) {
    this.memory = memory;
    step = AggregateStep.parseStep(call.function());
    funnel = FunnelDefinition.parseCall(call);
    needsStepTimes =
        AggregateStep.removeSuffix(call.function()).equals(AggregateCall.FUNNEL_TIMES_FUNCTION);
    resultType = call.type();
    matcher = new FunnelMatcher(funnel, memory);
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
    for (int bit = 0; bit < funnel.stepCount(); bit++) {
      addStep((LongVector) arguments.getColumn(bit + 1), bit, masks);
    }
    ensureRemaining(rowCount);
    appendEvents(groups, (LongVector) arguments.getColumn(0), masks);
  }

  private static void addStep(LongVector condition, int bit, int[] masks) {
    long[] values = condition.values();
    for (int row = 0; row < masks.length; row++) {
      masks[row] |= ((int) values[row] & 1) << bit;
    }
    boolean[] nulls = condition.nulls();
    for (int row = 0; nulls != null && row < masks.length; row++) {
      masks[row] &= ~((nulls[row] ? 1 : 0) << bit);
    }
  }

  private void appendEvents(int[] groups, LongVector times, int[] masks) {
    // Negative if a row has no step, which is rare, because WHERE usually repeats the steps.
    int emptyMasks = 0;
    for (int mask : masks) {
      emptyMasks |= (mask - 1) & ~mask;
    }
    boolean readsAllRows = funnel.readsAllRows();
    if ((readsAllRows || emptyMasks >= 0) && times.nulls() == null) {
      System.arraycopy(groups, 0, eventGroups, eventCount, masks.length);
      System.arraycopy(times.values(), 0, eventTimes, eventCount, masks.length);
      System.arraycopy(masks, 0, eventMasks, eventCount, masks.length);
      eventCount += masks.length;
      return;
    }
    for (int row = 0; row < masks.length; row++) {
      if ((readsAllRows || masks[row] != 0) && !times.isNull(row)) {
        appendEvent(groups[row], times.values()[row], masks[row]);
      }
    }
  }

  private void ensureRemaining(long count) {
    long capacity = eventCount + count;
    // Each store of an array to a field has a GC barrier, and merges call this for every event.
    if (capacity > Math.min(eventTimes.length, eventMasks.length)) {
      eventGroups = memory.grow(eventGroups, capacity);
      eventTimes = memory.grow(eventTimes, capacity);
      eventMasks = memory.grow(eventMasks, capacity);
    }
  }

  private void appendEvent(int group, long time, int mask) {
    eventGroups[eventCount] = group;
    eventTimes[eventCount] = time;
    eventMasks[eventCount++] = mask;
  }

  private void discardIndex() {
    if (index != null) {
      memory.release(Integer.BYTES * (index.positions().length + index.offsets().length - 1L));
      index = null;
    }
  }

  @Override
  public void finishInterval() {
    // A partial state may be merged with events of any time.
    if (step != AggregateStep.COMPLETE) {
      return;
    }
    GroupIndex events = getIndex();
    int[] offsets = events.offsets();
    for (int group = 0; group < groupCount; group++) {
      if ((long) EVENT_BYTES * (offsets[group + 1] - offsets[group])
          > FunnelChains.estimateBytes(funnel)) {
        foldEvents(events, group, chainsByGroup.computeIfAbsent(group, _ -> createChains()));
        for (int event = offsets[group]; event < offsets[group + 1]; event++) {
          eventGroups[events.positions()[event]] = -1;
        }
      }
    }
    discardIndex();
    int previousCount = eventCount;
    eventCount = 0;
    for (int event = 0; event < previousCount; event++) {
      if (eventGroups[event] >= 0) {
        appendEvent(eventGroups[event], eventTimes[event], eventMasks[event]);
      }
    }
  }

  private FunnelChains createChains() {
    memory.reserve(FunnelChains.estimateBytes(funnel));
    return new FunnelChains(funnel);
  }

  /** Adds the events of {@code group} to {@code chains}, and returns the level. */
  private int foldEvents(GroupIndex events, int group, FunnelChains chains) {
    int groupSize = loadEvents(events, group);
    matcher.sortEvents(groupTimes, groupMasks, 0, groupSize);
    return chains.addEvents(groupTimes, groupMasks, 0, groupSize);
  }

  private GroupIndex getIndex() {
    if (index == null) {
      memory.reserve(Integer.BYTES * ((long) eventCount + groupCount));
      index = GroupIndex.create(eventGroups, eventCount, groupCount);
    }
    return index;
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    GroupIndex events = getIndex();
    VectorBuilder results = new VectorBuilder(resultType);
    for (int group = start; group < start + count; group++) {
      if (chainsByGroup.get(group) instanceof FunnelChains chains) {
        int level = foldEvents(events, group, chains);
        if (needsStepTimes) {
          results.appendValue(level == 0 ? null : chains.listTimes());
        } else {
          results.appendLong(level);
        }
        continue;
      }
      int groupSize = loadEvents(events, group);
      if (step.writesStates()) {
        results.appendValue(
            matcher.encodeState(groupTimes, groupMasks, 0, groupSize, needsStepTimes));
      } else if (needsStepTimes) {
        results.appendValue(matcher.computeStepTimes(groupTimes, groupMasks, 0, groupSize));
      } else {
        results.appendLong(matcher.computeLevel(groupTimes, groupMasks, 0, groupSize));
      }
    }
    return results.build();
  }

  /** Copies the events of {@code group} and returns their count. */
  private int loadEvents(GroupIndex events, int group) {
    int offset = events.offsets()[group];
    int count = events.offsets()[group + 1] - offset;
    groupTimes = memory.grow(groupTimes, count);
    groupMasks = memory.grow(groupMasks, count);
    for (int event = 0; event < count; event++) {
      groupTimes[event] = eventTimes[events.positions()[offset + event]];
      groupMasks[event] = eventMasks[events.positions()[offset + event]];
    }
    return count;
  }
}
