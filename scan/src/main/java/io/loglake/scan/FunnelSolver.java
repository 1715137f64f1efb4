package io.loglake.scan;

import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.Runs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finishes the entities whose best single run stays below the bound that their steps allow, by
 * searching for chains across runs and through ties.
 */
final class FunnelSolver {
  /** An entity with more runs is searched in sorted arrays rather than run by run. */
  private static final int MAX_SEARCHED_RUNS = 64;

  private static final int BATCH_ENTITIES = 32;

  private final FunnelState state;
  private final List<SegmentSteps> segments;
  private final long windowMillis;
  private final MemoryAccount memory;
  private final Prefetcher prefetcher = new Prefetcher();

  /** A link is a record of an unresolved entity. Each entity's links form a list that 0 ends. */
  private int linkCount;

  private int[] linkRecords = new int[0];
  private int[] previousLinks = new int[0];
  private int[] linkSegments = new int[0];
  private int[] linkSteps = new int[0];
  private long[] minTimes = new long[0];
  private long[] maxTimes = new long[0];
  private boolean[] hasTies = new boolean[0];

  /** The links of the current entity. */
  private final IntArrayList links = new IntArrayList();

  private long earliestChainTime;

  private interface StepTimes {
    /** Returns the first time of {@code step} at or after {@code minTime}, or {@code NO_TIME}. */
    long findEarliestTime(int step, long minTime);
  }

  FunnelSolver(
      FunnelState state, List<SegmentSteps> segments, long windowMillis, MemoryAccount memory) {
    this.state = state;
    this.segments = segments;
    this.windowMillis = windowMillis;
    this.memory = memory;
  }

  /** {@code recordEnds} holds the end of each segment's records. */
  void resolveLevels(IntArrayList recordEnds) {
    int[] unresolved = new int[state.entityCount + 1];
    int unresolvedCount = 0;
    for (int index = 0; index < state.entityCount; index++) {
      unresolved[unresolvedCount] = state.entities[index];
      unresolvedCount += FunnelState.isUnresolved(state.states[state.entities[index]]);
    }
    if (unresolvedCount == 0) {
      return;
    }
    linkRecords(recordEnds);
    IntArrayList batch = new IntArrayList();
    for (int index = 0; index < unresolvedCount; index++) {
      if (prefetchCandidates(unresolved[index])) {
        batch.add(unresolved[index]);
      }
      if (batch.size() == BATCH_ENTITIES || index == unresolvedCount - 1) {
        prefetcher.loadLines();
        for (int position = 0; position < batch.size(); position++) {
          resolveEntity(batch.getInt(position));
        }
        batch.clear();
      }
    }
    for (int index = 0; index < unresolvedCount; index++) {
      state.lastLinks[unresolved[index]] = 0;
    }
  }

  private void linkRecords(IntArrayList recordEnds) {
    linkRecords = new int[state.recordCount + 2];
    int count = 1;
    for (int record = 0; record < state.recordCount; record++) {
      linkRecords[count] = record;
      count +=
          FunnelState.isUnresolved(state.states[state.recordEntities[record]])
              & -state.recordSteps[record] >>> 31;
    }
    linkCount = count;
    previousLinks = new int[count];
    linkSegments = new int[count];
    linkSteps = new int[count];
    minTimes = new long[count];
    maxTimes = new long[count];
    hasTies = new boolean[count];
    for (int segment = 0, link = 1; segment < segments.size(); segment++) {
      Runs runs = segments.get(segment).runs;
      for (int end = recordEnds.getInt(segment);
          link < linkCount && linkRecords[link] < end;
          link++) {
        int record = linkRecords[link];
        int run = state.recordRuns[record];
        previousLinks[link] = state.lastLinks[state.recordEntities[record]];
        state.lastLinks[state.recordEntities[record]] = link;
        linkSegments[link] = segment;
        linkSteps[link] = state.recordSteps[record];
        minTimes[link] = runs.getMinTime(run);
        maxTimes[link] = runs.getMaxTime(run);
        hasTies[link] = (runs.getFlags(run) & Runs.HAS_TIES) != 0;
      }
    }
  }

