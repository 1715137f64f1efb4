package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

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

  public static Block encode(int[] runStarts, long[] times) {
    long maxSpan = 0;
    for (int run = 0; run < runStarts.length - 1; run++) {
      maxSpan = Math.max(maxSpan, times[runStarts[run + 1] - 1] - times[runStarts[run]]);
    }
    int width = maxSpan < 1 << 24 ? 3 : 4;
    ByteBuffer offsets =
        ByteBuffer.allocate(Math.multiplyExact(width, times.length) + 1)
            .order(ByteOrder.LITTLE_ENDIAN);
    for (int run = 0; run < runStarts.length - 1; run++) {
      for (int row = runStarts[run]; row < runStarts[run + 1]; row++) {
        offsets.putInt(width * row, (int) (times[row] - times[runStarts[run]]));
      }
    }
    return Block.create(new long[] {width}, MemorySegment.ofBuffer(offsets));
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

  /** Loads the rows that are {@code distance} after {@code rows[0..count)} into the CPU cache. */
  public void loadRows(int[] rows, int count, int distance, Prefetcher prefetcher) {
    prefetcher.loadElements(offsets + (long) width * distance + width - 1, width, rows, 0, count);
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
}
