package io.loglake.compaction;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.DataFile;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/**
 * Divides the buckets of some files into the parts that each become about one file of the target
 * size.
 */
final class BucketPartitioner {
  private final long targetFileBytes;
  private final int minPartCount;

  /** At index {@code bucket + 1}, the estimated bytes of all buckets up to it that are not hot. */
  private final double[] cumulativeBytes = new double[Buckets.BUCKET_COUNT + 1];

  private final TreeSet<Integer> hotBuckets = new TreeSet<>();
  private final List<List<BucketRange>> parts = new ArrayList<>();

  private BucketPartitioner(long targetFileBytes, int minPartCount) {
    this.minPartCount = minPartCount;
    this.targetFileBytes = targetFileBytes;
  }

  /**
   * Returns parts that cover every bucket once: first each hot bucket, then nodes of the bucket
   * tree without their hot buckets. Splitting the tree down to a hot bucket would leave a small
   * file at each depth. A node wider than 1 / {@code minPartCount} of the buckets is split even
   * below the target size.
   */
  static List<List<BucketRange>> partitionBuckets(
      List<DataFile> files, long targetFileBytes, int minPartCount) {
    if (minPartCount == 1
        && files.stream().mapToLong(DataFile::sizeBytes).sum() <= targetFileBytes) {
      return List.of(List.of(BucketRange.ALL));
    }
    BucketPartitioner partitioner = new BucketPartitioner(targetFileBytes, minPartCount);
    partitioner.estimateSizes(files);
    partitioner.splitNode(BucketRange.ALL);
    return partitioner.parts;
  }

  /** Returns the smallest node of the bucket tree that contains {@code buckets}. */
  static BucketRange findEnclosingNode(BucketRange buckets) {
    int width =
        1 << (Integer.SIZE - Integer.numberOfLeadingZeros(buckets.start() ^ (buckets.end() - 1)));
    return new BucketRange(buckets.start() & -width, (buckets.start() & -width) + width);
  }

  private void estimateSizes(List<DataFile> files) {
    double[] slopeChanges = new double[Buckets.BUCKET_COUNT + 1];
    double[] bucketBytes = new double[Buckets.BUCKET_COUNT];
    for (DataFile file : files) {
      double rowBytes = PageCursor.getRowBytes(file);
      file.hotBucketRowCounts()
          .forEach((bucket, rowCount) -> bucketBytes[bucket] += rowCount * rowBytes);
      long otherRowCount =
          file.rowCount()
              - file.hotBucketRowCounts().values().stream().mapToLong(Long::longValue).sum();
      double bytesPerBucket = otherRowCount * rowBytes / file.buckets().getBucketCount();
      slopeChanges[file.buckets().start()] += bytesPerBucket;
      slopeChanges[file.buckets().end()] -= bytesPerBucket;
    }
    double slope = 0;
    for (int bucket = 0; bucket < Buckets.BUCKET_COUNT; bucket++) {
      slope += slopeChanges[bucket];
      double bytes = bucketBytes[bucket] + slope;
      if (bytes >= targetFileBytes / 2.0) {
        hotBuckets.add(bucket);
        parts.add(List.of(new BucketRange(bucket, bucket + 1)));
        bytes = 0;
      }
      cumulativeBytes[bucket + 1] = cumulativeBytes[bucket] + bytes;
    }
  }

  private void splitNode(BucketRange node) {
    long maxBytes =
        (long) node.getBucketCount() * minPartCount > Buckets.BUCKET_COUNT
            ? CompactionSettings.computeMinSplitBytes(targetFileBytes)
            : targetFileBytes;
    if (node.getBucketCount() > 1
        && cumulativeBytes[node.end()] - cumulativeBytes[node.start()] > maxBytes) {
      int middle = (node.start() + node.end()) / 2;
      splitNode(new BucketRange(node.start(), middle));
      splitNode(new BucketRange(middle, node.end()));
      return;
    }
    List<BucketRange> ranges = new ArrayList<>();
    int start = node.start();
    for (int hotBucket : hotBuckets.subSet(node.start(), node.end())) {
      if (start < hotBucket) {
        ranges.add(new BucketRange(start, hotBucket));
      }
      start = hotBucket + 1;
    }
    if (start < node.end()) {
      ranges.add(new BucketRange(start, node.end()));
    }
    parts.add(ranges);
  }
}
