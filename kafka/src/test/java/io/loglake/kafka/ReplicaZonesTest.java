package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.TOPIC;
import static io.loglake.kafka.KafkaTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.loglake.core.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.metadata.PartitionRegistration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaZonesTest {
  private static final long PARTITION_BYTES = 1000;

  @Test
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
        cluster.produceRecords(0, 10, 100);

        cluster.launchNode(4, Map.of("node.zone", "c"));
        cluster.waitUntilReady();
        // Several maintenance intervals.
        Thread.sleep(Duration.ofSeconds(8));

        var topic = Futures.await(admin.describeTopics(List.of(TOPIC)).allTopicNames()).get(TOPIC);
        assertThat(topic.partitions().getFirst().replicas().stream().map(Node::rack).toList())
            .as("the zones of the replicas")
            .contains("a", "b", "c");
      }
      cluster.produceRecords(0, 1, 100);
      cluster.waitForRecordCount(0, 11);
    }
  }

  @Test
  void movesOnlyAReplicaThatSharesItsZoneWhileAllAreInSync() {
    assertThat(planMoves(List.of(createState(new int[] {2, 1, 3}, 1, 2, 3)), 1, 2, 3, 4))
        .containsExactly(List.of(2, 4, 3));
    assertThat(planMoves(List.of(createState(new int[] {2, 1, 3}, 1, 2, 3)), 1, 2, 3)).isEmpty();
    assertThat(planMoves(List.of(createState(new int[] {2, 1, 3}, 1, 3)), 4)).isEmpty();
    assertThat(planMoves(List.of(createState(new int[] {1, 3, 4}, 1, 3, 4)), 2, 5)).isEmpty();
  }

  @Test
  void limitsTheMovesAndDividesThemAmongTheZonesNodes() {
    var moves = planMoves(Collections.nCopies(20, createState(new int[] {1, 2, 3}, 1, 2, 3)), 4, 5);

    assertThat(moves).hasSize(8).filteredOn(ids -> ids.contains(4)).hasSize(4);
  }

  @Test
  void movesOnlyThePartitionsThatFitBesideTheRunningMoves() {
    var states = Collections.nCopies(5, createState(new int[] {1, 2, 3}, 1, 2, 3));
    var moving =
        new PartitionRegistration(
            new PartitionRecord()
                .setReplicas(List.of(1, 4, 3, 2))
                .setIsr(List.of(1, 2, 3))
                .setAddingReplicas(List.of(4))
                .setRemovingReplicas(List.of(2))
                .setLeader(1));

    assertThat(planMoves(states, Map.of(4, PARTITION_BYTES - 1))).isEmpty();
    assertThat(planMoves(states, Map.of(4, 2 * PARTITION_BYTES, 5, 0L)))
        .containsExactly(List.of(1, 4, 3), List.of(1, 4, 3));
    assertThat(planMoves(List.of(moving, states.getFirst()), Map.of(4, PARTITION_BYTES))).isEmpty();
  }

  private static List<List<Integer>> planMoves(
      List<PartitionRegistration> states, Integer... targetIds) {
    return planMoves(states, Maps.toMap(List.of(targetIds), _ -> Long.MAX_VALUE));
  }

  private static List<List<Integer>> planMoves(
      List<PartitionRegistration> states, Map<Integer, Long> spareBytesById) {
    Map<TopicPartition, PartitionRegistration> partitions = new HashMap<>();
    states.forEach(state -> partitions.put(new TopicPartition(TOPIC, partitions.size()), state));
    return ReplicaZones.planMoves(
            partitions,
            Map.of(1, "a", 2, "a", 3, "b", 4, "c", 5, "c"),
            spareBytesById,
            Maps.toMap(partitions.keySet(), _ -> PARTITION_BYTES))
        .values()
        .stream()
        .map(move -> move.orElseThrow().targetReplicas())
        .toList();
  }

  private static PartitionRegistration createState(int[] replicaIds, int... inSyncIds) {
    return new PartitionRegistration(
        new PartitionRecord()
            .setReplicas(Ints.asList(replicaIds))
            .setIsr(Ints.asList(inSyncIds))
            .setLeader(inSyncIds[0]));
  }
}
