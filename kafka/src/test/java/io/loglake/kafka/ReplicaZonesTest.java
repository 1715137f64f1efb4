package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.TOPIC;
import static io.loglake.kafka.KafkaTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaZonesTest {
  @Test
  @ExpectedFailure(value = "KZ3", message = "[the zones of the replicas]")
  void movesAReplicaToAZoneThatJoinsAfterTheTopicWasCreated(@TempDir Path directory)
      throws IOException, InterruptedException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      for (int number = 1; number <= 3; number++) {
        cluster.launchNode(number, Map.of("node.zone", number < 3 ? "a" : "b"));
        int expectedCount = number;
        waitUntil("registration", () -> cluster.getRegistry().brokers().size() == expectedCount);
      }
      cluster.waitUntilReady();
      try (Admin admin = cluster.createAdmin()) {
        Futures.await(admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 3))).all());

        cluster.launchNode(4, Map.of("node.zone", "c"));
        cluster.waitUntilReady();
        // Several maintenance intervals.
        Thread.sleep(Duration.ofSeconds(8));

        var topic = Futures.await(admin.describeTopics(List.of(TOPIC)).allTopicNames()).get(TOPIC);
        assertThat(topic.partitions().getFirst().replicas().stream().map(Node::rack).toList())
            .as("the zones of the replicas")
            .contains("a", "b", "c");
      }
    }
  }
}
