package io.loglake.cache.stored;

import io.loglake.cache.block.IntRanges;
import io.loglake.cache.order.SortedBatches;

/** The times of one slice, as the difference of each row from the row before it in its run. */
final class TimeSlice {
  /** Each group of this many rows has its own bit width. */
  private static final int GROUP_ROWS = 64;

  private TimeSlice() {}

  static void write(SortedBatches batch, SliceOutput output) {
    int rowCount = batch.getRowCount();
    long[] times = batch.getTimes();
    long[] differences = new long[rowCount];
    for (int row = 1; row < rowCount; row++) {
      differences[row] = times[row] - times[row - 1];
    }
    int[] runStarts = batch.getRunStarts();
    for (int run = 0; run < batch.getRunCount(); run++) {
      differences[runStarts[run]] = 0;
    }
    output.divideValues(differences, rowCount);
    for (int start = 0; start < rowCount; start += GROUP_ROWS) {
      output.writePacked(differences, start, Math.min(rowCount, start + GROUP_ROWS));
    }
    output.finishSlice();
  }

  /**
   * Writes the running sum of the differences to {@code sums}. It wraps around, but the sums of two
   * rows of one run differ as their times do. May overwrite {@link IntRanges#PADDING} more
   * elements.
   */
  static void read(SliceInput input, int rowCount, int[] sums) {
    int divisor = input.getSource().readVarInt();
    for (int start = 0; start < rowCount; start += GROUP_ROWS) {
      input.readInts(Math.min(GROUP_ROWS, rowCount - start), sums, start);
    }
    sumPrefixes(sums, rowCount, divisor);
  }

  /** Replaces each of {@code values[0..count)} by {@code factor} times the sum up to it. */
  private static void sumPrefixes(int[] values, int count, int factor) {
    for (int index = 0, sum = 0; index < count; index++) {
      sum += factor * values[index];
      values[index] = sum;
    }
  }
}
