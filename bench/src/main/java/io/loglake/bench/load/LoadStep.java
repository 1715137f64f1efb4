package io.loglake.bench.load;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Part;
import io.loglake.bench.table.BenchmarkTable;
import io.loglake.bench.table.TableOption;
import io.loglake.server.ClusterConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The load step of a benchmark on many machines. */
@Command(description = "Run one part of the producers and query clients, and save its result.")
public abstract class LoadStep implements Callable<Integer> {
  @Mixin RunOptions run = new RunOptions();
  @Mixin TableOption table = new TableOption();
  @Mixin LoadOptions load = new LoadOptions(Duration.ofMinutes(30));
  @Mixin Part part = new Part();

  @Option(
      names = "--start-time",
      paramLabel = "SECONDS",
      description = "Unix time at which all parts start. Required with several parts.")
  long startSeconds;

  protected abstract LoadResult runLoad(
      BenchmarkTable benchmarkTable, LoadOptions options, Part ownPart, long startMillis);

  @Override
  public Integer call() throws IOException {
    part.validate();
    load.validate();
    Benchmarks.requireValid(part.count == 1 || startSeconds > 0, "Several parts need --start-time");
    try (ClusterConnection cluster = run.location.connect();
        BenchmarkTable benchmarkTable = BenchmarkTable.open(cluster, table.getName())) {
      RunFiles files = run.openFiles(cluster);
      Benchmarks.requireValid(
          cluster
              .getCatalog()
              .compareAndSetProperty("bench/run/%s/%d".formatted(run.name, part.index), 0, ""),
          "The run %s exists; choose another --run".formatted(run.name));
      files.writeLoad(runLoad(benchmarkTable, load, part, startSeconds * 1000));
    }
    return 0;
  }
}
