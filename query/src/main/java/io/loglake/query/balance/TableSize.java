package io.loglake.query.balance;

import com.google.common.math.LongMath;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The row count of a table and the estimated row counts of its hot buckets. */
record TableSize(long rowCount, Map<Integer, Long> hotBucketRowCounts, long minShardRowCount) {
  /** Each shard adds about 0.1 ms to every scan; see journal/design/fixed-scan-cost.md. */
  private static final long TARGET_SHARD_ROW_COUNT = 12_000_000;

  /** Fewer shards could not balance the nodes, or use their cores. */
  private static final int MIN_SHARDS_PER_NODE = 3;

  private static final double MIN_SHARDS_PER_CORE = 0.75;
  private static final int MAX_SHARDS_PER_CORE = 3;

  private static final long MAX_WHOLE_BUCKET_ROW_COUNT = 100_000_000;
  private static final double MAX_NODE_SHARE = 0.75;
  private static final int STRIPE_COST_FACTOR = 2;
  private static final int MAX_SHARD_COUNT = 1 << 14;

  /** Estimates hot buckets from the files of the last day, which bounds the metadata read. */
  static TableSize measure(TableSnapshot table, long nowMillis, long minShardRowCount) {
    List<DataFile> files =
        table.findFiles(
            BucketRange.ALL,
            new TimeRange(nowMillis - Duration.ofDays(1).toMillis(), Long.MAX_VALUE));
    Map<Integer, Long> rowCounts = new HashMap<>();
    List<DataFile> sample =
        files.isEmpty() ? table.findFiles(BucketRange.ALL, TimeRange.ALL) : files;
    for (DataFile file : sample) {
      file.hotBucketRowCounts()
          .forEach((bucket, count) -> rowCounts.merge(bucket, count, Long::sum));
    }
    // Scaled to the whole table, so that older rows do not dilute the share of a hot bucket.
    double scale =
        (double) table.getRowCount()
            / Math.max(1, sample.stream().mapToLong(DataFile::rowCount).sum());
    rowCounts.replaceAll((_, count) -> (long) (count * scale));
    return new TableSize(table.getRowCount(), rowCounts, minShardRowCount);
  }

  /** Returns the number of equal bucket ranges for a cluster, rounded up to a power of two. */
  int computeRangeCount(int nodeCount, int coreCount) {
    long minCount =
        Math.max((long) MIN_SHARDS_PER_NODE * nodeCount, (long) (MIN_SHARDS_PER_CORE * coreCount));
    long maxCount = Math.min(rowCount / minShardRowCount, (long) MAX_SHARDS_PER_CORE * coreCount);
    long count = Math.min(maxCount, Math.max(minCount, rowCount / TARGET_SHARD_ROW_COUNT));
    return (int) LongMath.ceilingPowerOfTwo(Math.clamp(count, 1, MAX_SHARD_COUNT));
  }

  long estimateRowCount(Shard shard) {
    long hotRowCount = 0;
    long allHotRowCount = 0;
    for (Map.Entry<Integer, Long> entry : hotBucketRowCounts.entrySet()) {
      allHotRowCount += entry.getValue();
      hotRowCount += shard.buckets().contains(entry.getKey()) ? entry.getValue() : 0;
    }
    return 1
        + (hotRowCount
                + (rowCount - allHotRowCount)
                    * shard.buckets().getBucketCount()
                    / Buckets.BUCKET_COUNT)
            / shard.stripeCount();
  }

  /** Returns the cost of scanning {@code shard}, in rows of an ordinary shard. */
  long estimateCost(Shard shard) {
    return estimateRowCount(shard) * (shard.stripeCount() == 1 ? 1 : STRIPE_COST_FACTOR);
  }

  /** Returns the parts into which {@code shard} should be divided next, or the shard alone. */
  List<Shard> splitShard(Shard shard, int rangeCount, int nodeCount) {
    BucketRange range = shard.buckets();
    if (range.getBucketCount() > Buckets.BUCKET_COUNT / rangeCount) {
      int half = Integer.highestOneBit(range.start() ^ (range.end() - 1));
      return cutRange(range, (range.end() - 1) & -half);
    }
    long meanRowCount = Math.max(minShardRowCount, rowCount / rangeCount);
    if (range.getBucketCount() == 1) {
      // Stripes cost more per row, so a bucket stays whole while one node can balance it.
      long maxRowCount =
          Math.min(MAX_WHOLE_BUCKET_ROW_COUNT, (long) (MAX_NODE_SHARE * rowCount / nodeCount));
      int stripeCount = 2 * shard.stripeCount();
      return (shard.stripeCount() == 1
              ? estimateRowCount(shard) <= Math.max(2 * meanRowCount, maxRowCount)
              : estimateCost(shard) <= 2 * meanRowCount)
          ? List.of(shard)
          : List.of(
              new Shard(range, shard.stripeIndex(), stripeCount),
              new Shard(range, shard.stripeIndex() + shard.stripeCount(), stripeCount));
    }
    return hotBucketRowCounts.entrySet().stream()
        .filter(entry -> range.contains(entry.getKey()) && entry.getValue() > meanRowCount)
        .findFirst()
        .map(entry -> cutRange(range, entry.getKey(), entry.getKey() + 1))
        .orElse(List.of(shard));
  }

  private static List<Shard> cutRange(BucketRange range, int... cuts) {
    int[] bounds =
        IntStream.concat(IntStream.of(range.start(), range.end()), IntStream.of(cuts))
            .sorted()
            .distinct()
            .toArray();
    return IntStream.range(1, bounds.length)
        .mapToObj(index -> Shard.of(new BucketRange(bounds[index - 1], bounds[index])))
        .toList();
  }
}
