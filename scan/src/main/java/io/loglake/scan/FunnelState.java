package io.loglake.scan;

import java.util.Arrays;

/**
 * What is known about the funnels of one shard. An entity is one output row: a key, or a key and a
 * group. Its state is one word that only gains bits: the steps that its rows may satisfy, which
 * bound its level from above; a level that it reaches, in unary; and two flags. Reused between
 * shards and queries.
 */
final class FunnelState {
  static final int MAX_STEP_COUNT = 30;

  /** Set unless a record's steps may include some that only its unselected rows satisfy. */
  static final int EXACT_STEPS = 1 << 6;

  static final long LISTED = 1L << 62;

  /** Set once the entity is known to have a row. */
  static final long EXISTS = 1L << 63;

  /**
   * Indexed by entity: without groups the key's ordinal, otherwise a number in order of appearance.
   */
  long[] states = new long[0];

  int[] groups = new int[0];
  int[] lastEvents = new int[0];
  int[] nextLinks = new int[0];

  final FunnelLinks links = new FunnelLinks();

  /** The entities with a state. */
  int[] entities = new int[0];

  int entityCount;

  /** A record is a run that belongs to one entity. */
  int recordCount;

  int[] recordEntities = new int[0];
  int[] recordRuns = new int[0];
  int[] recordSteps = new int[0];

  /** A level that the run reaches on its own, plus {@link #EXACT_STEPS}. */
  byte[] recordLevels = new byte[0];

  /** An event is a row of a run that belongs to several entities. They are numbered from 1. */
  int eventCount;

  long[] eventTimes = new long[64];
  int[] eventSteps = new int[64];
  int[] previousEvents = new int[64];

  /** An open-addressing table of (ordinal, group, entity) that numbers the entities with groups. */
  private int[] slots = new int[0];

  private int slotMask;
  private int groupedEntityCount;

  /** Returns the number of leading steps in the bit mask {@code steps}. */
  static int countLeadingSteps(int steps) {
    return Integer.numberOfTrailingZeros(~steps);
  }

  static int getLevel(long state) {
    return Long.bitCount(state >>> Integer.SIZE & ((1 << MAX_STEP_COUNT) - 1));
  }

  static long encodeLevel(int level) {
    return ((1L << level) - 1) << Integer.SIZE;
  }

  /** Returns 1 if the level is below its upper bound, else 0. */
  static int isUnresolved(long state) {
    return (getLevel(state) - countLeadingSteps((int) state)) >>> 31;
  }

  /** Prepares for a shard with about {@code groupedRunCount} runs that need {@link #findEntity}. */
  void clear(int groupedRunCount) {
    for (int index = 0; index < entityCount; index++) {
      states[entities[index]] = 0;
    }
    if (eventCount > 0) {
      Arrays.fill(lastEvents, 0);
    }
    entityCount = 0;
    recordCount = 0;
    eventCount = 0;
    groupedEntityCount = 0;
    resetSlots(Integer.highestOneBit(Math.clamp(3L * groupedRunCount, 16, 1 << 22)));
  }

  /**
   * Makes room for {@code addedCount} more records and entities, and for entities below {@code
   * entityLimit}.
   */
  void ensureCapacity(int addedCount, int entityLimit) {
    int limit = Math.max(entityLimit, groupedEntityCount + addedCount + 1);
    if (states.length < limit) {
      states = Arrays.copyOf(states, limit + limit / 4);
      groups = Arrays.copyOf(groups, states.length);
      lastEvents = Arrays.copyOf(lastEvents, states.length);
      nextLinks = new int[states.length];
      entities = Arrays.copyOf(entities, states.length + 1);
    }
    if (recordRuns.length < recordCount + addedCount) {
      recordRuns = Arrays.copyOf(recordRuns, 2 * (recordCount + addedCount));
      recordEntities = Arrays.copyOf(recordEntities, recordRuns.length);
      recordSteps = Arrays.copyOf(recordSteps, recordRuns.length);
      recordLevels = Arrays.copyOf(recordLevels, recordRuns.length);
    }
  }

  void addState(int entity, long bits) {
    long previous = states[entity];
    states[entity] = previous | bits | LISTED;
    entities[entityCount] = entity;
    entityCount += (int) (~previous >>> 62) & 1;
  }

  /** Returns the first slot that {@link #findEntity} probes, loaded into the CPU cache. */
  int loadSlot(int ordinal, int group) {
    return slots[3 * hash(ordinal, group) + 2];
  }

  int findEntity(int ordinal, int group) {
    int slot = findSlot(ordinal, group);
    if (slots[slot + 2] != 0) {
      return slots[slot + 2];
    }
    slots[slot] = ordinal;
    slots[slot + 1] = group;
    slots[slot + 2] = ++groupedEntityCount;
    groups[groupedEntityCount] = group;
    if (groupedEntityCount > slotMask - slotMask / 4) {
      int[] previous = Arrays.copyOf(slots, 3 * (slotMask + 1));
      resetSlots(2 * (slotMask + 1));
      for (int index = 0; index < previous.length; index += 3) {
        if (previous[index + 2] != 0) {
          System.arraycopy(
              previous, index, slots, findSlot(previous[index], previous[index + 1]), 3);
        }
      }
    }
    return groupedEntityCount;
  }

  void addEvent(int entity, long timeMillis, int steps) {
    int event = ++eventCount;
    if (event == eventTimes.length) {
      eventTimes = Arrays.copyOf(eventTimes, 2 * event);
      eventSteps = Arrays.copyOf(eventSteps, 2 * event);
      previousEvents = Arrays.copyOf(previousEvents, 2 * event);
    }
    eventTimes[event] = timeMillis;
    eventSteps[event] = steps;
    previousEvents[event] = lastEvents[entity];
    lastEvents[entity] = event;
    addState(entity, EXISTS | steps | encodeLevel(steps & 1));
  }

  long getSizeBytes() {
    return links.getSizeBytes()
        + 24L * states.length
        + 13L * recordRuns.length
        + 16L * eventTimes.length
        + 4L * slots.length;
  }

  private int findSlot(int ordinal, int group) {
    for (int slot = hash(ordinal, group); ; slot = (slot + 1) & slotMask) {
      if (slots[3 * slot + 2] == 0
          || (slots[3 * slot] == ordinal && slots[3 * slot + 1] == group)) {
        return 3 * slot;
      }
    }
  }

  private int hash(int ordinal, int group) {
    return (int)
        (((long) ordinal << 32 | group) * 0x9e3779b97f4a7c15L
            >>> Long.numberOfLeadingZeros(slotMask));
  }

  private void resetSlots(int slotCount) {
    if (slots.length < 3 * slotCount) {
      slots = new int[3 * slotCount];
    } else {
      Arrays.fill(slots, 0, 3 * slotCount, 0);
    }
    slotMask = slotCount - 1;
  }
}
