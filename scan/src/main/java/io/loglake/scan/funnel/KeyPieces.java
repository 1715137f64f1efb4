package io.loglake.scan.funnel;

import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.engine.memory.MemoryAccount;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;

/** The events of one key in <em>pieces</em>, each of which has one run's rows in one interval. */
final class KeyPieces {
  /** More pieces may overlap so much that a sort is faster than merges. */
  private static final int MAX_MERGED_PIECE_COUNT = 16;

  /** The time above {@code codeBits} of the code plus 1. */
  long[] events = new long[0];

  /** The result of {@link #mergePieces}. */
  long[] mergedEvents = new long[0];

  int pieceCount;

  private final CodedRows rows;
  private final int codeBits;
  private final int intervalShift;
  private final MemoryAccount memory;
  private final char[] runCodes = new char[Runs.MAX_RUN_LENGTH + Long.SIZE];

  /** By piece in the order of addition; {@link #pieceStarts} has one more element. */
  private int[] pieceStarts = new int[1];

  private int[] pieceRuns = new int[0];

  /** The pieces in the order of their last times. */
  private int[] sortedPieces = new int[0];

  /** A late row moves the first time of its piece, but not the last. */
  private final IntComparator pieceOrder =
      (left, right) ->
          Long.compare(events[pieceStarts[left + 1] - 1], events[pieceStarts[right + 1] - 1]);

  KeyPieces(CodedRows rows, int codeBits, int intervalShift, MemoryAccount memory) {
    this.rows = rows;
    this.codeBits = codeBits;
    this.intervalShift = intervalShift;
    this.memory = memory;
  }

  /** Appends the rows of {@code run}, whose time must not be NULL. */
  void addRun(int run) {
    int first = pieceStarts[pieceCount];
    int length = rows.runs().getLength(run);
    events = memory.grow(events, (long) first + length);
    rows.copyCodes(run, 0, length, runCodes);
    TimeColumn times = rows.times();
    long runMillis = rows.runs().getMinTime(run);
    int firstRow = rows.runs().getStart(run);
    for (int offset = 0; offset < length; offset++) {
      events[first + offset] =
          (runMillis + times.getOffset(firstRow + offset)) << codeBits | (runCodes[offset] + 1);
    }
    for (int start = first, last = first + length - 1; start <= last; ) {
      long limit = (getInterval(events[start]) + 1) << intervalShift + codeBits;
      start = events[last] < limit ? last + 1 : start + 1;
      while (start <= last && events[start] < limit) {
        start++;
      }
      addPiece(run, start);
    }
  }

  private void addPiece(int run, int end) {
    if (pieceCount + 1 >= Math.min(pieceStarts.length, pieceRuns.length)) {
      pieceStarts = memory.grow(pieceStarts, pieceCount + 2L);
      pieceRuns = memory.grow(pieceRuns, pieceCount + 2L);
      sortedPieces = memory.grow(sortedPieces, pieceRuns.length);
    }
    pieceRuns[pieceCount] = run;
    sortedPieces[pieceCount] = pieceCount;
    pieceStarts[++pieceCount] = end;
  }

  /** Makes the indexes that the following methods take count the pieces by their last times. */
  void sortPieces() {
    IntArrays.quickSort(sortedPieces, 0, pieceCount, pieceOrder);
  }

  int getRun(int index) {
    return pieceRuns[sortedPieces[index]];
  }

  int getStart(int index) {
    return pieceStarts[sortedPieces[index]];
  }

  int getEnd(int index) {
    return pieceStarts[sortedPieces[index] + 1];
  }

  /** Returns the index after the pieces that have the interval of the one at {@code first}. */
  int findIntervalEnd(int first) {
    long interval = getInterval(events[getStart(first)]);
    int end = first + 1;
    while (end < pieceCount && getInterval(events[getStart(end)]) == interval) {
      end++;
    }
    return end;
  }

  /** Writes the events of the pieces {@code from..to} in time order, and returns their number. */
  int mergePieces(int from, int to) {
    mergedEvents = memory.grow(mergedEvents, pieceStarts[pieceCount]);
    boolean sortsAll = to - from > MAX_MERGED_PIECE_COUNT;
    int count = 0;
    for (int index = from; index < to; index++) {
      int start = getStart(index);
      int remaining = getEnd(index) - start;
      int earlier = count;
      count += remaining;
      // From the end, so that only the overlap with the earlier pieces moves.
      while (!sortsAll
          && earlier > 0
          && remaining > 0
          && mergedEvents[earlier - 1] > events[start]) {
        long left = mergedEvents[earlier - 1];
        long right = events[start + remaining - 1];
        int takesLeft = (int) ((right - left) >>> 63);
        mergedEvents[earlier + remaining - 1] = right + ((left - right) & -takesLeft);
        earlier -= takesLeft;
        remaining -= 1 - takesLeft;
      }
      System.arraycopy(events, start, mergedEvents, earlier, remaining);
    }
    if (sortsAll) {
      Arrays.sort(mergedEvents, 0, count);
    }
    return count;
  }

  private long getInterval(long event) {
    return event >> intervalShift + codeBits;
  }
}
