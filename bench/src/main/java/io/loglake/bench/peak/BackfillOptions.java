package io.loglake.bench.peak;

import picocli.CommandLine.Option;

/** The flags of the backfill. */
public final class BackfillOptions {
  private static final long HEAP_BYTES_PER_THREAD = 1280L << 20;

  @Option(
      names = "--backfill-threads",
      paramLabel = "N",
      description =
          "Files written at a time. Default: one more than the cores, limited by the heap.")
  int threadCount =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD,
          1,
          Runtime.getRuntime().availableProcessors() + 1);

  @Option(
      names = "--backfill-level",
      paramLabel = "L",
      description =
          "Compaction level of the starting files. With 0, the cluster rewrites them all. Default: ${DEFAULT-VALUE}, the last.")
  int level = 2;
}
