package io.loglake.bench.table;

import io.loglake.bench.common.Benchmarks;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.FileSettings;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.BucketPaths;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.format.RowSorter;
import io.loglake.ingest.CheckpointWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Commits generated rows with the product's sorter, file writer, object store and checkpoint
 * commit. They belong to a source partition that the topic does not have. Each submitted file has a
 * fixed offset range, so a repeated sequence of calls resumes.
 */
public final class BackfillWriter implements AutoCloseable {
  public static final long OFFSETS_PER_FILE = 1L << 26;

  private final BenchmarkTable table;
  private final Catalog catalog;
  private final int sourcePartition;
  private final long expectedRowCount;
  private final String topicId;
  private final Semaphore encoderPermits;
  private final CheckpointWriter checkpointWriter;
  private final ExecutorService executor;
  private final Queue<Future<Checkpoint>> checkpoints = new ArrayDeque<>();
  private final long startMillis = System.currentTimeMillis();
  private final long committedOffset;
  private long nextOffset;
  private long writtenRowCount;
  private long nextProgressMillis = startMillis + Benchmarks.INTERVAL_MILLIS;

  /** The rows of one file. */
  public interface RowSource {
    /**
     * Passes the rows to {@code consumer} in chunks. A chunk is not sorted, but all its rows
     * precede those of the next one.
     */
    void generateRows(EventChunk chunk, Consumer<List<Batch>> consumer);
  }

  public BackfillWriter(
      BenchmarkTable table, int sourcePartition, int threadCount, long expectedRowCount) {
    this.table = table;
    this.sourcePartition = sourcePartition;
    this.expectedRowCount = expectedRowCount;
    catalog = table.getCluster().getCatalog();
    topicId = table.getTopic().topicId();
    checkpointWriter =
        new CheckpointWriter(
            catalog,
            table.getCluster().getObjectStore(),
            Settings.DEFAULTS.get(FileSettings.TARGET_FILE_SIZE));
    // With a spare thread, the upload of a compacted file overlaps the encoding of the next.
    executor =
        Executors.newFixedThreadPool(
            threadCount + 1, Thread.ofPlatform().name("backfill-", 0).daemon().factory());
    encoderPermits = new Semaphore(threadCount, true);
    committedOffset = fetchCommittedOffset();
  }

  /** Starts writing a file as compaction writes it for the node {@code buckets}. */
  public void submitCompactedFile(int level, BucketRange buckets, RowSource rows) {
    submitFile(
        chunk ->
            runEncoder(() -> encodeFile(level, buckets, rows, chunk))
                .map(this::uploadFile)
                .orElse(List.of()));
  }

  /** Starts writing the rows that {@code rows} appends, as ingest writes a checkpoint. */
  public void submitCheckpoint(Consumer<EventChunk> rows) {
    submitFile(
        chunk ->
            runEncoder(
                () -> {
                  rows.accept(chunk);
                  return checkpointWriter
                      .writeFiles(
                          table.getDefinition(), List.of(), chunk.removeBatches(), List.of())
                      .dataFiles();
                }));
  }

  /** Commits all submitted files, and returns the number of rows written. */
  public long finishFiles() {
    commitCheckpoints(0);
    Benchmarks.printProgress(
        String.format(
            Locale.ROOT,
            "Backfill wrote %,d rows in %.1f s",
            writtenRowCount,
            (System.currentTimeMillis() - startMillis) / 1000.0));
    return writtenRowCount;
  }

  /** Gives {@code fileWriter} the next offset range, and runs it unless that range is committed. */
  private void submitFile(Function<EventChunk, List<DataFile>> fileWriter) {
    long firstOffset = nextOffset;
    nextOffset += OFFSETS_PER_FILE;
    Checkpoint.SourceRange range =
        new Checkpoint.SourceRange(
            sourcePartition, firstOffset, new SourcePosition(topicId, nextOffset, -1));
    if (firstOffset >= committedOffset) {
      checkpoints.add(
          executor.submit(
              () ->
                  new Checkpoint(
                      table.getDefinition().tableId(),
                      List.of(range),
                      fileWriter.apply(new EventChunk(sourcePartition, firstOffset)),
                      List.of())));
    }
  }

  private long fetchCommittedOffset() {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      SourcePosition position =
          snapshot
              .findTable(table.getDefinition().tableId())
              .orElseThrow()
              .getSourcePositions()
              .get(sourcePartition);
      return position == null ? 0 : position.nextOffset();
    }
  }

  private List<DataFile> uploadFile(EncodedFile encoded) {
    ObjectStore store = table.getCluster().getObjectStore();
    return CheckpointWriter.retryWhileUnavailable(
        "upload",
        () -> {
          Futures.await(store.writeObject(encoded.file().path(), encoded.content()));
          return List.of(encoded.file());
        });
  }

  /** Returns nothing if there are no rows. */
  private Optional<EncodedFile> encodeFile(
      int level, BucketRange buckets, RowSource rows, EventChunk chunk) {
    TableSchema schema = table.getDefinition().schema();
    DataFileWriter writer = new DataFileWriter(schema, level);
    rows.generateRows(
        chunk, batches -> writer.appendRows(batches, RowSorter.sortRows(schema, batches)));
    String path = catalog.allocateFilePath(table.getDefinition().tableId());
    return writer.getRowCount() == 0
        ? Optional.empty()
        : Optional.of(
            writer.finishFile(
                BucketPaths.addBuckets(path, buckets), SegmentEncoder.selectEncoder(level)));
  }

  private <T> T runEncoder(Supplier<T> encoder) {
    encoderPermits.acquireUninterruptibly();
    try {
      return encoder.get();
    } finally {
      encoderPermits.release();
    }
  }

  /**
   * Commits in order until at most {@code remainingCount} are left. Consecutive finished files
   * share a commit.
   */
  public void commitCheckpoints(int remainingCount) {
    while (checkpoints.size() > remainingCount) {
      List<Checkpoint> finished = new ArrayList<>();
      do {
        finished.add(Futures.await(checkpoints.remove()));
      } while (!checkpoints.isEmpty() && checkpoints.element().isDone());
      List<DataFile> files =
          finished.stream().flatMap(checkpoint -> checkpoint.dataFiles().stream()).toList();
      Checkpoint combined =
          new Checkpoint(
              table.getDefinition().tableId(),
              finished.stream().flatMap(checkpoint -> checkpoint.ranges().stream()).toList(),
              files,
              List.of());
      if (checkpointWriter.commitCheckpoint(combined) instanceof CommitResult.Conflict conflict) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "The backfill of source partition %d conflicts; repeat the command to resume: %s"
                .formatted(sourcePartition, conflict.reason()));
      }
      writtenRowCount += files.stream().mapToLong(DataFile::rowCount).sum();
      if (System.currentTimeMillis() >= nextProgressMillis) {
        nextProgressMillis = System.currentTimeMillis() + Benchmarks.INTERVAL_MILLIS;
        Benchmarks.printProgress(
            String.format(
                Locale.ROOT, "Backfill: %,d of about %,d rows", writtenRowCount, expectedRowCount));
      }
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
