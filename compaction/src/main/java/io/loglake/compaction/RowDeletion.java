package io.loglake.compaction;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.RowIdSet;
import io.loglake.core.table.RowIds;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.format.DataFileReader;
import io.loglake.format.RowRange;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Rewrites the data files or the rejected-record files of one table without a set of rows. It keeps
 * its work on each file, so after a concurrent commit it handles only the new files. One thread
 * uses it. See journal/design/delete.md.
 */
final class RowDeletion {
  /** Bounds one commit, as for retention. */
  private static final int MAX_FILE_COUNT = 4096;

  private static final int CONCURRENT_SEARCH_COUNT = 4;
  private static final long FETCH_BYTES = 2 << 20;

  /** Bounds the read buffers of all statements of this process, which no query accounts for. */
  private static final Semaphore SEARCH_PERMITS = new Semaphore(CONCURRENT_SEARCH_COUNT, true);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** After this time, the statement races a running merge instead of waiting for it. */
  private static final Duration MERGE_WAIT_TIMEOUT = Duration.ofSeconds(30);

  private final RowWriter.Services services;
  private final RowIdMatcher matcher;
  private final RowIdSet rowIds;
  private final boolean isRejected;
  private final Runnable cancellationCheck;
  private final long mergeWaitDeadlineNanos = System.nanoTime() + MERGE_WAIT_TIMEOUT.toNanos();
  private final Set<DataFile> searchedFiles = new HashSet<>();

  /** Has only the files with a row to delete. */
  private final Map<DataFile, RowPositions> positionsByFile = new HashMap<>();

  private final Map<DataFile, List<DataFile>> outputsByFile = new HashMap<>();

  RowDeletion(
      RowWriter.Services services,
      RowIdMatcher matcher,
      boolean isRejected,
      Runnable cancellationCheck) {
    this.isRejected = isRejected;
    this.services = services;
    this.matcher = matcher;
    rowIds = matcher.getRowIds();
    this.cancellationCheck = cancellationCheck;
  }

  /** Returns the files in which the last {@link #searchFiles} found a row to delete. */
  Set<DataFile> getAffectedFiles() {
    return positionsByFile.keySet();
  }

  /** Returns the rows to delete in each of {@link #getAffectedFiles}. */
  Map<DataFile, RowPositions> getPositions() {
    return positionsByFile;
  }

  /**
   * Rewrites the affected files. Returns false if a merge or another DELETE is about to replace
   * one.
   */
  boolean tryRewriteFiles(TableSnapshot table, FileReservations.Reply reply) {
    boolean waitsForMerges = System.nanoTime() - mergeWaitDeadlineNanos < 0;
    rewriteFiles(
        table.getDefinition(),
        positionsByFile.keySet().stream()
            .filter(file -> !outputsByFile.containsKey(file))
            .filter(file -> !reply.deniedPaths().contains(file.path()))
            .filter(file -> !waitsForMerges || !reply.mergingPaths().contains(file.path()))
            .toList());
    return outputsByFile.size() == positionsByFile.size();
  }

  /** Returns the number of rows to delete in {@link #getAffectedFiles}. */
  long countFoundRows() {
    return positionsByFile.values().stream().mapToLong(RowPositions::rowCount).sum();
  }

  List<DataFile> listRemovedFiles() {
    return List.copyOf(outputsByFile.keySet());
  }

  List<DataFile> listAddedFiles() {
    return outputsByFile.values().stream().flatMap(List::stream).toList();
  }

  private TableSchema getSchema(TableDefinition table) {
    return isRejected ? TableSchema.REJECTED_RECORDS : table.schema();
  }

