package io.loglake.scan.funnel;

import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.filter.BitmapFilter;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.ScannedRows;
import io.loglake.scan.filter.Selection;
import io.loglake.scan.filter.TimeSearch;
import io.loglake.scan.group.RangeBatch;
import java.util.Arrays;

/** A list of chunks: up to 64 consecutive rows of a run, with a mask of rows for each step. */
final class Chunks {
  private static final int UNROLLED_STEP_COUNT = 4;

  /** Lowering it drops the last chunks. */
  int count;

  /** For the chunks of the last batch, the index of each one's run in that batch. */
  int[] batchIndexes = new int[0];

  int[] runs = new int[0];

  /** The first row, counted from the start of the run and of the segment. */
  int[] offsets = new int[0];

  int[] firstRows = new int[0];

  /** The rows that are in the time range and in {@link FunnelSegment#filter}. */
  long[] rows = new long[0];

  /** At {@code chunk * stepCount + step}, those of {@link #rows} that satisfy the step. */
  long[] stepRows = new long[0];

  /**
   * After {@link #bindTimes}: the times of the first and the last row, and whether any are equal.
   */
  long[] minTimes = new long[0];

  long[] maxTimes = new long[0];
  boolean[] hasTies = new boolean[0];

  int stepCount;

  private final FunnelContext context;
  private final Prefetcher prefetcher = new Prefetcher();
  private int[] readChunks = new int[0];
  private int[] segmentIndexes = new int[0];
  private long[] runTimes = new long[0];
  private long[] eventRows = new long[0];
  private TimeColumn[] timesBySegment = new TimeColumn[0];

  /** By run of the batch: its first row, and the offsets that the time range includes. */
  private final int[] runStarts = new int[FunnelSegment.MAX_BATCH_RUNS];

  private final int[] startOffsets = new int[FunnelSegment.MAX_BATCH_RUNS];
  private final int[] endOffsets = new int[FunnelSegment.MAX_BATCH_RUNS];
  private final int[] clippedIndexes = new int[FunnelSegment.MAX_BATCH_RUNS];

  private final int[] clippedBatch = new int[FunnelSegment.MAX_BATCH_RUNS];
  private final TimeSearch timeSearch = new TimeSearch(FunnelSegment.MAX_BATCH_RUNS, true);

  Chunks(FunnelContext context) {
    this.context = context;
  }

  void clear() {
    count = 0;
    stepCount = context.getQuery().stepCount;
    timesBySegment = new TimeColumn[context.segments.size()];
  }

  /**
   * Appends the chunks of {@code batch[0..runCount)}, and returns the index of the first. Unless
   * {@code clipsRuns}, they have rows outside the time range too.
   */
  int addRuns(FunnelSegment segment, int[] batch, int runCount, boolean clipsRuns) {
    context.checkCanceled();
    int rowCount = readExtents(segment, batch, runCount, clipsRuns);
    reserveChunks(runCount + rowCount / Long.SIZE + 2);
    int first = count;
    int chunk = first;
    for (int index = 0; index < runCount; index++) {
      int offset = startOffsets[index];
      int chunkCount = (endOffsets[index] - offset + Long.SIZE - 1) >>> 6;
      // Two chunks are always written, which avoids a branch on the length of most runs.
      writeChunk(chunk, index, batch[index], offset);
      writeChunk(chunk + 1, index, batch[index], offset + Long.SIZE);
      for (int extra = 2; extra < chunkCount; extra++) {
        writeChunk(chunk + extra, index, batch[index], offset + Long.SIZE * extra);
      }
      chunk += chunkCount;
    }
    count = chunk;
    if (segment.hasRowFilter) {
      restrictRows(segment.filter, first);
    }
    return first;
  }

  /**
   * Keeps those rows of the chunks from {@code first} that {@code selection} has, and drops empty
   * chunks.
   */
  void restrictRows(Selection selection, int first) {
    prefetchSelection(selection, first);
    for (int chunk = first; chunk < count; chunk++) {
      rows[chunk] = matchRows(selection, chunk);
    }
    int target = first;
    for (int chunk = first; chunk < count; chunk++) {
      batchIndexes[target] = batchIndexes[chunk];
      runs[target] = runs[chunk];
      offsets[target] = offsets[chunk];
      firstRows[target] = firstRows[chunk];
      rows[target] = rows[chunk];
      target += StepMasks.testNonZero(rows[chunk]);
    }
    count = target;
  }

