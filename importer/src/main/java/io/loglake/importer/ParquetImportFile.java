package io.loglake.importer;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.OrderedTasks;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.vector.Batch;
import io.loglake.importer.parquet.ColumnMapping;
import io.loglake.importer.parquet.HivePartitions;
import io.loglake.importer.parquet.InvalidParquetException;
import io.loglake.importer.parquet.ParquetFile;
import io.loglake.importer.parquet.ParquetRows;
import io.loglake.importer.parquet.RowGroupReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A Parquet file to import. Its identity is its bytes, its {@code name=value} directories and its
 * {@code copyIndex}.
 */
final class ParquetImportFile implements ImportFile {
  private final InputFile input;
  private final BitSet rejectedIndexes = new BitSet();
  private int recordCount;
  private long byteCount;
  private String digest = "";

  /** The number of earlier files of its directory argument with equal bytes and directories. */
  private int copyIndex;

  private interface FileAction {
    void readFile(ParquetFile file, ColumnMapping mapping) throws IOException;
  }

  private ParquetImportFile(InputFile input) {
    this.input = input;
  }

  /** Converts all rows of {@code inputs}, about {@code parallelism} row groups at a time. */
  static List<ParquetImportFile> checkFiles(
      List<InputFile> inputs, TableDefinition table, ImportReporter reporter, int parallelism) {
    List<ParquetImportFile> files = inputs.stream().map(ParquetImportFile::new).toList();
    // A bad footer or schema in any file is reported before the long pass over the pages.
    files.forEach(
        file -> file.openFile(table, (parquet, _) -> file.recordCount = parquet.getRowCount()));
    long totalCount = files.stream().mapToLong(file -> file.recordCount).sum();
    AtomicLong checkedCount = new AtomicLong();
    IntConsumer progressListener =
        rowCount -> {
          long count = checkedCount.addAndGet(rowCount);
          reporter.reportProgress(() -> "Checked %,d of %,d records".formatted(count, totalCount));
        };
    Semaphore permits = new Semaphore(parallelism);
    try (OrderedTasks<List<String>> tasks =
        new OrderedTasks<>(
            parallelism,
            FileImporter.THREAD_FACTORY,
            messages -> messages.forEach(reporter::reportRejection))) {
      files.forEach(
          file ->
              tasks.submitTask(
                  () -> file.checkRows(table, parallelism, permits, progressListener)));
      tasks.awaitResults();
    }
    Map<List<Object>, Map<Path, Integer>> indexesByContent = new HashMap<>();
    for (ParquetImportFile file : files) {
      Map<Path, Integer> indexes =
          indexesByContent.computeIfAbsent(
              List.of(file.input.getArgument(), file.input.getDirectoryValues(), file.digest),
              _ -> new HashMap<>());
      indexes.putIfAbsent(file.input.getRealPath(), indexes.size());
      file.copyIndex = indexes.getOrDefault(file.input.getRealPath(), 0);
    }
    return files;
  }

  /** Returns the messages of the first rejections. Each row group takes one of {@code permits}. */
  private List<String> checkRows(
      TableDefinition table, int parallelism, Semaphore permits, IntConsumer progressListener) {
    List<String> messages = new ArrayList<>();
    openFile(
        table,
        (file, mapping) -> {
          try (OrderedTasks<List<String>> tasks =
              new OrderedTasks<>(
                  parallelism,
                  FileImporter.THREAD_FACTORY,
                  found ->
                      found.stream()
                          .limit(ImportReporter.MAX_REPORTED_REJECTIONS - messages.size())
                          .forEach(messages::add))) {
            CompletableFuture<String> pendingDigest =
                CompletableFuture.supplyAsync(this::computeDigest);
            IntStream.range(0, file.getRowGroupCount())
                .forEach(
                    index ->
                        tasks.submitTask(
                            () -> {
                              permits.acquire();
                              try {
                                return checkRowGroup(
                                    new RowGroupReader(file, index, mapping), progressListener);
                              } finally {
                                permits.release();
                              }
                            }));
            tasks.awaitResults();
            digest = Futures.await(pendingDigest);
            byteCount = Files.size(input.getPath());
          }
        });
    return messages;
  }

