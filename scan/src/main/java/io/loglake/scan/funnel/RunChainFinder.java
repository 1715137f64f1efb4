package io.loglake.scan.funnel;

import io.loglake.cache.column.TimeColumn;
import io.loglake.engine.aggregate.FunnelMode;
import java.util.Set;

/**
 * Enumerates the chains of one run whose rows are in row order, latest first. A position is 64
 * times a chunk's index plus a bit.
 */
final class RunChainFinder {
  private static final int NONE = -1;

  private final Chunks chunks;
  private final TimeColumn times;

  /** The least distance between the rows of consecutive steps. */
  private final int minDistance;

  private final boolean needsLaterTimes;

  private int level;
  private int firstChunk;
  private int start;
  private int end;

  /** With modes it may miss chains. It ignores {@link FunnelMode#STRICT_ORDER}. */
  RunChainFinder(Chunks chunks, TimeColumn times, Set<FunnelMode> modes) {
    this.chunks = chunks;
    this.times = times;
    minDistance = modes.isEmpty() ? 0 : 1;
    needsLaterTimes = modes.contains(FunnelMode.STRICT_INCREASE);
  }

  /** Starts on the chains of {@code length} steps in the run with the chunks {@code from..to}. */
  void startRun(int from, int to, int length) {
    level = length;
    firstChunk = from;
    end = Long.SIZE * to;
  }

  /** Moves to the next chain that contains no shorter one, and returns whether there is one. */
  boolean advanceChain() {
    end = findPreviousRow(level - 1, end - 1);
    start = end;
    for (int step = level - 2; step >= 0 && start != NONE; step--) {
      int next = start;
      start = findPreviousRow(step, next - minDistance);
      while (needsLaterTimes && start != NONE && getOffset(start) == getOffset(next)) {
        start = findPreviousRow(step, start - 1);
      }
    }
    if (start != NONE && !needsLaterTimes) {
      end = start;
      for (int step = 1; step < level; step++) {
        end = findNextRow(step, end + minDistance);
      }
    }
    return start != NONE;
  }

  int getSpanMillis() {
    return start == end ? 0 : getOffset(end) - getOffset(start);
  }

  private int getOffset(int position) {
    return times.getOffset(chunks.firstRows[position >>> 6] + (position & 63));
  }

  /** The run must have a row of {@code step} at or after {@code position}. */
  private int findNextRow(int step, int position) {
    long mask = -1L << position;
    for (int chunk = position >>> 6; ; chunk++, mask = -1) {
      long rows = chunks.stepRows[chunk * chunks.stepCount + step] & mask;
      if (rows != 0) {
        return chunk << 6 | Long.numberOfTrailingZeros(rows);
      }
    }
  }

  private int findPreviousRow(int step, int position) {
    // The bits up to and including position % 64.
    long mask = -1L >>> ~position;
    for (int chunk = position >> 6; chunk >= firstChunk; chunk--, mask = -1) {
      long rows = chunks.stepRows[chunk * chunks.stepCount + step] & mask;
      if (rows != 0) {
        return chunk << 6 | (StepMasks.getBitLength(rows) - 1);
      }
    }
    return NONE;
  }
}
