package io.loglake.scan;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.scan.filter.BitmapFilter;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.Selection;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one segment that satisfy each step of a funnel, and searches among them. One run is
 * open at a time, and offsets are relative to it.
 */
final class SegmentSteps {
  static final long NO_TIME = Long.MAX_VALUE;

  final Runs runs;
  private final SegmentReader reader;
  private final Selection filter;
  private final Selection[] steps;

  /** The address of each step's cached row bitmap, or 0. */
  private final long[] rowBitmaps;

  private final long[] filterRows = new long[Runs.MAX_RUN_LENGTH / Long.SIZE + 1];
  private @Nullable TimeColumn times;
  private int run = -1;
  private int start;
  private int length;
  private boolean isFiltered;

  /** A row satisfies a step if both {@code filter} and that element of {@code steps} select it. */
  SegmentSteps(SegmentReader reader, Selection filter, Selection[] steps) {
    this.reader = reader;
    this.filter = filter;
    this.steps = steps;
    runs = reader.getRuns();
    rowBitmaps = new long[steps.length];
    Arrays.setAll(
        rowBitmaps,
        step ->
            steps[step].getSingleFilter() instanceof BitmapFilter bitmap
                ? bitmap.getRowBitmap()
                : 0);
  }

  Selection getStep(int step) {
    return steps[step];
  }

  void openRun(int newRun) {
    if (newRun == run) {
      return;
    }
    run = newRun;
    start = runs.getStart(run);
    length = runs.getStart(run + 1) - start;
    isFiltered = !Bitmaps.isSet(filter.getAllRuns(), run);
    for (int offset = 0; isFiltered && offset < length; offset += Long.SIZE) {
      filterRows[offset >>> 6] = filter.matchRows(run, offset, length);
    }
  }

  /** Returns those of {@code candidateSteps}, a bit mask, that a row of the open run satisfies. */
  int findSteps(int candidateSteps) {
    int found = 0;
    for (int bits = candidateSteps; bits != 0; bits &= bits - 1) {
      found |=
          findNextRow(Integer.numberOfTrailingZeros(bits), 0) < 0 ? 0 : Integer.lowestOneBit(bits);
    }
    return found;
  }

  /**
   * Returns the level of the open run alone if it exceeds {@code knownLevel}, and at most that
   * otherwise. The run has no ties and has the first {@code maxLevel} steps.
   */
  int computeLevel(int knownLevel, int maxLevel, long windowMillis) {
    int level = 0;
    int lastRow = 0;
    for (int row; level < maxLevel && (row = findNextRow(level, lastRow)) >= 0; level++) {
      lastRow = row;
    }
    if (level <= knownLevel || runs.getSpan(run) <= windowMillis) {
      return level;
    }
    while (level > Math.max(1, knownLevel) && !hasChain(level, lastRow, windowMillis)) {
      lastRow = findChainEnd(--level, 0);
    }
    return level;
  }

  /**
   * Returns the first time at or after {@code minTime} of a step that the open run has, or {@link
   * #NO_TIME}.
   */
  long findEarliestTime(int step, long minTime) {
    long runTime = runs.getMinTime(run);
    int row = findNextRow(step, minTime <= runTime ? 0 : getTimes().findOffset(run, minTime));
    return row < 0 ? NO_TIME : getTime(row);
  }

  long getTime(int offset) {
    return runs.getMinTime(run) + getTimes().getOffset(start + offset);
  }

  /**
   * Returns a bit for each of up to 64 rows from {@code offset} that satisfies a step that the open
   * run may have.
   */
  long readRows(int step, int offset) {
    long rows =
        rowBitmaps[step] != 0
            ? NativeMemory.getBits(rowBitmaps[step], start + offset)
                & Bitmaps.getLowBits(length - offset)
            : steps[step].matchRows(run, offset, length);
    return isFiltered
        ? rows
            & (filterRows[offset >>> 6] >>> offset | filterRows[(offset >>> 6) + 1] << 1 << ~offset)
        : rows;
  }

  /** Tries each minimal chain of {@code level} steps, from the one that ends at {@code lastRow}. */
  private boolean hasChain(int level, int lastRow, long windowMillis) {
    TimeColumn column = getTimes();
    while (lastRow >= 0) {
      int firstRow = lastRow;
      for (int step = level - 2; step >= 0; step--) {
        firstRow = findPreviousRow(step, firstRow);
      }
      if (column.getOffset(start + lastRow) - column.getOffset(start + firstRow) <= windowMillis) {
        return true;
      }
      lastRow = findChainEnd(level, firstRow + 1);
    }
    return false;
  }

  /**
   * Returns the last row of the earliest chain of {@code level} steps from {@code row} on, or -1.
   */
  private int findChainEnd(int level, int row) {
    for (int step = 0; step < level && row >= 0; step++) {
      row = findNextRow(step, row);
    }
    return row;
  }

  private int findNextRow(int step, int offset) {
    for (; offset < length; offset += Long.SIZE) {
      long rows = readRows(step, offset);
      if (rows != 0) {
        return offset + Long.numberOfTrailingZeros(rows);
      }
    }
    return -1;
  }

  /** There must be a row of {@code step} at or before {@code lastOffset}. */
  private int findPreviousRow(int step, int lastOffset) {
    for (; ; lastOffset -= Long.SIZE) {
      int offset = Math.max(0, lastOffset - 63);
      long rows = readRows(step, offset) << (63 - lastOffset + offset);
      if (rows != 0 || offset == 0) {
        return lastOffset - Long.numberOfLeadingZeros(rows);
      }
    }
  }

  private TimeColumn getTimes() {
    if (times == null) {
      times = reader.getTimes();
    }
    return times;
  }
}
