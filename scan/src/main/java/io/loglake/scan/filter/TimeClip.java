package io.loglake.scan.filter;

import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.TimeRange;

/**
 * The rows of each run that lie in a time range. Most runs are decided 64 at a time from their time
 * ranks; only those that cross a bound read the time column.
 */
final class TimeClip {
  private static final int BATCH_RUNS = 256;

  final long[] clippedRuns;
  final boolean hasEnd;
  private final int[] firstClipByWord;
  private final int[] starts;
  private final int[] ends;

  /** Clears the runs without a row in {@code range} from {@code anyRuns}. */
  TimeClip(SegmentReader reader, TimeRange range, long[] anyRuns) {
    Runs runs = reader.getRuns();
    clippedRuns = findClippedRuns(runs, range, anyRuns);
    firstClipByWord = new int[anyRuns.length];
    boolean hasStart = runs.getTimes().minMillis() < range.minMillis();
    hasEnd = runs.getTimes().maxMillis() > range.maxMillis();
    int count = 0;
    for (int word = 0; word < anyRuns.length; word++) {
      firstClipByWord[word] = count;
      count += Long.bitCount(clippedRuns[word]);
    }
    starts = new int[count];
    ends = new int[count];
    int[] clipped = Bitmaps.listBits(clippedRuns, count);
    int[] batch = new int[Math.min(count, BATCH_RUNS)];
    TimeSearch search = new TimeSearch(batch.length, true);
    for (int from = 0; from < count; from += BATCH_RUNS) {
      int to = Math.min(count, from + BATCH_RUNS);
      System.arraycopy(clipped, from, batch, 0, to - from);
      if (hasStart) {
        int[] counts = search.countEarlierRows(reader, batch, to - from, range.minMillis());
        System.arraycopy(counts, 0, starts, from, to - from);
      }
      if (hasEnd) {
        int[] counts = search.countEarlierRows(reader, batch, to - from, range.maxMillis() + 1);
        System.arraycopy(counts, 0, ends, from, to - from);
      }
      for (int index = from; index < to; index++) {
        ends[index] = hasEnd ? ends[index] : runs.getLength(clipped[index]);
        // Clears the run's bit if its end is not after its start.
        anyRuns[clipped[index] >>> 6] &=
            ~((long) ((ends[index] - starts[index] - 1) >>> 31) << clipped[index]);
      }
    }
  }

  /**
   * Clears the runs whose time ranks are outside {@code range} from {@code anyRuns}, and returns
   * the others that may cross a bound.
   */
  static long[] findClippedRuns(Runs runs, TimeRange range, long[] anyRuns) {
    long[] clippedRuns = new long[anyRuns.length];
    boolean hasStart = runs.getTimes().minMillis() < range.minMillis();
    boolean hasEnd = runs.getTimes().maxMillis() > range.maxMillis();
    int startRank = hasStart ? runs.findRank(range.minMillis()) : 0;
    int endRank = hasEnd ? runs.findRank(range.maxMillis()) : 0;
    for (int word = 0; word < anyRuns.length; word++) {
      if (hasStart && anyRuns[word] != 0) {
        anyRuns[word] &= startRank == 0 ? -1 : ~runs.matchMaxRanksBelow(word, startRank);
        clippedRuns[word] = runs.matchMinRanksBelow(word, startRank + 1);
      }
      if (hasEnd && anyRuns[word] != 0) {
        anyRuns[word] &= runs.matchMinRanksBelow(word, endRank + 1);
        clippedRuns[word] |= ~runs.matchMaxRanksBelow(word, endRank);
      }
      clippedRuns[word] &= anyRuns[word];
    }
    return clippedRuns;
  }

  /** Returns the offset of the first row in range of a clipped run. */
  int getStart(int run) {
    return starts[findClip(run)];
  }

  int getEnd(int run) {
    return ends[findClip(run)];
  }

  private int findClip(int run) {
    return firstClipByWord[run >>> 6] + Bitmaps.countBitsBelow(clippedRuns[run >>> 6], run);
  }
}
