package io.loglake.format;

import com.google.common.primitives.Longs;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the midnights at which buffered rows are split into files. Files that would be small or
 * many are not split, because each costs every scan a request; compaction separates their days.
 */
final class InsertionBoundaries {
  private static final int MAX_FILE_COUNT = 8;
  private static final int MIN_FILE_ROWS = 4096;

  /** The indexes from {@code start} to {@code end} (exclusive) of the sorted times. */
  private record Span(int start, int end) {}

  private InsertionBoundaries() {}

  /** Returns the ascending start times of all files but the first. */
  static long[] computeBoundaries(TableSchema schema, List<Batch> batches) {
    long[] midnights = listSortedMidnights(schema, batches);
    TreeSet<Long> boundaries = new TreeSet<>();
    PriorityQueue<Span> spans =
        new PriorityQueue<>(Comparator.comparingInt(span -> span.start - span.end));
    spans.add(new Span(0, midnights.length));
    while (!spans.isEmpty() && boundaries.size() + 1 < MAX_FILE_COUNT) {
      Span span = spans.remove();
      TimeRange times = new TimeRange(midnights[span.start], midnights[span.end - 1]);
      if (span.end - span.start < 2 * MIN_FILE_ROWS || times.minMillis() == times.maxMillis()) {
        continue;
      }
      long boundary =
          TimeUnit.DAYS.toMillis(DayPartitioner.findEnclosingNode(times).getMiddleDay());
      // No midnight equals the searched value, so the result is an insertion point.
      int middle = -Arrays.binarySearch(midnights, boundary - 1) - 1;
      if (Math.min(middle - span.start, span.end - middle) >= MIN_FILE_ROWS) {
        boundaries.add(boundary);
      }
      spans.add(new Span(span.start, middle));
      spans.add(new Span(middle, span.end));
    }
    return Longs.toArray(boundaries);
  }

  /** Returns the start of each row's day. A NULL time counts as the least {@code long}. */
  private static long[] listSortedMidnights(TableSchema schema, List<Batch> batches) {
    LongVector times =
        (LongVector)
            VectorSlice.concatenateColumn(batches, schema.getColumnIndex(schema.timeFieldId()));
    long[] midnights = new long[times.size()];
    Arrays.setAll(
        midnights,
        row ->
            times.isNull(row)
                ? Long.MIN_VALUE
                : TimeUnit.DAYS.toMillis(DayPartitioner.computeDay(times.values()[row])));
    Arrays.sort(midnights);
    return midnights;
  }
}
