package io.loglake.scan.covering;

import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.table.TimeRange;
import io.loglake.scan.filter.TimeSearch;
import java.util.Arrays;

/**
 * Entries of a {@link CoveringIndex}, each clipped to a time range. The marks of an entry decide it
 * unless a bound falls after its third row; only then is the time column read.
 */
final class EntryBatch {
  static final int CAPACITY = 1024;
  private static final int[] NO_BOUNDS = new int[0];

  /** Per entry: the offset of its first row in the time range, and how many rows are in it. */
  final int[] starts = new int[CAPACITY];

  final int[] lengths = new int[CAPACITY];

  /** Per entry, its {@link Subentries subentry}. */
  final long[] subentries = new long[CAPACITY];

  final int[] entries = new int[CAPACITY];
  final int[] runs = new int[CAPACITY];

  /** In a {@link RangeScan}, entries of the range index, and those of them that are not runs. */
  final int[] rangeEntries = new int[CAPACITY];

  final int[] otherRangeEntries = new int[CAPACITY];

  int count;

  /** Room for a list of positions in the batch. */
  final int[] positions = new int[CAPACITY];

  final Prefetcher prefetcher = new Prefetcher();

  /** For {@link TimeOrder#countEarlierRows}, at the start and at the end of the time range. */
  final char[][] countBuffers = {new char[0], new char[0]};

  private final int[] listPositions = new int[CAPACITY];
  private final TimeSearch search = new TimeSearch(CAPACITY, false);
  private TimeRange range = TimeRange.ALL;
  private int lowMark;
  private int highMark;

  /** Per series: one more than its first row in the time range, and than the row after the last. */
  private int[] seriesBounds = NO_BOUNDS;

  void bind(EntryLists index, TimeRange times) {
    range = times;
    lowMark = TimeMarks.findLowMark(index, times);
    highMark = TimeMarks.findHighMark(index, times);
    seriesBounds = NO_BOUNDS;
  }

  int getLowMark() {
    return lowMark;
  }

  int getHighMark() {
    return highMark;
  }

  void clipEntries(CoveringIndex index, int from, int to) {
    for (int position = 0; position < to - from; position++) {
      entries[position] = from + position;
    }
    clipEntries(index, to - from);
  }

  /** Clips the first {@code entryCount} of {@link #entries}. */
  void clipEntries(CoveringIndex index, int entryCount) {
    count = entryCount;
    Arrays.fill(starts, 0, entryCount, 0);
    if (lowMark == TimeMarks.MIN_MARK && highMark == TimeMarks.MAX_MARK) {
      for (int position = 0; position < entryCount; position++) {
        lengths[position] = index.getLength(entries[position]);
      }
      return;
    }
    int undecidedCount = clipByMarks(index, listCutEntries(index));
    if (undecidedCount > 0) {
      searchTimes(index, undecidedCount);
    }
  }

  /** Gives the entries that may overlap the range all rows, and lists those that it may cut. */
  private int listCutEntries(CoveringIndex index) {
    int low = lowMark;
    int high = highMark;
    int cutCount = 0;
    for (int position = 0; position < count; position++) {
      long marks = index.getMarks(entries[position]);
      int first = (char) marks;
      int last = (int) (marks >>> 48);
      // -1 if last >= low and first <= high; otherwise 0.
      int isOverlapping = ~(last - low | high - first) >> 31;
      lengths[position] = index.getLength(entries[position]) & isOverlapping;
      positions[cutCount] = position;
      cutCount += ((first - low - 1 | high - 1 - last) & isOverlapping) >>> 31;
    }
    return cutCount;
  }

