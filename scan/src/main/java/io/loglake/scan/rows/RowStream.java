package io.loglake.scan.rows;

import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.segment.PendingValues;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.BatchMemory;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.Selection;
import io.loglake.scan.task.ScanTask;
import io.loglake.scan.task.Split;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Streams the filtered rows of a task; this path answers every query. Columns are decoded only for
 * rows that pass the filter, and a few rows of columns that are not cached come straight from the
 * files' pages.
 */
public final class RowStream implements BatchStream {
  private static final int BATCH_ROWS = 4096;

  /** A wider row counts as several toward {@link #BATCH_ROWS}, which bounds a batch's bytes. */
  private static final int ROW_BYTES = 1024;

  /** A scan without keys reads this many row ranges of a segment from pages rather than load it. */
  private static final int MAX_PAGE_READ_RANGES = 32;

  /** The next shard is opened before pages arrive if fewer row ranges than this are pending. */
  private static final int MAX_PENDING_RANGES = 32;

  /** The estimated size of one read from pages, and the real size that ends a series of them. */
  private static final long MAX_HELD_BYTES = 8 << 20;

  private final ScanTask task;
  private final BatchMemory batchMemory;
  private final List<Column> outputColumns;
  private final List<Column> allColumns;
  private final boolean expectsFewRows;

  /** Batches whose pages are being fetched, so that a lookup waits for all segments at once. */
  private final Deque<Supplier<Batch>> pendingBatches = new ArrayDeque<>();

  private final List<PendingValues> pendingReads = new ArrayList<>();
  private final Deque<Batch> readyBatches = new ArrayDeque<>();
  private int pendingRowCount;
  private int pendingRangeCount;
  private int nextShard;
  private @Nullable SplitCursor cursor;

  /** All rows of earlier shards have been returned, so a retry starts at this shard. */
  private int retryShard;

  /** Whether rows of {@link #retryShard} or a later shard have been returned. */
  private boolean hasOutput;

  /** What the consumer does with the rows. */
  public enum Usage {
    ALL_ROWS,
    /** The output columns are neither loaded ahead nor prefetched. */
    FEW_ROWS
  }

  public RowStream(ScanTask task, List<Column> outputColumns, Usage usage) {
    this.task = task;
    batchMemory = new BatchMemory(task.context);
    this.outputColumns = outputColumns;
    expectsFewRows = usage == Usage.FEW_ROWS || task.isLookup();

    allColumns =
        Stream.concat(
                outputColumns.stream(),
                task.getConditions().stream().flatMap(condition -> condition.getColumns().stream()))
            .distinct()
            .toList();
    task.getSplitLoader()
        .recordColumnUse(
            expectsFewRows
                ? List.of(task.schema.getColumn(task.schema.timeFieldId()))
                : allColumns);
  }

  @Override
  public @Nullable Batch readBatch() {
    while (true) {
      try {
        while (readyBatches.isEmpty()) {
          if (!produceBatches()) {
            return null;
          }
        }
        hasOutput = true;
        return readyBatches.removeFirst();
      } catch (LogLakeException failure) {
        if (!task.getSplitLoader().recoverFrom(failure) || hasOutput) {
          throw failure;
        }
        close();
        nextShard = retryShard;
      }
    }
  }

  @Override
  public void close() {
    closeSplit();
    clearPendingBatches();
    readyBatches.clear();
    batchMemory.close();
  }

  private void clearPendingBatches() {
    pendingBatches.clear();
    pendingReads.forEach(PendingValues::close);
    pendingReads.clear();
    pendingRowCount = 0;
    pendingRangeCount = 0;
  }

  /** Makes some progress; returns false at the end. */
  private boolean produceBatches() {
    batchMemory.setSize(0);
    task.context.checkCanceled();
    if (cursor != null && pendingRowCount < BATCH_ROWS && cursor.advance()) {
      return true;
    }
    boolean canFetchMore =
        nextShard < task.shards.size()
            && !hasOutput
            && pendingRowCount < BATCH_ROWS
            && pendingRangeCount < MAX_PENDING_RANGES;
    if (!pendingBatches.isEmpty() && !canFetchMore) {
      for (long readyBytes = 0; !pendingBatches.isEmpty() && readyBytes < MAX_HELD_BYTES; ) {
        Batch batch = pendingBatches.remove().get();
        readyBytes += batch.rowCount() > 0 ? batch.getSizeBytes() : 0;
        addBatch(batch);
      }
      if (pendingBatches.isEmpty()) {
        clearPendingBatches();
      }
      return true;
    }
    closeSplit();
    if (nextShard == task.shards.size()) {
      return false;
    }
    if (pendingBatches.isEmpty()) {
      retryShard = nextShard;
      hasOutput = false;
    }
    cursor = new SplitCursor(task.shards.get(nextShard++));
    return true;
  }

