package io.loglake.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.ingest.IngestAdmin.PartitionStatus;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusEndpointTest {
  @ParameterizedTest
  @CsvSource({
    "running, 10, 0, 0",
    "stalled, 15, 5, 5",
    "stopped, 15, 5, 5",
    "stopped, 3, 0, ",
    "stopped, 15, , ",
    "unavailable, , , "
  })
  void reportsLagOnlyIfTheOffsetsAreComparable(
      String state, Long endOffset, Long lagRecords, Long expectedLag) {
    PartitionStatus partition =
        new PartitionStatus("events", 0, List.of(), 10L, endOffset, lagRecords, state, null);

    assertThat(StatusEndpoint.findTotalLag(List.of(partition))).isEqualTo(expectedLag);
  }
}
