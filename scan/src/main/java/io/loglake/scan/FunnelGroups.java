package io.loglake.scan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;

/**
 * Numbers the (key, group) entities of one shard. An entity's number is that of one of its records,
 * or a later one if only mixed runs have it. A mixed run has rows of several groups, and no record.
 * Reused between shards.
 */
final class FunnelGroups {
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final int BYTES_PER_MAP_ENTRY = 32;

  /** Per mixed run, in segment order: its segment, run, key ordinal and possible steps. */
  final IntArrayList mixedSegments = new IntArrayList();

  final IntArrayList mixedRuns = new IntArrayList();
  final IntArrayList mixedOrdinals = new IntArrayList();
  final IntArrayList mixedSteps = new IntArrayList();

  private final FunnelState state;
  private final FunnelRecords records;

  /** The entities of the keys that have a mixed run. */
  private Long2IntOpenHashMap entityByKey = new Long2IntOpenHashMap();

  private int entityLimit;
  private int[] table = new int[0];
  private int[] pending = new int[0];

  FunnelGroups(FunnelState state, FunnelRecords records) {
    this.state = state;
    this.records = records;
  }

  void clear() {
    mixedSegments.clear();
    mixedRuns.clear();
    mixedOrdinals.clear();
    mixedSteps.clear();
    entityByKey = entityByKey.isEmpty() ? entityByKey : new Long2IntOpenHashMap();
  }

  /** Finds the groups of the last segment's records, to which {@code grouping} is bound. */
  void addSegment(Grouping grouping) {
    int segment = records.segments.size() - 1;
    int start = records.getSegmentStart(segment);
    state.keys = LongArrays.grow(state.keys, records.count);
    long[] keys = state.keys;
    int[] runs = records.runs;
    int[] ordinals = records.entities;
    int groupBits = 0;
    for (int record = start, end = records.count; record < end; record++) {
      int group = grouping.getRunGroup(runs[record]);
      keys[record] = FunnelState.packKey(ordinals[record], group);
      groupBits |= group;
    }
    if (groupBits == Grouping.MIXED) {
      removeMixedRuns(segment, start);
    }
  }

  private void removeMixedRuns(int segment, int start) {
    int end = start;
    for (int record = start; record < records.count; record++) {
      if (FunnelState.getGroup(state.keys[record]) == Grouping.MIXED) {
        mixedSegments.add(segment);
        mixedRuns.add(records.runs[record]);
        mixedOrdinals.add(records.entities[record]);
        mixedSteps.add(records.steps[record]);
      } else {
        state.keys[end] = state.keys[record];
        records.runs[end] = records.runs[record];
        records.steps[end] = records.steps[record];
        records.minRanks[end] = records.minRanks[record];
        records.maxRanks[end++] = records.maxRanks[record];
      }
    }
    records.count = end;
    records.segmentEnds.set(segment, end);
  }

  /**
   * Gives the records of equal keys the same entity. All records write themselves into a hash table
   * and then read the winner of their slot; those that lost to another key try another hash. So no
   * loop probes or branches, and the table is never cleared.
   */
  void assignEntities() {
    entityLimit = records.count;
    state.ensureEntities(entityLimit);
    pending = IntArrays.grow(pending, entityLimit, 0);
    for (int record = 0; record < entityLimit; record++) {
      pending[record] = record;
    }
    long multiplier = HASH_MULTIPLIER;
    for (int count = entityLimit; count > 0; multiplier *= HASH_MULTIPLIER) {
      count = assignWinners(count, multiplier);
    }
    if (!mixedRuns.isEmpty()) {
      BitSet isMixed = new BitSet();
      mixedOrdinals.forEach(isMixed::set);
      for (int record = 0; record < records.count; record++) {
        if (isMixed.get((int) state.keys[record]) && records.entities[record] == record) {
          entityByKey.put(state.keys[record], record);
        }
      }
    }
  }

  /** Returns the number of records that are still pending. */
  private int assignWinners(int count, long multiplier) {
    int shift = Long.numberOfLeadingZeros(count) - 1;
    table = IntArrays.grow(table, 1 << (Long.SIZE - shift), 0);
    int[] winners = table;
    int[] entities = records.entities;
    int[] indexes = pending;
    long[] keys = state.keys;
    for (int index = 0; index < count; index++) {
      int record = indexes[index];
      int slot = (int) (keys[record] * multiplier >>> shift);
      winners[slot] = record;
      entities[record] = slot;
    }
    for (int index = 0; index < count; index++) {
      entities[indexes[index]] = winners[entities[indexes[index]]];
    }
    int remainingCount = 0;
    for (int index = 0; index < count; index++) {
      int record = indexes[index];
      indexes[remainingCount] = record;
      remainingCount += (int) (-(keys[entities[record]] ^ keys[record]) >>> 63);
    }
    return remainingCount;
  }

  /** Returns the listed entity of a group of a key that has a mixed run. */
  int findEntity(int ordinal, int group) {
    long key = FunnelState.packKey(ordinal, group);
    int entity = entityByKey.getOrDefault(key, entityLimit);
    if (entity == entityLimit) {
      entityByKey.put(key, entityLimit++);
      state.ensureEntities(entityLimit);
      state.keys = LongArrays.grow(state.keys, entityLimit);
      state.keys[entity] = key;
      state.states[entity] = FunnelState.LISTED;
      state.entities[state.entityCount++] = entity;
    }
    return entity;
  }

  long getSizeBytes() {
    return 4L * (table.length + pending.length)
        + 16L * mixedRuns.elements().length
        + (long) BYTES_PER_MAP_ENTRY * entityByKey.size();
  }
}
