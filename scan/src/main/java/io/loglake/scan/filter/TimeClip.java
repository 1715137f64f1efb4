package io.loglake.scan.filter;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.core.table.TimeRange;

/**
 * The rows of each run that lie in a time range. Most runs are decided 64 at a time from their time
 * ranks; only those that cross a bound read the time column.
 */
final class TimeClip {
  /** Late rows come first in a run, so most bounds fall among its first few rows. */
  private static final int HEAD_ROWS = 4;

  private static final int BATCH_RUNS = 256;

  final long[] clippedRuns;
  private final int[] firstClipByWord;
  private final int[] starts;
  private final int[] ends;

  /** Clears the runs without a row in {@code range} from {@code anyRuns}. */
  TimeClip(SegmentReader reader, TimeRange range, long[] anyRuns) {
    Runs runs = reader.getRuns();
    clippedRuns = new long[anyRuns.length];
    firstClipByWord = new int[anyRuns.length];
    int minRank =
        runs.getTimes().minMillis() >= range.minMillis() ? -1 : runs.findRank(range.minMillis());
    int maxRank =
        runs.getTimes().maxMillis() <= range.maxMillis()
            ? Runs.RANK_LIMIT
            : runs.findRank(range.maxMillis());
    int count = 0;
    for (int word = 0; word < anyRuns.length; word++) {
      if (anyRuns[word] != 0) {
        anyRuns[word] &=
            runs.matchMinRanksBelow(word, maxRank + 1) & ~runs.matchMaxRanksBelow(word, minRank);
        clippedRuns[word] =
            anyRuns[word]
                & (runs.matchMinRanksBelow(word, minRank + 1)
                    | ~runs.matchMaxRanksBelow(word, maxRank));
      }
      firstClipByWord[word] = count;
      count += Long.bitCount(clippedRuns[word]);
    }
    starts = new int[count];
    ends = new int[count];
    int[] clipped = Bitmaps.listBits(clippedRuns, count);
    for (int from = 0; from < count; from += BATCH_RUNS) {
      int to = Math.min(count, from + BATCH_RUNS);
      if (minRank >= 0) {
        countEarlierRows(reader, clipped, from, to, range.minMillis(), starts);
      }
      if (maxRank < Runs.RANK_LIMIT) {
        countEarlierRows(reader, clipped, from, to, range.maxMillis() + 1, ends);
      }
      for (int index = from; index < to; index++) {
        ends[index] = maxRank < Runs.RANK_LIMIT ? ends[index] : runs.getLength(clipped[index]);
        anyRuns[clipped[index] >>> 6] &=
            ~((long) ((ends[index] - starts[index] - 1) >>> 31) << clipped[index]);
      }
    }
  }

  /** Returns the offset of the first row in range of a clipped run. */
  int getStart(int run) {
    return starts[findClip(run)];
  }

  int getEnd(int run) {
    return ends[findClip(run)];
  }

  private int findClip(int run) {
    return firstClipByWord[run >>> 6] + Long.bitCount(clippedRuns[run >>> 6] & ~(-1L << run));
  }

  /** Searches a batch of runs in lockstep, so that their cache misses overlap. */
  private static void countEarlierRows(
      SegmentReader reader, int[] clipped, int from, int to, long timeMillis, int[] counts) {
    Runs runs = reader.getRuns();
    TimeColumn times = reader.getTimes();
    int[] indexes = new int[to - from];
    int[] firstRows = new int[to - from];
    int[] lengths = new int[to - from];
    int[] targets = new int[to - from];
    for (int index = from; index < to; index++) {
      int run = clipped[index];
      long minTime = runs.getMinTime(run);
      firstRows[index - from] = runs.getStart(run);
      lengths[index - from] = runs.getLength(run);
      targets[index - from] =
          minTime == Long.MIN_VALUE
              ? (timeMillis == minTime ? 0 : 1)
              : (int)
                  (Math.max(minTime, Math.min(minTime + Integer.MAX_VALUE, timeMillis)) - minTime);
    }
    int pendingCount = 0;
    for (int index = 0; index < to - from; index++) {
      int count = 0;
      for (int offset = 0; offset < HEAD_ROWS; offset++) {
        count +=
            ((times.getOffset(firstRows[index] + offset) - targets[index])
                    & (offset - lengths[index]))
                >>> 31;
      }
      counts[from + index] = count;
      lengths[index] -= HEAD_ROWS;
      indexes[pendingCount] = index;
      pendingCount += ((HEAD_ROWS - 1 - count) & -lengths[index]) >>> 31;
    }
    while (pendingCount > 0) {
      int remainingCount = 0;
      for (int pending = 0; pending < pendingCount; pending++) {
        int index = indexes[pending];
        int half = lengths[index] >>> 1;
        int isEarlier =
            (times.getOffset(firstRows[index] + counts[from + index] + half) - targets[index])
                >> 31;
        counts[from + index] += isEarlier & (half + 1);
        lengths[index] = half - (isEarlier & ~lengths[index] & 1);
        indexes[remainingCount] = index;
        remainingCount += -lengths[index] >>> 31;
      }
      pendingCount = remainingCount;
    }
  }
}
