package io.loglake.scan;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.column.RowRanges;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.ColumnVector;
import io.loglake.scan.ScanTask.ShardReader;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.Selection;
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
final class RowStream implements BatchStream {
  private static final int BATCH_ROWS = 4096;

  /** A wider row counts as several toward {@link #BATCH_ROWS}, which bounds a batch's bytes. */
  private static final int ROW_BYTES = 1024;

  /** A scan without keys reads this many row ranges of a segment from pages rather than load it. */
  private static final int MAX_PAGE_READ_RANGES = 32;

  private final ScanTask task;
  private final List<Column> outputColumns;
  private final List<Column> allColumns;
  private final boolean expectsFewRows;

  /** Batches whose pages are being fetched, so that a lookup waits for all segments at once. */
  private final List<Supplier<Batch>> pendingBatches = new ArrayList<>();

  private final Deque<Batch> readyBatches = new ArrayDeque<>();
  private int pendingRowCount;
  private int nextShard;
  private @Nullable ShardCursor cursor;
  private boolean hasOutput;

  /** {@code expectsFewRows} keeps the output columns from being loaded ahead or prefetched. */
  RowStream(ScanTask task, List<Column> outputColumns, boolean expectsFewRows) {
    this.task = task;
    this.outputColumns = outputColumns;
    this.expectsFewRows = expectsFewRows || task.isLookup();
    allColumns =
        Stream.concat(
                outputColumns.stream(),
                task.getConditions().stream().flatMap(condition -> condition.getColumns().stream()))
            .distinct()
            .toList();
    task.table.recordUse(
        this.expectsFewRows
            ? List.of(task.schema.getColumn(task.schema.timeFieldId()))
            : allColumns,
        task.context);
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
        if (!task.recoverFrom(failure) || hasOutput) {
          throw failure;
        }
        close();
        nextShard = 0;
      }
    }
  }

  @Override
  public void close() {
    closeShard();
    pendingBatches.clear();
    pendingRowCount = 0;
    readyBatches.clear();
  }

  /** Makes some progress; returns false at the end. */
  private boolean produceBatches() {
    task.context.checkCanceled();
    if (cursor != null && pendingRowCount < BATCH_ROWS && cursor.advance()) {
      return true;
    }
    if (!pendingBatches.isEmpty()) {
      pendingBatches.forEach(batch -> addBatch(batch.get()));
      pendingBatches.clear();
      pendingRowCount = 0;
      return true;
    }
    closeShard();
    if (nextShard == task.shards.size()) {
      return false;
    }
    cursor = new ShardCursor(task.shards.get(nextShard++));
    return true;
  }

  private void addBatch(Batch batch) {
    if (batch.rowCount() > 0) {
      readyBatches.add(batch);
    }
  }

  private void closeShard() {
    if (cursor != null) {
      task.recordFiles(cursor.shard);
      cursor.shard.close();
      cursor = null;
    }
  }

  /**
   * Applies {@code conditions} in order to {@code rows}, and returns the output columns of the
   * rest.
   */
  private Batch filterRows(Rows rows, List<Condition> conditions) {
    for (Condition condition : conditions) {
      int[] positions = new int[rows.getRowCount()];
      int count =
          condition.getEvaluator().selectRows(rows.readBatch(condition.getColumns()), positions);
      if (count == 0) {
        return new Batch(List.of(), 0);
      }
      rows = count == positions.length ? rows : rows.selectRows(positions, count);
    }
    return rows.readBatch(outputColumns);
  }

  /** Rows whose columns are read on first use. {@code vectors} holds those read so far. */
  private record Rows(SegmentReader reader, RowRanges ranges, Map<Column, ColumnVector> vectors) {
    int getRowCount() {
      return ranges.getRowCount();
    }

    Batch readBatch(List<Column> columns) {
      return new Batch(
          columns.stream()
              .map(
                  column ->
                      vectors.computeIfAbsent(
                          column, _ -> reader.getColumn(column).readValues(ranges)))
              .toList(),
          getRowCount());
    }

    Rows selectRows(int[] positions, int count) {
      Map<Column, ColumnVector> selected = new HashMap<>();
      vectors.forEach((column, vector) -> selected.put(column, vector.gather(positions, count)));
      return new Rows(reader, ranges.selectRows(positions, count), selected);
    }
  }

  /** The position within one shard. */
  private final class ShardCursor {
    private final ShardReader shard;
    private final ScanFilter filter;
    private int segmentIndex;
    private @Nullable Selection selection;
    private List<Condition> remainingConditions = List.of();
    private int nextRun;
    private int rowWeight = 1;

    ShardCursor(Shard shard) {
      this.shard = task.openShard(shard, expectsFewRows ? List.of() : allColumns);
      filter = task.createFilter(shard);
    }

    /** Reads the next rows; returns false at the end of the shard. */
    boolean advance() {
      if (segmentIndex == shard.segments().size()) {
        return false;
      }
      SegmentReader reader = shard.segments().get(segmentIndex);
      boolean isFirstBatch = selection == null;
      if (selection == null) {
        remainingConditions = new ArrayList<>();
        selection = filter.selectWithoutDecoding(reader, remainingConditions);
        task.recordRows(reader, selection);
        nextRun = 0;
        rowWeight = Math.clamp(reader.getWidestColumnBytes() / ROW_BYTES, 1, BATCH_ROWS);
      }
      RowRanges ranges = new RowRanges();
      nextRun = selection.collectRanges(nextRun, BATCH_ROWS / rowWeight, ranges);
      boolean isLastBatch = nextRun == reader.getRuns().getRunCount();
      if (ranges.getCount() > 0) {
        readRows(
            new Rows(reader, ranges, new HashMap<>()),
            remainingConditions,
            isFirstBatch
                && isLastBatch
                && (expectsFewRows || ranges.getCount() <= MAX_PAGE_READ_RANGES));
      }
      if (isLastBatch) {
        reader.close();
        selection = null;
        segmentIndex++;
      }
      return true;
    }

    private void readRows(Rows rows, List<Condition> conditions, boolean mayReadPages) {
      List<Column> missing =
          mayReadPages
              ? allColumns.stream().filter(column -> !rows.reader.isCached(column)).toList()
              : List.of();
      if (missing.isEmpty()) {
        addBatch(filterRows(rows, conditions));
        return;
      }
      Supplier<List<ColumnVector>> pages = rows.reader.fetchValues(missing, rows.ranges);
      rows.readBatch(allColumns.stream().filter(column -> !missing.contains(column)).toList());
      pendingRowCount += rows.getRowCount() * rowWeight;
      pendingBatches.add(
          () -> {
            List<ColumnVector> vectors = pages.get();
            IntStream.range(0, missing.size())
                .forEach(index -> rows.vectors.put(missing.get(index), vectors.get(index)));
            return filterRows(rows, conditions);
          });
    }
  }
}
