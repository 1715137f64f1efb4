package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.loglake.core.Json;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeakBenchmarkTest {

  @Test
  void verifiesAnswersOfRunThatResumesTheRecordStream(@TempDir Path output) throws IOException {
    BenchmarkSteps steps = new BenchmarkSteps("peak");
    String load =
        "load --table peak --warmup 1s --duration 6s --scan-clients 6 --connections 20 --lookups 10 --samples 90";

    steps.runParts(2, "backfill --table peak --scale 0.001 --history 200s --partitions 4");
    steps.runParts(1, load + " --run first");
    steps.runParts(
        1, load + " --run second --varied-clients 3 --heavy-clients 1 --varied-after 2s");
    steps.runParts(2, "oracle --run second");
    JsonNode report =
        Json.MAPPER.readTree(steps.runStep("report --run second --json --output " + output));

    assertThat(report.get("start_row_count").asLong()).isBetween(380_000L, 460_000L);
    assertThat(report.get("errors")).isEmpty();
    assertThat(report.get("verified_count").asInt())
        .isPositive()
        .isEqualTo(report.get("sample_count").asInt());
    assertThat(report.get("varied_sample_count").asInt()).isPositive();
    assertThat(report.at("/phases/normal/varied_scans/count").asInt(-1)).isZero();
    assertThat(report.at("/phases/with_varied/funnel/count").asInt()).isPositive();
    assertThat(report.at("/time/columns/0/last_millis").asDouble()).isPositive();
    assertThat(report.at("/heavy_scans/count").asInt()).isPositive();
    assertThat(output.resolve("scan-latency.svg")).content().startsWith("<svg");
  }
}
