package io.loglake.scan;

import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.Runs;
import io.loglake.scan.filter.Bitmaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The runs of the entities that are still unresolved, as links that are contiguous per entity. A
 * link packs what the solver needs into half a cache line. Reused between shards.
 */
final class FunnelLinks {
  private static final int LINK_WORDS = 4;
  private static final int BATCH_RUNS = 256;
  private static final int HAS_EXACT_STEPS = 1 << 6;
  private static final long HAS_TIES = 1 << 14;

  private int[] entities = new int[1];
  private int[] firstLinks = new int[2];
  private int[] records = new int[1];
  private long[] words = new long[0];
  private final int[] batchRuns = new int[BATCH_RUNS];

  /** Returns the number of unresolved entities. */
  int collectLinks(
      FunnelState state, SegmentSteps[] segments, IntArrayList recordEnds, Prefetcher prefetcher) {
    if (entities.length <= state.entityCount) {
      entities = new int[2 * state.entityCount];
      firstLinks = new int[entities.length + 1];
    }
    if (records.length <= state.recordCount) {
      records = new int[2 * state.recordCount];
    }
    long[] isUnresolved = Bitmaps.createEmpty(state.states.length);
    int entityCount = 0;
    for (int index = 0; index < state.entityCount; index++) {
      int entity = state.entities[index];
      int bit = FunnelState.isUnresolved(state.states[entity]);
      isUnresolved[entity >>> 6] |= (long) bit << entity;
      entities[entityCount] = entity;
      entityCount += bit;
    }
    int linkCount = 0;
    for (int record = 0; record < state.recordCount && entityCount > 0; record++) {
      int entity = state.recordEntities[record];
      records[linkCount] = record;
      linkCount += (int) (isUnresolved[entity >>> 6] >>> entity) & 1;
    }
    int[] nextLinks = state.nextLinks;
    for (int index = 0; index < entityCount; index++) {
      nextLinks[entities[index]] = 0;
    }
    for (int link = 0; link < linkCount; link++) {
      nextLinks[state.recordEntities[records[link]]]++;
    }
    for (int index = 0; index < entityCount; index++) {
      firstLinks[index + 1] = firstLinks[index] + nextLinks[entities[index]];
      nextLinks[entities[index]] = firstLinks[index];
    }
    if (words.length < LINK_WORDS * linkCount) {
      words = new long[Math.multiplyExact(2 * LINK_WORDS, linkCount)];
    }
    for (int segment = 0, from = 0; from < linkCount; ) {
      int count = 0;
      for (int end = recordEnds.getInt(segment);
          count < BATCH_RUNS && from + count < linkCount && records[from + count] < end;
          count++) {
        batchRuns[count] = state.recordRuns[records[from + count]];
      }
      segments[segment].runs.prefetchRuns(batchRuns, 0, count, prefetcher);
      writeLinks(state, segment, segments[segment].runs, from, count);
      from += count;
      segment += count < BATCH_RUNS ? 1 : 0;
    }
    return entityCount;
  }

  private void writeLinks(FunnelState state, int segment, Runs runs, int from, int count) {
    for (int index = 0; index < count; index++) {
      int record = records[from + index];
      int run = batchRuns[index];
      long runState = state.recordStates[record];
      int start = LINK_WORDS * state.nextLinks[state.recordEntities[record]]++;
      words[start] = runs.getMinTime(run);
      words[start + 1] = (long) runs.getSpan(run) << 32 | (int) runState;
      words[start + 2] = (long) run << 32 | runs.getStart(run);
      words[start + 3] =
          (long) segment << 32
              | runs.getLength(run) << 16
              | (runs.hasTies(run) ? HAS_TIES : 0)
              | (runState >>> 63 & ~runState >>> 62) * HAS_EXACT_STEPS
              | FunnelState.getLevel(runState);
    }
  }

  int getEntity(int index) {
    return entities[index];
  }

  int getFirstLink(int index) {
    return firstLinks[index];
  }

  long getMinTime(int link) {
    return words[LINK_WORDS * link];
  }

  long getMaxTime(int link) {
    return getMinTime(link) + (words[LINK_WORDS * link + 1] >>> 32);
  }

  int getSteps(int link) {
    return (int) words[LINK_WORDS * link + 1];
  }

  int getRun(int link) {
    return (int) (words[LINK_WORDS * link + 2] >>> 32);
  }

  int getFirstRow(int link) {
    return (int) words[LINK_WORDS * link + 2];
  }

  int getSegment(int link) {
    return (int) (words[LINK_WORDS * link + 3] >>> 32);
  }

  int getLength(int link) {
    return (int) words[LINK_WORDS * link + 3] >>> 16;
  }

  boolean hasTies(int link) {
    return (words[LINK_WORDS * link + 3] & HAS_TIES) != 0;
  }

  /** Returns a level that the run reaches on its own. */
  int getLevel(int link) {
    return (int) words[LINK_WORDS * link + 3] & (HAS_EXACT_STEPS - 1);
  }

  /** Returns whether the run has all of {@link #getSteps} among its selected rows. */
  boolean hasExactSteps(int link) {
    return (words[LINK_WORDS * link + 3] & HAS_EXACT_STEPS) != 0;
  }

  long getSizeBytes() {
    return 8L * (entities.length + words.length) + 4L * records.length;
  }
}
