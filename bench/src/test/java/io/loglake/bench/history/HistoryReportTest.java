package io.loglake.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.bench.common.Latencies;
import io.loglake.bench.load.LoadResult;
import io.loglake.bench.load.LoadResult.QueryTiming;
import io.loglake.bench.load.LoadResult.TableState;
import io.loglake.bench.load.Schedule;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import io.loglake.bench.table.DatasetOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HistoryReportTest {
  private static final Dataset DATASET =
      new DatasetOptions(0.03, Duration.ofDays(30))
          .createHistoryDataset("events", 1_800_000_123_000L, 100, false);
  private static final Schedule SCHEDULE =
      new Schedule(
          0,
          60_000,
          120_000,
          180_000,
          240_000,
          0,
          1,
          300,
          List.of(new Schedule.Event(EventKind.SLOW_NODE.name(), 120_000, 180_000)));

  /** Queries take 0.5 s, and 0.9 s during the event. The long scan of one second never finishes. */
  private static String formatReport(long unfinishedSecond) {
    List<QueryTiming> queries = new ArrayList<>();
    for (long second = 0; second < 180; second++) {
      for (QueryClass queryClass :
          List.of(QueryClass.DASHBOARD, QueryClass.AD_HOC, QueryClass.LONG_SCAN)) {
        boolean isUnfinished = second == unfinishedSecond && queryClass == QueryClass.LONG_SCAN;
        queries.add(
            new QueryTiming(
                queryClass,
                second * 1000,
                second < 120 ? 500_000 : 900_000,
                0,
                "node",
                isUnfinished ? "unfinished" : "",
                0,
                ""));
      }
    }
    Map<String, Double> counters =
        Map.of(
            "loglake_blob_transfer_bytes_total{hop=\"read\",local=\"true\"}", 900.0,
            "loglake_blob_transfer_bytes_total{hop=\"read\",local=\"false\"}", 100.0,
            "loglake_blob_transfer_bytes_total{hop=\"write\",local=\"false\"}", 5000.0);
    LoadResult result =
        new LoadResult(
            0,
            1,
            DATASET,
            SCHEDULE,
            0,
            200,
            2000,
            new LoadResult.QuietTables(0, Latencies.summarize(DoubleStream.empty()), 0),
            queries,
            List.of(),
            List.of(),
            List.of(new TableState(0, 1, 1, 1, 0, 12)),
            Map.of("blob+query", counters),
            Map.of(),
            List.of(),
            List.of(),
            List.of(),
            Map.of());
    return new HistoryReportOptions()
        .formatReport(HistoryReport.create(List.of(result), List.of()))
        .replaceAll(" +", " ");
  }

  @Test
  void judgesTheNormalPhaseAndEachEvent() {
    assertThat(formatReport(10))
        .contains(
            "else 0 | 300 | 300 | 600 | floor |",
            "| Dashboard p99 | 500 ms | 2.00 s | 1.00 s | goal |",
            "slow-node | 1.80x | 2.00x | 1.50x | floor |",
            "zone-down | not in this run |",
            "another node | 10.0% | 15.0% | 5.0% | floor |",
            "unfinished queries | 0 | 0 | 0 | goal |");
  }

  @Test
  void measuresTheRecoveryAndTheScansThatFinishDuringAnEvent() {
    List<QueryTiming> queries =
        LongStream.range(0, 60)
            .mapToObj(
                second ->
                    new QueryTiming(
                        QueryClass.DASHBOARD,
                        second * 1000,
                        second < 12 ? 50_000_000 : 100_000,
                        0,
                        "node",
                        second == 17 ? "53000" : "",
                        0,
                        ""))
            .toList();

    assertThat(Recovery.computeRecoverySeconds(queries, 0, 60_000, 0.1)).isEqualTo(20);
    assertThat(Recovery.computeRecoverySeconds(queries, 0, 20_000, 0.1)).isInfinite();
    assertThat(Recovery.computeRecoverySeconds(queries, 20_000, 60_000, 0.1)).isZero();
    assertThat(Recovery.computeFinishedShare(queries, new Schedule.Event("", 0, 20_000), 1))
        .isEqualTo(0.35);
  }

  @Test
  void countsAnUnfinishedScanAsInfinite() {
    assertThat(formatReport(70))
        .contains(
            "else 0 | 0 | 300 | 600 | neither |",
            "| Long p99 | infinite | 60.00 s | 30.00 s | neither |",
            "unfinished queries | 1 | 0 | 0 | neither |");
  }
}
