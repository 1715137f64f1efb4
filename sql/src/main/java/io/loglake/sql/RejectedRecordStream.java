package io.loglake.sql;

import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.BatchMemory;
import io.loglake.engine.memory.QueryContext;
import io.loglake.format.DataFileReader;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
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
  private static final long MAX_WHOLE_FILE_BYTES = 1 << 20;

  /** A page ends with the record, of up to 1 MiB, that takes it past 1 MiB. */
  private static final long PAGE_BYTES = 2 << 20;

  private final ObjectStore store;
  private final BatchMemory memory;
  private final BatchMemory outputMemory;
  private final List<Integer> columnIndexes;
  private final List<Column> fetchedColumns;
  private final Iterator<RejectedFile> remainingFiles;
  private final Deque<PendingFile> pendingFiles = new ArrayDeque<>();
  private Iterator<FetchedRows> pages = Collections.emptyIterator();
  private String tableName = "";
  private boolean hidesContent;

  private record RejectedFile(String tableName, DataFile file, boolean hidesContent) {
    long getMaxPartBytes() {
      return Math.min(file.sizeBytes(), PAGE_BYTES);
    }
  }

  /** The reasons and payloads are null unless {@code showsContent} accepts the table id. */
  RejectedRecordStream(
      ObjectStore store,
      List<TableSnapshot> tables,
      LongPredicate showsContent,
      List<Integer> columnIndexes,
      QueryContext context) {
    this.store = store;
    memory = new BatchMemory(context);
    outputMemory = new BatchMemory(context);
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
                        .map(
                            file ->
                                new RejectedFile(
                                    table.getDefinition().name(),
                                    file,
                                    !showsContent.test(table.getDefinition().tableId()))))
            .iterator();
  }

  private void reservePart(RejectedFile source) {
    memory.setSize(memory.getSizeBytes() + source.getMaxPartBytes());
  }

  private PendingFile openFile(RejectedFile source) {
    reservePart(source);
    DataFile file = source.file();
    CompletableFuture<DataFileReader> reader =
        DataFileReader.open(store, file, ObjectStore.ReadPriority.SCAN);
    CompletableFuture<List<RowRange>> parts =
        file.sizeBytes() <= MAX_WHOLE_FILE_BYTES
            ? CompletableFuture.completedFuture(
                List.of(new RowRange(0, Math.toIntExact(file.rowCount()))))
            : reader.thenCompose(
                opened -> opened.findPages(BucketRange.ALL, ObjectStore.ReadPriority.SCAN));
    return new PendingFile(source, reader, parts);
  }

  /** A file with one request in flight, for its next page or for all pages of a small file. */
  private final class PendingFile {
    private final RejectedFile source;
    private final CompletableFuture<DataFileReader> reader;
    private final CompletableFuture<List<RowRange>> parts;
    private CompletableFuture<FetchedRows> rows;
    private int partIndex;

    PendingFile(
        RejectedFile source,
        CompletableFuture<DataFileReader> reader,
        CompletableFuture<List<RowRange>> parts) {
      this.source = source;
      this.reader = reader;
      this.parts = parts;
      rows = fetchPart(0);
    }

    /** Returns false after the last part. */
    boolean requestNextPart() {
      if (++partIndex == Futures.await(parts).size()) {
        return false;
      }
      reservePart(source);
      rows = fetchPart(partIndex);
      return true;
    }

    private CompletableFuture<FetchedRows> fetchPart(int index) {
      return reader.thenCompose(
          opened ->
              parts.thenCompose(
                  ranges ->
                      opened.fetchRows(
                          fetchedColumns,
                          List.of(ranges.get(index)),
                          ObjectStore.ReadPriority.SCAN)));
    }
  }

  @Override
  public void close() {
    pendingFiles.clear();
    pages = Collections.emptyIterator();
    memory.close();
    outputMemory.close();
  }

  @Override
  public @Nullable Batch readBatch() {
    while (!pages.hasNext()) {
      memory.setSize(pendingFiles.stream().mapToLong(file -> file.source.getMaxPartBytes()).sum());
      while (pendingFiles.size() < PREFETCHED_FILE_COUNT && remainingFiles.hasNext()) {
        pendingFiles.add(openFile(remainingFiles.next()));
      }
      PendingFile file = pendingFiles.peek();
      if (file == null) {
        return null;
      }
      tableName = file.source.tableName();
      hidesContent = file.source.hidesContent();
      pages = Futures.await(file.rows).splitByPage().iterator();
      if (!file.requestNextPart()) {
        pendingFiles.remove();
      }
    }
    FetchedRows page = pages.next();
    Batch batch =
        new Batch(
            columnIndexes.stream()
                .map(
                    index ->
                        index == 0
                            ? Vectors.createVector(
                                DataType.VARCHAR,
                                Collections.nCopies(page.getRowCount(), tableName))
                            : decodeColumn(page, STORED_COLUMNS.get(index - 1)))
                .toList(),
            page.getRowCount());
    outputMemory.setSize(batch.getSizeBytes());
    return batch;
  }

  private ColumnVector decodeColumn(FetchedRows page, Column column) {
    return hidesContent && !column.isHidden()
        ? Vectors.createVector(column.type(), Collections.nCopies(page.getRowCount(), null))
        : page.decodeColumn(fetchedColumns.indexOf(column));
  }
}
