package io.loglake.cache;

import io.loglake.cache.Segment.Structure;
import io.loglake.cache.block.Block;
import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.RowMapping;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.column.VectorParts;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One thread's access to a segment. It loads blocks on first use and keeps them in memory until it
 * is closed, after which every view that it returned is invalid.
 */
public final class SegmentReader implements AutoCloseable {
  /** Keeps a derived block until its second use has a chance to come. */
  private static final float DERIVED_BLOCK_SCORE = 1.95f;

  private static final long MAX_BATCH_TEXT_BYTES = 6 << 20;

  /** The text past which a file's page ends. */
  private static final long PAGE_TEXT_BYTES = 1 << 20;

  private final Segment segment;
  private final TableCache table;
  private final ReadContext context;
  private final Consumer<Object> missListener;
  private final List<Column> expectedColumns;
  private final Map<Object, Block> blocks = new HashMap<>();
  private @Nullable Runs runs;

  /**
   * A miss also loads the {@code expectedColumns}, in the same requests, and passes the block name
   * to {@code missListener}.
   */
  SegmentReader(
      Segment segment,
      List<Column> expectedColumns,
      ReadContext context,
      Consumer<Object> missListener) {
    this.missListener = missListener;
    this.segment = segment;
    this.expectedColumns = expectedColumns;
    this.context = context;
    table = segment.table;
  }

  public int getFileCount() {
    return segment.partIndex == 0 ? segment.files.size() : 0;
  }

  /** Returns a range that contains the time of every row, without loading anything. */
  public TimeRange getTimeBounds() {
    return segment.getTimes();
  }

  public Runs getRuns() {
    if (runs == null) {
      runs = new Runs(getBlock(Structure.RUNS, null));
    }
    return runs;
  }

  public TimeColumn getTimes() {
    return new TimeColumn(getBlock(Structure.TIMES, null), getRuns());
  }

  public CachedColumn getKeys() {
    TableSchema schema = table.getSchema();
    return table
        .getCodec(schema.getColumn(schema.bucketFieldId()))
        .openRunValues(getBlock(Structure.KEYS, null));
  }

  public CachedColumn getColumn(Column column) {
    Object name = segment.getBlockName(column);
    if (name instanceof Structure structure) {
      return structure == Structure.TIMES ? getTimes() : getKeys();
    }
    return table.getCodec(column).openColumn(getBlock(name, column), getRuns()::getStart);
  }

  /** Divides {@code ranges}, in order, into parts whose text in {@code columns} fits one batch. */
  public List<RowRanges> splitByTextBytes(RowRanges ranges, List<Column> columns) {
    long sizeBytes = 0;
    for (Column column : columns) {
      sizeBytes += column.type().isLongBacked() ? 0 : getColumn(column).measureTextBytes(ranges);
    }
    int rowCount = ranges.getRowCount();
    if (sizeBytes <= MAX_BATCH_TEXT_BYTES || rowCount == 1) {
      return List.of(ranges);
    }
    return Stream.of(IntStream.range(0, rowCount / 2), IntStream.range(rowCount / 2, rowCount))
        .map(IntStream::toArray)
        .flatMap(half -> splitByTextBytes(ranges.selectRows(half, half.length), columns).stream())
        .toList();
  }

  /** Returns whether {@code column} can be read without a remote request. */
  public boolean isCached(Column column) {
    Object name = segment.getBlockName(column);
    return blocks.containsKey(name) || segment.blocks.contains(name);
  }

  /** Returns whether a few rows of {@code column} cost less from its block than from pages. */
  public boolean isQuickToRead(Column column) {
    Object name = segment.getBlockName(column);
    return blocks.containsKey(name) || segment.blocks.isQuickToRead(name);
  }

  /** Returns the block {@code name}, which {@code builder} computes from this segment alone. */
  public Block getDerivedBlock(Object name, Supplier<Block> builder) {
    Block block = findBlock(name);
    if (block == null) {
      block = builder.get();
      blocks.put(name, block);
      table.blocks.insertBlock(segment.blocks, name, block, DERIVED_BLOCK_SCORE);
    }
    return block;
  }

  /**
   * Returns false if the index {@code name} is not cached, and would be evicted before its build is
   * amortized.
   */
  public boolean isIndexWorthBuilding(Object name) {
    return blocks.containsKey(name) || table.blocks.isWorthBuilding(segment.blocks, name);
  }

  /** Returns the block {@code name} if it is cached. */
  public @Nullable Block findBlock(Object name) {
    Block block = blocks.get(name);
    if (block == null) {
      block = tryAcquire(name);
      if (block != null) {
        blocks.put(name, block);
        context.recordHit();
      }
    }
    return block;
  }