  private void addBatch(Batch batch) {
    if (batch.rowCount() > 0) {
      readyBatches.add(batch);
    }
  }

  private void closeSplit() {
    if (cursor != null) {
      cursor.split.recordFiles();
      cursor.split.close();
      cursor = null;
    }
  }

  /**
   * Applies {@code conditions} in order to {@code rows}, and returns the output columns of the
   * rest.
   */
  private Batch filterRows(Rows rows, List<Condition> conditions) {
    for (Condition condition : conditions) {
      int[] positions = new int[rows.rowCount];
      int count =
          condition
              .getEvaluator()
              .selectRows(decodeColumns(rows, condition.getColumns()), positions);
      if (count == 0) {
        return new Batch(List.of(), 0);
      }
      if (count < positions.length) {
        rows.selectRows(positions, count);
      }
    }
    return decodeColumns(rows, outputColumns);
  }

  private Batch decodeColumns(Rows rows, List<Column> columns) {
    Batch batch = rows.readBatch(columns);
    long sizeBytes = 0;
    for (ColumnVector vector : rows.vectors.values()) {
      sizeBytes += vector.getSizeBytes();
    }
    batchMemory.setSize(sizeBytes);
    return batch;
  }

  /** Rows whose columns are read on first use. */
  private static final class Rows {
    /** Of a sparser selection, reading the selected rows costs less than gathering them. */
    private static final int MAX_ROWS_PER_GATHERED_ROW = 8;

    private final SegmentReader reader;
    private final Map<Column, ColumnVector> vectors = new HashMap<>();
    private RowRanges ranges;

    /** The positions among {@code ranges} that remain, or null if all do. */
    private int @Nullable [] positions;

    private int rowCount;

    Rows(SegmentReader reader, RowRanges ranges) {
      this.reader = reader;
      this.ranges = ranges;
      rowCount = ranges.getRowCount();
    }

    Batch readBatch(List<Column> columns) {
      return new Batch(
          columns.stream()
              .map(column -> vectors.computeIfAbsent(column, this::readColumn))
              .toList(),
          rowCount);
    }

    /** Keeps the rows at the ascending {@code selected[0..count)}, and takes over the array. */
    void selectRows(int[] selected, int count) {
      vectors.replaceAll((_, vector) -> vector.gather(selected, count));
      for (int index = 0; positions != null && index < count; index++) {
        selected[index] = positions[selected[index]];
      }
      positions = selected;
      rowCount = count;
    }

    private ColumnVector readColumn(Column column) {
      CachedColumn cached = reader.getColumn(column);
      if (positions == null) {
        return cached.readValues(ranges);
      }
      if (cached instanceof FixedColumn
          && ranges.getRowCount() <= MAX_ROWS_PER_GATHERED_ROW * rowCount) {
        return cached.readValues(ranges).gather(positions, rowCount);
      }
      ranges = ranges.selectRows(positions, rowCount);
      positions = null;
      return cached.readValues(ranges);
    }
  }

  /** The position within one split. */
  private final class SplitCursor {
    private final Split split;
    private int segmentIndex;
    private @Nullable Selection selection;
    private List<Condition> remainingConditions = List.of();
    private int nextRun;
    private int rowWeight = 1;

    /** The parts of the collected rows that have yet to be read. */
    private final Deque<RowRanges> unreadParts = new ArrayDeque<>();

    /** The columns of {@link #unreadParts} that are read from the files' pages. */
    private List<Column> fetchedColumns = List.of();

    SplitCursor(Shard shard) {
      split = task.getSplitLoader().loadSplit(shard, expectsFewRows ? List.of() : allColumns);
    }

