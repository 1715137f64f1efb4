package io.loglake.scan.aggregate;

import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.RunBoundaries;
import io.loglake.scan.filter.Selection;
import io.loglake.scan.group.Grouping;
import io.loglake.scan.group.RangeBatch;
import io.loglake.scan.group.RowLister;
import java.util.function.Consumer;

/**
 * Lists the selected rows of a segment in batches: as ranges where a run has one group, and as
 * single rows elsewhere. Not thread-safe.
 */
public final class RangeCursor {
  /** A batch ends with the word or run that reaches this many rows. */
  static final int BATCH_ROW_COUNT = 4096;

  /** The same for single rows from a bitmap, whose arrays should stay in the first-level cache. */
  private static final int SINGLE_ROW_COUNT = 1024;

  /**
   * With more rows of the segment per selected run, visiting the runs costs less than a row bitmap.
   */
  private static final int MAX_ROWS_PER_SELECTED_RUN = 256;

  private static final int PREFETCHED_RUN_COUNT = 512;

  private final RangeBatch ranges = new RangeBatch();
  private final RangeBatch cutRanges = new RangeBatch();
  private final RangeBatch mixedRanges = new RangeBatch();
  private final RangeBatch singleRows = new RangeBatch();
  private final Prefetcher prefetcher = new Prefetcher();

  /** For each of {@link #ranges}, {@link Grouping#MIXED} if it must be split into rows, or 0. */
  private final int[] marks = new int[BATCH_ROW_COUNT + Runs.MAX_RUN_LENGTH];

  public RangeCursor() {
    ranges.ensureCapacity(marks.length);
    mixedRanges.ensureCapacity(marks.length);
    singleRows.ensureCapacity(marks.length);
  }

  /**
   * Returns whether constant and mixed runs go to separate batches, which costs more than it saves
   * if runs are short. Otherwise the batches have the rows in order.
   */
  static boolean splitsRuns(SegmentReader segment, Grouping grouping) {
    return Condition.hasLongRuns(segment.getRuns())
        && grouping.hasMixedRuns()
        && !grouping.prefersSingleRows();
  }

  /** Passes the rows of {@code selection} to {@code consumer}. A batch may be empty. */
  void readSelection(
      Selection selection,
      SegmentReader segment,
      Grouping grouping,
      Consumer<RangeBatch> consumer) {
    if (selection.findRowBitmap() instanceof long[] rows) {
      readRows(rows, segment, grouping, consumer);
      return;
    }
    int runCount = Bitmaps.countBits(selection.getAnyRuns());
    if (runCount > segment.getRuns().getRowCount() / MAX_ROWS_PER_SELECTED_RUN) {
      readRows(selection.createRowBitmap(segment), segment, grouping, consumer);
      return;
    }
    boolean hasMixedRuns = grouping.hasMixedRuns();
    boolean splitsRuns = splitsRuns(segment, grouping);
    int[] runs = Bitmaps.listBits(selection.getAnyRuns(), runCount);
    for (int from = 0; from < runCount; ) {
      int to = Math.min(runCount, from + PREFETCHED_RUN_COUNT);
      selection.prefetchRuns(runs, from, to, prefetcher);
      while (from < to) {
        from = listRangesOfRuns(selection, segment.getRuns(), runs, from, to);
        if (splitsRuns) {
          splitMixedRuns(grouping, consumer);
        } else if (!hasMixedRuns) {
          consumer.accept(ranges);
        } else {
          singleRows.setRows(ranges);
          consumer.accept(singleRows);
        }
      }
    }
  }

  /** As {@link #readSelection}, for a bitmap of rows. */
  public void readRows(
      long[] selectedRows,
      SegmentReader segment,
      Grouping grouping,
      Consumer<RangeBatch> consumer) {
    boolean splitsRuns = splitsRuns(segment, grouping);
    boolean listsRanges = splitsRuns || !grouping.hasMixedRuns();
    RunBoundaries boundaries = new RunBoundaries(segment);
    for (int word = 0; word < selectedRows.length; ) {
      word =
          listsRanges
              ? listRanges(selectedRows, boundaries, word)
              : listRows(selectedRows, boundaries, word);
      if (splitsRuns) {
        splitMixedRuns(grouping, consumer);
      } else {
        consumer.accept(listsRanges ? ranges : singleRows);
      }
    }
  }

