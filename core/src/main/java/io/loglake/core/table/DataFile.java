package io.loglake.core.table;

import com.fasterxml.jackson.annotation.JsonInclude;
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
 * @param segmentVersion the format of the file's stored segment; 0 if its writer considered none
 * @param segmentBytes the size of the stored segment; 0 if there is none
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
    int widestColumnBytes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int segmentVersion,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int segmentBytes) {

  /** Creates the entry of a file without a stored segment. */
  public DataFile(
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
        widestColumnBytes,
        0,
        0);
  }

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
        widestColumnBytes,
        segmentVersion,
        segmentBytes);
  }
}
