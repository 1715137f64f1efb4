package io.loglake.bench.peak;

import picocli.CommandLine.Option;

/** The flags that divide a step of the benchmark among machines. */
final class Part {
  @Option(
      names = "--part",
      paramLabel = "I",
      description = "Index of this machine, from 0. Default: ${DEFAULT-VALUE}.")
  int index;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "Number of machines. Default: ${DEFAULT-VALUE}.")
  int count = 1;

  void validate() {
    PeakCommand.requireValid(
        index >= 0 && index < count,
        "Expected 0 <= --part < --parts, got %d and %d".formatted(index, count));
  }

  /** Returns the number of the first of this part's items. */
  int getShareStart(int total) {
    return index * (total / count) + Math.min(index, total % count);
  }

  /** Returns this part's share of {@code total} items. */
  int getShare(int total) {
    return total / count + (index < total % count ? 1 : 0);
  }
}
