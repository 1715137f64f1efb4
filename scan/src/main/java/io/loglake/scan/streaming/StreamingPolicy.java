package io.loglake.scan.streaming;

import com.google.common.collect.Sets;
import io.loglake.core.table.Shard;
import io.loglake.core.type.TypeKind;
import java.util.Set;

/** Decides which scans bypass the cache. */
public enum StreamingPolicy {
  AUTO,
  ALWAYS,
  NEVER;

  /** A scan that needs more of the cache would evict the data of most other scans. */
  private static final double MAX_CACHE_SHARE = 0.5;

  /** Readers may reference this much beyond the capacity of even the smallest cache. */
  private static final long MIN_STREAMED_BYTES = 16 << 20;

  /** The cached size of a row's time and its share of a run. */
  private static final int ROW_ORDER_BYTES = 4;

  private static final int CODE_BYTES = 2;

  boolean shouldStream(PageScan scan) {
    return this == ALWAYS
        || (this == AUTO
            && estimateCachedBytes(scan)
                > Math.max(
                    MIN_STREAMED_BYTES,
                    MAX_CACHE_SHARE * scan.scope.table().getBlocks().getMemoryCapacityBytes()));
  }

  /** Includes the node's other shards, which other tasks of the same query scan. */
  private static double estimateCachedBytes(PageScan scan) {
    double rowCount = 0;
    for (Shard shard :
        Sets.union(scan.scope.table().getOwnedShards(), Set.copyOf(scan.scope.shards()))) {
      rowCount += new ShardSlice(shard, scan.times).estimateRowCount(scan.scope.snapshot());
    }
    return rowCount * estimateRowBytes(scan);
  }

  private static int estimateRowBytes(PageScan scan) {
    return ROW_ORDER_BYTES
        + scan.columns.stream()
            .skip(PageScan.TIME_INDEX + 1)
            .mapToInt(column -> column.type().kind() == TypeKind.DOUBLE ? Double.BYTES : CODE_BYTES)
            .sum();
  }
}
