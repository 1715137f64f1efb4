package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.core.Futures;
import io.loglake.core.cluster.Role;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.server.ClusterConnection;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.PartitionInfo;
import org.junit.jupiter.api.Test;

/** A flipped bit in a Kafka log delays at most its own partition. */
class CorruptKafkaReplicaTest {
  /** By partition, a byte of a batch: in a record, the base offset, the length and the magic. */
  private static final List<Integer> BYTE_POSITIONS = List.of(70, 5, 9, 16);

  private static final int BATCH_COUNT = 3;

  @Test
  void readsFromAnotherReplicaAndStallsOnlyThePartitionWithoutOne()
      throws IOException, SQLException {
    try (TestCluster cluster =
            TestCluster.start(
                TestCluster.SMALL.withNodeCount(Role.KAFKA, 3).withResources(4, 8L << 30));
        var producer = cluster.createProducer()) {
      int unreadablePartition = BYTE_POSITIONS.size();
      cluster.execute(
          "CREATE TABLE events (id BIGINT) WITH (kafka_partitions = '%d')"
              .formatted(unreadablePartition + 1));
      cluster.getLocalCluster().stopNodes(List.of("writer-1"));
      for (int partition = 0; partition <= unreadablePartition; partition++) {
        for (int id = 0; id < BATCH_COUNT; id++) {
          Futures.await(
              producer.send(
                  new ProducerRecord<>("events", partition, null, "{\"id\":" + id + "}")));
        }
      }
      List<String> nodeIds;
      try (ClusterConnection connection = cluster.connectAsTool()) {
        nodeIds =
            KafkaRegistry.openProperty(connection.getCatalog()).read().value().brokers().stream()
                .map(KafkaRegistry.Broker::nodeId)
                .toList();
      }
      for (PartitionInfo info : producer.partitionsFor("events")) {
        if (info.partition() != unreadablePartition) {
          flipBit(
              cluster,
              nodeIds.get(info.leader().id() - 1),
              info.partition(),
              BYTE_POSITIONS.get(info.partition()));
        }
      }
      for (String nodeId : nodeIds) {
        flipBit(cluster, nodeId, unreadablePartition, BYTE_POSITIONS.getFirst());
      }

      cluster.getLocalCluster().startNodes(List.of("writer-1"));

      cluster.waitForRowCount("events", (long) unreadablePartition * BATCH_COUNT + 1);
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(
                          cluster.queryRows(
                              "SELECT source_partition, state, error FROM system.ingest_partitions WHERE state <> 'running'"))
                      .singleElement()
                      .asString()
                      .startsWith(unreadablePartition + "|stalled|")
                      .contains("offset 1 is corrupt"));
      flipBit(cluster, nodeIds.getFirst(), unreadablePartition, BYTE_POSITIONS.getFirst());
      cluster.waitForRowCount("events", (unreadablePartition + 1L) * BATCH_COUNT);
      assertThat(cluster.queryRows("SELECT id FROM events WHERE id <> _source_offset")).isEmpty();
    }
  }

  /** Flips a bit at {@code bytePosition} of the second batch. All batches have the same size. */
  private static void flipBit(TestCluster cluster, String nodeId, int partition, int bytePosition)
      throws IOException {
    Path segment =
        Path.of(
            cluster.getStatus().getNode(nodeId).dataDirectory(),
            "kafka",
            "log",
            "events-" + partition,
            "%020d.log".formatted(0));
    try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
      long position = file.length() / BATCH_COUNT + bytePosition;
      file.seek(position);
      int value = file.readByte();
      file.seek(position);
      file.write(value ^ 1);
    }
  }
}
