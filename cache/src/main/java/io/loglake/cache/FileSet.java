package io.loglake.cache;

import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Files whose rows in one shard are cached together: one segment, or the parts of one large file.
 */
final class FileSet {
  /**
   * A segment is built one column at a time on the heap, so a column wider than this limits its
   * rows.
   */
  private static final int WIDE_COLUMN_BYTES = 256;

  private static final int WIDE_COLUMN_BYTES_PER_WEIGHT = 32;

  private static final long MIN_WIDE_RUN_FILE_BYTES = 1 << 30;
  private static final long SORT_BYTES_PER_RUN = 100;

  /** The buffer of the keys doubles as it grows, and is then gathered by run. */
  private static final long TEXT_KEY_COPY_COUNT = 4;

  final List<DataFile> files;
  final List<Segment> segments;
  final long estimatedRowCount;
  final long maxTimeMillis;

  /** Whether new views may use this set. The shard's lock guards it. */
  boolean isPublished;

  volatile long lastUseMillis;

  FileSet(TableCache table, Shard shard, List<DataFile> files) {
    this.files = List.copyOf(files);
    estimatedRowCount = files.stream().mapToLong(file -> estimateRowCount(file, shard)).sum();
    maxTimeMillis = files.stream().mapToLong(file -> file.times().maxMillis()).max().orElseThrow();
    int partCount =
        files.size() > 1
            ? 1
            : (int)
                Math.max(
                    1,
                    Math.round(
                        (double) estimateWeight(table, files.getFirst(), shard)
                            / table.segmentRows));
    segments =
        IntStream.range(0, partCount)
            .mapToObj(
                part ->
                    new Segment(
                        table,
                        shard,
                        this.files,
                        part,
                        partCount,
                        estimatedRowCount / partCount,
                        null))
            .toList();
  }

  /**
   * Returns the estimated row count, scaled up for wide rows so that segments stay small in bytes.
   */
  static long estimateWeight(TableCache table, DataFile file, Shard shard) {
    long rowCount = estimateRowCount(file, shard);
    double sortShare =
        (double) rowCount * computeSortBytesPerRow(table, file) / table.loader.getMaxBuildBytes();
    return Math.max(
        (long) (sortShare * table.segmentRows),
        rowCount
            * Math.max(
                computeRowWeight(file), file.sizeBytes() / Math.max(1, file.rowCount()) / 48));
  }

  /** Returns the heap that sorting takes if every row of {@code file} has another bucket key. */
  static long computeSortBytesPerRow(TableCache table, DataFile file) {
    TableSchema schema = table.getSchema();
    boolean hasNumericKey = schema.getColumn(schema.bucketFieldId()).type().isLongBacked();
    return SORT_BYTES_PER_RUN
        + (hasNumericKey ? 0 : TEXT_KEY_COPY_COUNT * file.widestColumnBytes());
  }

  /** Returns how many ordinary rows take as much heap to decode as one row of {@code file}. */
  static int computeRowWeight(DataFile file) {
    return file.widestColumnBytes() > WIDE_COLUMN_BYTES
        ? file.widestColumnBytes() / WIDE_COLUMN_BYTES_PER_WEIGHT
        : 1;
  }

  /**
   * Returns whether a few adjacent rows of {@code file} may hold over 32 MiB of text although its
   * width says less. The width is then 32 times the mean.
   */
  static boolean mayHaveWideRun(DataFile file) {
    return computeRowWeight(file) > 1
        && file.widestColumnBytes() * file.rowCount() > MIN_WIDE_RUN_FILE_BYTES;
  }

  private static long estimateRowCount(DataFile file, Shard shard) {
    long ordinaryRowCount = file.rowCount();
    long hotRowCount = 0;
    for (Map.Entry<Integer, Long> hotBucket : file.hotBucketRowCounts().entrySet()) {
      ordinaryRowCount -= hotBucket.getValue();
      hotRowCount += shard.buckets().contains(hotBucket.getKey()) ? hotBucket.getValue() : 0;
    }
    int overlap =
        Math.min(file.buckets().end(), shard.buckets().end())
            - Math.max(file.buckets().start(), shard.buckets().start());
    return 1
        + (ordinaryRowCount * overlap / file.buckets().getBucketCount() + hotRowCount)
            / shard.stripeCount();
  }

  boolean isFresh() {
    return files.getFirst().level() == 0;
  }
}