  /** Returns whether the entity may reach a higher level. */
  private boolean prefetchCandidates(int entity) {
    int lastLink = state.lastLinks[entity];
    if (state.eventCount > 0 && state.lastEvents[entity] != 0) {
      return true;
    }
    if (previousLinks[lastLink] == 0 && !hasTies[lastLink]) {
      return false;
    }
    collectLinks(entity);
    if (links.size() > MAX_SEARCHED_RUNS) {
      return true;
    }
    int level = FunnelState.getLevel(state.states[entity]) + 1;
    long candidates = findCandidates(level);
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int link = links.getInt(Long.numberOfTrailingZeros(bits));
      segments
          .get(linkSegments[link])
          .prefetchRun(
              state.recordRuns[linkRecords[link]],
              linkSteps[link] & ((1 << level) - 1),
              true,
              prefetcher);
    }
    return candidates != 0;
  }

  private void collectLinks(int entity) {
    links.clear();
    for (int link = state.lastLinks[entity]; link != 0; link = previousLinks[link]) {
      links.add(link);
    }
  }

  private void resolveEntity(int entity) {
    int upperBound = FunnelState.countLeadingSteps((int) state.states[entity]);
    int level = FunnelState.getLevel(state.states[entity]);
    collectLinks(entity);
    if (state.lastEvents[entity] != 0 || links.size() > MAX_SEARCHED_RUNS) {
      level = searchSortedTimes(entity, level, upperBound);
    } else {
      while (level < upperBound) {
        long candidates = findCandidates(level + 1);
        if (candidates == 0
            || !hasChain(
                (step, time) -> findEarliestTime(candidates, step, time),
                level + 1,
                earliestChainTime)) {
          break;
        }
        level++;
      }
    }
    state.states[entity] |= FunnelState.encodeLevel(level);
  }

  /**
   * Returns the links that a chain of {@code level} steps may use: those within the window before a
   * run with the last step, if that run has such a neighbor or ties.
   */
  private long findCandidates(int level) {
    int[] elements = links.elements();
    long candidates = 0;
    earliestChainTime = Long.MAX_VALUE;
    for (int last = 0; last < links.size(); last++) {
      if ((linkSteps[elements[last]] >>> (level - 1) & 1) == 0) {
        continue;
      }
      long fromTime = minTimes[elements[last]] - windowMillis;
      long toTime = maxTimes[elements[last]];
      long neighbors = 0;
      int steps = 0;
      for (int other = 0; other < links.size(); other++) {
        long isNeighbor =
            ~((toTime - minTimes[elements[other]]) | (maxTimes[elements[other]] - fromTime)) >> 63;
        neighbors |= isNeighbor & 1L << other;
        steps |= (int) isNeighbor & linkSteps[elements[other]];
      }
      if (FunnelState.countLeadingSteps(steps) >= level
          && (Long.bitCount(neighbors) > 1 || hasTies[elements[last]])) {
        candidates |= neighbors;
        earliestChainTime = Math.min(earliestChainTime, fromTime);
      }
    }
    return candidates;
  }

  private long findEarliestTime(long candidates, int step, long minTime) {
    long earliest = SegmentSteps.NO_TIME;
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int link = links.getInt(Long.numberOfTrailingZeros(bits));
      if ((linkSteps[link] >>> step & 1) != 0
          && maxTimes[link] >= minTime
          && minTimes[link] < earliest) {
        earliest = Math.min(earliest, openLink(link).findEarliestTime(step, minTime));
      }
    }
    return earliest;
  }

  /**
   * Follows the earliest chain from {@code minTime}. Every chain ends no earlier than that one, so
   * if it is too long, the next attempt starts one window before its end.
   */
  private boolean hasChain(StepTimes times, int level, long minTime) {
    while (true) {
      long firstTime = times.findEarliestTime(0, minTime);
      long lastTime = firstTime;
      for (int step = 1; step < level && lastTime != SegmentSteps.NO_TIME; step++) {
        lastTime = times.findEarliestTime(step, lastTime);
      }
      if (lastTime == SegmentSteps.NO_TIME || lastTime - firstTime <= windowMillis) {
        return lastTime != SegmentSteps.NO_TIME;
      }
      minTime = lastTime - windowMillis;
    }
  }

  private int searchSortedTimes(int entity, int level, int upperBound) {
    LongArrayList[] timesByStep = new LongArrayList[upperBound];
    long sizeBytes = state.getSizeBytes();
    for (int step = 0; step < upperBound; step++) {
      LongArrayList times = new LongArrayList();
      for (int event = state.lastEvents[entity]; event != 0; event = state.previousEvents[event]) {
        if ((state.eventSteps[event] >>> step & 1) != 0) {
          times.add(state.eventTimes[event]);
        }
      }
      for (int index = 0; index < links.size(); index++) {
        if ((linkSteps[links.getInt(index)] >>> step & 1) != 0) {
          collectTimes(openLink(links.getInt(index)), step, times);
          memory.updateUsage(sizeBytes + 12L * times.size());
        }
      }
      Arrays.sort(times.elements(), 0, times.size());
      sizeBytes += 12L * times.size();
      timesByStep[step] = times;
    }
    StepTimes sortedTimes =
        (step, minTime) -> {
          LongArrayList times = timesByStep[step];
          int index = Arrays.binarySearch(times.elements(), 0, times.size(), minTime);
          return index >= 0
              ? minTime
              : ~index < times.size() ? times.getLong(~index) : SegmentSteps.NO_TIME;
        };
    while (level < upperBound && hasChain(sortedTimes, level + 1, Long.MIN_VALUE)) {
      level++;
    }
    return level;
  }

  private static void collectTimes(SegmentSteps segment, int step, LongArrayList times) {
    for (int offset = segment.getStart(); offset < segment.getEnd(); offset += Long.SIZE) {
      for (long rows = segment.readRows(step, offset); rows != 0; rows &= rows - 1) {
        times.add(segment.getTime(offset + Long.numberOfTrailingZeros(rows)));
      }
    }
  }

  private SegmentSteps openLink(int link) {
    SegmentSteps segment = segments.get(linkSegments[link]);
    segment.openRun(state.recordRuns[linkRecords[link]]);
    return segment;
  }
}
