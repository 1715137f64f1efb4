package io.loglake.scan;

import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.core.table.TimeRange;
import io.loglake.scan.filter.BitmapFilter;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.Selection;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of some runs, in chunks of up to 64 with a bit mask per step. The chunks of a run are
 * consecutive and in time order. A position is 64 times a chunk plus a bit. Each loop applies one
 * operation to all chunks, without branches. Reused between batches.
 */
final class FunnelChunks {
  int count;

  /** The caller's name of each chunk's run. */
  int[] owners = new int[0];

  int[] runs = new int[0];

  /** The chunk's first row, within its run and within its segment. */
  int[] offsets = new int[0];

  int[] firstRows = new int[0];

  /** The first time of the chunk's run, or {@link FunnelQuery#NULL_TIME}. */
  long[] baseTimes = new long[0];

  /** Indexes {@link #times}. */
  int[] columns = new int[0];

  TimeColumn[] times = new TimeColumn[1];

  /** The rows that make an entity exist. */
  long[] rows = new long[0];

  long[][] stepRows = new long[0][];
  int stepCount;

  /** Per run of the last {@link #addRuns}, a bound of the milliseconds between its rows. */
  int[] runSpans = new int[0];

  private final Prefetcher prefetcher = new Prefetcher();
  private int columnCount;
  private long[] runTimes = new long[0];
  private int[] runRows = new int[0];
  private int[] runStarts = new int[0];
  private int[] runEnds = new int[0];
  private int[] crossingRuns = new int[0];

  /** Starts again, with the first {@code newStepCount} steps. */
  void clear(int newStepCount) {
    count = 0;
    columnCount = 0;
    stepCount = newStepCount;
    if (stepRows.length < stepCount) {
      stepRows = new long[stepCount][owners.length];
    }
  }

  /**
   * Adds the selected rows of {@code someRuns[from..to)}, which {@code runOwners} names. With
   * {@code query}, it also applies the time range.
   */
  void addRuns(
      FunnelSegment segment,
      int[] someRuns,
      int[] runOwners,
      int from,
      int to,
      @Nullable FunnelQuery query) {
    if (from == to) {
      return;
    }
    if (columnCount == times.length) {
      times = Arrays.copyOf(times, 2 * columnCount);
    }
    times[columnCount] = segment.reader().getTimes();
    readRuns(segment.getRuns(), someRuns, from, to);
    if (query != null) {
      TimeRange bounds = segment.getRuns().getTimes();
      if (bounds.minMillis() < query.minTime()) {
        clipRuns(to - from, query.minTime() - 1, runStarts);
      }
      if (bounds.maxMillis() > query.maxTime()) {
        clipRuns(to - from, query.maxTime(), runEnds);
      }
      for (int index = 0; index < to - from; index++) {
        long minTime = runTimes[index];
        runSpans[index] =
            (int)
                (Math.min(minTime + runSpans[index], query.maxTime())
                    - Math.max(minTime, query.minTime()));
      }
    }
    int first = count;
    if (hasPartialRuns(segment.filter(), someRuns, from, to)) {
      divideFilteredRuns(segment.filter(), someRuns, from, to);
    } else {
      divideRuns(to - from);
    }
    for (int chunk = first; chunk < count; chunk++) {
      int index = runs[chunk];
      owners[chunk] = runOwners[from + index];
      runs[chunk] = someRuns[from + index];
      firstRows[chunk] = runRows[index] + offsets[chunk];
      baseTimes[chunk] = runTimes[index];
    }
    Arrays.fill(columns, first, count, columnCount++);
    readSteps(segment, first);
    if (query != null) {
      findExistingRows(segment, first);
    }
  }

  private void readRuns(Runs source, int[] someRuns, int from, int to) {
    if (runTimes.length < to - from) {
      runTimes = new long[2 * (to - from)];
      runSpans = new int[runTimes.length];
      runRows = new int[runTimes.length];
      runStarts = new int[runTimes.length];
      runEnds = new int[runTimes.length];
      crossingRuns = new int[runTimes.length];
    }
    source.prefetchRuns(someRuns, from, to, prefetcher);
    int chunkCount = 0;
    for (int index = 0; index < to - from; index++) {
      int run = someRuns[from + index];
      runTimes[index] = Math.max(source.getMinTime(run), FunnelQuery.NULL_TIME);
      runSpans[index] = source.getSpan(run);
      runRows[index] = source.getStart(run);
      runEnds[index] = source.getLength(run);
      chunkCount += (runEnds[index] >>> 6) + 1;
    }
    Arrays.fill(runStarts, 0, to - from, 0);
    ensureCapacity(count + chunkCount + 2);
  }

