package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.core.type.DataType;
import io.loglake.ingest.TopicOwnership;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreadTopicsTest {
  private final AtomicLong storedCount = new AtomicLong();
  @TempDir private Path directory;

  @Test
  void refusesOnlyTheTopicOfADroppedTableBeforeTheDiskIsFull() throws Exception {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 1)) {
      cluster.startControllers();
      try (Admin admin = cluster.createAdmin();
          var producer = cluster.createProducer()) {
        for (String name : List.of("dropped", "live", "foreign")) {
          var result = admin.createTopics(List.of(new NewTopic(name, 1, (short) 1)));
          String topicId = result.topicId(name).get().toString();
          if (!name.equals("foreign")) {
            new TopicOwnership(cluster.catalog).recordOwnedTopic(name, topicId);
            createTable(cluster, name);
          }
          producer.send(new ProducerRecord<>(name, new byte[1_000_000])).get();
        }
        cluster.catalog.dropTable("dropped");
        assertThat(sendRecord(producer)).isTrue();
        KafkaTestCluster.TestDisk disk = cluster.getNode(1).disk();

        // The reserve is a fifth of the disk, which leaves 900,000 bytes.
        disk.totalBytes = 100_000_000;
        disk.usableBytes = () -> 20_900_000;

        waitUntil("a refusal", () -> !sendRecord(producer));
        for (String name : List.of("live", "foreign")) {
          assertThat(producer.send(new ProducerRecord<>(name, new byte[1])).get().offset()).isOne();
        }
        createTable(cluster, "dropped");
        waitUntil("an acknowledgment", () -> sendRecord(producer));
      }
    }
  }

  private static void createTable(KafkaTestCluster cluster, String name) {
    cluster.catalog.createTable(
        name, List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, true)), Map.of());
  }

  /** Returns false for a refusal, and checks that the topic has each acknowledged record once. */
  private boolean sendRecord(KafkaProducer<byte[], byte[]> producer) {
    try {
      assertThat(producer.send(new ProducerRecord<>("dropped", new byte[1])).get().offset())
          .isEqualTo(storedCount.incrementAndGet());
      return true;
    } catch (ExecutionException | InterruptedException failure) {
      assertThat(failure.getCause())
          .isInstanceOf(PolicyViolationException.class)
          .hasMessageContaining("No table reads topic dropped");
      return false;
    }
  }
}
