package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.core.Futures;
import io.loglake.core.cluster.Role;
import io.loglake.ingest.SourceTopics;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three bundled Kafka nodes keep every acknowledged record when one loses its disk. */
class KafkaRecoveryTest {
  private static final List<String> KAFKA_NODES = List.of("kafka-1", "kafka-2", "kafka-3");
  private static final int PARTITION_COUNT = 6;

  private int nextId;

  @ParameterizedTest(name = "isRolledBack={0}")
  @ValueSource(booleans = {false, true})
  void keepsRecordsWhenADamagedNodeReturnsBeforeTheOnlyCompleteOne(
      boolean isRolledBack, @TempDir File oldCopy)
      throws IOException, SQLException, InterruptedException {
    try (TestCluster cluster =
        TestCluster.start(
            TestCluster.SMALL.withNodeCount(Role.KAFKA, 3).withResources(4, 8L << 30))) {
      LocalCluster nodes = cluster.getLocalCluster();
      cluster.execute(
          "CREATE TABLE events (id BIGINT) WITH (kafka_partitions = '" + PARTITION_COUNT + "')");
      // Without a writer, Kafka holds the only copies.
      nodes.stopNodes(List.of("writer-1"));
      produceToEveryPartition(cluster);
      File damagedDirectory = new File(cluster.getStatus().getNode("kafka-2").dataDirectory());
      if (isRolledBack) {
        nodes.stopNodes(List.of("kafka-2"));
        FileUtils.copyDirectory(damagedDirectory, oldCopy);
        nodes.startNodes(List.of("kafka-2"));
        waitForThreeInSyncReplicas(cluster);
      }
      nodes.stopNodes(List.of("kafka-3"));
      produceToEveryPartition(cluster);
      nodes.killNodes(List.of("kafka-1", "kafka-2"));
      FileUtils.cleanDirectory(damagedDirectory);
      FileUtils.copyDirectory(oldCopy, damagedDirectory);

      nodes.launchNodes(List.of("kafka-2", "kafka-3"));
      // Kafka alone would elect a leader from these two within this time.
      Thread.sleep(Duration.ofSeconds(20));
      nodes.startNodes(KAFKA_NODES);

      waitForThreeInSyncReplicas(cluster);
      nodes.killNodes(List.of("kafka-1"));
      produceToEveryPartition(cluster);
      nodes.startNodes(List.of("writer-1"));
      cluster.waitForRowCount("events", nextId);
      assertThat(cluster.queryRows("SELECT count(DISTINCT id) FROM events"))
          .containsExactly("" + nextId);
    }
  }

  private void produceToEveryPartition(TestCluster cluster) {
    try (KafkaProducer<String, String> producer = cluster.createProducer()) {
      IntStream.range(0, 600)
          .mapToObj(
              index ->
                  producer.send(
                      new ProducerRecord<>(
                          "events", index % PARTITION_COUNT, null, "{\"id\":" + nextId++ + "}")))
          .toList()
          .forEach(Futures::await);
    }
  }

  private static void waitForThreeInSyncReplicas(TestCluster cluster) {
    try (ClusterConnection connection = cluster.connectAsTool();
        SourceTopics topics = new SourceTopics(connection.getSettings(), connection.getCatalog())) {
      await("three in-sync replicas")
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(
              () ->
                  topics
                      .getAdmin()
                      .describeTopics(List.of("events"))
                      .allTopicNames()
                      .get()
                      .get("events")
                      .partitions()
                      .stream()
                      .allMatch(partition -> partition.isr().size() == 3));
    }
  }
}