  /** Fills {@link #stepRows} for the chunks from {@code first}. */
  void readSteps(FunnelSegment segment, int first) {
    stepRows = context.memory.grow(stepRows, (long) count * stepCount + UNROLLED_STEP_COUNT);
    Arrays.fill(stepRows, first * stepCount, count * stepCount, 0);
    for (int step = 0; step < segment.steps.length; step++) {
      Selection selection = segment.steps[step];
      if (selection.getSingleFilter() instanceof BitmapFilter bitmap) {
        readBitmap(bitmap.getRowBitmap(), selection.getAnyRuns(), step, first);
      } else if (selection.getSingleFilter() instanceof ScannedRows scanned) {
        for (int chunk = first; chunk < count; chunk++) {
          stepRows[chunk * stepCount + step] =
              Bitmaps.readBits(scanned.getRowBitmap(), firstRows[chunk]) & rows[chunk];
        }
      } else {
        prefetchSelection(selection, first);
        for (int chunk = first; chunk < count; chunk++) {
          stepRows[chunk * stepCount + step] = matchRows(selection, chunk);
        }
      }
    }
    if (segment.runs.getTimes().minMillis() == Long.MIN_VALUE) {
      for (int chunk = first; chunk < count; chunk++) {
        if (hasNullTimes(segment, chunk)) {
          Arrays.fill(stepRows, chunk * stepCount, (chunk + 1) * stepCount, 0);
        }
      }
    }
  }

  /** Returns the rows of {@code chunk} that the whole WHERE clause selects. Needs its steps. */
  long matchSelectedRows(FunnelSegment segment, int chunk) {
    return segment.existence == null ? uniteSteps(chunk) : matchRows(segment.existence, chunk);
  }

  /** Returns the rows of {@code chunk} that can affect a level. Needs its times. */
  long getEventRows(int chunk) {
    FunnelQuery query = context.getQuery();
    long candidates = query.readsAllRows ? eventRows[chunk] : uniteSteps(chunk);
    return selectRowsUpTo(chunk, candidates, query.maxTime)
        & ~selectRowsUpTo(chunk, candidates, query.minTime - 1);
  }

  void listRows(int chunk, long someRows, RangeBatch target) {
    target.addRows(runs[chunk], firstRows[chunk] - offsets[chunk], offsets[chunk], someRows);
  }

  /** Returns the steps that one row satisfies. */
  int getRowSteps(int chunk, int bit) {
    int steps = 0;
    int index = (chunk + 1) * stepCount;
    do {
      steps = steps << 1 | ((int) (stepRows[--index] >>> bit) & 1);
    } while (index != chunk * stepCount);
    return steps;
  }

  /** Returns the longest chain of {@code someRows} in row order, whatever its duration. */
  int computeOrderedLevel(int chunk, long someRows) {
    int level = 0;
    long openRows = someRows;
    int index = chunk * stepCount;
    do {
      long chainEnds = stepRows[index] & openRows;
      // Keeps the rows from the lowest bit of chainEnds on.
      openRows &= chainEnds | -chainEnds;
      level += StepMasks.testNonZero(chainEnds);
    } while (++index != (chunk + 1) * stepCount);
    return level;
  }

  /** Writes for each of {@code length} pieces the steps that any of its rows satisfies. */
  void findSteps(int[] pieceChunks, long[] pieceRows, int length, int[] steps) {
    Arrays.fill(steps, 0, length, 0);
    for (int step = 0; step < stepCount; step += UNROLLED_STEP_COUNT) {
      // Drops the bits that come from the elements after the chunk's last step.
      int stepMask = -1 >>> -stepCount;
      for (int piece = 0; piece < length; piece++) {
        int index = pieceChunks[piece] * stepCount + step;
        long someRows = pieceRows[piece];
        int bits =
            StepMasks.testNonZero(stepRows[index] & someRows)
                | StepMasks.testNonZero(stepRows[index + 1] & someRows) << 1
                | StepMasks.testNonZero(stepRows[index + 2] & someRows) << 2
                | StepMasks.testNonZero(stepRows[index + 3] & someRows) << 3;
        steps[piece] |= (bits << step) & stepMask;
      }
    }
  }

