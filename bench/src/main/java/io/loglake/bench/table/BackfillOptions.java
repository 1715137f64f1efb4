package io.loglake.bench.table;

import picocli.CommandLine.Option;

/** The flags of the backfill. */
public final class BackfillOptions {
  private static final long HEAP_BYTES_PER_THREAD = 768L << 20;

  @Option(
      names = "--backfill-threads",
      paramLabel = "N",
      description = "Files encoded at a time. Default: the cores, limited by the heap.")
  int threadCount =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD,
          1,
          Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--backfill-level",
      paramLabel = "L",
      description =
          "Compaction level of the starting files. With 0, they are written like checkpoints and the cluster's writers compact them. Default: ${DEFAULT-VALUE}.")
  int level = 2;

  public int getThreadCount() {
    return threadCount;
  }

  public int getLevel() {
    return level;
  }
}
