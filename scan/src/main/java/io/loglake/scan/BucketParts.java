package io.loglake.scan;

import io.loglake.cache.KeyOrder;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Divides the buckets of a shard into equal parts. A part is a range of runs in each segment. */
final class BucketParts {
  static final int COUNT = 32;

  private BucketParts() {}

  /** Returns the first run of {@code part}, or the run count for {@link #COUNT}. */
  static int findFirstRun(SegmentReader reader, BucketRange buckets, int part) {
    if (part == 0 || part == COUNT) {
      return part == 0 ? 0 : reader.getRuns().getRunCount();
    }
    Block block = reader.getDerivedBlock(BucketParts.class, () -> buildBlock(reader, buckets));
    return NativeMemory.getInt(block.getSection(0), part);
  }

  private static Block buildBlock(SegmentReader reader, BucketRange buckets) {
    CachedColumn keys = reader.getKeys();
    int runCount = reader.getRuns().getRunCount();
    int[] firstRuns = new int[COUNT];
    Arrays.setAll(
        firstRuns,
        part -> findRun(keys, runCount, buckets.start() + part * buckets.getBucketCount() / COUNT));
    return Block.create(new long[0], MemorySegment.ofArray(firstRuns));
  }

  /** Returns the first run whose bucket is at least {@code bucket}. */
  private static int findRun(CachedColumn keys, int runCount, int bucket) {
    RowRanges probe = new RowRanges();
    int low = 0;
    for (int high = runCount; low < high; probe.clear()) {
      int middle = (low + high) >>> 1;
      probe.addRange(middle, 0, 1);
      if (Buckets.computeBucket(KeyOrder.flattenKeys(keys.readValues(probe)), 0) < bucket) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
