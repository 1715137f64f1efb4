package io.loglake.bench.peak;

import io.loglake.bench.common.BenchmarkCluster;
import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Part;
import io.loglake.bench.load.LoadOptions;
import io.loglake.bench.load.LoadResult;
import io.loglake.bench.load.LoadRun;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.table.Backfill;
import io.loglake.bench.table.BackfillOptions;
import io.loglake.bench.table.BenchmarkTable;
import io.loglake.bench.table.DatasetOptions;
import io.loglake.bench.table.TableOption;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.ClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code loglake bench peak}: all steps of the peak benchmark on a local cluster. */
@Command(
    name = "peak",
    description =
        "Measure scans, lookups and freshness under the evening peak, and verify sampled answers. The subcommands run its steps on many machines.",
    subcommands = {
      PeakSteps.BackfillStep.class,
      OldFilesStep.class,
      PeakSteps.LoadStep.class,
      PeakSteps.OracleStep.class,
      PeakSteps.ReportStep.class
    })
public final class PeakCommand implements Callable<Integer> {
  /** One 32-core machine. */
  static final double DEFAULT_SCALE = 0.0625;

  @Mixin private BenchmarkCluster cluster = new BenchmarkCluster();
  @Mixin private TableOption table = new TableOption();
  @Mixin private DatasetOptions dataset = new DatasetOptions(DEFAULT_SCALE);
  @Mixin private BackfillOptions backfill = new BackfillOptions();
  @Mixin private LoadOptions load = new LoadOptions();
  @Mixin private ReportOptions report = new ReportOptions();

  @Option(
      names = "--output",
      paramLabel = "D",
      description = "Write the report and its plots to this directory.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--kill",
      paramLabel = "NODE",
      split = ",",
      description = "Kill these nodes, such as query-2, a third into the measured time.")
  private List<String> killedNodeIds = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    load.validate();
    Part part = new Part();
    Dataset requested = dataset.createDataset(table.getName(), System.currentTimeMillis());
    LoadResult result;
    try (BenchmarkCluster.Running running =
            cluster.start(
                ClusterOptions.DEFAULTS, requested.estimateRowCount(requested.historyMillis()));
        ClusterConnection connection = running.connect();
        BenchmarkTable benchmarkTable =
            BenchmarkTable.create(connection, requested, backfill, part)) {
      Benchmarks.requireValid(
          running.getCluster().getNodeIds().containsAll(killedNodeIds),
          "Expected --kill among " + running.getCluster().getNodeIds());
      new Backfill(benchmarkTable, backfill, part).writeRows();
      // Returns the backfill's heap to the nodes, which share the machine.
      System.gc();
      result =
          LoadRun.runLoad(
              benchmarkTable,
              load,
              part,
              0,
              schedule -> {
                Benchmarks.sleepUntil(
                    (2 * schedule.measureStartMillis() + schedule.endMillis()) / 3);
                running.getCluster().killNodes(killedNodeIds);
              });
    }
    report.publishReport(
        PeakReport.create(List.of(result), List.of(PeakSteps.computeOracle(List.of(result), part))),
        outputDirectory);
    return 0;
  }
}
