package io.loglake.bench.ingest;

import io.loglake.bench.peers.IngestPeers;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Reads a filled topic into a new table, round after round. The first round of each system warms it
 * up and is not reported.
 */
final class BacklogBenchmark {
  private static final String INGEST_RATE = ": records a core-second, to commit";
  private static final String TOTAL_RATE = ": records a core-second, with compaction";

  private final IngestCluster cluster;
  private final Figures figures;
  private final long recordCount;
  private final int roundCount;

  BacklogBenchmark(IngestCluster cluster, Figures figures, long recordCount, int roundCount) {
    this.cluster = cluster;
    this.figures = figures;
    this.recordCount = recordCount;
    this.roundCount = roundCount;
  }

  /** The writers must run without compaction. */
  void measureIngest() {
    for (int round = 0; round <= roundCount; round++) {
      IngestCluster.Sample start = cluster.takeSample();
      long startNanos = System.nanoTime();
      long tableId = loadTable("ingested");
      double wallSeconds = (System.nanoTime() - startNanos) / 1e9;
      IngestCluster.Sample sample = cluster.takeSample().subtract(start);
      if (round > 0) {
        figures.addValue(
            "LogLake" + INGEST_RATE,
            recordCount / sample.sumValues("writer", IngestCluster.Sample.CPU_SECONDS));
        figures.addValue("LogLake: records a second", recordCount / wallSeconds);
        figures.addValue(
            "LogLake: writer pause seconds (GC)",
            sample.sumValues("writer", "jvm_gc_pause_seconds_sum"));
        figures.addValue("LogLake: level-0 bytes a row", (double) sumSizes(tableId) / recordCount);
      }
      cluster.getCatalog().dropTable("ingested");
    }
  }

  /** The writers must compact without delay. */
  void measureCompaction() {
    for (int round = 0; round <= roundCount; round++) {
      IngestCluster.Sample start = cluster.takeSample();
      long tableId = loadTable("compacted");
      cluster.waitForCompaction(tableId);
      IngestCluster.Sample sample = cluster.takeSample().subtract(start);
      if (round > 0) {
        figures.addValue(
            "LogLake" + TOTAL_RATE,
            recordCount / sample.sumValues("writer", IngestCluster.Sample.CPU_SECONDS));
        figures.addValue(
            "LogLake: the same with Kafka, blob and catalog nodes",
            recordCount
                / Stream.of("writer", "kafka", "blob", "catalog")
                    .mapToDouble(role -> sample.sumValues(role, IngestCluster.Sample.CPU_SECONDS))
                    .sum());
        figures.addValue(
            "LogLake: rewrites of a row",
            sample.sumValues("writer", "loglake_compaction_rows_written") / recordCount);
        figures.addValue("LogLake: stored bytes a row", (double) sumSizes(tableId) / recordCount);
        figures.addNetworkBytes(sample, recordCount);
      }
      cluster.getCatalog().dropTable("compacted");
    }
  }

  void addPeer(String name, List<IngestPeers.Round> rounds) {
    for (IngestPeers.Round round : rounds.subList(1, rounds.size())) {
      requireRowCount(name, round.rowCount());
      figures.addValue(name + INGEST_RATE, recordCount / round.ingestCpuSeconds());
      figures.addValue(name + TOTAL_RATE, recordCount / round.totalCpuSeconds());
      figures.addValue(name + ": records a second", recordCount / round.ingestWallSeconds());
      figures.addValue(name + ": stored bytes a row", (double) round.storedBytes() / recordCount);
    }
    figures.addValue(
        "LogLake over " + name + ", with compaction",
        figures.getMedian("LogLake" + TOTAL_RATE) / figures.getMedian(name + TOTAL_RATE));
  }

  private long loadTable(String name) {
    long tableId = cluster.createTable(name, Map.of());
    IngestCluster.waitUntil(
        "the backlog", () -> cluster.readTable(tableId, TableSnapshot::getRowCount) >= recordCount);
    requireRowCount("LogLake", cluster.readTable(tableId, TableSnapshot::getRowCount));
    return tableId;
  }

  private void requireRowCount(String system, long rowCount) {
    if (rowCount != recordCount) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "%s saved %d rows of %d records".formatted(system, rowCount, recordCount));
    }
  }

  private long sumSizes(long tableId) {
    return cluster.listFiles(tableId).stream().mapToLong(DataFile::sizeBytes).sum();
  }
}
