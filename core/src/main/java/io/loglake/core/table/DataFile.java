package io.loglake.core.table;

import java.util.Map;

/**
 * An immutable Parquet file.
 *
 * @param path the object name in the object store
 * @param level the number of times compaction has rewritten its rows
 * @param footerBytes the length of the file's tail that a reader needs to open it
 * @param rowChecksum an order-independent checksum; the sum over files is invariant under
 *     compaction
 * @param hotBucketRowCounts the row counts of the few buckets far larger than the others
 * @param widestColumnBytes the decoded bytes a row of the largest text or map column, where that
 *     column is densest; 0 if unknown
 */
public record DataFile(
    String path,
    int level,
    long rowCount,
    long sizeBytes,
    int footerBytes,
    BucketRange buckets,
    TimeRange times,
    long rowChecksum,
    Map<Integer, Long> hotBucketRowCounts,
    int widestColumnBytes) {
  public DataFile(
      String path,
      int level,
      long rowCount,
      long sizeBytes,
      int footerBytes,
      BucketRange buckets,
      TimeRange times,
      long rowChecksum,
      Map<Integer, Long> hotBucketRowCounts) {
    this(
        path,
        level,
        rowCount,
        sizeBytes,
        footerBytes,
        buckets,
        times,
        rowChecksum,
        hotBucketRowCounts,
        0);
  }

  /** Returns the entry of a copy of this file at {@code newPath}. */
  public DataFile withPath(String newPath) {
    return new DataFile(
        newPath,
        level,
        rowCount,
        sizeBytes,
        footerBytes,
        buckets,
        times,
        rowChecksum,
        hotBucketRowCounts,
        widestColumnBytes);
  }
}
