package io.loglake.bench.peak;

import io.loglake.bench.common.BenchmarkCluster;
import io.loglake.bench.common.Part;
import io.loglake.bench.load.KillOption;
import io.loglake.bench.load.LoadOptions;
import io.loglake.bench.load.LoadResult;
import io.loglake.bench.load.OracleStep;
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
import java.time.Duration;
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
      PeakSteps.PeakLoadStep.class,
      OracleStep.class,
      PeakSteps.ReportStep.class
    })
public final class PeakCommand implements Callable<Integer> {
  /** One 32-core machine. */
  static final double DEFAULT_SCALE = 0.0625;

  @Mixin private BenchmarkCluster cluster = new BenchmarkCluster();
  @Mixin private TableOption table = new TableOption();
  @Mixin private DatasetOptions dataset = new DatasetOptions(DEFAULT_SCALE);
  @Mixin private BackfillOptions backfill = new BackfillOptions();
  @Mixin private LoadOptions load = new LoadOptions(Duration.ofMinutes(30));
  @Mixin private PeakTraffic traffic = new PeakTraffic();
  @Mixin private KillOption kill = new KillOption();
  @Mixin private ReportOptions report = new ReportOptions();

  @Option(
      names = "--output",
      paramLabel = "D",
      description = "Write the report and its plots to this directory.")
  private @Nullable Path outputDirectory;

  @Override
  public Integer call() throws IOException {
    load.validate();
    traffic.validate(load);
    Part part = new Part();
    Dataset requested = dataset.createDataset(table.getName(), System.currentTimeMillis());
    LoadResult result;
    try (BenchmarkCluster.Running running =
            cluster.start(
                ClusterOptions.DEFAULTS, requested.estimateRowCount(requested.historyMillis()));
        ClusterConnection connection = running.connect();
        BenchmarkTable benchmarkTable =
            BenchmarkTable.create(
                connection,
                millis -> dataset.createDataset(table.getName(), millis),
                backfill,
                part)) {
      kill.validate(running.getCluster());
      new Backfill(benchmarkTable, backfill, part).writeRows();
      // Returns the backfill's heap to the nodes, which share the machine.
      System.gc();
      result =
          traffic.runLoad(
              benchmarkTable,
              load,
              part,
              0,
              schedule -> kill.killNodes(running.getCluster(), schedule));
    }
    report.publishReport(
        PeakReport.create(
            List.of(result), List.of(OracleStep.computeOracle(List.of(result), part))),
        outputDirectory);
    return 0;
  }
}