  private List<String> checkRowGroup(RowGroupReader reader, IntConsumer progressListener)
      throws InterruptedException {
    List<String> messages = new ArrayList<>();
    while (reader.hasRows()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      ParquetRows rows = readRows(reader);
      rows.getReasonsByRow()
          .forEach(
              (row, reason) -> {
                synchronized (rejectedIndexes) {
                  rejectedIndexes.set(rows.getStartIndex() + row);
                }
                if (messages.size() < ImportReporter.MAX_REPORTED_REJECTIONS) {
                  messages.add(
                      "%s: row %d is rejected: %s"
                          .formatted(input.getName(), rows.getStartIndex() + row + 1, reason));
                }
              });
      progressListener.accept(rows.getBatch().rowCount());
    }
    return messages;
  }

  private String computeDigest() {
    try {
      return MoreFiles.asByteSource(input.getPath()).hash(Hashing.sha256()).toString();
    } catch (IOException exception) {
      throw input.createError(exception.toString());
    }
  }

  @Override
  public String getDigest() {
    return digest;
  }

  int getCopyIndex() {
    return copyIndex;
  }

  ImportState.Content describeContent(SortedMap<String, String> directoryValues) {
    return new ImportState.Content(
        input.getName(), byteCount, 0, recordCount, 0, null, null, digest, directoryValues);
  }

  @Override
  public InputFile getInput() {
    return input;
  }

  @Override
  public int getRecordCount() {
    return recordCount;
  }

  @Override
  public boolean isRejected(int recordIndex) {
    return rejectedIndexes.get(recordIndex);
  }

  @Override
  public void loadRecords(TableDefinition table, Sink sink) {
    openFile(
        table,
        (file, mapping) -> {
          for (int index = 0; index < file.getRowGroupCount(); index++) {
            if (sink.mayAcceptRecords(
                file.getRowGroupStart(index), file.getRowGroupStart(index + 1))) {
              RowGroupReader reader = new RowGroupReader(file, index, mapping);
              while (reader.hasRows()) {
                loadRows(readRows(reader), sink);
              }
            }
          }
        });
  }

  private void loadRows(ParquetRows rows, Sink sink) {
    ImportPart part = sink.openPart();
    Batch batch = rows.getBatch();
    int[] positions = new int[batch.rowCount()];
    int count = 0;
    boolean hasRejections = !rows.getReasonsByRow().isEmpty();
    for (int row = 0; row < positions.length; row++) {
      int index = rows.getStartIndex() + row;
      if (!sink.acceptRecord(index)) {
        continue;
      }
      if (hasRejections && rows.getReasonsByRow().get(row) instanceof String reason) {
        part.addRejectedRecord(
            "%s: row %d: %s".formatted(input.getName(), index + 1, reason),
            rows.encodePayload(row));
      } else {
        positions[count++] = row;
      }
    }
    if (count > 0) {
      part.addRows(count == positions.length ? batch : batch.gather(positions, count));
    }
  }

  @Override
  public boolean dependsOnDirectory(
      TableDefinition table, String name, String otherValue, int prefixRecordCount) {
    Set<Column> columns = HivePartitions.matchColumns(table, Map.of(name, otherValue)).keySet();
    AtomicBoolean isFilled = new AtomicBoolean();
    openFile(
        table,
        (_, mapping) -> isFilled.set(columns.stream().anyMatch(mapping::isFilledByDirectory)));
    return isFilled.get();
  }

  private ParquetRows readRows(RowGroupReader reader) {
    try {
      return reader.readRows();
    } catch (InvalidParquetException exception) {
      throw createReadError(exception);
    }
  }

  private void openFile(TableDefinition table, FileAction action) {
    try (ParquetFile file = ParquetFile.open(input.getPath())) {
      action.readFile(file, new ColumnMapping(table, file, input.getDirectoryValues()));
    } catch (IOException | InvalidParquetException exception) {
      throw createReadError(exception);
    }
    input.requireUnchanged();
  }

  private LogLakeException createReadError(Exception cause) {
    input.requireUnchanged();
    return input.createError(Objects.requireNonNullElseGet(cause.getMessage(), cause::toString));
  }
}
