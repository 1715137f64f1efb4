package io.loglake.scan;

import io.loglake.cache.KeyOrdinals;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Reads the runs of one shard whose rows belong to different groups. The first pass follows each
 * group's chains while the times of a key ascend, and skips the rows of a group that already has
 * everything the run can give. A second pass collects the rows of the entities that stay undecided.
 */
final class MixedRunScan {
  private static final int BATCH_RUNS = 16;

  /** The entities that have a row in a mixed run. */
  final BitSet entities = new BitSet();

  private final FunnelQuery query;
  private final FunnelState state;
  private final FunnelRecords records;
  private final FunnelGroups mixed;
  private final FunnelChunks chunks;
  private final Grouping grouping;
  private final KeyOrdinals ordinals;
  private final int[] groups = new int[Long.SIZE];

  /** The groups of the current key that have an entity, and by group: that entity and its state. */
  private final IntArrayList keyGroups = new IntArrayList();

  private int[] entityByGroup = new int[0];
  private long[] stateByGroup = new long[0];

  /** By group and step; see {@link FunnelQuery#extendChain}. */
  private long[] chainStarts = new long[0];

  private long[] lastTimes = new long[0];
  private int keyOrdinal = -1;

  private interface ChunkConsumer {
    /** {@link #groups} has the groups of the chunk's rows. */
    void accept(int chunk, int runSteps);
  }

  MixedRunScan(FunnelScan scan, FunnelQuery query, Grouping grouping, KeyOrdinals ordinals) {
    this.query = query;
    this.grouping = grouping;
    this.ordinals = ordinals;
    state = scan.state;
    records = scan.records;
    mixed = scan.groups;
    chunks = scan.chunks;
  }

  /** Adds the existence and the steps of every entity, and a lower bound of its level. */
  void addBounds(Runnable progressListener) {
    readRuns(
        IntStream.range(0, mixed.mixedRuns.size()).toArray(), this::addChunk, progressListener);
  }

  /** Adds the rows of {@code someEntities} to {@code events}. */
  void collectRows(BitSet someEntities, FunnelEventSort events, Runnable progressListener) {
    BitSet keys = new BitSet();
    someEntities.stream().forEach(entity -> keys.set((int) state.keys[entity]));
    readRuns(
        IntStream.range(0, mixed.mixedRuns.size())
            .filter(index -> keys.get(mixed.mixedOrdinals.getInt(index)))
            .toArray(),
        (chunk, _) -> {
          int index = 0;
          for (long rows = chunks.rows[chunk]; rows != 0; rows &= rows - 1) {
            int entity = findEntity(groups[index++]);
            if (someEntities.get(entity)) {
              int bit = Long.numberOfTrailingZeros(rows);
              events.addRow(entity, chunks.getTime(chunk, bit), chunks.getSteps(chunk, bit));
            }
          }
        },
        progressListener);
  }

  private void readRuns(int[] indexes, ChunkConsumer consumer, Runnable progressListener) {
    int[] runs = Arrays.stream(indexes).map(mixed.mixedRuns::getInt).toArray();
    for (int from = 0, to = 0, boundSegment = -1; from < indexes.length; from = to) {
      int segmentIndex = mixed.mixedSegments.getInt(indexes[from]);
      FunnelSegment segment = records.segments.get(segmentIndex);
      if (segmentIndex != boundSegment) {
        boundSegment = segmentIndex;
        grouping.bind(ordinals, segment.reader(), segment.filter());
      }
      while (to < Math.min(indexes.length, from + BATCH_RUNS)
          && mixed.mixedSegments.getInt(indexes[to]) == segmentIndex) {
        to++;
      }
      chunks.clear(query.stepCount());
      chunks.addRuns(segment, runs, indexes, from, to, query);
      for (int chunk = 0; chunk < chunks.count; chunk++) {
        if (chunks.rows[chunk] != 0) {
          openKey(mixed.mixedOrdinals.getInt(chunks.owners[chunk]));
          grouping.readGroups(
              chunks.runs[chunk], chunks.offsets[chunk], chunks.rows[chunk], groups, 0);
          ensureGroupCapacity();
          consumer.accept(chunk, mixed.mixedSteps.getInt(chunks.owners[chunk]));
        }
      }
      progressListener.run();
    }
  }

  private void addChunk(int chunk, int runSteps) {
    long maxState = runSteps | FunnelState.encodeRank(FunnelState.countLeadingSteps(runSteps) + 1);
    long rows = chunks.rows[chunk];
    long openIndexes = 0;
    for (int index = Long.bitCount(rows) - 1; index >= 0; index--) {
      openIndexes = openIndexes << 1 | -(maxState & ~stateByGroup[groups[index]]) >>> 63;
    }
    for (long openRows = Long.expand(openIndexes, rows);
        openRows != 0;
        openRows &= openRows - 1, openIndexes &= openIndexes - 1) {
      int bit = Long.numberOfTrailingZeros(openRows);
      addRow(
          groups[Long.numberOfTrailingZeros(openIndexes)],
          chunks.getTime(chunk, bit),
          chunks.getSteps(chunk, bit));
    }
  }

  private void addRow(int group, long time, int steps) {
    int entity = findEntity(group);
    int offset = group * query.stepCount();
    if (time < lastTimes[group]) {
      Arrays.fill(chainStarts, offset, offset + query.stepCount(), FunnelQuery.NULL_TIME);
    }
    lastTimes[group] = time;
    long known = stateByGroup[group] | steps | FunnelState.encodeRank(1);
    for (int bits = steps; bits != 0; bits &= bits - 1) {
      known |= query.extendChain(chainStarts, offset, Integer.numberOfTrailingZeros(bits), time);
    }
    stateByGroup[group] = known;
    state.states[entity] = known;
  }

  private int findEntity(int group) {
    if (stateByGroup[group] == 0) {
      int entity = mixed.findEntity(keyOrdinal, group);
      entityByGroup[group] = entity;
      stateByGroup[group] = state.states[entity];
      lastTimes[group] = Long.MAX_VALUE;
      entities.set(entity);
      keyGroups.add(group);
    }
    return entityByGroup[group];
  }

  private void openKey(int ordinal) {
    if (ordinal != keyOrdinal) {
      keyGroups.forEach(group -> stateByGroup[group] = 0);
      keyGroups.clear();
      keyOrdinal = ordinal;
    }
  }

  private void ensureGroupCapacity() {
    if (stateByGroup.length < grouping.getGroupLimit()) {
      stateByGroup = Accumulator.ensureCapacity(stateByGroup, grouping.getGroupLimit());
      entityByGroup = Arrays.copyOf(entityByGroup, stateByGroup.length);
      lastTimes = Arrays.copyOf(lastTimes, stateByGroup.length);
      chainStarts =
          Arrays.copyOf(chainStarts, Math.multiplyExact(stateByGroup.length, query.stepCount()));
    }
  }
}
