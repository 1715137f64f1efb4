package io.loglake.compaction;

import com.google.common.collect.Maps;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.TableSchema;
import io.loglake.format.DataFileWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The work of one thread: apply the records that {@code sources} have in {@code buckets} to the
 * rows of {@code targets}, by reading only keys.
 *
 * @param deletionVectors those of the targets, by path
 * @param tombstoneFiles see {@link KeyState#tombstoneFiles}
 */
record KeyTask(
    TableSchema schema,
    PrimaryKey key,
    BucketRange buckets,
    List<Source> sources,
    List<DataFile> targets,
    Map<String, DeletionVector> deletionVectors,
    List<DataFile> tombstoneFiles) {
  /** The rows whose keys a task reads, if there are enough writers. */
  private static final long TASK_ROW_COUNT = 4_000_000;

  /** A record costs as much as this many stored rows. */
  private static final int RECORD_WEIGHT = 8;

  private static final int MAX_TASK_COUNT = 256;

  /**
   * A file of records.
   *
   * @param rank orders its records before those of a larger rank. Partition and offset order the
   *     others.
   * @param selectedRows the only rows that are records, or null for all
   */
  record Source(
      DataFile file, long rank, boolean hasTombstones, @Nullable RowPositions selectedRows) {}

  /**
   * By path, the rows of the sources that must not be kept, and the live rows of the targets that
   * were replaced or deleted.
   */
  record Result(Map<String, RowPositions> discardedRows, Map<String, RowPositions> deletedRows) {}

  /**
   * Returns a task whose deleted rows are the live rows of {@code targets} with the key of a row of
   * {@code sources}. It finds one row for a key, so {@code deletionVectors} must mark the others.
   */
  static KeyTask createSearch(
      TableSchema schema,
      PrimaryKey key,
      Map<DataFile, @Nullable RowPositions> sources,
      List<DataFile> targets,
      Map<String, DeletionVector> deletionVectors) {
    return new KeyTask(
        schema,
        new PrimaryKey(key.columns(), PrimaryKey.MergeEngine.DEDUPLICATE, null),
        BucketRange.ALL,
        sources.entrySet().stream()
            .map(entry -> new Source(entry.getKey(), 0, true, entry.getValue()))
            .toList(),
        targets,
        deletionVectors,
        List.of());
  }

  /** Divides a task of all buckets among about {@code slotCount} threads. */
  List<KeyTask> splitByBuckets(int slotCount) {
    long recordCount = sources.stream().mapToLong(source -> source.file.rowCount()).sum();
    // A record leads to about one page of each target.
    long targetRowCount =
        Math.min(
            targets.stream().mapToLong(DataFile::rowCount).sum(),
            recordCount * DataFileWriter.COMPACTED_PAGE_ROWS);
    int taskCount =
        Integer.highestOneBit(
            Math.clamp(
                (RECORD_WEIGHT * recordCount + targetRowCount) / TASK_ROW_COUNT,
                1,
                Math.clamp(2L * slotCount - 1, 1, MAX_TASK_COUNT)));
    int width = Buckets.BUCKET_COUNT / taskCount;
    return IntStream.range(0, taskCount)
        .mapToObj(index -> selectBuckets(new BucketRange(index * width, (index + 1) * width)))
        .filter(task -> !task.sources.isEmpty())
        .toList();
  }

  private KeyTask selectBuckets(BucketRange range) {
    List<DataFile> selected =
        targets.stream().filter(file -> file.buckets().overlaps(range)).toList();
    return new KeyTask(
        schema,
        key,
        range,
        sources.stream().filter(source -> source.file.buckets().overlaps(range)).toList(),
        selected,
        Maps.filterKeys(
            deletionVectors,
            selected.stream().map(DataFile::path).collect(Collectors.toSet())::contains),
        tombstoneFiles.stream().filter(file -> file.buckets().overlaps(range)).toList());
  }
}
