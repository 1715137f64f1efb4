package io.loglake.cache;

import io.loglake.cache.block.BlockGroup;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.RowRange;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one shard in a fixed list of files, or a fixed part of one large file, in {@link
 * RowOrder}. Its blocks are loaded on demand and evicted independently; each load gives the same
 * bytes.
 */
final class Segment {
  /** The blocks that every segment has. A column's block is named by its field id. */
  enum Structure {
    RUNS,
    TIMES,
    KEYS,
    /** A {@code RowMapping} to each row's index among the {@link Origin#fileRows}. */
    SOURCE_ROWS
  }

  /** What the first load fixed: the rows read from each file, and the cluster column. */
  record Origin(List<List<RowRange>> fileRows, @Nullable Column clusterColumn, TimeRange times) {}

  /** Fetching and decoding a column costs about the same however small its block is. */
  private static final int COLUMN_COST_BYTES_PER_ROW = 6;

  /** An index may need a column that is not cached either, but scans can do without it. */
  private static final int INDEX_COST_BYTES_PER_ROW = 3;

  /** The row order takes three columns and a sort. */
  private static final int ORDER_COST_BYTES_PER_ROW = 36;

  private static final int REQUEST_COST_BYTES = 64 << 10;

  final TableCache table;
  final Shard shard;
  final List<DataFile> files;
  final int partIndex;
  final int partCount;
  final long estimatedRowCount;
  final BlockGroup blocks;
  volatile @Nullable Origin origin;

  /** The running build, which other requests wait for. */
  final AtomicReference<@Nullable CompletableFuture<Void>> runningBuild = new AtomicReference<>();

  final AtomicBoolean hasReadAhead = new AtomicBoolean();

  /** The lookups that read pages instead since the segment was last loaded for them. */
  final AtomicInteger lookupMissCount = new AtomicInteger();

  /** If not null, the segment has only the rows of the pages that may hold these bucket keys. */
  final @Nullable ColumnVector keys;

  /** The columns that the background has loaded once. It does not load them again if evicted. */
  final Set<Integer> prefetchedFieldIds = ConcurrentHashMap.newKeySet();

  private final TimeRange fileTimes;

  Segment(
      TableCache table,
      Shard shard,
      List<DataFile> files,
      int partIndex,
      int partCount,
      long estimatedRowCount,
      @Nullable ColumnVector keys) {
    this.keys = keys;
    blocks = new BlockGroup(() -> table.getRetention(shard), this::estimateRebuildCost);
    this.table = table;
    this.shard = shard;
    this.files = files;
    this.partIndex = partIndex;
    this.partCount = partCount;
    this.estimatedRowCount = estimatedRowCount;
    fileTimes =
        new TimeRange(
            files.stream().mapToLong(file -> file.times().minMillis()).min().orElseThrow(),
            files.stream().mapToLong(file -> file.times().maxMillis()).max().orElseThrow());
  }

  /** Returns a range that contains the time of every row. */
  TimeRange getTimes() {
    Origin loaded = origin;
    return loaded == null ? fileTimes : loaded.times;
  }

  /** Returns a new segment for {@code selectedKeys} in all parts of this segment's files. */
  Segment selectKeys(ColumnVector selectedKeys) {
    return new Segment(table, shard, files, 0, 1, 0, selectedKeys);
  }

  boolean isInMemory(List<Column> columns) {
    return listBlockNames(columns).stream().allMatch(blocks::isInMemory);
  }

  /**
   * Returns whether a lookup is cheaper here than on pages. It reads the times and the file
   * positions of only a few segments, so those may be on disk.
   */
  boolean isReadyForLookup(List<Column> columns) {
    return blocks.contains(Structure.TIMES)
        && blocks.contains(Structure.SOURCE_ROWS)
        && blocks.isQuickToRead(Structure.RUNS)
        && blocks.isQuickToRead(Structure.KEYS)
        && columns.stream().map(this::getBlockName).allMatch(blocks::isQuickToRead);
  }

  /** Returns the names of the structure and of the blocks of {@code columns}. */
  List<Object> listBlockNames(List<Column> columns) {
    return Stream.concat(
            Arrays.stream(Structure.values()), columns.stream().map(this::getBlockName))
        .distinct()
        .toList();
  }

  boolean hasStructure() {
    return Arrays.stream(Structure.values()).allMatch(blocks::contains);
  }

  /** Returns the name of the block that holds {@code column}. */
  Object getBlockName(Column column) {
    TableSchema schema = table.getSchema();
    return column.fieldId() == schema.timeFieldId()
        ? Structure.TIMES
        : column.fieldId() == schema.bucketFieldId() ? Structure.KEYS : column.fieldId();
  }

  /** Returns the cost that does not depend on the block's size, as an equivalent size. */
  private long estimateRebuildCost(Object name) {
    int bytesPerRow =
        name instanceof Integer || name == Structure.TIMES
            ? COLUMN_COST_BYTES_PER_ROW
            : name instanceof Structure ? ORDER_COST_BYTES_PER_ROW : INDEX_COST_BYTES_PER_ROW;
    return (long) REQUEST_COST_BYTES * files.size() + bytesPerRow * estimatedRowCount;
  }
}