  void searchFiles(TableSnapshot table) {
    if (rowIds.getRowCount() == 0) {
      return;
    }
    Set<DataFile> liveFiles =
        new HashSet<>(
            isRejected
                ? table.getRejectedFiles()
                : table.findFiles(rowIds.getBuckets(), rowIds.getTimes()));
    searchedFiles.retainAll(liveFiles);
    positionsByFile.keySet().retainAll(liveFiles);
    outputsByFile.keySet().retainAll(liveFiles);
    liveFiles.stream()
        .filter(searchedFiles::add)
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_SEARCH_COUNT,
                file -> Map.entry(file, searchFile(getSchema(table.getDefinition()), file))))
        .filter(entry -> entry.getValue().rowCount() > 0)
        .forEach(
            entry -> {
              if (positionsByFile.size() == MAX_FILE_COUNT) {
                throw new LogLakeException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "The transaction would rewrite more than %d files of table %s; change one time range at a time"
                        .formatted(MAX_FILE_COUNT, table.getDefinition().name()));
              }
              positionsByFile.put(entry.getKey(), entry.getValue());
            });
    long foundRowCount = countFoundRows();
    if (foundRowCount > rowIds.getRowCount()) {
      throw new LogLakeException(
          ErrorCode.CARDINALITY_VIOLATION,
          "A statement must select all or none of the rows that have the same source offset, arrival time, time and bucket: selectedRowCount=%d, foundRowCount=%d"
              .formatted(rowIds.getRowCount(), foundRowCount));
    }
  }

  private RowPositions searchFile(TableSchema schema, DataFile file) {
    while (!Uninterruptibles.tryAcquireUninterruptibly(SEARCH_PERMITS, POLL_INTERVAL)) {
      cancellationCheck.run();
    }
    try {
      return RowPositions.compressBitmap(findPositions(schema, file));
    } finally {
      SEARCH_PERMITS.release();
    }
  }

  /** Reads the id columns of the pages that may have a row to delete. */
  private BitSet findPositions(TableSchema schema, DataFile file) {
    BitSet positions = new BitSet();
    Map<BucketRange, TimeRange> candidates = rowIds.findCandidateRanges(file);
    if (candidates.isEmpty()) {
      return positions;
    }
    cancellationCheck.run();
    DataFileReader reader =
        Futures.await(DataFileReader.open(services.store(), file, ReadPriority.BACKGROUND));
    List<RowRange> ranges =
        Futures.await(
                Futures.collectResults(
                    candidates.entrySet().stream()
                        .map(
                            candidate ->
                                findPages(reader, candidate.getKey(), candidate.getValue()))
                        .toList()))
            .stream()
            .flatMap(List::stream)
            .toList();
    PrimitiveIterator.OfInt filePositions =
        ranges.stream()
            .flatMapToInt(range -> IntStream.range(range.start(), range.end()))
            .iterator();
    List<Column> columns = RowIds.listColumns(schema).stream().distinct().toList();
    PageCursor cursor = new PageCursor(reader, columns, ranges, FETCH_BYTES);
    for (Batch page = cursor.readBatch(); page != null; page = cursor.readBatch()) {
      cancellationCheck.run();
      BitSet matches = matcher.matchRows(RowIds.computeIds(schema, columns, page));
      for (int row = 0; row < page.rowCount(); row++) {
        positions.set(filePositions.nextInt(), matches.get(row));
      }
    }
    return positions;
  }

  private static CompletableFuture<List<RowRange>> findPages(
      DataFileReader reader, BucketRange buckets, TimeRange times) {
    return reader
        .findPages(buckets, ReadPriority.BACKGROUND)
        .thenCombine(
            reader.findRows(buckets, times, ReadPriority.BACKGROUND),
            (pages, rows) ->
                pages.stream().filter(page -> rows.stream().anyMatch(page::overlaps)).toList());
  }

  private void rewriteFiles(TableDefinition table, List<DataFile> files) {
    Map<DataFile, CompletableFuture<byte[]>> responses = new HashMap<>();
    try {
      for (DataFile file : files) {
        RowPositions positions = Objects.requireNonNull(positionsByFile.get(file));
        if (positions.rowCount() == file.rowCount()) {
          outputsByFile.put(file, List.of());
        } else {
          responses.put(
              file,
              services
                  .dispatcher()
                  .submitTask(
                      MergeTask.createDeletion(table.tableId(), getSchema(table), file, positions),
                      false));
        }
      }
      waitForTasks(responses.values());
      responses.forEach(
          (file, response) -> {
            MergeTask.Result result = Json.decode(Futures.await(response), MergeTask.Result.class);
            verifyResult(table, file, result);
            outputsByFile.put(file, result.storedFiles());
          });
    } finally {
      responses.values().forEach(response -> response.cancel(true));
    }
  }

  private void verifyResult(TableDefinition table, DataFile file, MergeTask.Result result) {
    CompactionJob.verifyRewrite(
        table.tableId(), List.of(file), result.storedFiles(), List.of(result));
    int expectedCount = Objects.requireNonNull(positionsByFile.get(file)).rowCount();
    if (result.droppedRowCount() != expectedCount) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "A writer dropped the wrong number of rows: path=%s, expectedCount=%d, droppedRowCount=%d"
              .formatted(file.path(), expectedCount, result.droppedRowCount()));
    }
  }

  /** Waits until all tasks have succeeded, and throws the first failure. */
  private void waitForTasks(Collection<CompletableFuture<byte[]>> responses) {
    CompletableFuture<Void> completion =
        CompletableFuture.allOf(responses.toArray(CompletableFuture[]::new));
    while (!Futures.awaitCompletion(completion, POLL_INTERVAL)) {
      cancellationCheck.run();
      responses.stream()
          .filter(CompletableFuture::isCompletedExceptionally)
          .forEach(Futures::await);
      if (services.dispatcher().countSlots() == 0) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "Changing stored rows needs a writer to rewrite files, and no writer is up");
      }
      services.dispatcher().dispatchTasks();
    }
  }
}