  /** Makes the times of the chunks from {@code first} readable. */
  void bindTimes(int segmentIndex, int first) {
    FunnelSegment segment = context.segments.get(segmentIndex);
    TimeColumn times = segment.getTimes();
    timesBySegment[segmentIndex] = times;
    prefetchTimes(segment, first);
    for (int chunk = first; chunk < count; chunk++) {
      long runTime = segment.runs.getMinTime(runs[chunk]);
      segmentIndexes[chunk] = segmentIndex;
      runTimes[chunk] = runTime;
      hasTies[chunk] = segment.runs.hasTies(runs[chunk]);
      minTimes[chunk] = runTime + times.getOffset(firstRows[chunk]);
      maxTimes[chunk] =
          runTime + times.getOffset(firstRows[chunk] + StepMasks.getBitLength(rows[chunk] >>> 1));
    }
    if (segment.callFilter != null) {
      eventRows = context.memory.grow(eventRows, count);
      for (int chunk = first; chunk < count; chunk++) {
        eventRows[chunk] =
            hasNullTimes(segment, chunk)
                ? 0
                : matchSelectedRows(segment, chunk) & matchRows(segment.callFilter, chunk);
      }
    }
  }

  /** Loads the times of the chunks from {@code first} into the CPU cache. */
  void prefetchTimes(FunnelSegment segment, int first) {
    TimeColumn times = segment.getTimes();
    for (int chunk = first; chunk < count; chunk++) {
      times.prefetchRows(firstRows[chunk], StepMasks.getBitLength(rows[chunk]), prefetcher);
    }
    prefetcher.loadLines();
  }

  long getTime(int chunk, int bit) {
    return runTimes[chunk]
        + timesBySegment[segmentIndexes[chunk]].getOffset(firstRows[chunk] + bit);
  }

  /** Returns the last of {@code someRows} with a time up to {@code maxTime}, or -1. */
  int findLatestRow(int chunk, long someRows, long maxTime) {
    return StepMasks.getBitLength(selectRowsUpTo(chunk, someRows, maxTime)) - 1;
  }

  private long selectRowsUpTo(int chunk, long someRows, long maxTime) {
    if (maxTimes[chunk] <= maxTime) {
      return someRows;
    }
    return someRows == 0 || minTimes[chunk] > maxTime
        ? 0
        : someRows
            & Bitmaps.getLowBits(
                timesBySegment[segmentIndexes[chunk]].countRowsUpTo(
                    firstRows[chunk],
                    StepMasks.getBitLength(someRows),
                    (int) (maxTime - runTimes[chunk])));
  }

  /** Finds the rows of each run that are in the time range, and returns at least their number. */
  private int readExtents(FunnelSegment segment, int[] batch, int runCount, boolean clipsRuns) {
    Runs segmentRuns = segment.runs;
    long[] clippedRuns = segment.clippedRuns;
    int rowCount = 0;
    int clippedCount = 0;
    for (int index = 0; index < runCount; index++) {
      int run = batch[index];
      int start = segmentRuns.getStart(run);
      int length = segmentRuns.getStart(run + 1) - start;
      runStarts[index] = start;
      startOffsets[index] = 0;
      endOffsets[index] = length;
      rowCount += length;
      clippedIndexes[clippedCount] = index;
      clippedCount += (int) (clippedRuns[run >>> 6] >>> run) & 1;
    }
    if (clipsRuns && clippedCount > 0) {
      clipRuns(segment, batch, clippedCount);
    }
    return rowCount;
  }

