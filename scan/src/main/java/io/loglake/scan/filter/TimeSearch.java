package io.loglake.scan.filter;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;

/** Searches a batch of runs for a time in lockstep, so that their cache misses overlap. */
public final class TimeSearch {
  private static final int HEAD_ROWS = 4;
  private static final int ROUNDS_PER_COMPACTION = 2;

  private final boolean expectsLateRows;
  private final Prefetcher prefetcher = new Prefetcher();
  private final int[] counts;

  /** Per unfinished search: its index in the batch, its time offset, and the rows that are left. */
  private final int[] items;

  private final int[] targets;
  private final int[] firstRows;
  private final int[] lengths;

  /**
   * Late rows come first in a run. If {@code expectsLateRows}, most times fall among the first few
   * rows, so those are tried first.
   */
  public TimeSearch(int capacity, boolean expectsLateRows) {
    this.expectsLateRows = expectsLateRows;
    counts = new int[capacity];
    items = new int[capacity];
    targets = new int[capacity];
    firstRows = new int[capacity];
    lengths = new int[capacity];
  }

  /**
   * Returns how many rows precede {@code timeMillis} in each of {@code someRuns[0..runCount)}. The
   * next call overwrites the result.
   */
  public int[] countEarlierRows(
      SegmentReader reader, int[] someRuns, int runCount, long timeMillis) {
    Runs runs = reader.getRuns();
    runs.prefetchRuns(someRuns, 0, runCount, prefetcher);
    int count = 0;
    for (int item = 0; item < runCount; item++) {
      int run = someRuns[item];
      long minTime = runs.getMinTime(run);
      int length = runs.getLength(run);
      boolean isEarlier = minTime + runs.getSpan(run) < timeMillis;
      counts[item] = isEarlier ? length : 0;
      items[count] = item;
      targets[count] = (int) (timeMillis - minTime);
      firstRows[count] = runs.getStart(run);
      lengths[count] = length;
      count += minTime < timeMillis & !isEarlier ? 1 : 0;
    }
    if (count > 0) {
      TimeColumn times = reader.getTimes();
      if (expectsLateRows) {
        narrowToHeads(times, count);
      }
      while (count > 0) {
        for (int round = 0; round < ROUNDS_PER_COMPACTION; round++) {
          halveRanges(times, count);
        }
        count = removeFinished(runs, someRuns, count);
      }
    }
    return counts;
  }

  private void narrowToHeads(TimeColumn times, int count) {
    for (int index = 0; index < count; index++) {
      int headRows = Math.min(HEAD_ROWS, lengths[index]);
      int isLater = (times.getOffset(firstRows[index] + headRows - 1) - targets[index]) >> 31;
      lengths[index] = headRows + ((lengths[index] - headRows) & isLater);
    }
  }

  private int removeFinished(Runs runs, int[] someRuns, int count) {
    int remainingCount = 0;
    for (int index = 0; index < count; index++) {
      int length = lengths[index];
      counts[items[index]] = firstRows[index] - runs.getStart(someRuns[items[index]]);
      items[remainingCount] = items[index];
      targets[remainingCount] = targets[index];
      firstRows[remainingCount] = firstRows[index];
      lengths[remainingCount] = length;
      remainingCount += (1 - length) >>> 31;
    }
    return remainingCount;
  }

  /** Each range has the first row at or after its target. A range of one row stays as it is. */
  private void halveRanges(TimeColumn times, int count) {
    for (int index = 0; index < count; index++) {
      int length = lengths[index];
      int row = firstRows[index];
      firstRows[index] =
          row
              + ((times.getOffset(row + ((length - 1) >>> 1)) - targets[index]) >> 31
                  & length >>> 1);
      lengths[index] = length - (length >>> 1);
    }
  }
}
