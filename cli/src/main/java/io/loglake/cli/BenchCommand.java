package io.loglake.cli;

import picocli.CommandLine.Command;

/** {@code loglake bench}, the parent of the benchmarks. */
@Command(
    name = "bench",
    description = "Run the load generator, the benchmarks and the fault runner.",
    subcommands = {
      // One subcommand a line.
      io.loglake.bench.peak.PeakCommand.class,
    })
final class BenchCommand {}
