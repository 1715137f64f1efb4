package io.loglake.bench.load;

import io.loglake.bench.common.Benchmarks;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.ClusterLocation;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that name a run and its files. */
public final class RunOptions {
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
  public @Nullable Path directory;

  @Option(names = "--offline", description = "Read result files from --output only.")
  boolean isOffline;

  public @Nullable ClusterConnection connect() {
    return isOffline ? null : location.connect();
  }

  public RunFiles openFiles(@Nullable ClusterConnection cluster) {
    Benchmarks.requireValid(
        name.matches("\\w[\\w-]{0,63}"), "Expected --run of letters, digits, _ and -, got " + name);
    return new RunFiles(name, cluster == null ? null : cluster.getObjectStore(), directory);
  }
}
