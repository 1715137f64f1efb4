package io.loglake.cache.segment;

import io.loglake.cache.block.BlockGroup;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.block.BlockKey.Structure;
import io.loglake.cache.column.ColumnCodec;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TableCodecs;
import io.loglake.cache.order.RowOrder;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.core.cost.CostModel;
import io.loglake.core.cost.IndexEstimate;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.MatchedRows;
import io.loglake.format.RowRange;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one shard in a fixed list of files, or a fixed part of one large file, in {@link
 * RowOrder}. Its blocks are loaded on demand and evicted independently; each load gives the same
 * values, and a coded column the same entries. Widths and the layout of other numbers may differ.
 */
public final class Segment {

  /** What the first load fixed: the rows read from each file, and the cluster column. */
  public record Origin(
      List<List<RowRange>> fileRows, @Nullable Column clusterColumn, TimeRange times) {}

  final SegmentTable table;
  final Shard shard;
  final List<DataFile> files;
  final int partIndex;
  final int partCount;
  volatile long estimatedRowCount;
  final BlockGroup blocks;
  volatile @Nullable Origin origin;

  /** The running build, which other requests wait for. */
  final AtomicReference<@Nullable CompletableFuture<Void>> runningBuild = new AtomicReference<>();

  /** The completions of the running builds of indexes. */
  private final Map<BlockKey, CompletableFuture<Boolean>> indexBuilds = new ConcurrentHashMap<>();

  final AtomicBoolean hasReadAhead = new AtomicBoolean();

  /** The completion of the load that a scan runs on its own thread. */
  final AtomicReference<@Nullable CompletableFuture<Boolean>> inlineLoad = new AtomicReference<>();

  /** The lookups that read pages instead since the segment was last loaded for them. */
  private final AtomicInteger lookupMissCount = new AtomicInteger();

  /** If not null, the segment has only the rows of the pages that may hold these bucket keys. */
  final @Nullable ColumnVector keys;

  /** If not empty, the segment has only these rows, with one element for each of its files. */
  private List<MatchedRows> matchedRows = List.of();

  /** The columns that the background has loaded once. It does not load them again if evicted. */
  private final Set<Integer> prefetchedFieldIds = ConcurrentHashMap.newKeySet();

  /** The columns that were loaded from the stored segment, and not from pages. */
  final Set<Integer> storedFieldIds = ConcurrentHashMap.newKeySet();

  private final Map<Integer, AtomicLong> streamedRowCounts = new ConcurrentHashMap<>();
  private final TimeRange fileTimes;

  /** The cost of a load over that from local files; 0 until it is needed. */
  private volatile double fetchCostFactor;

