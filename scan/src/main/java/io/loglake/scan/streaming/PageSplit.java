package io.loglake.scan.streaming;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The rows of {@code shard} whose time is in {@code times}. */
record PageSplit(Shard shard, TimeRange times) {
  /** Returns the oldest file first, so that the rows of a key are nearly in time order. */
  List<DataFile> listFiles(TableSnapshot snapshot) {
    return snapshot.findFiles(shard.buckets(), times).stream()
        .filter(file -> shard.overlapsTimes(file.times()))
        .sorted(Comparator.comparingLong(file -> file.times().maxMillis()))
        .toList();
  }

  PageSplit intersectTimes(TimeRange other) {
    return new PageSplit(
        shard,
        new TimeRange(
            Math.max(times.minMillis(), other.minMillis()),
            Math.min(times.maxMillis(), other.maxMillis())));
  }

  /**
   * Returns ascending time intervals, in each of which about {@code pageCount} of {@code pageTimes}
   * end.
   */
  List<PageSplit> splitByTime(List<TimeRange> pageTimes, int pageCount) {
    long[] pageEnds =
        pageTimes.stream()
            .filter(this::overlapsTimes)
            .mapToLong(TimeRange::maxMillis)
            .filter(end -> end < times.maxMillis())
            .sorted()
            .toArray();
    List<PageSplit> intervals = new ArrayList<>();
    long startMillis = times.minMillis();
    for (int index = pageCount - 1; index < pageEnds.length; index += pageCount) {
      if (pageEnds[index] >= startMillis) {
        intervals.add(new PageSplit(shard, new TimeRange(startMillis, pageEnds[index])));
        startMillis = pageEnds[index] + 1;
      }
    }
    intervals.add(new PageSplit(shard, new TimeRange(startMillis, times.maxMillis())));
    return intervals;
  }

  boolean overlapsTimes(TimeRange other) {
    return times.overlaps(other) && shard.overlapsTimes(other);
  }

  boolean containsTimes(TimeRange other) {
    return shard.stripeCount() == 1
        && times.minMillis() <= other.minMillis()
        && other.maxMillis() <= times.maxMillis();
  }

  boolean containsTime(long timeMillis) {
    return times.minMillis() <= timeMillis
        && timeMillis <= times.maxMillis()
        && (shard.stripeCount() == 1 || shard.containsTime(timeMillis));
  }

  /**
   * Returns splits that each have one bucket, or about {@code maxRowCount} rows of {@code files} at
   * most, of which hot buckets have at most {@code maxHotRowCount}.
   */
  Stream<PageSplit> splitByBucket(List<DataFile> files, long maxRowCount, long maxHotRowCount) {
    BucketRange buckets = shard.buckets();
    if (buckets.getBucketCount() == 1
        || (estimateBucketRows(files) <= maxRowCount && countHotRows(files) <= maxHotRowCount)) {
      return Stream.of(this);
    }
    int middle = buckets.start() + buckets.getBucketCount() / 2;
    return Stream.of(
            new BucketRange(buckets.start(), middle), new BucketRange(middle, buckets.end()))
        .map(
            half -> new PageSplit(new Shard(half, shard.stripeIndex(), shard.stripeCount()), times))
        .flatMap(half -> half.splitByBucket(files, maxRowCount, maxHotRowCount));
  }

  private long countHotRows(List<DataFile> files) {
    return files.stream()
            .flatMap(file -> file.hotBucketRowCounts().entrySet().stream())
            .filter(hotBucket -> shard.buckets().contains(hotBucket.getKey()))
            .mapToLong(Map.Entry::getValue)
            .sum()
        / shard.stripeCount();
  }

  /** Estimates the rows of {@code shard} in {@code files}, whatever their time. */
  double estimateBucketRows(List<DataFile> files) {
    return files.stream().mapToDouble(this::estimateBucketRows).sum();
  }

  private double estimateBucketRows(DataFile file) {
    BucketRange buckets = shard.buckets();
    double hotRowCount = 0;
    double uniformRowCount = (double) file.rowCount();
    for (Map.Entry<Integer, Long> hotBucket : file.hotBucketRowCounts().entrySet()) {
      uniformRowCount -= hotBucket.getValue();
      hotRowCount += buckets.contains(hotBucket.getKey()) ? hotBucket.getValue() : 0;
    }
    int overlap =
        Math.min(buckets.end(), file.buckets().end())
            - Math.max(buckets.start(), file.buckets().start());
    return (hotRowCount + uniformRowCount * Math.max(0, overlap) / file.buckets().getBucketCount())
        / shard.stripeCount();
  }
}
