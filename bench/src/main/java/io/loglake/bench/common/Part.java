package io.loglake.bench.common;

import picocli.CommandLine.Option;

/** The flags that divide a step of the benchmark among machines. */
public final class Part {
  @Option(
      names = "--part",
      paramLabel = "I",
      description = "Index of this machine, from 0. Default: ${DEFAULT-VALUE}.")
  public int index;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "Number of machines. Default: ${DEFAULT-VALUE}.")
  public int count = 1;

  public void validate() {
    Benchmarks.requireValid(
        index >= 0 && index < count,
        "Expected 0 <= --part < --parts, got %d and %d".formatted(index, count));
  }

  /** Returns the number of the first of this part's items. */
  public int getShareStart(int total) {
    return index * (total / count) + Math.min(index, total % count);
  }

  /** Returns this part's share of {@code total} items. */
  public int getShare(int total) {
    return total / count + (index < total % count ? 1 : 0);
  }
}
