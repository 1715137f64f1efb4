package io.loglake.compaction;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.RowIds;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.PageBuckets;
import io.loglake.format.RowRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The buckets and times of some records, which select the pages that may have their keys.
 * Immutable.
 */
final class KeyLocations {
  /** The times of each bucket start at this index of {@link #times}, and ascend. */
  private final int[] startIndexes;

  private final long[] times;
  private final BucketRange range;
  private final boolean comparesTimes;

  /** {@code recordTimes} is null if versions of one key can have different times. */
  KeyLocations(BucketRange range, ColumnVector bucketKeys, long @Nullable [] recordTimes) {
    this.range = range;
    comparesTimes = recordTimes != null;
    long[] buckets = RowIds.computeBuckets(bucketKeys, bucketKeys.size()).values();
    startIndexes = new int[range.getBucketCount() + 1];
    for (long bucket : buckets) {
      startIndexes[(int) bucket - range.start() + 1]++;
    }
    for (int index = 1; index < startIndexes.length; index++) {
      startIndexes[index] += startIndexes[index - 1];
    }
    times = new long[recordTimes == null ? 0 : buckets.length];
    if (recordTimes != null) {
      int[] nextIndexes = startIndexes.clone();
      for (int record = 0; record < buckets.length; record++) {
        times[nextIndexes[(int) buckets[record] - range.start()]++] = recordTimes[record];
      }
      for (int index = 0; index < range.getBucketCount(); index++) {
        Arrays.sort(times, startIndexes[index], startIndexes[index + 1]);
      }
    }
  }

  /** Returns whether a record has one of {@code buckets} and a time in {@code timeRange}. */
  boolean hasRecord(BucketRange buckets, TimeRange timeRange) {
    int end = Math.min(buckets.end(), range.end()) - range.start();
    for (int index = Math.max(0, buckets.start() - range.start()); index < end; index++) {
      if (startIndexes[index] < startIndexes[index + 1]
          && (!comparesTimes || hasTime(index, timeRange))) {
        return true;
      }
    }
    return false;
  }

  boolean comparesTimes() {
    return comparesTimes;
  }

  /**
   * Returns whether a record has the bucket and the time of a row of {@code page}. {@code
   * spanTimes} are those of its span.
   */
  boolean hasRecord(PageBuckets page, long[] spanTimes) {
    int firstRow = page.getSpan().start();
    for (int index = 0; index < page.buckets().size(); index++) {
      int bucketIndex = page.buckets().getInt(index) - range.start();
      RowRange rows = page.getRows(index);
      for (int row = rows.start(); row < rows.end(); row++) {
        if (Arrays.binarySearch(
                times,
                startIndexes[bucketIndex],
                startIndexes[bucketIndex + 1],
                spanTimes[row - firstRow])
            >= 0) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasTime(int bucketIndex, TimeRange timeRange) {
    int end = startIndexes[bucketIndex + 1];
    int position =
        Arrays.binarySearch(times, startIndexes[bucketIndex], end, timeRange.minMillis());
    return position >= 0 || (~position < end && times[~position] <= timeRange.maxMillis());
  }
}