  public Segment(
      SegmentTable table,
      Shard shard,
      List<DataFile> files,
      int partIndex,
      int partCount,
      long estimatedRowCount,
      @Nullable ColumnVector keys) {
    this.keys = keys;
    blocks =
        new BlockGroup(
            () -> table.getRetention(shard),
            this::isRecent,
            this::estimateRebuildNanos,
            this::estimateSavedNanos,
            this::isRareBlock);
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

  public BlockGroup getBlocks() {
    return blocks;
  }

  public long getEstimatedRowCount() {
    return estimatedRowCount;
  }

  /**
   * Replaces the estimate of a stripe by {@code rowCount}. A file's metadata does not tell how its
   * rows are distributed in time, so that estimate can be wrong by the stripe count.
   */
  public void correctRowCount(long rowCount) {
    if (shard.stripeCount() > 1 && !isPartial()) {
      estimatedRowCount = Math.max(1, rowCount);
    }
  }

  /** Records what the first load has fixed. */
  void setOrigin(List<List<RowRange>> fileRows, @Nullable Column clusterColumn, Runs runs) {
    correctRowCount(runs.getRowCount());
    origin = new Origin(fileRows, clusterColumn, runs.getTimes());
  }

  public List<DataFile> getFiles() {
    return files;
  }

  public @Nullable ColumnVector getKeys() {
    return keys;
  }

  public AtomicInteger getLookupMissCount() {
    return lookupMissCount;
  }

  public @Nullable Origin getOrigin() {
    return origin;
  }

  /**
   * Returns the rows of {@code column} that scans have decoded from pages since it was last loaded.
   */
  public AtomicLong getStreamedRowCount(Column column) {
    return streamedRowCounts.computeIfAbsent(column.fieldId(), _ -> new AtomicLong());
  }

  public int getPartIndex() {
    return partIndex;
  }

  public Set<Integer> getPrefetchedFieldIds() {
    return prefetchedFieldIds;
  }

  public Shard getShard() {
    return shard;
  }

  public SegmentTable getTable() {
    return table;
  }

  /** Returns a range that contains the time of every row. */
  public TimeRange getTimes() {
    Origin loaded = origin;
    return loaded == null ? fileTimes : loaded.times;
  }

  public long getMaxFileTimeMillis() {
    return fileTimes.maxMillis();
  }

  /** Returns whether this is a whole segment that may have rows of the last day. */
  public boolean isRecent() {
    return !isPartial() && table.isRecent(getTimes().maxMillis());
  }

  /** Returns a new segment of the same shard for {@code selectedKeys} in {@code selectedFiles}. */
  public Segment selectKeys(List<DataFile> selectedFiles, ColumnVector selectedKeys) {
    return new Segment(table, shard, selectedFiles, 0, 1, 0, selectedKeys);
  }

  /**
   * Returns a new segment for {@code parts} of this segment's files, whose pages have {@code
   * decodedRowCount} rows.
   */
  public Segment selectRows(List<MatchedRows> parts, long decodedRowCount) {
    Segment selected =
        new Segment(
            table,
            shard,
            parts.stream().map(part -> part.getReader().getFile()).toList(),
            0,
            1,
            decodedRowCount,
            null);
    selected.matchedRows = parts;
    return selected;
  }

  public List<MatchedRows> getMatchedRows() {
    return matchedRows;
  }

  /** Returns whether this is a result of {@link #selectKeys} or {@link #selectRows}. */
  public boolean isPartial() {
    return keys != null || !matchedRows.isEmpty();
  }

  /** Returns whether the blocks come from the stored segment of one file, without a sort. */
  public boolean isStored() {
    return files.size() == 1 && !isPartial() && SegmentEncoder.hasSegment(files.getFirst());
  }

  public boolean isInMemory(List<Column> columns) {
    return listBlockKeys(columns).stream().allMatch(blocks::isInMemory);
  }

  /**
   * Returns whether a lookup is cheaper here than on pages. It reads the times and the file
   * positions of only a few segments, so those may be on disk.
   */
  public boolean isReadyForLookup(List<Column> columns) {
    return blocks.contains(Structure.TIMES)
        && blocks.contains(Structure.SOURCE_ROWS)
        && blocks.isQuickToRead(Structure.RUNS)
        && blocks.isQuickToRead(Structure.KEYS)
        && columns.stream().map(this::getBlockKey).allMatch(blocks::isQuickToRead);
  }

  /** Returns the keys of the structure and of the blocks of {@code columns}. */
  public List<BlockKey> listBlockKeys(List<Column> columns) {
    return Stream.concat(Arrays.stream(Structure.values()), columns.stream().map(this::getBlockKey))
        .distinct()
        .toList();
  }

  public Map<BlockKey, CompletableFuture<Boolean>> getIndexBuilds() {
    return indexBuilds;
  }

  /**
   * Returns those of a scan's {@code columns} that a miss of {@code blockKey} loads. In a pass, an
   * evicted column waits for its own miss, because a cached index may replace it.
   */
  public List<Column> selectLoadedColumns(List<Column> columns, BlockKey blockKey) {
    return !blocks.isInSharedScan()
        ? columns
        : columns.stream()
            .filter(
                column ->
                    getBlockKey(column).equals(blockKey) || !blocks.wasEvicted(getBlockKey(column)))
            .toList();
  }

  public boolean hasStructure() {
    return Arrays.stream(Structure.values()).allMatch(blocks::contains);
  }

  /** Returns the key of the block that holds {@code column}. */
  public BlockKey getBlockKey(Column column) {
    return getBlockKey(column, table.getCurrentCodecs());
  }

  public BlockKey getBlockKey(Column column, TableCodecs.Generation codecs) {
    TableSchema schema = table.getSchema();
    return column.fieldId() == schema.timeFieldId()
        ? Structure.TIMES
        : column.fieldId() == schema.bucketFieldId() ? Structure.KEYS : codecs.getCodec(column);
  }

  private boolean isRareBlock(BlockKey blockKey) {
    return blockKey instanceof ColumnCodec codec
        && !isPartial()
        && table.getColumnUsage().isRare(codec.getFieldId())
        && !(table.getClusterColumn() instanceof Column cluster
            && cluster.fieldId() == codec.getFieldId());
  }

  /** Returns the last known size of a block, or an estimate if it has none. */
  public long estimateSizeBytes(BlockKey blockKey) {
    long sizeBytes = blocks.findSizeBytes(blockKey);
    double bytesPerRow =
        findEstimate(blockKey) instanceof IndexEstimate estimate
            ? estimate.sizeBytes()
            : CostModel.getBytesPerRow(blockKey.getKind());
    return sizeBytes > 0 ? sizeBytes : (long) Math.ceil(bytesPerRow * estimatedRowCount);
  }

  /** Returns the CPU time that an optional index saves one scan, and 0 for any other block. */
  long estimateSavedNanos(BlockKey blockKey) {
    return findEstimate(blockKey) instanceof IndexEstimate estimate
        ? (long) Math.ceil(estimate.savedNanos() * estimatedRowCount)
        : 0;
  }

  private static @Nullable IndexEstimate findEstimate(BlockKey blockKey) {
    return blockKey instanceof BlockKey.Index index ? index.getEstimate() : null;
  }

  /** Returns the CPU time that does not depend on the block's size. */
  private long estimateRebuildNanos(BlockKey blockKey) {
    return blockKey instanceof BlockKey.Index
        ? CostModel.REQUEST_NANOS
            + (long) (table.getIndexCosts().estimateNanosPerRow(blockKey) * estimatedRowCount)
        : CostModel.REQUEST_NANOS * files.size()
            + (long) (estimateLoadNanosPerRow(blockKey) * estimatedRowCount * getFetchCostFactor());
  }

  /** Returns what building a block from files on this machine costs beyond reading its bytes. */
  private double estimateLoadNanosPerRow(BlockKey blockKey) {
    boolean isStoredBlock =
        blockKey instanceof ColumnCodec codec
            ? storedFieldIds.contains(codec.getFieldId())
            : isStored();
    // Their block has twice the size of the stored times, so its disk read would save nothing.
    if (isStoredBlock && blockKey == Structure.TIMES && isLocal()) {
      return 0;
    }
    return isStoredBlock
        ? CostModel.getStoredLoadNanosPerRow(blockKey.getKind())
        : CostModel.getLoadNanosPerRow(blockKey.getKind());
  }

  boolean isLocal() {
    return getFetchCostFactor() == CostModel.getFetchFactor(true);
  }

  private double getFetchCostFactor() {
    if (fetchCostFactor == 0 && !isPartial()) {
      fetchCostFactor =
          files.stream()
                  .mapToDouble(
                      file ->
                          file.rowCount()
                              * CostModel.getFetchFactor(
                                  file.level() > 0 && table.getReaders().isLocal(file)))
                  .sum()
              / Math.max(1, files.stream().mapToLong(DataFile::rowCount).sum());
    }
    return fetchCostFactor;
  }
}
