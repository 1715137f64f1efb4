package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The time column, as 24-bit or 32-bit offsets from the first time of each run. */
public final class TimeColumn implements CachedColumn {
  private final Runs runs;
  private final long offsets;
  private final int width;
  private final int mask;

  public TimeColumn(Block block, Runs runs) {
    this.runs = runs;
    offsets = block.getSection(0);
    width = (int) block.getHeader(0);
    mask = -1 >>> (Integer.SIZE - Byte.SIZE * width);
  }

  /** Encodes the times at the positions of {@code rows} again, for existing {@code runs}. */
  public static Block encode(
      Iterable<ColumnVector> parts, int inputRowCount, RowMapping rows, Runs runs) {
    // An offset has at most 32 bits, so the low bits of the times determine it.
    int[] lowBits = new int[inputRowCount];
    int start = 0;
    for (ColumnVector part : parts) {
      copyLowBits((LongVector) part, lowBits, start);
      start += part.size();
    }
    Builder builder =
        new Builder(
            runs.getRowCount(),
            IntStream.range(0, rows.runCount).map(runs::getSpan).max().orElse(0));
    int[] positions = new int[Runs.MAX_RUN_LENGTH];
    long[] offsets = new long[Runs.MAX_RUN_LENGTH];
    for (int run = 0; run < rows.runCount; run++) {
      rows.copyPositions(run, positions, 0);
      int length = rows.getLength(run);
      for (int row = 0; row < length; row++) {
        offsets[row] = lowBits[positions[row]] - lowBits[positions[0]];
      }
      builder.addRun(offsets, 0, length);
    }
    return builder.build();
  }

  private static void copyLowBits(LongVector times, int[] target, int start) {
    for (int position = 0; position < times.size(); position++) {
      target[start + position] = times.isNull(position) ? 0 : (int) times.values()[position];
    }
  }

  /** Returns the milliseconds between the first row of the run and {@code row}. */
  public int getOffset(int row) {
    return NativeMemory.getInt(offsets + (long) width * row, 0) & mask;
  }

  /**
   * Returns the offset in {@code run} of the first row at or after a time within the run's span.
   */
  public int findOffset(int run, long timeMillis) {
    int target = (int) (timeMillis - runs.getMinTime(run));
    int start = runs.getStart(run);
    int low = start;
    for (int length = runs.getLength(run); length > 1; length -= length >>> 1) {
      low += (getOffset(low + (length >>> 1) - 1) - target) >> 31 & length >>> 1;
    }
    return low - start;
  }

  public void prefetchRows(int firstRow, int rowCount, Prefetcher prefetcher) {
    prefetcher.addRange(offsets + (long) width * firstRow, width * rowCount);
  }

  /**
   * Returns how many of the {@code length} rows from {@code firstRow} of one run have an offset of
   * at most {@code maxOffset}. Up to 64 rows take no branch.
   */
  public int countRowsUpTo(int firstRow, int length, int maxOffset) {
    int row = firstRow;
    for (; length > Long.SIZE; length -= length >>> 1) {
      row += ~(maxOffset - getOffset(row + (length >>> 1))) >> 31 & length >>> 1;
    }
    for (int step = 0; step < 6; step++, length -= length >>> 1) {
      row += ~(maxOffset - getOffset(row + (length >>> 1))) >> 31 & length >>> 1;
    }
    return row - firstRow + (~(maxOffset - getOffset(row)) >>> 31);
  }

  @Override
  public ColumnVector readValues(RowRanges ranges) {
    long[] values = new long[ranges.getRowCount()];
    boolean[] nulls = null;
    int position = 0;
    for (int range = 0; range < ranges.getCount(); range++) {
      long minTime = runs.getMinTime(ranges.getRun(range));
      int firstRow = runs.getStart(ranges.getRun(range)) + ranges.getOffset(range);
      int length = ranges.getLength(range);
      for (int index = 0; index < length; index++) {
        values[position + index] = minTime + getOffset(firstRow + index);
      }
      if (minTime == Long.MIN_VALUE) {
        nulls = nulls == null ? new boolean[values.length] : nulls;
        Arrays.fill(nulls, position, position + length, true);
      }
      position += length;
    }
    return new LongVector(values, nulls, values.length);
  }

  /** Collects the times of the runs of a segment in order. */
  public static final class Builder {
    private final int width;
    private final PackedIntegers offsets;

    public Builder(int maxRowCount, long maxSpanMillis) {
      width = maxSpanMillis < 1 << 24 ? 3 : 4;
      offsets = new PackedIntegers(width, maxRowCount);
    }

    /** Adds a run of the ascending {@code times[start..end)}. */
    public void addRun(long[] times, int start, int end) {
      offsets.addDifferences(times, start, end, times[start]);
    }

    public Block build() {
      return Block.create(new long[] {width}, offsets.toSegment());
    }
  }
}
