package io.loglake.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.loglake.core.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTransactionsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only Kafka node starts with a wrong checksum in partition 0 of both coordinators' logs. */
class IrreparableTransactionLogTest {
  private static final int TIMESTAMP_INDEX = 30;

  // Each of these transactional and group ids hashes to the partition with the same number.
  private static final List<String> CORRUPT_IDS = List.of("0");
  private static final List<String> INTACT_IDS = List.of("1", "2", "3");

  @TempDir private static Path directory;
  private static KafkaTestCluster cluster;

  @BeforeAll
  static void restartWithCorruptBatch() throws IOException {
    cluster = new KafkaTestCluster(directory, 1);
    cluster.startControllers();
    cluster.createTopic(List.of(List.of(1)));
    try (Admin admin = cluster.createAdmin()) {
      Futures.await(admin.fenceProducers(CORRUPT_IDS).all());
      Futures.await(admin.fenceProducers(INTACT_IDS).all());
      var offsets = Map.of(new TopicPartition(KafkaTestCluster.TOPIC, 0), new OffsetAndMetadata(1));
      for (String groupId : Iterables.concat(CORRUPT_IDS, INTACT_IDS)) {
        Futures.await(admin.alterConsumerGroupOffsets(groupId, offsets).all());
      }
    }
    cluster.stopNodes(1);
    for (String topicName : List.of("__transaction_state", "__consumer_offsets")) {
      Path segment =
          cluster.getDataDirectory(1).resolve("log/%s-0/%020d.log".formatted(topicName, 0));
      byte[] log = Files.readAllBytes(segment);
      log[TIMESTAMP_INDEX] ^= 1;
      Files.write(segment, log);
    }
    cluster.startNodes(1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void doesNotServeTheCorruptPartition() {
    assertThatThrownBy(() -> describeTransactions(CORRUPT_IDS, 3_000))
        .hasCauseInstanceOf(TimeoutException.class);
  }

  /** The load of the corrupt partition never ends, so no timeout hides a load queued behind it. */
  @Test
  void servesTheIntactPartitions() throws ExecutionException, InterruptedException {
    assertThat(describeTransactions(INTACT_IDS, 180_000)).containsOnlyKeys(INTACT_IDS);
  }

  @Test
  void servesOnlyTheIntactGroupPartitions() {
    try (Admin admin = cluster.createAdmin()) {
      for (String groupId : INTACT_IDS) {
        assertThat(
                Futures.await(
                    admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata()))
            .hasSize(1);
      }
      var options = new ListConsumerGroupOffsetsOptions().timeoutMs(1_000);
      assertThatThrownBy(
              () -> admin.listConsumerGroupOffsets(CORRUPT_IDS.getFirst(), options).all().get())
          .hasCauseInstanceOf(TimeoutException.class);
    }
  }

  private static Map<String, TransactionDescription> describeTransactions(
      List<String> transactionalIds, int timeoutMillis)
      throws ExecutionException, InterruptedException {
    try (Admin admin = cluster.createAdmin()) {
      var options = new DescribeTransactionsOptions().timeoutMs(timeoutMillis);
      return admin.describeTransactions(transactionalIds, options).all().get();
    }
  }
}