    /** Reads the next rows; returns false at the end of the split. */
    boolean advance() {
      if (segmentIndex == split.getSegments().size()) {
        return false;
      }
      SegmentReader reader = split.getSegments().get(segmentIndex);
      boolean isFirstBatch = selection == null;
      if (selection == null) {
        remainingConditions = new ArrayList<>();
        selection = split.getFilter().selectWithoutErrors(reader, remainingConditions);
        task.recordRows(reader, selection);
        nextRun = 0;
        rowWeight = Math.clamp(reader.getWidestColumnBytes() / ROW_BYTES, 1, BATCH_ROWS);
      }
      if (unreadParts.isEmpty()) {
        RowRanges ranges = new RowRanges();
        nextRun = selection.collectRanges(nextRun, BATCH_ROWS / rowWeight, ranges);
        if (ranges.getCount() > 0) {
          requestRows(
              new Rows(reader, ranges),
              isFirstBatch
                  && nextRun == reader.getRuns().getRunCount()
                  && ranges.getRowCount() * rowWeight <= 2 * BATCH_ROWS
                  && (expectsFewRows || ranges.getCount() <= MAX_PAGE_READ_RANGES));
        }
      }
      if (!unreadParts.isEmpty()) {
        Rows rows = new Rows(reader, unreadParts.remove());
        if (fetchedColumns.isEmpty()) {
          addBatch(filterRows(rows, remainingConditions));
        } else {
          fetchRows(rows, remainingConditions);
        }
      }
      if (unreadParts.isEmpty() && nextRun == reader.getRuns().getRunCount()) {
        reader.close();
        selection = null;
        segmentIndex++;
      }
      return true;
    }

    private void requestRows(Rows rows, boolean mayReadPages) {
      List<Column> missing =
          mayReadPages
              ? allColumns.stream().filter(column -> !rows.reader.isQuickToRead(column)).toList()
              : List.of();
      long weightedRowCount =
          missing.isEmpty()
              ? 0
              : Math.max(
                  (long) rows.rowCount * rowWeight,
                  rows.reader.estimateWideTextBytes(rows.ranges) / ROW_BYTES);
      if (missing.isEmpty() || weightedRowCount > 2 * BATCH_ROWS) {
        fetchedColumns = List.of();
        unreadParts.addAll(rows.reader.splitByTextBytes(rows.ranges, allColumns));
        return;
      }
      fetchedColumns = missing;
      int maxRowCount =
          Math.clamp(
              MAX_HELD_BYTES / Math.max(1, rows.reader.estimateRowBytes(missing.size())),
              1,
              rows.rowCount);
      for (RowRanges part : rows.reader.splitByTextBytes(rows.ranges, listCachedColumns())) {
        for (int start = 0; start < part.getRowCount(); start += maxRowCount) {
          int[] positions =
              IntStream.range(start, Math.min(part.getRowCount(), start + maxRowCount)).toArray();
          unreadParts.add(
              positions.length == part.getRowCount()
                  ? part
                  : part.selectRows(positions, positions.length));
        }
      }
    }

    private List<Column> listCachedColumns() {
      return allColumns.stream().filter(column -> !fetchedColumns.contains(column)).toList();
    }

    /** Starts to read the {@link #fetchedColumns} of {@code rows}, and reads the others. */
    private void fetchRows(Rows rows, List<Condition> conditions) {
      List<Column> missing = fetchedColumns;
      PendingValues pages = rows.reader.fetchValues(missing, rows.ranges);
      pendingReads.add(pages);
      long sizeBytes =
          rows.readBatch(listCachedColumns()).getSizeBytes()
              + Math.max(
                  rows.rowCount * rows.reader.estimateRowBytes(missing.size()),
                  rows.reader.estimateWideTextBytes(rows.ranges));
      pendingRowCount += (int) Math.max((long) rows.rowCount * rowWeight, sizeBytes / ROW_BYTES);
      pendingRangeCount += rows.ranges.getCount();
      pendingBatches.add(
          () -> {
            List<ColumnVector> vectors = pages.readValues();
            IntStream.range(0, missing.size())
                .forEach(index -> rows.vectors.put(missing.get(index), vectors.get(index)));
            return filterRows(rows, conditions);
          });
    }
  }
}
