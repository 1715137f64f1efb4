package io.loglake.bench.history;

import io.loglake.bench.common.BenchmarkCluster;
import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Part;
import io.loglake.bench.load.KillOption;
import io.loglake.bench.load.LoadOptions;
import io.loglake.bench.load.LoadResult;
import io.loglake.bench.load.OracleStep;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.table.BenchmarkTable;
import io.loglake.core.cluster.Role;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code loglake bench history}: all steps of the history benchmark on a local cluster. */
@Command(
    name = "history",
    description =
        "Measure dashboards, ad hoc and long scans and lookups on 30 days of records with small caches, and verify sampled answers. The subcommands run its steps on many machines.",
    subcommands = {
      HistorySteps.BackfillStep.class,
      HistorySteps.HistoryLoadStep.class,
      OracleStep.class,
      HistorySteps.ReportStep.class
    })
public final class HistoryCommand implements Callable<Integer> {
  /** The caches get their sizes after the backfill. */
  private static final ClusterOptions CLUSTER_DEFAULTS =
      ClusterOptions.DEFAULTS
          .withNodeCount(Role.QUERY, 6)
          .withNodeCount(Role.BLOB, 0)
          .withSetting("cache.memory_size", "16MiB")
          .withSetting("cache.disk_size", "0");

  @Mixin private BenchmarkCluster cluster = new BenchmarkCluster();
  @Mixin private HistoryTable table = new HistoryTable();
  @Mixin private LoadOptions options = new LoadOptions(Duration.ofMinutes(10));
  @Mixin private HistoryLoad load = new HistoryLoad();
  @Mixin private KillOption kill = new KillOption();
  @Mixin private HistoryReportOptions report = new HistoryReportOptions();

  @Option(
      names = "--output",
      paramLabel = "D",
      description = "Write the report and its plots to this directory.")
  private @Nullable Path outputDirectory;

  @Override
  public Integer call() throws IOException {
    Part part = new Part();
    table.hasMissingDay |= load.getEvents().contains(EventKind.BACKFILL);
    Dataset requested = table.createDataset(System.currentTimeMillis());
    options.validate();
    load.validate(requested, part);
    LoadResult result;
    try (BenchmarkCluster.Running running =
            cluster.start(CLUSTER_DEFAULTS, requested.estimateRowCount(requested.historyMillis()));
        ClusterConnection connection = running.connect();
        BenchmarkTable benchmarkTable = table.createTable(connection, part)) {
      LocalCluster nodes = running.getCluster();
      kill.validate(nodes);
      table.writeRows(benchmarkTable, part);
      // Returns the backfill's heap to the nodes, which share the machine.
      System.gc();
      Map<String, String> cacheSettings =
          HistoryTable.computeCacheSettings(
              benchmarkTable, nodes.getStatus().getNodes(Role.QUERY).size());
      Benchmarks.printProgress("Restarting the query nodes with " + cacheSettings);
      cluster.restartQueryNodes(nodes, cacheSettings);
      result =
          load.runLoad(
              benchmarkTable, options, part, 0, nodes, schedule -> kill.killNodes(nodes, schedule));
    }
    report.publishReport(
        HistoryReport.create(
            List.of(result), List.of(OracleStep.computeOracle(List.of(result), part))),
        outputDirectory);
    return 0;
  }
}
