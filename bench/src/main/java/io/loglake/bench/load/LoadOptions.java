package io.loglake.bench.load;

import io.loglake.bench.common.Benchmarks;
import io.loglake.workload.varied.ShapeSet;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that define the load. Counts and rates are totals over all parts. */
public final class LoadOptions {
  @Option(names = "--duration", paramLabel = "T", description = "Measured time. Default: 30m.")
  Duration duration = Duration.ofMinutes(30);

  @Option(
      names = "--warmup",
      paramLabel = "T",
      description = "Time under load before the measurement. Default: 2m.")
  Duration warmup = Duration.ofMinutes(2);

  @Option(
      names = "--grace",
      paramLabel = "T",
      description =
          "Time after the end for queries to finish and records to become queryable. Default: 60s.")
  Duration grace = Duration.ofSeconds(60);

  @Option(
      names = "--scan-clients",
      paramLabel = "N",
      description =
          "Closed-loop clients; three in five run campaigns, the others funnels. Default: ${DEFAULT-VALUE}.")
  int scanClientCount = 300;

  @Option(
      names = "--varied-clients",
      paramLabel = "N",
      description =
          "Further closed-loop clients, which run the varied class. Default: ${DEFAULT-VALUE}.")
  int variedClientCount;

  @Option(
      names = "--varied-after",
      paramLabel = "T",
      description =
          "Start the varied clients this long into the measured time, to compare the other classes with and without them. Default: with the warm-up.")
  @Nullable Duration variedDelay;

  @Option(
      names = "--varied-queries",
      split = ",",
      paramLabel = "SET",
      description = "Shapes of the varied clients, of ${COMPLETION-CANDIDATES}. Default: tuning.")
  List<ShapeSet> variedSets = List.of(ShapeSet.TUNING);

  @Option(
      names = "--lookups",
      paramLabel = "N",
      description = "Open-loop lookups a second. Default: ${DEFAULT-VALUE}.")
  double lookupsPerSecond = 200;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "Open connections, those of the scan clients included. Default: ${DEFAULT-VALUE}.")
  int connectionCount = 2000;

  @Option(
      names = "--ingest-factor",
      paramLabel = "F",
      description = "Multiplies the ingest rate; 0 stops ingest. Default: ${DEFAULT-VALUE}.")
  double ingestFactor = 1;

  @Option(
      names = "--samples",
      paramLabel = "N",
      description =
          "Answers of the reference classes to keep for the oracle; varied clients add a quarter. Default: ${DEFAULT-VALUE}.")
  int sampleCount = 240;

  public void validate() {
    Benchmarks.requireValid(
        duration.toSeconds() >= 1
            && scanClientCount >= 0
            && variedClientCount >= 0
            && lookupsPerSecond >= 0
            && ingestFactor >= 0
            && sampleCount >= 0,
        "Expected --duration of at least 1s and no negative count or rate");
    Benchmarks.requireValid(
        variedDelay == null || (variedClientCount > 0 && variedDelay.compareTo(duration) < 0),
        "Expected --varied-after below --duration, and with --varied-clients");
  }
}