  /** Clips the first {@code cutCount} {@link #positions}, and keeps the undecided ones there. */
  private int clipByMarks(CoveringIndex index, int cutCount) {
    int low = lowMark;
    int high = highMark;
    int undecidedCount = 0;
    for (int item = 0; item < cutCount; item++) {
      int position = positions[item];
      long marks = index.getMarks(entries[position]);
      int earlyCount = TimeMarks.countBelow(marks, low);
      starts[position] = earlyCount;
      lengths[position] -= earlyCount;
      positions[undecidedCount] = position;
      // An entry is undecided if a mark equals low, its first three marks are below low, or its
      // last mark is at least high.
      undecidedCount +=
          (earlyCount - TimeMarks.countBelow(marks, low + 1)
                  | 2 - earlyCount
                  | high - 1 - (int) (marks >>> 48))
              >>> 31;
    }
    return undecidedCount;
  }

  /** Clips the first {@code runCount} of {@link #runs}, each of which is an entry. */
  void clipWholeRuns(SegmentReader reader, int runCount) {
    count = runCount;
    for (int position = 0; position < runCount; position++) {
      positions[position] = position;
    }
    clipRuns(reader, runCount);
  }

  private void searchTimes(CoveringIndex index, int undecidedCount) {
    int runCount = 0;
    int listCount = 0;
    for (int item = 0; item < undecidedCount; item++) {
      int position = positions[item];
      int source = index.getSource(entries[position]);
      positions[runCount] = position;
      runs[runCount] = source;
      listPositions[listCount] = position;
      // A source is a run, or negative for a list of rows.
      runCount += ~source >>> 31;
      listCount += source >>> 31;
    }
    if (runCount > 0) {
      clipRuns(index.reader, runCount);
    }
    for (int item = 0; item < listCount; item++) {
      index.prefetchRows(entries[listPositions[item]], prefetcher);
    }
    prefetcher.loadLines();
    for (int item = 0; item < listCount; item++) {
      int position = listPositions[item];
      clipListedRows(index, position, ~index.getSource(entries[position]));
    }
  }

  private void clipRuns(SegmentReader reader, int runCount) {
    Runs segmentRuns = reader.getRuns();
    int[] counts = search.countEarlierRows(reader, runs, runCount, range.minMillis());
    for (int item = 0; item < runCount; item++) {
      starts[positions[item]] = counts[item];
      lengths[positions[item]] = segmentRuns.getLength(runs[item]) - counts[item];
    }
    if (highMark != TimeMarks.MAX_MARK) {
      counts = search.countEarlierRows(reader, runs, runCount, range.maxMillis() + 1);
      for (int item = 0; item < runCount; item++) {
        lengths[positions[item]] = counts[item] - starts[positions[item]];
      }
    }
  }

  private void clipListedRows(CoveringIndex index, int position, int firstListed) {
    int series = index.findSeries(index.getListedRow(firstListed));
    if (seriesBounds.length == 0) {
      seriesBounds = new int[2 * index.seriesCount];
    }
    if (seriesBounds[2 * series] == 0) {
      seriesBounds[2 * series] = 1 + findRow(index, series, range.minMillis());
      seriesBounds[2 * series + 1] =
          highMark == TimeMarks.MAX_MARK ? 0 : 1 + findRow(index, series, range.maxMillis() + 1);
    }
    int length = index.getLength(entries[position]);
    starts[position] = index.countRowsBefore(firstListed, length, seriesBounds[2 * series] - 1);
    lengths[position] =
        (highMark == TimeMarks.MAX_MARK
                ? length
                : index.countRowsBefore(firstListed, length, seriesBounds[2 * series + 1] - 1))
            - starts[position];
  }

  /** Returns the first row of {@code series} at or after {@code timeMillis}, or its end. */
  private static int findRow(CoveringIndex index, int series, long timeMillis) {
    Runs runs = index.reader.getRuns();
    int low = index.getFirstRun(series);
    for (int high = index.getEndRun(series) - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (runs.getMaxTime(middle) < timeMillis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return runs.getStart(low) + countEarlierRows(runs, index.reader.getTimes(), low, timeMillis);
  }

  private static int countEarlierRows(Runs runs, TimeColumn times, int run, long timeMillis) {
    return timeMillis <= runs.getMinTime(run)
        ? 0
        : timeMillis > runs.getMaxTime(run)
            ? runs.getLength(run)
            : times.findOffset(run, timeMillis);
  }
}
