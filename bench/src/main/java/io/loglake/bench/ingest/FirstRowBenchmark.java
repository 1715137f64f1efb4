package io.loglake.bench.ingest;

import io.loglake.bench.common.SqlClient;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.QueryGenerator;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableSnapshot;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Reads one topic with copies into tables without a key and with {@code first_row} in turn, and
 * compares their ingest and their scans.
 */
final class FirstRowBenchmark {
  static final Map<String, String> KEY_OPTIONS =
      Map.of("primary_key", "user_id,event_time,event_id", "merge_engine", "first_row");

  private static final int QUERY_COUNT = 300;

  private final IngestCluster cluster;
  private final Figures figures;
  private final EventProducer producer;
  private final Dataset dataset;

  FirstRowBenchmark(
      IngestCluster cluster, Figures figures, EventProducer producer, Dataset dataset) {
    this.cluster = cluster;
    this.figures = figures;
    this.producer = producer;
    this.dataset = dataset;
  }

  /** The topic must have the events of {@code duration}. The first round is a warm-up. */
  void compareTables(Duration duration, int roundCount) throws SQLException {
    for (int round = 0; round <= roundCount; round++) {
      Figures results = round == 0 ? new Figures() : figures;
      double plainSeconds = loadTable("plain", Map.of(), producer.getRecordCount(), results);
      double keyedSeconds =
          loadTable(
              "keyed", KEY_OPTIONS, producer.getRecordCount() - producer.getCopyCount(), results);
      results.addValue("Ingest CPU with compaction, keyed over plain", keyedSeconds / plainSeconds);
      if (round == roundCount) {
        compareScans(duration, roundCount);
      }
      List.of("plain", "keyed").forEach(cluster.getCatalog()::dropTable);
    }
  }

  /** Returns the CPU seconds of the writers. */
  private double loadTable(
      String name, Map<String, String> options, long expectedRowCount, Figures results) {
    IngestCluster.Sample start = cluster.takeSample();
    long startNanos = System.nanoTime();
    long tableId = cluster.createTable(name, options);
    cluster.waitForRecords(tableId, producer.getRecordCount());
    results.addValue(
        "Records a second until visible, " + name,
        producer.getRecordCount() * 1e9 / (System.nanoTime() - startNanos));
    cluster.waitForCompaction(tableId);
    IngestCluster.Sample sample = cluster.takeSample().subtract(start);
    long rowCount = cluster.readTable(tableId, TableSnapshot::getRowCount);
    if (rowCount != expectedRowCount) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "Table %s has %d rows instead of %d".formatted(name, rowCount, expectedRowCount));
    }
    double cpuSeconds = sample.sumValues("writer", IngestCluster.Sample.CPU_SECONDS);
    results.addValue(
        "Records a core-second with compaction, " + name, producer.getRecordCount() / cpuSeconds);
    results.addValue(
        "Rewrites of a row, " + name,
        sample.sumValues("writer", "loglake_compaction_rows_written") / rowCount);
    return cpuSeconds;
  }

  private void compareScans(Duration duration, int roundCount) throws SQLException {
    QueryGenerator generator = new QueryGenerator(dataset, 1);
    long endMillis = dataset.liveStartMillis() + duration.toMillis();
    var range =
        new WorkloadQuery.Range(
            dataset.liveStartMillis(), WorkloadQuery.Range.OPEN, producer.getRecordCount());
    try (SqlClient client = cluster.connectSql()) {
      for (int round = -1; round <= roundCount; round++) {
        List<WorkloadQuery> queries =
            Stream.generate(() -> generator.drawReferenceScan(range, endMillis))
                .limit(QUERY_COUNT)
                .toList();
        double plainSeconds = measureScans(client, "plain", queries);
        double keyedSeconds = measureScans(client, "keyed", queries);
        if (round > 0) {
          figures.addValue("Scan CPU ms, plain", 1000 * plainSeconds / QUERY_COUNT);
          figures.addValue("Scan CPU, keyed over plain", keyedSeconds / plainSeconds);
        }
      }
    }
  }

  private double measureScans(SqlClient client, String table, List<WorkloadQuery> queries)
      throws SQLException {
    IngestCluster.Sample start = cluster.takeSample();
    for (WorkloadQuery query : queries) {
      client.execute(query.toSql(table, ""));
    }
    return cluster
        .takeSample()
        .subtract(start)
        .sumValues("query", IngestCluster.Sample.CPU_SECONDS);
  }
}
