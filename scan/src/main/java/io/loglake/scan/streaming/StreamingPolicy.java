package io.loglake.scan.streaming;

import com.google.common.collect.Sets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.type.TypeKind;
import io.loglake.scan.filter.Comparisons;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Decides which scans bypass the cache. */
public enum StreamingPolicy {
  AUTO,
  ALWAYS,
  NEVER;

  /** A scan that needs more of the cache would evict the data of most other scans. */
  private static final double MAX_CACHE_SHARE = 0.5;

  /** Readers may reference this much beyond the capacity of even the smallest cache. */
  private static final int MIN_STREAMED_BYTES = 16 << 20;

  /** The cached size of a row's time and its share of a run. */
  private static final int ROW_ORDER_BYTES = 4;

  private static final int CODE_BYTES = 2;

  boolean shouldStream(PageScan scan) {
    return this == ALWAYS || (this == AUTO && exceedsCacheShare(scan) && !searchesIdColumn(scan));
  }

  private static boolean exceedsCacheShare(PageScan scan) {
    long capacityBytes = scan.scope.table().getBlocks().getMemoryCapacityBytes();
    double maxRowCount =
        Math.max(MIN_STREAMED_BYTES, MAX_CACHE_SHARE * capacityBytes) / estimateRowBytes(scan);
    return scan.scope.snapshot().getRowCount() > maxRowCount
        && estimateNodeRows(scan) > maxRowCount;
  }

  /** The cached path reads only the pages that have the values of such a condition. */
  private static boolean searchesIdColumn(PageScan scan) {
    List<Column> comparedColumns =
        IntStream.range(0, scan.columns.size())
            .filter(
                index ->
                    scan.conjuncts.stream()
                        .map(conjunct -> Comparisons.extractValues(conjunct, index))
                        .anyMatch(values -> values != null && !values.contains(null)))
            .mapToObj(scan.columns::get)
            .toList();
    return !comparedColumns.isEmpty()
        && scan.scope.shards().stream()
            .flatMap(shard -> scan.scope.snapshot().findFiles(shard.buckets(), scan.times).stream())
            .max(Comparator.comparingLong(DataFile::rowCount))
            .map(
                file ->
                    scan.scope
                        .context()
                        .await(scan.scope.table().getReaders().openReader(file))
                        .getSecondaryIndexes())
            .filter(indexes -> comparedColumns.stream().anyMatch(indexes::hasIdColumn))
            .isPresent();
  }

  /** Includes the node's other shards, which other tasks of the same query scan. */
  private static double estimateNodeRows(PageScan scan) {
    double rowCount = 0;
    for (Shard shard :
        Sets.union(scan.scope.table().getOwnedShards(), Set.copyOf(scan.scope.shards()))) {
      rowCount += new ShardSlice(shard, scan.times).estimateRowCount(scan.scope.snapshot());
    }
    return rowCount;
  }

  private static int estimateRowBytes(PageScan scan) {
    return ROW_ORDER_BYTES
        + scan.columns.stream()
            .skip(PageScan.TIME_INDEX + 1)
            .mapToInt(column -> column.type().kind() == TypeKind.DOUBLE ? Double.BYTES : CODE_BYTES)
            .sum();
  }
}
