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

  static final long LISTED = 1L << 62;

  /**
   * Set on a record whose steps may include some of rows outside the time range. Entities ignore
   * it.
   */
  static final long CLIPPED = LISTED;

  /** Set once the entity is known to have a row. */
  static final long EXISTS = 1L << 63;

  /**
   * Indexed by entity: the key's ordinal for its first group, and a later number for each other.
   */
  long[] states = new long[0];

  int[] groups = new int[0];
  private int[] ordinals = new int[0];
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

  /**
   * The state of the run alone. Its steps are exact if it has {@link #EXISTS} and not {@link
   * #CLIPPED}.
   */
  long[] recordStates = new long[0];

  /** An event is a row of a run that belongs to several entities. They are numbered from 1. */
  int eventCount;

  long[] eventTimes = new long[64];
  int[] eventSteps = new int[64];
  int[] previousEvents = new int[64];

  /** An open-addressing table of (ordinal, group, entity) that numbers the entities with groups. */
  private int[] slots = new int[0];

  private int slotMask;
  private int groupedEntityCount;
  private int firstGroupedEntity;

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

  /**
   * Prepares for a shard whose key ordinals are below {@code ordinalLimit}, with about {@code
   * groupedRunCount} runs to group.
   */
  void clear(int ordinalLimit, int groupedRunCount) {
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
    firstGroupedEntity = ordinalLimit;
    resetSlots(Integer.highestOneBit(Math.clamp(groupedRunCount, 16, 1 << 22)));
  }

  /** Makes room for {@code addedCount} more records and entities. */
  void ensureCapacity(int addedCount) {
    int limit = firstGroupedEntity + groupedEntityCount + addedCount + 1;
    if (states.length < limit) {
      states = Arrays.copyOf(states, limit + limit / 4);
      groups = Arrays.copyOf(groups, states.length);
      ordinals = Arrays.copyOf(ordinals, states.length);
      lastEvents = Arrays.copyOf(lastEvents, states.length);
      nextLinks = new int[states.length];
      entities = Arrays.copyOf(entities, states.length + 1);
    }
    if (recordRuns.length < recordCount + addedCount) {
      recordRuns = Arrays.copyOf(recordRuns, 2 * (recordCount + addedCount));
      recordEntities = Arrays.copyOf(recordEntities, recordRuns.length);
      recordStates = Arrays.copyOf(recordStates, recordRuns.length);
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

  /**
   * Returns 0 if the key's ordinal is the entity of {@code group}, as it is for its first group,
   * else 1.
   */
  int claimOrdinal(int ordinal, int group) {
    int isListed = (int) (states[ordinal] << 1 >> 63);
    groups[ordinal] = groups[ordinal] & isListed | group & ~isListed;
    addState(ordinal, 0);
    return -(groups[ordinal] ^ group) >>> 31;
  }

  /** Returns the entity of a group for which {@link #claimOrdinal} returned 1. */
  int findEntity(int ordinal, int group) {
    int slot = findSlot(ordinal, group);
    if (slots[slot + 2] != 0) {
      return slots[slot + 2];
    }
    int entity = firstGroupedEntity + ++groupedEntityCount;
    slots[slot] = ordinal;
    slots[slot + 1] = group;
    slots[slot + 2] = entity;
    groups[entity] = group;
    ordinals[entity] = ordinal;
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
    return entity;
  }

  int getOrdinal(int entity) {
    return entity < firstGroupedEntity ? entity : ordinals[entity];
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
        + 28L * states.length
        + 16L * recordRuns.length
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
