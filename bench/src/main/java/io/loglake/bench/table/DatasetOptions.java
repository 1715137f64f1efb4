package io.loglake.bench.table;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.query.Dataset;
import io.loglake.workload.EventGenerator;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The flags that define the contents of the benchmark table. */
public final class DatasetOptions {
  private static final int FULL_SCALE_PARTITION_COUNT = 256;

  @Option(
      names = "--scale",
      paramLabel = "S",
      description =
          "Multiplies the ingest rate, the table size and the ranges. Default: ${DEFAULT-VALUE}.")
  double scale;

  @Option(
      names = "--history",
      paramLabel = "T",
      description = "Span of the starting rows, which is also the longest range. Default: 10000s.")
  Duration history = Duration.ofSeconds(10_000);

  @Option(names = "--seed", description = "Seed of the records. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(names = "--no-skew", description = "Generate no bots and no NULL users.")
  boolean isSkewDisabled;

  @Option(names = "--no-key", description = "Produce without a Kafka key.")
  boolean isKeyDisabled;

  @Option(
      names = "--move-hot-keys",
      paramLabel = "T",
      description = "Give the bots new user ids this often.")
  Duration botLifetime = Duration.ZERO;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Kafka partitions. Default: 256 times the scale, at least 16.")
  int partitionCount;

  public DatasetOptions(double defaultScale) {
    scale = defaultScale;
  }

  public Dataset createDataset(String table, long liveStartMillis) {
    Benchmarks.requireValid(
        scale >= 1e-5 && scale <= 1.1, "Expected 0.00001 <= --scale <= 1.1, got " + scale);
    Benchmarks.requireValid(
        history.toSeconds() >= 1 && history.toDays() < 7 && partitionCount >= 0,
        "Expected 1s <= --history < 7d and --partitions >= 0");
    return new Dataset(
        table,
        new EventGenerator(
            seed,
            scale * Dataset.FULL_SCALE_RECORDS_PER_SECOND,
            EventGenerator.DEFAULT_USER_COUNT,
            !isSkewDisabled,
            botLifetime.toMillis()),
        history.toMillis(),
        liveStartMillis,
        partitionCount > 0
            ? partitionCount
            : Math.max(16, (int) (scale * FULL_SCALE_PARTITION_COUNT)),
        !isKeyDisabled);
  }
}
