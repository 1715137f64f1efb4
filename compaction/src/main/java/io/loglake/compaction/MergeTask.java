package io.loglake.compaction;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.format.EncodedFile;
import java.util.List;

/**
 * The work of one thread: merge the rows that {@code inputs} have in {@code buckets}.
 *
 * @param buckets ascending ranges: a node of the bucket tree without its hot buckets, or a hot
 *     bucket
 * @param expiryMillis rows with an earlier time are dropped; a NULL time never expires
 * @param mainTimes rows with a time outside this range go to separate files
 * @param returnsOutliers whether a small file of such rows is returned instead of stored
 */
record MergeTask(
    long tableId,
    TableSchema schema,
    List<DataFile> inputs,
    List<BucketRange> buckets,
    int outputLevel,
    long targetFileBytes,
    long expiryMillis,
    TimeRange mainTimes,
    boolean returnsOutliers,
  /** The stored files, the returned ones, and the count and checksum of the expired rows. */
  record Result(
      List<DataFile> storedFiles,
      List<EncodedFile> returnedFiles,
      long expiredRowCount,
      long expiredChecksum) {}
}