  /**
   * Starts to read a few rows from the files, bypassing the column blocks. The returned function
   * waits for the pages and decodes them.
   */
  public Supplier<List<ColumnVector>> fetchValues(List<Column> columns, RowRanges ranges) {
    int[] sourceRows = readSourceRows(ranges);
    int[] sortedRows = sourceRows.clone();
    Arrays.sort(sortedRows);
    Arrays.setAll(sourceRows, position -> Arrays.binarySearch(sortedRows, sourceRows[position]));
    CompletableFuture<List<FetchedRows>> request =
        SourceRows.fetchRows(
            segment,
            columns,
            SourceRows.selectFileRows(getOrigin().fileRows(), sortedRows),
            context.getPriority());
    return () -> {
      List<FetchedRows> parts = context.await(request);
      context.recordMiss(parts.stream().mapToLong(FetchedRows::getFetchedBytes).sum());
      return IntStream.range(0, columns.size())
          .mapToObj(
              index ->
                  VectorParts.gather(
                      columns.get(index).type(),
                      parts.stream().map(part -> part.decodeColumn(index)).toList(),
                      sourceRows))
          .toList();
    };
  }

  /**
   * Estimates the text that {@link #fetchValues} decodes from large files with wide rows, whose
   * recorded width can be far below that of some rows. The fewer rows a page has, the wider they
   * are.
   */
  public long estimateWideTextBytes(RowRanges ranges) {
    if (segment.files.stream().noneMatch(FileSet::mayHaveWideRun)) {
      return 0;
    }
    List<List<RowRange>> fileRows =
        SourceRows.selectFileRows(
            getOrigin().fileRows(), IntStream.of(readSourceRows(ranges)).sorted().toArray());
    long sizeBytes = 0;
    for (int index = 0; index < fileRows.size(); index++) {
      DataFile file = segment.files.get(index);
      if (FileSet.mayHaveWideRun(file)) {
        List<RowRange> pages = context.await(SourceRows.findPages(segment, file));
        int[] rowCounts = SourceRows.countRowsByPage(fileRows.get(index), pages);
        for (int page = 0; page < rowCounts.length; page++) {
          sizeBytes += PAGE_TEXT_BYTES * rowCounts[page] / pages.get(page).getRowCount();
        }
      }
    }
    return sizeBytes;
  }

  /** Returns the mean decoded bytes a row of the widest column in any file of the segment. */
  public int getWidestColumnBytes() {
    return segment.files.stream().mapToInt(DataFile::widestColumnBytes).max().orElse(0);
  }

  @Override
  public void close() {
    blocks.values().forEach(Block::release);
    blocks.clear();
    runs = null;
  }

  /** Acquires the structure and {@code columns}, so that reading them never waits. */
  void acquireBlocks(List<Column> columns) {
    for (Structure name : Structure.values()) {
      getBlock(name, null);
    }
    columns.forEach(this::getColumn);
  }

  int[] readSourceRows(RowRanges ranges) {
    return RowMapping.readPositions(getBlock(Structure.SOURCE_ROWS, null), ranges);
  }

  Segment.Origin getOrigin() {
    getRuns();
    return Objects.requireNonNull(segment.origin);
  }

  private @Nullable Block tryAcquire(Object name) {
    if (segment.blocks.isInMemory(name) || context.getPriority() != ReadPriority.SCAN) {
      return table.blocks.tryAcquire(segment.blocks, name);
    }
    long startNanos = System.nanoTime();
    Block block = table.blocks.tryAcquire(segment.blocks, name);
    if (block != null) {
      table.loader.missNanos.add(System.nanoTime() - startNanos);
    }
    return block;
  }

  private Block getBlock(Object name, @Nullable Column column) {
    Block block = findBlock(name);
    if (block == null) {
      List<Column> columns =
          Stream.concat(
                  Stream.ofNullable(column),
                  expectedColumns.stream()
                      .filter(expected -> !blocks.containsKey(expected.fieldId())))
              .toList();
      CompletableFuture<SegmentLoader.Result> request =
          table.loader.requestLoad(segment, name, columns, context.getPriority(), 1);
      missListener.accept(name);
      SegmentLoader.Result result;
      try {
        result = context.await(request.copy());
      } catch (RuntimeException exception) {
        var _ = request.thenAccept(SegmentLoader.Result::releaseBlocks);
        throw exception;
      }
      result
          .blocks()
          .forEach(
              (loadedName, loaded) -> {
                if (blocks.putIfAbsent(loadedName, loaded) != null) {
                  loaded.release();
                }
              });
      context.recordMiss(result.fetchedBytes());
      block = Objects.requireNonNull(blocks.get(name));
    }
    return block;
  }
}
