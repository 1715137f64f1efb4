package io.loglake.bench.peak;

import io.loglake.bench.peak.BackfillPlan.PlannedFile;
import io.loglake.bench.query.Dataset;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.FileSettings;
import io.loglake.core.config.Settings;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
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

/**
 * Writes one part of a table's starting rows with the product's sorter, file writer, object store
 * and checkpoint commit. Each part is a source partition that the topic does not have, and each of
 * its files has a fixed offset range, so a repeated run resumes.
 */
public final class Backfill {
  private static final int FIRST_SOURCE_PARTITION = 100_000;
  private static final long OFFSETS_PER_FILE = 1L << 26;

  /** The span of the files that compaction converges to. */
  private static final long WINDOW_MILLIS = Duration.ofMinutes(32).toMillis();

  private final BenchmarkTable table;
  private final BackfillOptions options;
  private final Part part;
  private final Catalog catalog;
  private final int sourcePartition;
  private final String topicId;
  private long writtenRowCount;
  private long nextProgressMillis = System.currentTimeMillis() + TimeSeries.INTERVAL_MILLIS;

  Backfill(BenchmarkTable table, BackfillOptions options, Part part) {
    this.table = table;
    this.options = options;
    this.part = part;
    catalog = table.getCluster().getCatalog();
    sourcePartition = FIRST_SOURCE_PARTITION + part.index;
    topicId = table.getTopic().topicId();
  }

  /** Creates a table unless it exists, and writes all its missing starting rows. */
  public static Dataset prepareTable(
      ClusterConnection cluster, String name, DatasetOptions dataset, BackfillOptions options) {
    Part part = new Part();
    try (BenchmarkTable table = BenchmarkTable.create(cluster, name, dataset, part)) {
      new Backfill(table, options, part).writeRows();
      return table.getDataset();
    }
  }

  void writeRows() {
    long startMillis = System.currentTimeMillis();
    ExecutorService executor =
        Executors.newFixedThreadPool(
            options.threadCount, Thread.ofPlatform().name("backfill-", 0).daemon().factory());
    try {
      Dataset dataset = table.getDataset();
      long committedOffset = fetchCommittedOffset();
      long fileNumber = 0;
      long nextOffset = 0;
      Queue<Future<Checkpoint>> checkpoints = new ArrayDeque<>();
      long windowCount = Math.max(1, Math.round((double) dataset.historyMillis() / WINDOW_MILLIS));
      for (long window = 0; window < windowCount; window++) {
        BackfillPlan plan =
            new BackfillPlan(
                dataset,
                dataset.getStartMillis() + dataset.historyMillis() * window / windowCount,
                dataset.getStartMillis() + dataset.historyMillis() * (window + 1) / windowCount);
        List<PlannedFile> ownFiles = new ArrayList<>();
        for (PlannedFile file : plan.getFiles()) {
          if (fileNumber++ % part.count == part.index) {
            ownFiles.add(file);
          }
        }
        plan.indexSessions(ownFiles);
        for (PlannedFile file : ownFiles) {
          long firstOffset = nextOffset;
          nextOffset += OFFSETS_PER_FILE;
          if (firstOffset >= committedOffset) {
            checkpoints.add(executor.submit(() -> writeFile(plan, file, firstOffset)));
          }
        }
        commitCheckpoints(checkpoints, options.threadCount);
      }
      commitCheckpoints(checkpoints, 0);
    } finally {
      executor.shutdownNow();
    }
    PeakCommand.printProgress(
        String.format(
            Locale.ROOT,
            "Backfill wrote %,d rows in %.1f s",
            writtenRowCount,
            (System.currentTimeMillis() - startMillis) / 1000.0));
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

  private Checkpoint writeFile(BackfillPlan plan, PlannedFile file, long firstOffset) {
    TableDefinition definition = table.getDefinition();
    DataFileWriter writer = new DataFileWriter(definition.schema(), options.level);
    plan.generateRows(
        file,
        sourcePartition,
        firstOffset,
        batches -> writer.appendRows(batches, RowSorter.sortRows(definition.schema(), batches)));
    List<DataFile> files = new ArrayList<>();
    if (writer.getRowCount() > 0) {
      EncodedFile encoded = writer.finishFile(catalog.allocateFilePath(definition.tableId()));
      files.add(
          CheckpointWriter.retryWhileUnavailable(
              "upload",
              () ->
                  Futures.await(
                      table
                          .getCluster()
                          .getObjectStore()
                          .writeObject(encoded.file().path(), encoded.content())
                          .thenApply(_ -> encoded.file()))));
    }
    return new Checkpoint(
        definition.tableId(),
        List.of(
            new Checkpoint.SourceRange(
                sourcePartition,
                firstOffset,
                new SourcePosition(topicId, firstOffset + OFFSETS_PER_FILE, -1))),
        files,
        List.of());
  }

  /**
   * Commits in order until at most {@code remainingCount} are left. Consecutive finished files
   * share a commit.
   */
  private void commitCheckpoints(Queue<Future<Checkpoint>> checkpoints, int remainingCount) {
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
      if (new CheckpointWriter(
                  catalog,
                  table.getCluster().getObjectStore(),
                  new Settings(Map.of()).get(FileSettings.TARGET_FILE_SIZE))
              .commitCheckpoint(combined)
          instanceof CommitResult.Conflict conflict) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "The backfill of part %d conflicts; repeat the command to resume: %s"
                .formatted(part.index, conflict.reason()));
      }
      writtenRowCount += files.stream().mapToLong(DataFile::rowCount).sum();
      if (System.currentTimeMillis() >= nextProgressMillis) {
        nextProgressMillis = System.currentTimeMillis() + TimeSeries.INTERVAL_MILLIS;
        PeakCommand.printProgress(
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
