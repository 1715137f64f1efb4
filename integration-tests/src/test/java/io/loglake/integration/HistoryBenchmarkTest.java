package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.loglake.bench.common.SqlClient;
import io.loglake.bench.oracle.MissingRows;
import io.loglake.bench.oracle.Oracle;
import io.loglake.bench.oracle.Sample;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.bench.query.WorkloadQuery.Range;
import io.loglake.bench.table.BenchmarkTable;
import io.loglake.core.Json;
import io.loglake.server.ClusterConnection;
import io.loglake.workload.analysis.AnalysisKind;
import io.loglake.workload.analysis.AnalysisQuery;
import io.loglake.workload.profile.TableProfile;
import io.loglake.workload.varied.QueryScope;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryBenchmarkTest {
  @Test
  void verifiesAnswersAfterAnExpiryAndDuringABackfill() throws IOException, SQLException {
    TestCluster cluster = TestCluster.getShared();
    BenchmarkSteps steps = new BenchmarkSteps("history");

    steps.runParts(
        2,
        "backfill --table history --scale 0.00003 --ingest-rate 200 --partitions 4 --missing-day");
    verifyAnalysisClass(cluster);
    cluster.execute("ALTER TABLE history SET (retention = '29d')");
    await("expiry")
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                cluster
                    .queryRows("SELECT 1 FROM history WHERE event_time < current_date - 29 LIMIT 1")
                    .isEmpty());
    steps.runStep(
        "load --table history --run history --warmup 1s --duration 5s --events backfill --event-duration 4s --scans 10 --users 3 --connections 16 --lookups 10 --samples 120");
    steps.runStep("oracle --run history");
    JsonNode report = Json.MAPPER.readTree(steps.runStep("report --run history --json"));

    assertThat(report.get("start_row_count").asLong()).isBetween(250_000L, 320_000L);
    assertThat(report.get("errors")).isEmpty();
    assertThat(report.at("/dashboard/count").asInt()).isPositive();
    assertThat(report.get("slowdowns").has("backfill")).isTrue();
    assertThat(report.get("verified_count").asInt())
        .isPositive()
        .isEqualTo(report.get("sample_count").asInt());
  }

  /** The load draws too few analysis queries to cover each kind. */
  private static void verifyAnalysisClass(TestCluster cluster) throws SQLException {
    try (ClusterConnection connection = cluster.connectAsTool();
        BenchmarkTable table = BenchmarkTable.open(connection, "history");
        SqlClient client = new SqlClient(cluster.getSqlUrl())) {
      Dataset dataset = table.getDataset();
      long endMillis = dataset.liveStartMillis();
      Range week = new Range(endMillis - Duration.ofDays(7).toMillis(), Range.OPEN, 0);
      List<Sample> samples = new ArrayList<>();
      for (AnalysisKind kind : AnalysisKind.values()) {
        QueryScope scope = new QueryScope(kind.ordinal(), week.startMillis(), endMillis, true);
        WorkloadQuery query =
            new WorkloadQuery.Analysis(
                AnalysisQuery.draw(kind, TableProfile.REFERENCE.getRoles(), scope), week);
        samples.add(
            new Sample(
                query,
                0,
                Collections.nCopies(4, 0L),
                MissingRows.NONE,
                client.fetchRows(query.toSql("history", ""), 0)));
      }

      Streams.forEachPair(
          samples.stream(),
          Oracle.computePart(dataset, endMillis, samples, 0, 1).stream(),
          (sample, answer) ->
              assertThat(sample.rows())
                  .as("%s", sample.query())
                  .isNotEmpty()
                  .isEqualTo(Oracle.combineAnswers(sample.query(), List.of(answer))));
    }
  }
}
