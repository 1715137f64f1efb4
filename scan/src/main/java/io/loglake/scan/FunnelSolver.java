package io.loglake.scan;

import io.loglake.cache.block.Prefetcher;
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

  private static final int SAMPLE_GROWTH = 8;
  private static final int BATCH_ENTITIES = 32;

  private final FunnelState state;
  private final FunnelLinks links;
  private final SegmentSteps[] segments;
  private final long windowMillis;
  private final MemoryAccount memory;
  private final Prefetcher prefetcher = new Prefetcher();

  /** The current entity, its links, and a time after which no new chain of it ends. */
  private int entity;

  private int firstLink;
  private int linkCount;
  private long latestChainTime;

  private interface StepTimes {
    /** Returns the last time of {@code step} up to {@code maxTime}, or {@code NO_TIME}. */
    long findLatestTime(int step, long maxTime);
  }

  FunnelSolver(
      FunnelState state, List<SegmentSteps> segments, long windowMillis, MemoryAccount memory) {
    this.state = state;
    this.segments = segments.toArray(SegmentSteps[]::new);
    this.windowMillis = windowMillis;
    this.memory = memory;
    links = state.links;
  }

  /** {@code recordEnds} holds the end of each segment's records. */
  void resolveLevels(IntArrayList recordEnds) {
    int unresolvedCount = links.collectLinks(state, segments, recordEnds, prefetcher);
    int[] batch = new int[BATCH_ENTITIES];
    for (int index = 0, size = 0; index < unresolvedCount; index++) {
      openEntity(index);
      if (needsSortedTimes()) {
        searchSortedTimes();
      } else if (linkCount > 1 || links.hasTies(firstLink)) {
        long candidates = findCandidates();
        batch[size] = index;
        size += candidates == 0 ? 0 : 1;
        prefetchLinks(candidates);
      }
      if (size == BATCH_ENTITIES || index == unresolvedCount - 1) {
        prefetcher.loadLines();
        while (size > 0) {
          openEntity(batch[--size]);
          searchRuns();
        }
      }
    }
  }

  private void openEntity(int index) {
    entity = links.getEntity(index);
    firstLink = links.getFirstLink(index);
    linkCount = links.getFirstLink(index + 1) - firstLink;
  }

  private boolean needsSortedTimes() {
    return linkCount > MAX_SEARCHED_RUNS || (state.eventCount > 0 && state.lastEvents[entity] != 0);
  }

  private int getLevel() {
    return FunnelState.getLevel(state.states[entity]);
  }

  private void raiseLevel() {
    state.states[entity] |= FunnelState.encodeLevel(getLevel() + 1);
  }

  private void prefetchLinks(long candidates) {
    int neededSteps = (2 << getLevel()) - 1;
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int link = firstLink + Long.numberOfTrailingZeros(bits);
      segments[links.getSegment(link)].prefetchRows(
          links.getRun(link),
          links.getFirstRow(link),
          links.getLength(link),
          links.getSteps(link) & neededSteps,
          true,
          prefetcher);
    }
  }

  private void searchRuns() {
    while (true) {
      long candidates = findCandidates();
      if (candidates == 0
          || !hasChain(
              (step, time) -> findLatestTime(candidates, step, time),
              getLevel() + 1,
              latestChainTime)) {
        return;
      }
      raiseLevel();
    }
  }

  /**
   * Returns the links that a chain to the next level may use: those within the window before a run
   * with the next step, if that run has such a neighbor or ties. First raises the level as far as
   * the runs' levels and time ranges prove.
   */
  private long findCandidates() {
    int level = getLevel();
    long candidates = 0;
    latestChainTime = Long.MIN_VALUE;
    for (int last = firstLink; last < firstLink + linkCount; last++) {
      if ((links.getSteps(last) >>> level & 1) == 0) {
        continue;
      }
      long minTime = links.getMinTime(last);
      long maxTime = links.getMaxTime(last);
      long neighbors = 0;
      int steps = 0;
      long hasPredecessor = 0;
      for (int index = 0; index < linkCount; index++) {
        long otherMinTime = links.getMinTime(firstLink + index);
        long otherMaxTime = links.getMaxTime(firstLink + index);
        int otherSteps = links.getSteps(firstLink + index);
        long isNeighbor =
            (~((maxTime - otherMinTime) | (otherMaxTime - minTime + windowMillis))
                    & -(otherSteps & ((2L << level) - 1)))
                >> 63;
        neighbors |= isNeighbor & 1L << index;
        steps |= (int) isNeighbor & otherSteps;
        hasPredecessor |=
            ~((minTime - otherMaxTime)
                | (windowMillis - maxTime + otherMinTime)
                | (links.getLevel(firstLink + index) - level));
      }
      if (hasPredecessor < 0 && links.hasExactSteps(last)) {
        raiseLevel();
        return findCandidates();
      }
      if (FunnelState.countLeadingSteps(steps) > level
          && (Long.bitCount(neighbors) > 1 || links.hasTies(last))) {
        candidates |= neighbors;
        latestChainTime = Math.max(latestChainTime, maxTime);
      }
    }
    return candidates;
  }

  private long findLatestTime(long candidates, int step, long maxTime) {
    long latest = SegmentSteps.NO_TIME;
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int link = firstLink + Long.numberOfTrailingZeros(bits);
      if ((links.getSteps(link) >>> step & 1) != 0
          && links.getMinTime(link) <= maxTime
          && links.getMaxTime(link) > latest) {
        latest = Math.max(latest, openLink(link).findLatestTime(step, maxTime));
      }
    }
    return latest;
  }

  /**
   * Follows the latest chain backwards from {@code maxTime}, rarest step first in a typical funnel.
   * No chain has a later row for any step, so when this one gets too long, the next attempt ends
   * one window after that row.
   */
  private boolean hasChain(StepTimes times, int level, long maxTime) {
    while (true) {
      long lastTime = times.findLatestTime(level - 1, maxTime);
      long time = lastTime;
      for (int step = level - 2;
          step >= 0 && time != SegmentSteps.NO_TIME && lastTime - time <= windowMillis;
          step--) {
        time = times.findLatestTime(step, time);
      }
      if (time == SegmentSteps.NO_TIME || lastTime - time <= windowMillis) {
        return time != SegmentSteps.NO_TIME;
      }
      maxTime = time + windowMillis;
    }
  }

  /** Any chain proves a level, so it tries ever more of the links until the bound is reached. */
  private void searchSortedTimes() {
    int upperBound = FunnelState.countLeadingSteps((int) state.states[entity]);
    for (long count = 2 * MAX_SEARCHED_RUNS; getLevel() < upperBound; count *= SAMPLE_GROWTH) {
      searchSortedTimes(upperBound, firstLink + (int) Math.min(count, linkCount));
      if (count >= linkCount) {
        return;
      }
    }
  }

  private void searchSortedTimes(int upperBound, int endLink) {
    LongArrayList[] timesByStep = new LongArrayList[upperBound];
    long sizeBytes = state.getSizeBytes();
    for (int step = 0; step < upperBound; step++) {
      LongArrayList times = new LongArrayList();
      for (int event = state.lastEvents[entity]; event != 0; event = state.previousEvents[event]) {
        if ((state.eventSteps[event] >>> step & 1) != 0) {
          times.add(state.eventTimes[event]);
        }
      }
      for (int link = firstLink; link < endLink; link++) {
        if ((links.getSteps(link) >>> step & 1) != 0) {
          collectTimes(openLink(link), step, times);
          memory.updateUsage(sizeBytes + 12L * times.size());
        }
      }
      Arrays.sort(times.elements(), 0, times.size());
      sizeBytes += 12L * times.size();
      timesByStep[step] = times;
    }
    StepTimes sortedTimes =
        (step, maxTime) -> {
          LongArrayList times = timesByStep[step];
          int index = Arrays.binarySearch(times.elements(), 0, times.size(), maxTime);
          return index >= 0
              ? maxTime
              : ~index > 0 ? times.getLong(~index - 1) : SegmentSteps.NO_TIME;
        };
    while (getLevel() < upperBound && hasChain(sortedTimes, getLevel() + 1, Long.MAX_VALUE)) {
      raiseLevel();
    }
  }

  private static void collectTimes(SegmentSteps segment, int step, LongArrayList times) {
    for (int offset = segment.getStart(); offset < segment.getEnd(); offset += Long.SIZE) {
      for (long rows = segment.readRows(step, offset); rows != 0; rows &= rows - 1) {
        times.add(segment.getTime(offset + Long.numberOfTrailingZeros(rows)));
      }
    }
  }

  private SegmentSteps openLink(int link) {
    SegmentSteps segment = segments[links.getSegment(link)];
    segment.openRun(links.getRun(link));
    return segment;
  }
}
