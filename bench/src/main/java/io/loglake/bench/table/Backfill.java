package io.loglake.bench.table;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Part;
import io.loglake.bench.common.ProfileTables;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.table.BackfillPlan.PlannedFile;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.FileSettings;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSchema;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.format.RowSorter;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.server.ClusterConnection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes one part of a table's starting rows with the product's sorter, file writer, object store
 * and checkpoint commit. Each part is a source partition that the topic does not have, and each of
 * its files has a fixed offset range, so a repeated run resumes.
 */
public final class Backfill {
  private static final long OFFSETS_PER_FILE = 1L << 26;

  /** The span of the files that compaction converges to. */
  private static final long WINDOW_MILLIS = Duration.ofMinutes(32).toMillis();

  private static final long CHECKPOINT_ROWS = 1_000_000;

  /** Longer than a real checkpoint, since each file first skips through 15 minutes of sessions. */
  private static final long CHECKPOINT_WINDOW_MILLIS = 60_000;

  private final BenchmarkTable table;
  private final BackfillOptions options;
  private final Part part;
  private final Catalog catalog;
  private final int sourcePartition;
  private final String topicId;
  private final Semaphore encoderPermits;

  private final CheckpointWriter checkpointWriter;
  private final ExecutorService executor;
  private final Queue<Future<Checkpoint>> checkpoints = new ArrayDeque<>();
  private long committedOffset;
  private long nextOffset;
  private long writtenRowCount;
  private long nextProgressMillis = System.currentTimeMillis() + Benchmarks.INTERVAL_MILLIS;

  public Backfill(BenchmarkTable table, BackfillOptions options, Part part) {
    this.table = table;
    this.options = options;
    this.part = part;
    catalog = table.getCluster().getCatalog();
    sourcePartition = ProfileTables.FIRST_BACKFILL_PARTITION + part.index;
    topicId = table.getTopic().topicId();
    checkpointWriter =
        new CheckpointWriter(
            catalog,
            table.getCluster().getObjectStore(),
            new Settings(Map.of()).get(FileSettings.TARGET_FILE_SIZE));
    // With a spare thread, the upload of a compacted file overlaps the encoding of the next.
    executor =
        Executors.newFixedThreadPool(
            options.threadCount + (options.level == 0 ? 0 : 1),
            Thread.ofPlatform().name("backfill-", 0).daemon().factory());
    encoderPermits = new Semaphore(options.threadCount, true);
  }

  /** Creates a table unless it exists, and writes all its missing starting rows. */
  public static void prepareTable(
      ClusterConnection cluster, Dataset dataset, BackfillOptions options) {
    Part part = new Part();
    try (BenchmarkTable table = BenchmarkTable.create(cluster, dataset, options, part)) {
      new Backfill(table, options, part).writeRows();
    }
  }

  public void writeRows() {
    long startMillis = System.currentTimeMillis();
    committedOffset = fetchCommittedOffset();
    try {
      if (options.level == 0) {
        submitCheckpoints();
      } else {
        submitCompactedFiles();
      }
      commitCheckpoints(0);
    } finally {
      executor.shutdownNow();
    }
    Benchmarks.printProgress(
        String.format(
            Locale.ROOT,
            "Backfill wrote %,d rows in %.1f s",
            writtenRowCount,
            (System.currentTimeMillis() - startMillis) / 1000.0));
  }

  private void submitCompactedFiles() {
    Dataset dataset = table.getDataset();
    int windowCount = Math.max(1, Math.round((float) dataset.historyMillis() / WINDOW_MILLIS));
    BackfillAssignment assignment = new BackfillAssignment(windowCount, part.index, part.count);
    for (int window : assignment.listWindows()) {
      BackfillPlan plan =
          new BackfillPlan(
              dataset,
              getWindowStart(window, windowCount),
              getWindowStart(window + 1, windowCount));
      List<PlannedFile> ownFiles = assignment.selectFiles(plan.getFiles());
      plan.indexSessions(ownFiles);
      ownFiles.forEach(file -> submitFile(chunk -> writeCompactedFile(plan, file, chunk)));
      commitCheckpoints(options.threadCount);
    }
  }

  /**
   * Writes what ingest would: each file has all buckets, for a share of the sessions and a short
   * time. All parts advance through time together, and the cluster's writers compact behind them.
   */
  private void submitCheckpoints() {
    Dataset dataset = table.getDataset();
    long rowCount = dataset.estimateRowCount(dataset.historyMillis());
    long windowCount =
        Math.clamp(
            rowCount / CHECKPOINT_ROWS,
            1,
            Math.ceilDiv(dataset.historyMillis(), CHECKPOINT_WINDOW_MILLIS));
    long shareCount = Math.max(1, Math.ceilDiv(rowCount / windowCount, CHECKPOINT_ROWS));
    for (long file = part.index; file < windowCount * shareCount; file += part.count) {
      long window = file / shareCount;
      long share = file % shareCount;
      submitFile(
          chunk -> {
            dataset
                .generator()
                .generateEvents(
                    getWindowStart(window, windowCount),
                    getWindowStart(window + 1, windowCount),
                    session -> session.getSessionIndex() % shareCount == share,
                    chunk::appendEvent);
            return checkpointWriter
                .writeFiles(table.getDefinition(), List.of(), chunk.removeBatches(), List.of())
                .dataFiles();
          });
      commitCheckpoints(options.threadCount);
    }
  }

  private long getWindowStart(long window, long windowCount) {
    Dataset dataset = table.getDataset();
    return dataset.getStartMillis() + dataset.historyMillis() * window / windowCount;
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

  private List<DataFile> writeCompactedFile(BackfillPlan plan, PlannedFile file, EventChunk chunk) {
    if (!(encodeFile(plan, file, chunk) instanceof EncodedFile encoded)) {
      return List.of();
    }
    ObjectStore store = table.getCluster().getObjectStore();
    return CheckpointWriter.retryWhileUnavailable(
        "upload",
        () -> {
          Futures.await(store.writeObject(encoded.file().path(), encoded.content()));
          return List.of(encoded.file());
        });
  }

  /** Returns null if the file has no rows. */
  private @Nullable EncodedFile encodeFile(BackfillPlan plan, PlannedFile file, EventChunk chunk) {
    TableSchema schema = table.getDefinition().schema();
    encoderPermits.acquireUninterruptibly();
    try {
      DataFileWriter writer = new DataFileWriter(schema, options.level);
      plan.generateRows(
          file, chunk, batches -> writer.appendRows(batches, RowSorter.sortRows(schema, batches)));
      return writer.getRowCount() == 0
          ? null
          : writer.finishFile(catalog.allocateFilePath(table.getDefinition().tableId()));
    } finally {
      encoderPermits.release();
    }
  }

  /**
   * Commits in order until at most {@code remainingCount} are left. Consecutive finished files
   * share a commit.
   */
  private void commitCheckpoints(int remainingCount) {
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
            "The backfill of part %d conflicts; repeat the command to resume: %s"
                .formatted(part.index, conflict.reason()));
      }
      writtenRowCount += files.stream().mapToLong(DataFile::rowCount).sum();
      if (System.currentTimeMillis() >= nextProgressMillis) {
        nextProgressMillis = System.currentTimeMillis() + Benchmarks.INTERVAL_MILLIS;
        Benchmarks.printProgress(
            String.format(
                Locale.ROOT,
                "Backfill: %,d of about %,d rows",
                writtenRowCount,
                table.getDataset().estimateRowCount(table.getDataset().historyMillis())
                    / part.count));
      }
    }
  }
}
