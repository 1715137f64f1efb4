package io.loglake.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowEstimatorTest {
  @Test
  void ignoresLateRowsNullTimesAndHotBuckets() {
    RowEstimator.Histogram histogram =
        RowEstimator.createHistogram(
            List.of(
                createFile(100, BucketRange.ALL, new TimeRange(Long.MIN_VALUE, 1000), Map.of()),
                createFile(
                    100,
                    new BucketRange(0, Buckets.BUCKET_COUNT / 2),
                    new TimeRange(5, 2000),
                    Map.of()),
                createFile(1000, BucketRange.ALL, new TimeRange(7, 3000), Map.of(9, 600L))));

    assertThat(
            LongStream.of(Long.MIN_VALUE, 1000, 1500, 2500, Long.MAX_VALUE)
                .mapToObj(histogram::countRowsBefore))
        .containsExactly(0.0, 100.0, 200.0, 500.0, 700.0);
    assertThat(RowEstimator.createHistogram(List.of()).countRowsBefore(0)).isZero();
  }

  private static DataFile createFile(
      long rowCount, BucketRange buckets, TimeRange times, Map<Integer, Long> hotRowCounts) {
    return new DataFile("file", 0, rowCount, 1, 1, buckets, times, 0, hotRowCounts);
  }
}
