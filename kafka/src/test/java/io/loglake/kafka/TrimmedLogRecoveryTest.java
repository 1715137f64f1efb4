package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.TOPIC;
import static io.loglake.kafka.KafkaTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node returns after the other nodes have trimmed a topic past the end of its log. */
class TrimmedLogRecoveryTest {
  private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);

  @Test
  void forgetsATransactionWhoseMarkerWasTrimmed(@TempDir Path directory) throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1, 2, 3)));
      Map<String, Object> properties = cluster.createClientProperties();
      properties.put("transactional.id", "application");
      properties.put("transaction.timeout.ms", 600_000);
      properties.put("max.block.ms", 180_000);
      try (var producer =
          new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
        producer.initTransactions();
        producer.beginTransaction();
        Futures.await(producer.send(new ProducerRecord<>(TOPIC, new byte[1])));
        waitUntil("the first record", () -> getLog(cluster, 3).logEndOffset() == 1);
        // The shutdown writes a producer snapshot with the open transaction.
        cluster.stopNodes(3);
        producer.commitTransaction();
      }
      cluster.simulateCrash(3, true);
      cluster.waitForRecordCount(0, 2);
      for (int number : List.of(1, 2)) {
        waitUntil("the marker", () -> getLog(cluster, number).logEndOffset() == 2);
        getLog(cluster, number).roll();
      }
      cluster.produceRecords(0, 1, 100);
      try (Admin admin = cluster.createAdmin()) {
        Futures.await(
            admin.deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(2))).all());
      }
      for (int number : List.of(1, 2)) {
        waitUntil(
            "the deletion of the first segment",
            () -> {
              getLog(cluster, number).deleteOldSegments();
              return Files.notExists(cluster.getFirstSegment(number, 0));
            });
      }

      cluster.startNodes(3);

      cluster.waitForInSyncReplicas(1, 2, 3);
      UnifiedLog log = getLog(cluster, 3);
      assertThat(log.logEndOffset()).isEqualTo(3);
      assertThat(log.activeProducers()).allMatch(state -> state.currentTxnStartOffset() < 0);
      waitUntil("the last stable offset", () -> log.lastStableOffset() == 3);
    }
  }

  private static UnifiedLog getLog(KafkaTestCluster cluster, int number) {
    return cluster.getNode(number).service().findKafka().orElseThrow().getLogs().stream()
        .filter(log -> log.topicPartition().equals(PARTITION))
        .findAny()
        .orElseThrow();
  }
}
