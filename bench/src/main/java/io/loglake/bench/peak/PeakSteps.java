package io.loglake.bench.peak;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Part;
import io.loglake.bench.load.LoadOptions;
import io.loglake.bench.load.LoadResult;
import io.loglake.bench.load.LoadRun;
import io.loglake.bench.load.RunFiles;
import io.loglake.bench.oracle.Oracle;
import io.loglake.bench.oracle.PartialAnswer;
import io.loglake.bench.oracle.Sample;
import io.loglake.bench.table.Backfill;
import io.loglake.bench.table.BackfillOptions;
import io.loglake.bench.table.BenchmarkTable;
import io.loglake.bench.table.DatasetOptions;
import io.loglake.bench.table.TableOption;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.ClusterLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The steps of the peak benchmark as separate commands, for a cluster and load generators on many
 * machines.
 */
final class PeakSteps {
  private PeakSteps() {}

  /** The flags that name a run and its files. */
  static final class RunOptions {
    @Mixin ClusterLocation location = new ClusterLocation();

    @Option(
        names = "--run",
        paramLabel = "NAME",
        required = true,
        description = "Name of the run, new for each load.")
    String name = "";

    @Option(
        names = "--output",
        paramLabel = "D",
        description =
            "Directory of result files, the report and its plots. With all result files in it, oracle and report need no cluster.")
    @Nullable Path directory;

    @Option(names = "--offline", description = "Read result files from --output only.")
    boolean isOffline;

    @Nullable ClusterConnection connect() {
      return isOffline ? null : location.connect();
    }

    RunFiles openFiles(@Nullable ClusterConnection cluster) {
      Benchmarks.requireValid(
          name.matches("\\w[\\w-]{0,63}"),
          "Expected --run of letters, digits, _ and -, got " + name);
      return new RunFiles(name, cluster == null ? null : cluster.getObjectStore(), directory);
    }
  }

  @Command(
      name = "backfill",
      description =
          "Create the table and write one part of its starting rows. A repeated command resumes.")
  static final class BackfillStep implements Callable<Integer> {
    @Mixin ClusterLocation location = new ClusterLocation();
    @Mixin TableOption table = new TableOption();
    @Mixin DatasetOptions dataset = new DatasetOptions(PeakCommand.DEFAULT_SCALE);
    @Mixin BackfillOptions backfill = new BackfillOptions();
    @Mixin Part part = new Part();

    @Override
    public Integer call() {
      part.validate();
      try (ClusterConnection cluster = location.connect();
          BenchmarkTable benchmarkTable =
              BenchmarkTable.create(
                  cluster,
                  dataset.createDataset(table.getName(), System.currentTimeMillis()),
                  backfill,
                  part)) {
        new Backfill(benchmarkTable, backfill, part).writeRows();
      }
      return 0;
    }
  }

  @Command(
      name = "load",
      description = "Run one part of the producers and query clients, and save its result.")
  static final class LoadStep implements Callable<Integer> {
    @Mixin RunOptions run = new RunOptions();
    @Mixin TableOption table = new TableOption();
    @Mixin LoadOptions load = new LoadOptions();
    @Mixin Part part = new Part();

    @Option(
        names = "--start-time",
        paramLabel = "SECONDS",
        description = "Unix time at which all parts start. Required with several parts.")
    long startSeconds;

    @Override
    public Integer call() throws IOException {
      part.validate();
      load.validate();
      Benchmarks.requireValid(
          part.count == 1 || startSeconds > 0, "Several parts need --start-time");
      try (ClusterConnection cluster = run.location.connect();
          BenchmarkTable benchmarkTable = BenchmarkTable.open(cluster, table.getName())) {
        RunFiles files = run.openFiles(cluster);
        Benchmarks.requireValid(
            cluster
                .getCatalog()
                .compareAndSetProperty("bench/run/%s/%d".formatted(run.name, part.index), 0, ""),
            "The run %s exists; choose another --run".formatted(run.name));
        files.writeLoad(LoadRun.runLoad(benchmarkTable, load, part, startSeconds * 1000, _ -> {}));
      }
      return 0;
    }
  }

  @Command(
      name = "oracle",
      description = "Recompute one part of a run's sampled answers, and save it.")
  static final class OracleStep implements Callable<Integer> {
    @Mixin RunOptions run = new RunOptions();
    @Mixin Part part = new Part();

    @Override
    public Integer call() throws IOException {
      part.validate();
      try (ClusterConnection cluster = run.connect()) {
        RunFiles files = run.openFiles(cluster);
        files.writeOracle(part, computeOracle(files.readSamples(), part));
      }
      return 0;
    }
  }

  @Command(
      name = "report",
      description = "Merge the results of a run's load and oracle parts into the report.")
  static final class ReportStep implements Callable<Integer> {
    @Mixin RunOptions run = new RunOptions();
    @Mixin ReportOptions report = new ReportOptions();

    @Override
    public Integer call() throws IOException {
      try (ClusterConnection cluster = run.connect()) {
        RunFiles files = run.openFiles(cluster);
        report.publishReport(
            PeakReport.create(files.readLoads(), files.readOracles()), run.directory);
      }
      return 0;
    }
  }

  static List<PartialAnswer> computeOracle(List<LoadResult> loads, Part part) {
    List<Sample> samples = PeakReport.listSamples(loads);
    Benchmarks.printProgress("Recomputing %d sampled answers".formatted(samples.size()));
    return Oracle.computePart(
        loads.getFirst().dataset(),
        loads.stream().mapToLong(LoadResult::lastArrivalMillis).max().orElseThrow(),
        samples,
        part.index,
        part.count);
  }
}
