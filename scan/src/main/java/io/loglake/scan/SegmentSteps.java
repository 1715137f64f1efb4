package io.loglake.scan;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.scan.filter.BitmapFilter;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.Selection;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one segment that satisfy each step of a funnel, and searches among them. One run is
 * open at a time, and offsets are relative to its first row.
 */
final class SegmentSteps {
  static final long NO_TIME = Long.MIN_VALUE;

  final Runs runs;
  private final SegmentReader reader;
  private final Selection filter;
  private final Selection[] steps;

  /** The address of each step's cached row bitmap, or 0. */
  private final long[] rowBitmaps;

  private final long[] filterRows = new long[Runs.MAX_RUN_LENGTH / Long.SIZE + 2];
  private @Nullable TimeColumn times;
  private int run = -1;
  private int firstRow;
  private int start;
  private int end;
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

  /** Adds what a search of {@code someRun} for the steps in the bit mask {@code stepMask} reads. */
  void prefetchRun(int someRun, int stepMask, boolean includesTimes, Prefetcher prefetcher) {
    prefetchRows(
        someRun,
        runs.getStart(someRun),
        runs.getLength(someRun),
        stepMask,
        includesTimes,
        prefetcher);
  }

  /** Like {@link #prefetchRun}, for a run whose first row and length are known. */
  void prefetchRows(
      int someRun,
      int row,
      int length,
      int stepMask,
      boolean includesTimes,
      Prefetcher prefetcher) {
    runs.prefetchRun(someRun, prefetcher);
    for (int step = 0; step < rowBitmaps.length; step++) {
      if (rowBitmaps[step] != 0) {
        prefetcher.addRange(rowBitmaps[step] + (row >>> 3), 24 & -(stepMask >>> step & 1));
      } else if ((stepMask >>> step & 1) != 0) {
        steps[step].prefetchRows(someRun, prefetcher);
      }
    }
    filter.prefetchRows(someRun, prefetcher);
    if (includesTimes) {
      getTimes().prefetchRows(row, length, prefetcher);
    }
  }

  void openRun(int newRun) {
    if (newRun == run) {
      return;
    }
    run = newRun;
    firstRow = runs.getStart(run);
    start = filter.getStart(run);
    end = filter.getEnd(run);
    isFiltered = !Bitmaps.isSet(filter.getAllRuns(), run);
    for (int offset = start; isFiltered && offset < end; offset += Long.SIZE) {
      filterRows[(offset - start) >>> 6] = filter.matchRows(run, offset, end);
    }
  }

  int getStart() {
    return start;
  }

  int getEnd() {
    return end;
  }

  /** Returns those of {@code candidateSteps}, a bit mask, that a row of the open run satisfies. */
  int findSteps(int candidateSteps) {
    int found = 0;
    for (int bits = candidateSteps; bits != 0; bits &= bits - 1) {
      found |=
          Integer.lowestOneBit(bits)
              & ~(findNextRow(Integer.numberOfTrailingZeros(bits), start) >> 31);
    }
    return found;
  }

  /**
   * Returns the level of the open run alone if it exceeds {@code knownLevel}, and at most that
   * otherwise. The run may have the first {@code maxLevel} steps. Chains follow row order, so for a
   * run with ties the result is a lower bound.
   */
  int computeLevel(int knownLevel, int maxLevel, long windowMillis) {
    int level = 0;
    int lastRow = start;
    for (int row; level < maxLevel && (row = findNextRow(level, lastRow)) >= 0; level++) {
      lastRow = row;
    }
    if (level <= knownLevel || runs.getSpan(run) <= windowMillis) {
      return level;
    }
    while (level > Math.max(1, knownLevel) && !hasChain(level, lastRow, windowMillis)) {
      lastRow = findChainEnd(--level, start);
    }
    return level;
  }

  /**
   * Returns the last time up to {@code maxTime} of a step that the open run may have, or {@link
   * #NO_TIME}.
   */
  long findLatestTime(int step, long maxTime) {
    int endOffset =
        maxTime >= runs.getMaxTime(run)
            ? end
            : Math.min(end, getTimes().findOffset(run, maxTime + 1));
    int row = endOffset > start ? findPreviousRow(step, endOffset - 1) : -1;
    return row < start ? NO_TIME : getTime(row);
  }

  long getTime(int offset) {
    return runs.getMinTime(run) + getTimes().getOffset(firstRow + offset);
  }

  /** Returns the milliseconds between two rows. */
  int getDistance(int firstOffset, int lastOffset) {
    TimeColumn column = getTimes();
    return column.getOffset(firstRow + lastOffset) - column.getOffset(firstRow + firstOffset);
  }

  /**
   * Returns a bit for each of up to 64 rows from {@code offset} that satisfies a step that the open
   * run may have.
   */
  long readRows(int step, int offset) {
    long rows =
        rowBitmaps[step] != 0
            ? NativeMemory.getBits(rowBitmaps[step], firstRow + offset)
                & Bitmaps.getLowBits(end - offset)
            : steps[step].matchRows(run, offset, end);
    return isFiltered ? rows & Bitmaps.readBits(filterRows, offset - start) : rows;
  }

  /**
   * Returns the last row of the earliest chain of {@code level} steps from {@code row} on, or -1.
   */
  int findChainEnd(int level, int row) {
    for (int step = 0; step < level && row >= 0; step++) {
      row = findNextRow(step, row);
    }
    return row;
  }

  /**
   * Returns the first row of the latest chain of {@code level} steps that ends at {@code row}. One
   * must exist.
   */
  int findChainStart(int level, int row) {
    for (int step = level - 2; step >= 0; step--) {
      row = findPreviousRow(step, row);
    }
    return row;
  }

  /** Tries each minimal chain of {@code level} steps, from the one that ends at {@code lastRow}. */
  private boolean hasChain(int level, int lastRow, long windowMillis) {
    while (lastRow >= 0) {
      int chainStart = findChainStart(level, lastRow);
      if (getDistance(chainStart, lastRow) <= windowMillis) {
        return true;
      }
      lastRow = findChainEnd(level, chainStart + 1);
    }
    return false;
  }

  private int findNextRow(int step, int offset) {
    for (; offset < end; offset += Long.SIZE) {
      long rows = readRows(step, offset);
      if (rows != 0) {
        return offset + Long.numberOfTrailingZeros(rows);
      }
    }
    return -1;
  }

  /** Returns an offset before the start if there is no such row. */
  private int findPreviousRow(int step, int lastOffset) {
    for (; ; lastOffset -= Long.SIZE) {
      int offset = Math.max(start, lastOffset - 63);
      long rows = readRows(step, offset) << (63 - lastOffset + offset);
      if (rows != 0 || offset == start) {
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
