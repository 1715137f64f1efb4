package io.loglake.engine.aggregate;

import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.sort.RadixSorter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a funnel on the events {@code from..to} of one group, which it sorts in place. An event
 * is a time and a mask of the steps that its row satisfies. Not thread-safe.
 */
public final class FunnelMatcher {
  /** Past this many moves an event, a radix sort is faster than merging. */
  private static final int MAX_MOVES_PER_EVENT = 8;

  private final FunnelDefinition funnel;
  private final boolean hasModes;
  private final MemoryAccount memory;
  private final RadixSorter sorter;
  private @Nullable FunnelChains chains;

  /** By step, the last time at which it can extend a chain of the steps before it. */
  private final long[] deadlines;

  private long[] timeBuffer = new long[0];
  private int[] maskBuffer = new int[0];

  public FunnelMatcher(FunnelDefinition funnel, MemoryAccount memory) {
    this.funnel = funnel;
    this.memory = memory;
    hasModes = !funnel.modes().isEmpty();
    sorter = new RadixSorter(memory);
    deadlines = new long[funnel.stepCount() + 1];
  }

  /** Returns the result of {@code window_funnel}. */
  public int computeLevel(long[] times, int[] masks, int from, int to) {
    sortEvents(times, masks, from, to);
    return hasModes
        ? getChains().findLongestChain(times, masks, from, to)
        : computeDefaultLevel(times, masks, from, to);
  }

  /** Returns the result of {@code window_funnel_times}. */
  public @Nullable List<Long> computeStepTimes(long[] times, int[] masks, int from, int to) {
    sortEvents(times, masks, from, to);
    int level = getChains().findLongestChain(times, masks, from, to);
    return level == 0 ? null : getChains().listTimes();
  }

  /** Returns the partial state, or null if there is no event. */
  public byte @Nullable [] encodeState(
      long[] times, int[] masks, int from, int to, boolean needsStepTimes) {
    sortEvents(times, masks, from, to);
    if (!needsStepTimes
        && !hasModes
        && computeDefaultLevel(times, masks, from, to) == funnel.stepCount()) {
      // No other row can raise the level, and one event with all steps gives the same.
      return FunnelEvents.encode(new long[1], new int[] {-1 >>> -funnel.stepCount()}, 0, 1);
    }
    return from == to ? null : FunnelEvents.encode(times, masks, from, to);
  }

  private FunnelChains getChains() {
    if (chains == null) {
      chains = new FunnelChains(funnel);
    }
    return chains;
  }

  private int computeDefaultLevel(long[] times, int[] masks, int from, int to) {
    long[] deadlines = this.deadlines;
    Arrays.fill(deadlines, Long.MIN_VALUE);
    long window = funnel.window();
    int seenSteps = 0;
    for (int event = from; event < to; event++) {
      seenSteps |= masks[event];
    }
    // The steps before the first one that no event satisfies.
    int reachableSteps = seenSteps & ~(seenSteps + 1);
    int reachedSteps = 0;
    for (int event = from; event < to && reachedSteps != reachableSteps; ) {
      long time = times[event];
      int mask = masks[event++];
      // Rows of equal time may be chained in any order, so they act as one row.
      while (event < to && times[event] == time) {
        mask |= masks[event++];
      }
      deadlines[0] = Math.min(time, Long.MAX_VALUE - window) + window;
      for (; mask != 0; mask &= mask - 1) {
        int step = Integer.numberOfTrailingZeros(mask);
        long deadline = deadlines[step];
        deadlines[step + 1] = deadline;
        reachedSteps |= (time <= deadline ? 1 : 0) << step;
      }
    }
    return Integer.bitCount(reachedSteps);
  }

  /** Events arrive as a few ascending sequences, so each is merged into those before it. */
  public void sortEvents(long[] times, int[] masks, int from, int to) {
    long remainingMoves = (long) MAX_MOVES_PER_EVENT * (to - from);
    for (int middle = findAscendingEnd(times, from, to); middle < to; ) {
      if (remainingMoves < 0) {
        sorter.sort(times, masks, from, to);
        return;
      }
      int end = findAscendingEnd(times, middle, to);
      remainingMoves -= mergeEvents(times, masks, from, middle, end);
      middle = end;
    }
  }

  private static int findAscendingEnd(long[] times, int from, int to) {
    int end = from + 1;
    while (end < to && times[end - 1] <= times[end]) {
      end++;
    }
    return end;
  }

  /** Merges {@code from..middle} and {@code middle..to}, and returns the number of moved events. */
  private int mergeEvents(long[] times, int[] masks, int from, int middle, int to) {
    if (timeBuffer.length < to - middle) {
      timeBuffer = memory.grow(timeBuffer, to - middle);
      maskBuffer = memory.grow(maskBuffer, to - middle);
    }
    System.arraycopy(times, middle, timeBuffer, 0, to - middle);
    System.arraycopy(masks, middle, maskBuffer, 0, to - middle);
    int left = middle - 1;
    for (int right = to - middle - 1; right >= 0; right--) {
      long time = timeBuffer[right];
      for (; left >= from && times[left] > time; left--) {
        times[left + right + 1] = times[left];
        masks[left + right + 1] = masks[left];
      }
      times[left + right + 1] = time;
      masks[left + right + 1] = maskBuffer[right];
    }
    return to - left;
  }
}
