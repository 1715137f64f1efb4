package io.loglake.scan.filter;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.Prefetcher;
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
  final boolean hasEnd;
  private final int[] firstClipByWord;
  private final int[] starts;
  private final int[] ends;

  /** Clears the runs without a row in {@code range} from {@code anyRuns}. */
  TimeClip(SegmentReader reader, TimeRange range, long[] anyRuns) {
    Runs runs = reader.getRuns();
    clippedRuns = new long[anyRuns.length];
    firstClipByWord = new int[anyRuns.length];
    boolean hasStart = runs.getTimes().minMillis() < range.minMillis();
    hasEnd = runs.getTimes().maxMillis() > range.maxMillis();
    int startRank = hasStart ? runs.findRank(range.minMillis()) : 0;
    int endRank = hasEnd ? runs.findRank(range.maxMillis()) : 0;
    int count = 0;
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
      firstClipByWord[word] = count;
      count += Long.bitCount(clippedRuns[word]);
    }
    starts = new int[count];
    ends = new int[count];
    int[] clipped = Bitmaps.listBits(clippedRuns, count);
    Search search = new Search(reader);
    for (int from = 0; from < count; from += BATCH_RUNS) {
      int to = Math.min(count, from + BATCH_RUNS);
      runs.prefetchRuns(clipped, from, to, search.prefetcher);
      if (hasStart) {
        search.countEarlierRows(clipped, from, to, range.minMillis(), starts);
      }
      if (hasEnd) {
        search.countEarlierRows(clipped, from, to, range.maxMillis() + 1, ends);
      }
      for (int index = from; index < to; index++) {
        ends[index] = hasEnd ? ends[index] : runs.getLength(clipped[index]);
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
  private static final class Search {
    private final SegmentReader reader;
    private final Runs runs;
    private final Prefetcher prefetcher = new Prefetcher();

    /**
     * Per unfinished search: its clip, its time offset, the rows left, and the row to read next.
     */
    private final int[] clips = new int[BATCH_RUNS];

    private final int[] targets = new int[BATCH_RUNS];
    private final int[] firstRows = new int[BATCH_RUNS];
    private final int[] lengths = new int[BATCH_RUNS];
    private final int[] probes = new int[BATCH_RUNS];

    Search(SegmentReader reader) {
      this.reader = reader;
      runs = reader.getRuns();
    }

    void countEarlierRows(int[] clipped, int from, int to, long timeMillis, int[] counts) {
      int count = 0;
      for (int clip = from; clip < to; clip++) {
        int run = clipped[clip];
        long minTime = runs.getMinTime(run);
        boolean isEarlier = minTime + runs.getSpan(run) < timeMillis;
        counts[clip] = isEarlier ? runs.getLength(run) : 0;
        clips[count] = clip;
        targets[count] = (int) (timeMillis - minTime);
        firstRows[count] = runs.getStart(run);
        lengths[count] = runs.getLength(run);
        count += minTime < timeMillis & !isEarlier ? 1 : 0;
      }
      if (count > 0) {
        TimeColumn times = reader.getTimes();
        for (count = searchHeads(times, count, counts); count > 0; ) {
          count = halveRanges(times, count, counts);
        }
      }
    }

    private int searchHeads(TimeColumn times, int count, int[] counts) {
      times.loadRows(firstRows, count, 0, prefetcher);
      times.loadRows(firstRows, count, HEAD_ROWS - 1, prefetcher);
      int remainingCount = 0;
      for (int index = 0; index < count; index++) {
        int earlierCount = 1;
        for (int offset = 1; offset < HEAD_ROWS; offset++) {
          earlierCount +=
              ((times.getOffset(firstRows[index] + offset) - targets[index])
                      & (offset - lengths[index]))
                  >>> 31;
        }
        counts[clips[index]] = earlierCount;
        moveSearch(index, remainingCount, firstRows[index] + HEAD_ROWS, lengths[index] - HEAD_ROWS);
        remainingCount += earlierCount / HEAD_ROWS;
      }
      return remainingCount;
    }

    private int halveRanges(TimeColumn times, int count, int[] counts) {
      times.loadRows(probes, count, 0, prefetcher);
      int remainingCount = 0;
      for (int index = 0; index < count; index++) {
        int half = lengths[index] >>> 1;
        int isEarlier = (times.getOffset(probes[index]) - targets[index]) >> 31;
        int length = half - (isEarlier & ~lengths[index] & 1);
        counts[clips[index]] += isEarlier & (half + 1);
        moveSearch(index, remainingCount, firstRows[index] + (isEarlier & (half + 1)), length);
        remainingCount += -length >>> 31;
      }
      return remainingCount;
    }

    private void moveSearch(int index, int newIndex, int firstRow, int length) {
      clips[newIndex] = clips[index];
      targets[newIndex] = targets[index];
      firstRows[newIndex] = firstRow;
      lengths[newIndex] = length;
      probes[newIndex] = firstRow + (length >> 1);
    }
  }
}
