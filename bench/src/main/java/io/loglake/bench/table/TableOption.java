package io.loglake.bench.table;

import io.loglake.bench.common.Benchmarks;
import picocli.CommandLine.Option;

/** The flag that names the benchmark table and its topic. */
public final class TableOption {
  @Option(
      names = "--table",
      paramLabel = "T",
      description = "Name of the table and its topic. Default: ${DEFAULT-VALUE}.")
  private String name = "events";

  public String getName() {
    Benchmarks.requireValid(
        name.matches("[a-z][a-z0-9_]*"),
        "Expected --table of lower-case letters, digits and _, got " + name);
    return name;
  }
}
