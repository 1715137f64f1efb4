package io.loglake.writer;

import static io.loglake.writer.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import io.loglake.ingest.IngestAdmin.PartitionStatus;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The only Kafka node has lost the segment with id 20. Each multiple of 5 starts a segment. One
 * transaction has id 11 at offset 2, and the producer's next one has id 31.
 */
class LostMarkerTest {
  /** The first transaction's marker follows the record with {@code idBeforeMarker}. */
  private record Scenario(String tableName, int idBeforeMarker, List<Boolean> commitFlags) {}

  private static final List<Scenario> SCENARIOS =
      List.of(
          new Scenario("lost_abort", 20, List.of(false, true)),
          new Scenario("lost_commit", 20, List.of(true, false)),
          new Scenario("lost_last_marker", 20, List.of(true)),
          new Scenario("commit_before_gap", 15, List.of(true, false)),
          new Scenario("abort_before_gap", 15, List.of(false, true)));

  private static TestCluster cluster;

  @BeforeAll
  static void deleteMiddleSegments(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, Map.of());
    SCENARIOS.forEach(LostMarkerTest::produceRecords);
    cluster.stopKafka();
    for (Scenario scenario : SCENARIOS) {
      try (var files = Files.list(directory.resolve("kafka/log/" + scenario.tableName() + "-0"))) {
        for (Path file : files.filter(path -> path.toString().endsWith(".log")).toList()) {
          if (Files.readString(file, StandardCharsets.ISO_8859_1).contains("{\"id\":20 ")) {
            Files.delete(file);
          }
        }
      }
    }
    cluster.startKafka();
    cluster.startWriter("a");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @ExpectedFailure(value = "N1021", message = "Position beside the undecided transaction")
  void stallsBeforeATransactionWhoseAbortMarkerIsLost() {
    assertStallBeforeTransaction("lost_abort");
  }

  @Test
  @ExpectedFailure(value = "N1021", message = "Position beside the undecided transaction")
  void stallsBeforeATransactionWhoseCommitMarkerIsLost() {
    assertStallBeforeTransaction("lost_commit");
  }

  @Test
  void appliesMarkersInALaterSegmentBeforeTheGap() {
    cluster.assertIds("commit_before_gap", LongStream.of(0, 10, 11, 15));
    cluster.assertIds("abort_before_gap", LongStream.of(0, 10, 15));
    assertThat(waitForError("abort_before_gap", "are missing").error())
        .doesNotContain("transaction");
  }

  @Test
  @ExpectedFailure(value = "N1021", message = "An open transaction holds back")
  void reportsTheGapIfTheProducerHasNoLaterMarker() {
    cluster.assertIds("lost_last_marker", LongStream.of(0, 10));

    assertThat(waitForError("lost_last_marker", "offset").error()).contains("are missing");
  }

  private static void assertStallBeforeTransaction(String tableName) {
    waitUntil(
        "a stall at the transaction of " + tableName + ", or a position after it",
        () -> {
          PartitionStatus status = getStatus(tableName);
          return (status.nextOffset() instanceof Long offset && offset > 2)
              || String.valueOf(status.error()).contains("transaction at offset 2");
        });

    assertThat(Objects.requireNonNullElse(getStatus(tableName).nextOffset(), 0L))
        .as("Position beside the undecided transaction")
        .isLessThanOrEqualTo(2);
  }

  private static PartitionStatus waitForError(String tableName, String substring) {
    PartitionStatus[] status = new PartitionStatus[1];
    waitUntil(
        "the error of " + tableName,
        () -> {
          status[0] = getStatus(tableName);
          return String.valueOf(status[0].error()).contains(substring);
        });
    return status[0];
  }

  private static PartitionStatus getStatus(String tableName) {
    return cluster.admin.listPartitions().stream()
        .filter(partition -> partition.tableName().equals(tableName))
        .findFirst()
        .orElseThrow();
  }

  private static void produceRecords(Scenario scenario) {
    String name = scenario.tableName();
    cluster.createForeignTopic(name, Map.of("segment.bytes", "" + (1 << 20)));
    cluster.createTable(name, 1);
    try (var plainProducer = cluster.createProducer(Map.of());
        var producer = cluster.createProducer(Map.of("transactional.id", name))) {
      producer.initTransactions();
      sendId(plainProducer, name, 0);
      sendId(plainProducer, name, 10);
      producer.beginTransaction();
      sendId(producer, name, 11);
      for (int id : List.of(15, 20, 30)) {
        sendId(plainProducer, name, id);
        if (id == scenario.idBeforeMarker()) {
          endTransaction(producer, name, scenario.commitFlags().getFirst());
        }
      }
      if (scenario.commitFlags().size() > 1) {
        producer.beginTransaction();
        sendId(producer, name, 31);
        endTransaction(producer, name, scenario.commitFlags().getLast());
      }
      sendId(plainProducer, name, 40);
    }
  }

  private static void sendId(KafkaProducer<byte[], byte[]> producer, String topic, int id) {
    String value = "{\"id\":" + id + " ".repeat(id % 5 == 0 ? 600_000 : 1) + "}";
    Futures.await(producer.send(TestCluster.createRecord(topic, 0, value)));
  }

  /** Returns once the marker is in the log. */
  private static void endTransaction(
      KafkaProducer<byte[], byte[]> producer, String topic, boolean commits) {
    long markerOffset = fetchEndOffset(topic, IsolationLevel.READ_UNCOMMITTED);
    if (commits) {
      producer.commitTransaction();
    } else {
      producer.abortTransaction();
    }
    waitUntil(
        "the marker in " + topic,
        () -> fetchEndOffset(topic, IsolationLevel.READ_COMMITTED) > markerOffset);
  }

  private static long fetchEndOffset(String topic, IsolationLevel isolationLevel) {
    TopicPartition partition = new TopicPartition(topic, 0);
    return Futures.await(
            cluster
                .topics
                .getAdmin()
                .listOffsets(
                    Map.of(partition, OffsetSpec.latest()), new ListOffsetsOptions(isolationLevel))
                .partitionResult(partition))
        .offset();
  }
}
