package io.loglake.bench.history;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Part;
import io.loglake.bench.load.LoadOptions;
import io.loglake.bench.load.LoadResult;
import io.loglake.bench.load.LoadStep;
import io.loglake.bench.load.RunFiles;
import io.loglake.bench.load.RunOptions;
import io.loglake.bench.table.BenchmarkTable;
import io.loglake.core.cluster.Role;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.ClusterLocation;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * The steps of the history benchmark as separate commands, for a cluster and load generators on
 * many machines.
 */
final class HistorySteps {
  private HistorySteps() {}

  @Command(
      name = "backfill",
      description =
          "Create the table and write one part of its starting rows. A repeated command resumes, and prints the cache sizes.")
  static final class BackfillStep implements Callable<Integer> {
    @Mixin ClusterLocation location = new ClusterLocation();
    @Mixin HistoryTable table = new HistoryTable();
    @Mixin Part part = new Part();

    @Override
    public Integer call() {
      part.validate();
      try (ClusterConnection cluster = location.connect();
          BenchmarkTable benchmarkTable = table.createTable(cluster, part)) {
        table.writeRows(benchmarkTable, part);
        int nodeCount =
            (int)
                Math.max(
                    1,
                    cluster.getCatalog().getNodes().stream()
                        .filter(node -> node.roles().contains(Role.QUERY))
                        .count());
        Benchmarks.printProgress(
            "Caches of each of %d query nodes for the files so far: %s"
                .formatted(
                    nodeCount, HistoryTable.computeCacheSettings(benchmarkTable, nodeCount)));
      }
      return 0;
    }
  }

  @Command(name = "load")
  static final class HistoryLoadStep extends LoadStep {
    @Mixin HistoryLoad historyLoad = new HistoryLoad();

    @Override
    protected LoadResult runLoad(
        BenchmarkTable table, LoadOptions options, Part part, long startMillis) {
      return historyLoad.runLoad(table, options, part, startMillis, null, _ -> {});
    }
  }

  @Command(
      name = "report",
      description = "Merge the results of a run's load and oracle parts into the report.")
  static final class ReportStep implements Callable<Integer> {
    @Mixin RunOptions run = new RunOptions();
    @Mixin HistoryReportOptions report = new HistoryReportOptions();

    @Override
    public Integer call() throws IOException {
      try (ClusterConnection cluster = run.connect()) {
        RunFiles files = run.openFiles(cluster);
        report.publishReport(
            HistoryReport.create(files.readLoads(), files.readOracles()), run.directory);
      }
      return 0;
    }
  }
}
