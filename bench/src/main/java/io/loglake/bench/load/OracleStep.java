package io.loglake.bench.load;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Part;
import io.loglake.bench.oracle.Oracle;
import io.loglake.bench.oracle.PartialAnswer;
import io.loglake.bench.oracle.Sample;
import io.loglake.server.ClusterConnection;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The oracle step of a benchmark on many machines. */
@Command(
    name = "oracle",
    description = "Recompute one part of a run's sampled answers, and save it.")
public final class OracleStep implements Callable<Integer> {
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

  public static List<PartialAnswer> computeOracle(List<LoadResult> loads, Part part) {
    List<Sample> samples = LoadResult.listSamples(loads);
    Benchmarks.printProgress("Recomputing %d sampled answers".formatted(samples.size()));
    return Oracle.computePart(
        loads.getFirst().dataset(),
        loads.stream().mapToLong(LoadResult::lastArrivalMillis).max().orElseThrow(),
        samples,
        part.index,
        part.count);
  }
}
