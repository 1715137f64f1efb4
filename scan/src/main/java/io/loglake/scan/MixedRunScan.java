package io.loglake.scan;

import io.loglake.cache.KeyOrdinals;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the runs of one shard whose rows belong to different groups. The first pass follows each
 * group's chains while the times of a key ascend, and skips the rows of a group that already has
 * everything the run can give. A second pass collects the rows of the entities that stay undecided.
 */
final class MixedRunScan {
  private static final int BATCH_RUNS = 256;
  private static final int BATCH_ROWS = 4096;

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
  private long keyRowCount;
  private @Nullable FunnelSegment segment;

  /** The result of {@link Grouping#listGroups} for {@link #segment}, once a hot key needs it. */
  private int @Nullable [] segmentGroups;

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
    readRuns(index -> !isSaturated(index), this::addChunk, progressListener);
  }

  /** Adds the rows of {@code someEntities} to {@code events}. */
  void collectRows(BitSet someEntities, FunnelEventSort events, Runnable progressListener) {
    BitSet keys = new BitSet();
    someEntities.stream().forEach(entity -> keys.set((int) state.keys[entity]));
    readRuns(
        index -> keys.get(mixed.mixedOrdinals.getInt(index)),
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

  /** Reads the mixed runs whose indexes {@code isNeeded} accepts when their batch starts. */
  private void readRuns(IntPredicate isNeeded, ChunkConsumer consumer, Runnable progressListener) {
    int[] indexes = new int[BATCH_RUNS];
    int[] runs = new int[BATCH_RUNS];
    segment = null;
    for (int index = 0; index < mixed.mixedRuns.size(); ) {
      int segmentIndex = mixed.mixedSegments.getInt(index);
      FunnelSegment current = records.segments.get(segmentIndex);
      if (!current.equals(segment)) {
        segment = current;
        segmentGroups = null;
        grouping.bind(ordinals, current.reader(), current.filter());
      }
      int size = 0;
      for (int rowCount = 0;
          size < BATCH_RUNS
              && rowCount < BATCH_ROWS
              && index < mixed.mixedRuns.size()
              && mixed.mixedSegments.getInt(index) == segmentIndex;
          index++) {
        if (isNeeded.test(index)) {
          indexes[size] = index;
          runs[size] = mixed.mixedRuns.getInt(index);
          rowCount += current.getRuns().getLength(runs[size++]);
        }
      }
      chunks.clear(query.stepCount());
      chunks.addRuns(current, runs, indexes, 0, size, query);
      readChunks(consumer);
      progressListener.run();
    }
  }

  private void readChunks(ChunkConsumer consumer) {
    for (int chunk = 0; chunk < chunks.count; chunk++) {
      if (chunks.rows[chunk] != 0) {
        openKey(mixed.mixedOrdinals.getInt(chunks.owners[chunk]));
        grouping.readGroups(
            chunks.runs[chunk], chunks.offsets[chunk], chunks.rows[chunk], groups, 0);
        ensureGroupCapacity();
        consumer.accept(chunk, mixed.mixedSteps.getInt(chunks.owners[chunk]));
      }
    }
  }

  /** Returns whether each group of the segment has everything that a mixed run can give. */
  private boolean isSaturated(int index) {
    if (mixed.mixedOrdinals.getInt(index) != keyOrdinal || keyRowCount < BATCH_ROWS) {
      return false;
    }
    if (segmentGroups == null) {
      segmentGroups = grouping.listGroups(Objects.requireNonNull(segment).reader());
      ensureGroupCapacity();
    }
    long maxState = computeMaxState(mixed.mixedSteps.getInt(index));
    for (int group : segmentGroups) {
      if ((maxState & ~stateByGroup[group]) != 0) {
        return false;
      }
    }
    return segmentGroups.length > 0;
  }

  private static long computeMaxState(int runSteps) {
    return runSteps | FunnelState.encodeRank(FunnelState.countLeadingSteps(runSteps) + 1);
  }

  private void addChunk(int chunk, int runSteps) {
    long maxState = computeMaxState(runSteps);
    long rows = chunks.rows[chunk];
    keyRowCount += Long.SIZE;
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
      keyRowCount = 0;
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