  /** Sets {@code rowCounts} to the number of rows up to {@code time} of each run. */
  private void clipRuns(int runCount, long time, int[] rowCounts) {
    int[] crossing = crossingRuns;
    int crossingCount = 0;
    for (int index = 0; index < runCount; index++) {
      long target = time - runTimes[index];
      int isAfter = (int) (target >> 63);
      int isBefore = (int) (~(target - runSpans[index]) >> 63);
      rowCounts[index] = runEnds[index] & ~isAfter;
      crossing[crossingCount] = index;
      crossingCount += ~(isAfter | isBefore) & 1;
    }
    TimeColumn column = times[columnCount];
    for (int position = 0; position < crossingCount; position++) {
      column.prefetchRows(runRows[crossing[position]], runEnds[crossing[position]], prefetcher);
    }
    prefetcher.loadLines();
    for (int position = 0; position < crossingCount; position++) {
      int index = crossing[position];
      rowCounts[index] =
          column.countRowsUpTo(runRows[index], runEnds[index], (int) (time - runTimes[index]));
    }
  }

  /** Sets the offsets and rows of new chunks, and their runs to indexes of the batch. */
  private void divideRuns(int runCount) {
    int end = count;
    for (int index = 0; index < runCount; index++) {
      int start = runStarts[index];
      int chunkCount = (runEnds[index] - start + 63) >> 6;
      runs[end] = index;
      runs[end + 1] = index;
      offsets[end] = start;
      offsets[end + 1] = start + Long.SIZE;
      for (int chunk = 2; chunk < chunkCount; chunk++) {
        runs[end + chunk] = index;
        offsets[end + chunk] = start + Long.SIZE * chunk;
      }
      end += chunkCount;
    }
    for (int chunk = count; chunk < end; chunk++) {
      rows[chunk] = Bitmaps.getLowBits(runEnds[runs[chunk]] - offsets[chunk]);
    }
    count = end;
  }

  /** Like {@link #divideRuns}, but only for the chunks that have a row of {@code filter}. */
  private void divideFilteredRuns(Selection filter, int[] someRuns, int from, int to) {
    for (int index = from; index < to; index++) {
      filter.prefetchRows(someRuns[index], prefetcher);
    }
    prefetcher.loadLines();
    int end = count;
    for (int index = 0; index < to - from; index++) {
      for (int offset = runStarts[index]; offset < runEnds[index]; offset += Long.SIZE) {
        long selected = filter.matchRows(someRuns[from + index], offset, runEnds[index]);
        runs[end] = index;
        offsets[end] = offset;
        rows[end] = selected;
        end += (int) ((selected | -selected) >>> 63);
      }
    }
    count = end;
  }

  private static boolean hasPartialRuns(Selection filter, int[] someRuns, int from, int to) {
    long[] allRuns = filter.getAllRuns();
    long partial = 0;
    for (int index = from; index < to; index++) {
      partial |= ~allRuns[someRuns[index] >>> 6] >>> someRuns[index];
    }
    return (partial & 1) != 0;
  }

  /** Sets {@code target} to those {@link #rows} of the chunks from {@code first} that match. */
  private void matchRows(Selection selection, int first, long[] target) {
    if (selection.getSingleFilter() instanceof BitmapFilter bitmap) {
      readBitmap(bitmap.getRowBitmap(), first, target);
      return;
    }
    long[] anyRuns = selection.getAnyRuns();
    for (int chunk = first; chunk < count; chunk++) {
      if (Bitmaps.isSet(anyRuns, runs[chunk])) {
        selection.prefetchRows(runs[chunk], prefetcher);
      }
    }
    prefetcher.loadLines();
    for (int chunk = first; chunk < count; chunk++) {
      int end = offsets[chunk] + Long.SIZE - Long.numberOfLeadingZeros(rows[chunk]);
      target[chunk] =
          Bitmaps.isSet(anyRuns, runs[chunk])
              ? rows[chunk] & selection.matchRows(runs[chunk], offsets[chunk], end)
              : 0;
    }
  }

  private void readSteps(FunnelSegment segment, int first) {
    for (int step = 0; step < stepCount; step++) {
      matchRows(segment.steps()[step], first, stepRows[step]);
    }
  }

