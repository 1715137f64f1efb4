package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeakBenchmarkTest {
  /**
   * Runs {@code loglake bench peak} with the given step and flags, once per part and all at the
   * same time.
   */
  private static void runParts(Path configuration, int partCount, String step) {
    List<CompletableFuture<String>> outputs =
        IntStream.range(0, partCount)
            .mapToObj(
                part ->
                    CompletableFuture.supplyAsync(
                        () ->
                            runStep(
                                configuration,
                                "%s --part %d --parts %d".formatted(step, part, partCount)),
                        Thread::startVirtualThread))
            .toList();
    outputs.forEach(Futures::await);
  }

  private static String runStep(Path configuration, String step) {
    return Programs.runLogLake(
            Stream.concat(
                    Arrays.stream(("bench peak " + step).split(" ")),
                    Stream.of("--config", configuration.toString()))
                .toArray(String[]::new))
        .requireSuccess();
  }

  @Test
  void verifiesAnswersOfRunThatResumesTheRecordStream(@TempDir Path output) throws IOException {
    Path configuration = TestCluster.getShared().getLocalCluster().getConfigurationFile();
    String load =
        "load --table peak --warmup 1s --duration 6s --scan-clients 6 --connections 20 --lookups 10 --samples 90";

    runParts(configuration, 2, "backfill --table peak --scale 0.001 --history 200s --partitions 4");
    runParts(configuration, 1, load + " --run first");
    runParts(configuration, 1, load + " --run second --varied-clients 3 --varied-after 2s");
    runParts(configuration, 2, "oracle --run second");
    JsonNode report =
        Json.MAPPER.readTree(
            runStep(configuration, "report --run second --json --output " + output));

    assertThat(report.get("start_row_count").asLong()).isBetween(380_000L, 460_000L);
    assertThat(report.get("errors")).isEmpty();
    assertThat(report.get("verified_count").asInt())
        .isPositive()
        .isEqualTo(report.get("sample_count").asInt());
    assertThat(report.get("varied_sample_count").asInt()).isPositive();
    assertThat(report.at("/phases/normal/varied_scans/count").asInt(-1)).isZero();
    assertThat(report.at("/phases/with_varied/funnel/count").asInt()).isPositive();
    assertThat(output.resolve("scan-latency.svg")).content().startsWith("<svg");
  }
}
