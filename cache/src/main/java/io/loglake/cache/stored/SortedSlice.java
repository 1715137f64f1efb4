package io.loglake.cache.stored;

import io.loglake.cache.order.SortedBatches;
import io.loglake.core.table.TimeRange;
import io.loglake.format.RowRange;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The order of the rows of one slice, which the writer keeps for the columns.
 *
 * @param runStarts the first row of each run, and then the row count
 * @param positions for each row, its position among the slice's rows in the file; null if equal
 */
@SuppressWarnings("ArrayRecordComponent")
record SortedSlice(SectionIndex.Slice slice, char[] runStarts, char @Nullable [] positions) {
  static SortedSlice create(RowRange rows, SortedBatches batch) {
    int rowCount = batch.getRowCount();
    int[] positions = batch.getPositions();
    LongSummaryStatistics times = Arrays.stream(batch.getTimes(), 0, rowCount).summaryStatistics();
    return new SortedSlice(
        new SectionIndex.Slice(
            rows, batch.getRunCount(), new TimeRange(times.getMin(), times.getMax())),
        copyToChars(batch.getRunStarts(), batch.getRunCount() + 1),
        IntStream.range(0, rowCount).allMatch(row -> positions[row] == row)
            ? null
            : copyToChars(positions, rowCount));
  }

  int getRowCount() {
    return slice.rows().getRowCount();
  }

  /** Returns the integers that {@code reader} has for the rows, in their sorted order. */
  long[] readIntegers(PageReader<long[]> reader) {
    long[] integers = new long[getRowCount()];
    reader.readRows(
        slice.rows(),
        (page, from, to, position) -> System.arraycopy(page, from, integers, position, to - from));
    if (positions == null) {
      return integers;
    }
    long[] sorted = new long[integers.length];
    for (int row = 0; row < sorted.length; row++) {
      sorted[row] = integers[positions[row]];
    }
    return sorted;
  }

  private static char[] copyToChars(int[] values, int count) {
    char[] copy = new char[count];
    for (int index = 0; index < count; index++) {
      copy[index] = (char) values[index];
    }
    return copy;
  }
}
