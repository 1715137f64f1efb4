package io.loglake.scan;

import java.util.Arrays;

/**
 * What is known about the funnels of one shard. An entity is one output row: a key, or a key and a
 * group. Entities, records and events are numbered from 1, and 0 ends a list.
 */
final class FunnelState {
  int entityCount;
  int[] entityGroups = new int[64];

  /** The steps that any row satisfies, as a bit mask. Its run of low ones bounds the level. */
  int[] entitySteps = new int[64];

  /** A level that the entity is known to reach. */
  byte[] entityLevels = new byte[64];

  int[] lastRecords = new int[64];
  int[] lastEvents = new int[64];

  /** A record is a run that belongs to one entity and has a step. */
  int recordCount;

  int[] recordEntities = new int[64];
  int[] recordSegments = new int[64];
  int[] recordRuns = new int[64];
  int[] recordSteps = new int[64];
  int[] previousRecords = new int[64];

  /** An event is a row of a run that belongs to several entities. */
  int eventCount;

  long[] eventTimes = new long[64];
  int[] eventSteps = new int[64];
  int[] previousEvents = new int[64];

  /** Returns the number of leading steps in the bit mask {@code steps}. */
  static int countLeadingSteps(int steps) {
    return Integer.numberOfTrailingZeros(~steps);
  }

  void clear() {
    entityCount = 0;
    recordCount = 0;
    eventCount = 0;
  }

  int addEntity(int group) {
    int entity = ++entityCount;
    if (entity == entityGroups.length) {
      entityGroups = Arrays.copyOf(entityGroups, 2 * entity);
      entitySteps = Arrays.copyOf(entitySteps, 2 * entity);
      entityLevels = Arrays.copyOf(entityLevels, 2 * entity);
      lastRecords = Arrays.copyOf(lastRecords, 2 * entity);
      lastEvents = Arrays.copyOf(lastEvents, 2 * entity);
    }
    entityGroups[entity] = group;
    entitySteps[entity] = 0;
    entityLevels[entity] = 0;
    lastRecords[entity] = 0;
    lastEvents[entity] = 0;
    return entity;
  }

  void addRecord(int entity, int segment, int run, int steps) {
    int record = ++recordCount;
    if (record == recordRuns.length) {
      recordEntities = Arrays.copyOf(recordEntities, 2 * record);
      recordSegments = Arrays.copyOf(recordSegments, 2 * record);
      recordRuns = Arrays.copyOf(recordRuns, 2 * record);
      recordSteps = Arrays.copyOf(recordSteps, 2 * record);
      previousRecords = Arrays.copyOf(previousRecords, 2 * record);
    }
    recordEntities[record] = entity;
    recordSegments[record] = segment;
    recordRuns[record] = run;
    recordSteps[record] = steps;
    previousRecords[record] = lastRecords[entity];
    lastRecords[entity] = record;
    entitySteps[entity] |= steps;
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
    entitySteps[entity] |= steps;
  }

  long getSizeBytes() {
    return 17L * entityGroups.length + 20L * recordRuns.length + 16L * eventTimes.length;
  }
}
