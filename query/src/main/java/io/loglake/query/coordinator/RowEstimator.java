package io.loglake.query.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Estimates the rows of a table in a time range, for scheduling. Thread-safe. */
final class RowEstimator {
  /** All buckets have about the same distribution of times, so the files of one stand for all. */
  private static final BucketRange SAMPLED_BUCKET = new BucketRange(21_845, 21_846);

  private final Cache<Long, Histogram> histogramByTable =
      Caffeine.newBuilder()
          .expireAfterWrite(Duration.ofSeconds(10))
          .executor(Runnable::run)
          .build();

  /** The rows up to each of some ascending times; linear between them. */
  @SuppressWarnings("ArrayRecordComponent")
  record Histogram(long[] timesMillis, double[] rowCounts) {
    double countRowsBefore(long timeMillis) {
      int position = Arrays.binarySearch(timesMillis, timeMillis);
      int next = position < 0 ? -position - 1 : position;
      if (next == 0 || next == timesMillis.length) {
        return next == 0 ? 0 : rowCounts[next - 1];
      }
      double share =
          ((double) timeMillis - timesMillis[next - 1])
              / ((double) timesMillis[next] - timesMillis[next - 1]);
      return rowCounts[next - 1] + share * (rowCounts[next] - rowCounts[next - 1]);
    }
  }

  long estimateRowCount(TableSnapshot table, TimeRange times) {
    Histogram histogram =
        histogramByTable.get(
            table.getDefinition().tableId(),
            _ -> createHistogram(table.findFiles(SAMPLED_BUCKET, TimeRange.ALL)));
    return (long)
        Math.max(
            0,
            histogram.countRowsBefore(times.maxMillis())
                - histogram.countRowsBefore(times.minMillis()));
  }

  /**
   * A few late rows put the least time of a file days before most of its rows. So its rows are
   * taken to follow the greatest time of the previous file.
   */
  static Histogram createHistogram(List<DataFile> files) {
    NavigableMap<Long, Double> rowCountByEnd = new TreeMap<>();
    for (DataFile file : files) {
      long hotRowCount =
          file.hotBucketRowCounts().values().stream().mapToLong(Long::longValue).sum();
      rowCountByEnd.merge(
          file.times().maxMillis(),
          (double) (file.rowCount() - hotRowCount)
              * Buckets.BUCKET_COUNT
              / file.buckets().getBucketCount(),
          Double::sum);
    }
    files.stream()
        .mapToLong(file -> file.times().minMillis())
        .min()
        .ifPresent(startMillis -> rowCountByEnd.putIfAbsent(startMillis, 0.0));
    double[] rowCounts = Doubles.toArray(rowCountByEnd.values());
    for (int index = 1; index < rowCounts.length; index++) {
      rowCounts[index] += rowCounts[index - 1];
    }
    return new Histogram(Longs.toArray(rowCountByEnd.keySet()), rowCounts);
  }
}
