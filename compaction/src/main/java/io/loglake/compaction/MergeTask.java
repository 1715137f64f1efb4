package io.loglake.compaction;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.loglake.core.storage.BucketPaths;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.format.EncodedFile;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The work of one thread: merge the rows that {@code inputs} have in {@code buckets}.
 *
 * @param buckets ascending ranges: a node of the bucket tree without its hot buckets, or a hot
 *     bucket
 * @param expiryMillis rows with an earlier time are dropped; a NULL time never expires
 * @param mainTimes rows with a time outside this range go to separate files
 * @param timeBoundaries ascending times; no file has rows both before one and at or after it
 * @param returnsOutliers whether a small file of such rows is returned instead of stored
 * @param freesSpace whether the output alone replaces a larger file, and so may use reserved space
 * @param needsSpareSpace whether the output must stay off nearly full disks; see {@link SpareSpace}
 * @param deletedRows the rows to drop from the only input, or null
 * @param omittedRows further rows to drop, or null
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
    List<Long> timeBoundaries,
    boolean returnsOutliers,
    boolean freesSpace,
    boolean needsSpareSpace,
    @Nullable RowPositions deletedRows,
    @Nullable OmittedRows omittedRows) {
  MergeTask(
      long tableId,
      TableSchema schema,
      List<DataFile> inputs,
      List<BucketRange> buckets,
      int outputLevel,
      long targetFileBytes,
      long expiryMillis,
      TimeRange mainTimes,
      List<Long> timeBoundaries,
      boolean returnsOutliers,
      boolean freesSpace,
      boolean needsSpareSpace,
      @Nullable RowPositions deletedRows) {
    this(
        tableId,
        schema,
        inputs,
        buckets,
        outputLevel,
        targetFileBytes,
        expiryMillis,
        mainTimes,
        timeBoundaries,
        returnsOutliers,
        freesSpace,
        needsSpareSpace,
        deletedRows,
        null);
  }

  /** Returns this task without those of {@code rows} that are in its inputs. */
  MergeTask omitRows(OmittedRows rows) {
    return new MergeTask(
        tableId,
        schema,
        inputs,
        buckets,
        outputLevel,
        targetFileBytes,
        expiryMillis,
        mainTimes,
        timeBoundaries,
        returnsOutliers,
        freesSpace,
        needsSpareSpace,
        deletedRows,
        rows.selectFiles(inputs));
  }

  /** The least target size of a deletion, which sets the sizes of its fetches and chunks. */
  private static final long MIN_DELETION_TARGET_BYTES = 8 << 20;

  /**
   * Returns a task that copies {@code file}, to the same blob nodes, without the rows at {@code
   * positions}.
   */
  static MergeTask createDeletion(
      long tableId, TableSchema schema, DataFile file, RowPositions positions) {
    return new MergeTask(
        tableId,
        schema,
        List.of(file),
        List.of(BucketPaths.parseBuckets(file.path()).orElse(file.buckets())),
        file.level(),
        Math.max(MIN_DELETION_TARGET_BYTES, file.sizeBytes()),
        Long.MIN_VALUE,
        TimeRange.ALL,
        List.of(),
        false,
        false,
        false,
        positions);
  }

  BitSet readDroppedRows(ObjectStore store, DataFile input) {
    return deletedRows != null
        ? deletedRows.decompressBitmap()
        : omittedRows != null ? omittedRows.readPositions(store, input) : new BitSet();
  }

  /** The stored files, the returned ones, and the count and checksum of the dropped rows. */
  record Result(
      List<DataFile> storedFiles,
      List<EncodedFile> returnedFiles,
      @JsonProperty("expiredRowCount") long droppedRowCount,
      @JsonProperty("expiredChecksum") long droppedChecksum) {}
}
