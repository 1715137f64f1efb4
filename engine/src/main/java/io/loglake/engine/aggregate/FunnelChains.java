package io.loglake.engine.aggregate;

import java.util.Arrays;
import java.util.List;

/**
 * Finds the longest chain of a funnel in any mode, with its times. Of the longest chains it takes
 * the one that ends first, and of those the one whose other steps are latest.
 *
 * <p>The stepwise maximum of two chains is a chain in every mode, so one chain per length is enough
 * state. Rows of equal time, a tie, are applied together.
 */
final class FunnelChains {
  private final long window;
  private final int stepCount;
  private final boolean isOnce;
  private final boolean isIncreasing;
  private final boolean isOrdered;

  /** By last step, the times of the latest chain. Valid for the steps in {@link #openSteps}. */
  private final long[][] chains;

  /** A bit for each step at which a chain ends that later rows can extend. */
  private int openSteps;

  private final long[] longestChain;
  private int level;

  /** By step, the event of the current tie that is assigned to it. */
  private final int[] eventByStep;

  private int visitedSteps;

  FunnelChains(FunnelDefinition funnel) {
    window = funnel.window();
    stepCount = funnel.stepCount();
    isOnce = funnel.modes().contains(FunnelMode.STRICT_ONCE);
    isIncreasing = funnel.modes().contains(FunnelMode.STRICT_INCREASE);
    isOrdered = funnel.modes().contains(FunnelMode.STRICT_ORDER);
    chains = new long[stepCount][stepCount];
    longestChain = new long[stepCount];
    eventByStep = new int[stepCount];
  }

  /** Returns the length of the longest chain of the events {@code from..to}, which are sorted. */
  int findLongestChain(long[] times, int[] masks, int from, int to) {
    openSteps = 0;
    level = 0;
    return addEvents(times, masks, from, to);
  }

  static long estimateBytes(FunnelDefinition funnel) {
    return 128 + funnel.stepCount() * (32 + (long) Long.BYTES * funnel.stepCount());
  }

  /**
   * As {@link #findLongestChain}, but continues after the earlier events, whose times are lower.
   */
  int addEvents(long[] times, int[] masks, int from, int to) {
    for (int start = from, end = from; start < to && level < stepCount; start = end) {
      int tieSteps = 0;
      int repeatingSteps = -1;
      for (; end < to && times[end] == times[start]; end++) {
        tieSteps |= masks[end];
        // The bits from the row's first step up: the chains for which it is a repetition.
        repeatingSteps &= masks[end] | -masks[end];
      }
      int extendedSteps = extendChains(times[start], tieSteps, masks, start, end);
      openSteps = (isOrdered ? openSteps & repeatingSteps : openSteps) | extendedSteps;
    }
    return level;
  }

  /** Returns the times of the chain that was found last. */
  List<Long> listTimes() {
    Long[] times = new Long[level];
    Arrays.setAll(times, step -> longestChain[step]);
    return Arrays.asList(times);
  }

  /** Applies the tie {@code start..end}, and returns a bit for each chain that now ends in it. */
  private int extendChains(long time, int tieSteps, int[] masks, int start, int end) {
    int extendedSteps = 0;
    // In descending order, a chain is read before this tie replaces it, and later chains win.
    for (int firstSteps = (openSteps << 1 | 1) & tieSteps;
        firstSteps != 0;
        firstSteps ^= Integer.highestOneBit(firstSteps)) {
      int first = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(firstSteps);
      if (first > 0 && Long.compareUnsigned(time - chains[first - 1][0], window) > 0) {
        continue;
      }
      int stepLimit = isIncreasing ? first + 1 : stepCount;
      for (int step = first; step < stepLimit && (tieSteps >>> step & 1) != 0; step++) {
        visitedSteps = 0;
        if (isOnce && !assignEvent(step, first, step, masks, start, end)) {
          break;
        }
        for (int index = 0; index <= step; index++) {
          chains[step][index] = index < first ? chains[first - 1][index] : time;
        }
        extendedSteps |= 1 << step;
      }
    }
    int length = Integer.SIZE - Integer.numberOfLeadingZeros(extendedSteps);
    if (length > level) {
      level = length;
      System.arraycopy(chains[length - 1], 0, longestChain, 0, length);
    }
    return extendedSteps;
  }

  /**
   * Assigns an event of {@code start..end} to {@code step} by an augmenting path of a bipartite
   * matching, in which the steps {@code firstStep..endStep} have an event each.
   */
  private boolean assignEvent(
      int step, int firstStep, int endStep, int[] masks, int start, int end) {
    visitedSteps |= 1 << step;
    for (int event = start; event < end; event++) {
      if ((masks[event] >>> step & 1) == 0) {
        continue;
      }
      int owner = firstStep;
      while (owner < endStep && eventByStep[owner] != event) {
        owner++;
      }
      if (owner == endStep
          || ((visitedSteps >>> owner & 1) == 0
              && assignEvent(owner, firstStep, endStep, masks, start, end))) {
        eventByStep[step] = event;
        return true;
      }
    }
    return false;
  }
}
