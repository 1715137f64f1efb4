package io.loglake.sql;

import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.Vectors;
import io.loglake.format.DataFileReader;
import io.loglake.format.FetchedRows;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads {@code system.rejected_records} one page of one file at a time. */
final class RejectedRecordStream implements BatchStream {
  /** The stored columns of the system table, which follow its {@code table_name}. */
  private static final List<Column> STORED_COLUMNS =
      List.of(
          Column.SOURCE_PARTITION,
          Column.SOURCE_OFFSET,
          TableSchema.REJECTED_RECORDS.columns().get(0),
          TableSchema.REJECTED_RECORDS.columns().get(1),
          Column.ARRIVAL_TIME);

  private static final int PREFETCHED_FILE_COUNT = 4;

  private final List<Integer> columnIndexes;
  private final List<Column> fetchedColumns;
  private final Iterator<Supplier<PendingFile>> remainingFiles;
  private final Deque<PendingFile> pendingFiles = new ArrayDeque<>();
  private Iterator<FetchedRows> pages = Collections.emptyIterator();
  private String tableName = "";

  private record PendingFile(String tableName, CompletableFuture<FetchedRows> rows) {}

  RejectedRecordStream(ObjectStore store, List<TableSnapshot> tables, List<Integer> columnIndexes) {
    this.columnIndexes = columnIndexes;
    fetchedColumns =
        Stream.concat(
                Stream.of(Column.SOURCE_PARTITION),
                columnIndexes.stream()
                    .filter(index -> index > 0)
                    .map(index -> STORED_COLUMNS.get(index - 1)))
            .distinct()
            .toList();
    remainingFiles =
        tables.stream()
            .flatMap(
                table ->
                    table.getRejectedFiles().stream()
                        .<Supplier<PendingFile>>map(
                            file ->
                                () ->
                                    new PendingFile(
                                        table.getDefinition().name(),
                                        DataFileReader.open(
                                                store, file, ObjectStore.ReadPriority.SCAN)
                                            .thenCompose(
                                                reader ->
                                                    reader.fetchBuckets(
                                                        fetchedColumns,
                                                        BucketRange.ALL,
                                                        TimeRange.ALL,
                                                        ObjectStore.ReadPriority.SCAN)))))
            .iterator();
  }

  @Override
  public @Nullable Batch readBatch() {
    while (!pages.hasNext()) {
      while (pendingFiles.size() < PREFETCHED_FILE_COUNT && remainingFiles.hasNext()) {
        pendingFiles.add(remainingFiles.next().get());
      }
      PendingFile file = pendingFiles.poll();
      if (file == null) {
        return null;
      }
      tableName = file.tableName();
      pages = Futures.await(file.rows()).splitByPage().iterator();
    }
    FetchedRows page = pages.next();
    return new Batch(
        columnIndexes.stream()
            .map(
                index ->
                    index == 0
                        ? Vectors.createVector(
                            DataType.VARCHAR, Collections.nCopies(page.getRowCount(), tableName))
                        : page.decodeColumn(fetchedColumns.indexOf(STORED_COLUMNS.get(index - 1))))
            .toList(),
        page.getRowCount());
  }
}