  private void readBitmap(long bitmap, int first, long[] target) {
    int[] positions = firstRows;
    long[] selected = rows;
    for (int chunk = first, end = count; chunk < end; chunk++) {
      target[chunk] = NativeMemory.getBits(bitmap, positions[chunk]) & selected[chunk];
    }
  }

  /** Restricts {@link #rows} to the existence condition. A row without a time satisfies no step. */
  private void findExistingRows(FunnelSegment segment, int first) {
    if (segment.existence() != null) {
      matchRows(segment.existence(), first, rows);
    } else {
      System.arraycopy(stepRows[0], first, rows, first, count - first);
      for (int step = 1; step < stepCount; step++) {
        long[] source = stepRows[step];
        for (int chunk = first; chunk < count; chunk++) {
          rows[chunk] |= source[chunk];
        }
      }
    }
    if (segment.getRuns().getTimes().minMillis() == Long.MIN_VALUE) {
      for (int chunk = first; chunk < count; chunk++) {
        for (int step = 0; step < stepCount && baseTimes[chunk] == FunnelQuery.NULL_TIME; step++) {
          stepRows[step][chunk] = 0;
        }
      }
    }
  }

  /** Returns the end of the chunks from {@code first} that have the same owner. */
  int findOwnerEnd(int first) {
    int end = first + 1;
    while (end < count && owners[end] == owners[first]) {
      end++;
    }
    return end;
  }

  long getTime(int chunk, int bit) {
    return baseTimes[chunk] + times[columns[chunk]].getOffset(firstRows[chunk] + bit);
  }

  /** Returns a bit mask of the steps that a row satisfies. */
  int getSteps(int chunk, int bit) {
    int steps = 0;
    for (int step = 0; step < stepCount; step++) {
      steps |= ((int) (stepRows[step][chunk] >>> bit) & 1) << step;
    }
    return steps;
  }

  /** Notes the times of {@code [firstChunk..endChunk)} for {@link #loadTimes}. */
  void prefetchTimes(int firstChunk, int endChunk) {
    for (int chunk = firstChunk; chunk < endChunk; chunk++) {
      times[columns[chunk]].prefetchRows(
          firstRows[chunk], Long.SIZE - Long.numberOfLeadingZeros(rows[chunk]), prefetcher);
    }
  }

  void loadTimes() {
    prefetcher.loadLines();
  }

  /** Returns the milliseconds between two positions of one run. */
  int getDistance(int first, int last) {
    TimeColumn column = times[columns[first >>> 6]];
    return column.getOffset(firstRows[last >>> 6] + (last & 63))
        - column.getOffset(firstRows[first >>> 6] + (first & 63));
  }

  /** Returns the end of the earliest chain of {@code level} steps from {@code start}, or -1. */
  int findChainEnd(int level, int start, int endChunk) {
    int chunk = start >>> 6;
    long matches = 1L << start;
    if (chunk == endChunk) {
      return -1;
    }
    for (int step = 0; step < level; step++) {
      long[] source = stepRows[step];
      for (matches = source[chunk] & (matches | -matches); matches == 0; matches = source[chunk]) {
        if (++chunk == endChunk) {
          return -1;
        }
      }
    }
    return chunk << 6 | Long.numberOfTrailingZeros(matches);
  }

  /** Returns the start of the latest chain of {@code level} steps that ends at {@code last}. */
  int findChainStart(int level, int last) {
    int chunk = last >>> 6;
    long matches = 1L << last;
    for (int step = level - 2; step >= 0; step--) {
      long[] source = stepRows[step];
      matches = source[chunk] & -1L >>> Long.numberOfLeadingZeros(matches);
      while (matches == 0) {
        matches = source[--chunk];
      }
    }
    return chunk << 6 | (63 - Long.numberOfLeadingZeros(matches));
  }

  private void ensureCapacity(int limit) {
    if (owners.length < limit) {
      int capacity = limit + limit / 2;
      owners = Arrays.copyOf(owners, capacity);
      runs = Arrays.copyOf(runs, capacity);
      offsets = Arrays.copyOf(offsets, capacity);
      firstRows = Arrays.copyOf(firstRows, capacity);
      baseTimes = Arrays.copyOf(baseTimes, capacity);
      columns = Arrays.copyOf(columns, capacity);
      rows = Arrays.copyOf(rows, capacity);
      Arrays.setAll(stepRows, step -> Arrays.copyOf(stepRows[step], capacity));
    }
  }

  long getSizeBytes() {
    return (36L + 8L * stepRows.length) * owners.length + 28L * runTimes.length;
  }
}