  /** Fills {@link #ranges} from {@code runs[from..to)}, and returns the index of the next run. */
  private int listRangesOfRuns(
      Selection selection, Runs segmentRuns, int[] runs, int from, int to) {
    int count = 0;
    for (int rowCount = 0; from < to && rowCount < BATCH_ROW_COUNT; from++) {
      int run = runs[from];
      int start = segmentRuns.getStart(run);
      int end = selection.getEnd(run);
      for (int row = start + selection.getStart(run); row < start + end; row = (row | 63) + 1) {
        long mask = selection.matchRows(run, row - start, end) << row;
        ranges.setRange(count, run, row >>> 6, mask);
        count += Long.signum(mask) & 1;
        rowCount += Long.bitCount(mask);
      }
    }
    ranges.count = count;
    return from;
  }

  /**
   * Fills {@link #ranges} from {@code word} of {@code selectedRows} on, and returns the next word.
   */
  private int listRanges(long[] selectedRows, RunBoundaries boundaries, int word) {
    ranges.count = 0;
    int rowCount = 0;
    for (int first = word; first < selectedRows.length; first += Long.SIZE) {
      for (long words = Bitmaps.matchNonzeroWords(selectedRows, first);
          words != 0;
          words &= words - 1) {
        word = first + Long.numberOfTrailingZeros(words);
        if (rowCount >= BATCH_ROW_COUNT) {
          return word;
        }
        rowCount += Long.bitCount(selectedRows[word]);
        addRanges(selectedRows[word], boundaries, word);
      }
    }
    return selectedRows.length;
  }

  private void addRanges(long rows, RunBoundaries boundaries, int word) {
    int count = ranges.count;
    int previousRun = boundaries.getFirstRun(word) - 1;
    long ends = boundaries.getLastRows(word) | Long.MIN_VALUE;
    // Adding ones to the other rows of a run carries into its last row if any of them is selected.
    for (long selectedEnds = (((rows & ~ends) + ~ends) | rows) & ends;
        selectedEnds != 0;
        selectedEnds &= selectedEnds - 1) {
      long upToEnd = selectedEnds ^ (selectedEnds - 1);
      ranges.setRange(count++, previousRun + Long.bitCount(ends & upToEnd), word, rows & upToEnd);
      rows &= ~upToEnd;
    }
    ranges.count = count;
  }

  /**
   * Fills {@link #singleRows} from {@code word} of {@code selectedRows} on, and returns the next
   * word.
   */
  private int listRows(long[] selectedRows, RunBoundaries boundaries, int word) {
    singleRows.clear(true);
    int firstWord = word;
    for (int first = word; first < selectedRows.length; first += Long.SIZE) {
      for (long words = Bitmaps.matchNonzeroWords(selectedRows, first);
          words != 0;
          words &= words - 1) {
        word = first + Long.numberOfTrailingZeros(words);
        if (singleRows.count >= SINGLE_ROW_COUNT) {
          singleRows.setSource(selectedRows, firstWord, word);
          return word;
        }
        RowLister.listRows(
            selectedRows[word],
            word << 6,
            boundaries.getLastRows(word),
            boundaries.getFirstRun(word),
            singleRows,
            singleRows.count);
        singleRows.count += Long.bitCount(selectedRows[word]);
      }
    }
    return selectedRows.length;
  }

  /** Passes on {@link #ranges}, those that may have several groups as single rows. */
  private void splitMixedRuns(Grouping grouping, Consumer<RangeBatch> consumer) {
    RangeBatch batch = grouping.tryCutAtTimeBins(ranges, cutRanges) ? cutRanges : ranges;
    grouping.markMixedRanges(batch, marks);
    int allMarks = 0;
    for (int index = 0; index < batch.count; index++) {
      allMarks |= marks[index];
    }
    if (allMarks != 0) {
      moveMarkedRanges(batch);
      consumer.accept(singleRows);
    }
    consumer.accept(batch);
  }

  /** Moves the marked ranges from {@code batch} to {@link #singleRows}. */
  private void moveMarkedRanges(RangeBatch batch) {
    int mixedCount = 0;
    for (int index = 0; index < batch.count; index++) {
      // Writing to both lists avoids an unpredictable branch.
      copyRange(batch, index, mixedRanges, mixedCount);
      copyRange(batch, index, batch, index - mixedCount);
      mixedCount += marks[index] & 1;
    }
    batch.count -= mixedCount;
    mixedRanges.count = mixedCount;
    singleRows.setRows(mixedRanges);
  }

  private static void copyRange(RangeBatch source, int index, RangeBatch target, int targetIndex) {
    target.runs[targetIndex] = source.runs[index];
    target.rows[targetIndex] = source.rows[index];
    target.masks[targetIndex] = source.masks[index];
  }
}
