package io.loglake.writer;

import static io.loglake.writer.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only Kafka node has lost the segment with offset 2 of the offsets 0 to 4. */
class SegmentGapTest {
  private static final List<String> TABLE_NAMES = List.of("resumed", "allowed");

  private static TestCluster cluster;

  @BeforeAll
  static void deleteMiddleSegments(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, Map.of());
    for (String name : TABLE_NAMES) {
      cluster.createForeignTopic(name, Map.of("segment.bytes", "" + (1 << 20)));
      cluster.createTable(name, 1);
      // Each record fills a segment.
      try (var producer = cluster.createProducer(Map.of())) {
        for (int id = 0; id < 5; id++) {
          String value = "{\"id\":" + id + " ".repeat(600_000) + "}";
          Futures.await(producer.send(TestCluster.createRecord(name, 0, value)));
        }
      }
    }
    cluster.stopKafka();
    for (String name : TABLE_NAMES) {
      Files.delete(directory.resolve("kafka/log/%s-0/%020d.log".formatted(name, 2)));
    }
    cluster.startKafka();
    cluster.startWriter("a");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @ExpectedFailure(value = "N930", message = "resumed partitions")
  void continuesAfterResumeIngest() {
    waitForGap("resumed");

    assertThat(cluster.resumeIngest("resumed")).as("resumed partitions").isEqualTo(1);
    cluster.assertIds("resumed", LongStream.of(0, 1, 3, 4));
  }

  @Test
  void continuesAfterTheRemedyInTheError() {
    waitForGap("allowed");

    cluster.catalog.setTableOptions("allowed", Map.of("kafka_allow_compacted", "true"));
    cluster.assertIds("allowed", LongStream.of(0, 1, 3, 4));
    cluster.catalog.setTableOptions("allowed", Map.of("kafka_allow_compacted", "false"));
    cluster.produceIds("allowed", 1, 5, 6);

    cluster.assertIds("allowed", LongStream.of(0, 1, 3, 4, 5));
  }

  private static void waitForGap(String tableName) {
    waitUntil(
        "the gap of " + tableName,
        () ->
            cluster.admin.listPartitions().stream()
                .anyMatch(
                    status ->
                        status.tableName().equals(tableName)
                            && String.valueOf(status.error()).contains("offsets 2 to 2")));
    cluster.assertIds(tableName, LongStream.of(0, 1));
  }
}