  private void clipRuns(FunnelSegment segment, int[] batch, int clippedCount) {
    FunnelQuery query = context.getQuery();
    for (int position = 0; position < clippedCount; position++) {
      clippedBatch[position] = batch[clippedIndexes[position]];
    }
    if (!query.selectsNullTimes && segment.runs.getTimes().minMillis() < query.minTime) {
      findOffsets(segment, clippedCount, query.minTime, startOffsets);
    }
    if (segment.runs.getTimes().maxMillis() > query.maxTime) {
      findOffsets(segment, clippedCount, query.maxTime + 1, endOffsets);
    }
  }

  /**
   * Sets the element of each clipped run in {@code target} to its count of rows before {@code
   * time}.
   */
  private void findOffsets(FunnelSegment segment, int clippedCount, long time, int[] target) {
    int[] counts = timeSearch.countEarlierRows(segment.reader, clippedBatch, clippedCount, time);
    for (int position = 0; position < clippedCount; position++) {
      target[clippedIndexes[position]] = counts[position];
    }
  }

  private void writeChunk(int chunk, int index, int run, int offset) {
    batchIndexes[chunk] = index;
    runs[chunk] = run;
    offsets[chunk] = offset;
    firstRows[chunk] = runStarts[index] + offset;
    rows[chunk] = Bitmaps.getLowBits(endOffsets[index] - offset);
  }

  /** Skips the runs without the step, which saves most cache misses of a rare one. */
  private void readBitmap(long bitmap, long[] stepRuns, int step, int first) {
    int readCount = 0;
    for (int chunk = first, end = count; chunk < end; chunk++) {
      readChunks[readCount] = chunk;
      readCount += (int) (stepRuns[runs[chunk] >>> 6] >>> runs[chunk]) & 1;
    }
    int sum = 0;
    for (int index = 0; index < readCount; index++) {
      int row = firstRows[readChunks[index]];
      // getBits reads two words, which may be in different lines.
      sum += NativeMemory.getUnsignedShort(bitmap + Long.BYTES - 1, 4L * (row >>> 6));
    }
    Prefetcher.keepLoads(sum);
    for (int index = 0; index < readCount; index++) {
      int chunk = readChunks[index];
      stepRows[chunk * stepCount + step] =
          NativeMemory.getBits(bitmap, firstRows[chunk]) & rows[chunk];
    }
  }

  private void prefetchSelection(Selection selection, int first) {
    for (int chunk = first; chunk < count; chunk++) {
      if (offsets[chunk] < Long.SIZE && Bitmaps.isSet(selection.getAnyRuns(), runs[chunk])) {
        selection.prefetchRows(runs[chunk], prefetcher);
      }
    }
    prefetcher.loadLines();
  }

  private long matchRows(Selection selection, int chunk) {
    long candidates = rows[chunk];
    return candidates == 0 || !Bitmaps.isSet(selection.getAnyRuns(), runs[chunk])
        ? 0
        : candidates
            & selection.matchRows(
                runs[chunk],
                offsets[chunk],
                offsets[chunk] + Long.SIZE - Long.numberOfLeadingZeros(candidates));
  }

  private long uniteSteps(int chunk) {
    long union = 0;
    for (int step = 0; step < stepCount; step++) {
      union |= stepRows[chunk * stepCount + step];
    }
    return union;
  }

  private boolean hasNullTimes(FunnelSegment segment, int chunk) {
    return segment.runs.getMinTime(runs[chunk]) == Long.MIN_VALUE;
  }

  private void reserveChunks(int additionalCount) {
    MemoryAccount memory = context.memory;
    long capacity = (long) count + additionalCount;
    batchIndexes = memory.grow(batchIndexes, capacity);
    runs = memory.grow(runs, capacity);
    readChunks = memory.grow(readChunks, additionalCount);
    offsets = memory.grow(offsets, capacity);
    firstRows = memory.grow(firstRows, capacity);
    rows = memory.grow(rows, capacity);
    segmentIndexes = memory.grow(segmentIndexes, capacity);
    runTimes = memory.grow(runTimes, capacity);
    minTimes = memory.grow(minTimes, capacity);
    maxTimes = memory.grow(maxTimes, capacity);
    hasTies = memory.grow(hasTies, capacity);
  }
}
