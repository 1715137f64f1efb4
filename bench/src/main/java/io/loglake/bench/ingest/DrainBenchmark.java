package io.loglake.bench.ingest;

import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSnapshot;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Starts a table behind a backlog while traffic continues and compaction runs, and times it. */
final class DrainBenchmark {
  /** The backlog has drained once less than this much traffic is uncommitted. */
  private static final int DRAINED_LAG_SECONDS = 15;

  /** Compaction has caught up once less than this much traffic is in level-0 files. */
  private static final int COMPACTED_LEVEL_0_SECONDS = 120;

  private final IngestCluster cluster;
  private final Figures figures;
  private final double recordsPerSecond;

  DrainBenchmark(IngestCluster cluster, Figures figures, double recordsPerSecond) {
    this.cluster = cluster;
    this.figures = figures;
    this.recordsPerSecond = recordsPerSecond;
  }

  void measureDrain(EventProducer producer, Duration backlog) {
    producer.produceEvents(backlog, false, null, (_, _) -> {});
    long backlogCount = producer.getRecordCount();
    CompletableFuture<Void> production =
        CompletableFuture.runAsync(
            () -> producer.produceEvents(Duration.ofDays(1), true, null, (_, _) -> {}),
            Thread::startVirtualThread);
    IngestCluster.Sample start = cluster.takeSample();
    long startNanos = System.nanoTime();
    long tableId = cluster.createTable("events", Map.of());
    try {
      IngestCluster.waitUntil(
          "the backlog",
          () ->
              producer.getRecordCount() - countRows(tableId)
                  < DRAINED_LAG_SECONDS * recordsPerSecond);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      figures.addValue(
          "Records a second that arrived meanwhile",
          (producer.getRecordCount() - backlogCount) / seconds);
      addProgress("Backlog drained", tableId, seconds, start);
      IngestCluster.waitUntil(
          "compaction",
          () -> countLevel0Rows(tableId) < COMPACTED_LEVEL_0_SECONDS * recordsPerSecond);
      addProgress("Compaction caught up", tableId, (System.nanoTime() - startNanos) / 1e9, start);
    } finally {
      producer.stop();
      Futures.await(production);
    }
    IngestCluster.waitUntil("the last rows", () -> countRows(tableId) >= producer.getRecordCount());
    if (countRows(tableId) != producer.getRecordCount()) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "LogLake saved %d rows of %d records"
              .formatted(countRows(tableId), producer.getRecordCount()));
    }
  }

  private void addProgress(String name, long tableId, double seconds, IngestCluster.Sample start) {
    long rowCount = countRows(tableId);
    IngestCluster.Sample sample = cluster.takeSample().subtract(start);
    figures.addValue(name + ": seconds", seconds);
    figures.addValue(
        name + ": commit rate over arrival rate", rowCount / seconds / recordsPerSecond);
    figures.addValue(name + ": rows in level 0", countLevel0Rows(tableId));
    figures.addValue(
        name + ": rewrites of a row",
        sample.sumValues("writer", "loglake_compaction_rows_written") / rowCount);
    figures.addValue(
        name + ": writer cores busy",
        sample.sumValues("writer", IngestCluster.Sample.CPU_SECONDS) / seconds);
  }

  private long countRows(long tableId) {
    return cluster.readTable(tableId, TableSnapshot::getRowCount);
  }

  private long countLevel0Rows(long tableId) {
    return cluster.listFiles(tableId).stream()
        .filter(file -> file.level() == 0)
        .mapToLong(DataFile::rowCount)
        .sum();
  }
}
