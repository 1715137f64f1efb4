package io.loglake.bench.peak;

import io.loglake.bench.common.BenchmarkCluster;
import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.NodeFaults;
import io.loglake.bench.common.Part;
import io.loglake.bench.load.ErrorLog;
import io.loglake.bench.load.KillOption;
import io.loglake.bench.load.LoadOptions;
import io.loglake.bench.load.LoadResult;
import io.loglake.bench.load.OracleStep;
import io.loglake.bench.load.Schedule;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.table.Backfill;
import io.loglake.bench.table.BackfillOptions;
import io.loglake.bench.table.BenchmarkTable;
import io.loglake.bench.table.DatasetOptions;
import io.loglake.bench.table.TableOption;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
  @Mixin private MachineModel machines = new MachineModel();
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
    machines.validate();
    Part part = new Part();
    Dataset requested = dataset.createDataset(table.getName(), System.currentTimeMillis());
    LoadResult result;
    try (BenchmarkCluster.Running running =
            cluster.start(
                machines.getClusterDefaults(),
                requested.estimateRowCount(requested.historyMillis()));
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
              (schedule, errors) ->
                  disturbCluster(running.getCluster(), connection, schedule, errors));
    }
    report.publishReport(
        PeakReport.create(
            List.of(result), List.of(OracleStep.computeOracle(List.of(result), part))),
        outputDirectory);
    return 0;
  }

  private void disturbCluster(
      LocalCluster nodes, ClusterConnection connection, Schedule schedule, ErrorLog errors) {
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      var limits =
          executor.submit(
              () ->
                  machines.limitNodes(nodes, connection.getCatalog().getNodes(), schedule, errors));
      kill.killNodes(nodes, schedule);
      schedule.events().forEach(event -> runEvent(new NodeFaults(nodes), event, errors));
      Futures.await(limits);
    }
  }

  private void runEvent(NodeFaults faults, Schedule.Event event, ErrorLog errors) {
    PeakEvent kind = PeakEvent.valueOf(event.name());
    Benchmarks.sleepUntil(event.startMillis());
    Benchmarks.printProgress("Event " + kind + " starts");
    try {
      if (kind == PeakEvent.ZONE_DOWN) {
        faults.killZone((event.startMillis() + event.endMillis()) / 2);
      } else if (kind == PeakEvent.SLOW_NODE && !machines.isEnabled()) {
        faults.throttleNode(event.endMillis());
      }
    } catch (IOException | LogLakeException exception) {
      errors.recordError("event " + kind, exception.getMessage());
    }
  }
}
