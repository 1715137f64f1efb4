package io.loglake.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.ingest.KafkaRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The first letter of a node id is the node's zone. */
class QuorumZonesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @Test
  void spreadsControllersOverZonesInAnyStartOrder() {
    for (int seed = 0; seed < 200; seed++) {
      List<NodeInfo> nodes =
          new ArrayList<>(createNodes(Role.KAFKA, "a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2"));
      Collections.shuffle(nodes, new Random(seed));
      KafkaRegistry registry = createRegistry();
      for (int index = 0; index < nodes.size(); index++) {
        NodeInfo node = nodes.get(index);
        List<NodeInfo> started = nodes.subList(0, index + 1);
        if (QuorumZones.getRegistrationDelay(registry, started, node.zone(), TIMEOUT).isZero()) {
          registry = registry.withBroker(createBroker(node.nodeId()));
        }
      }

      assertEquals(
          List.of('a', 'b', 'c'),
          registry.brokers().stream()
              .limit(3)
              .map(broker -> broker.nodeId().charAt(0))
              .sorted()
              .toList(),
          "seed=" + seed);
    }
  }

  @Test
  void waitsForTheWholeTimeoutOnlyIfAKnownZoneHasNoController() {
    assertEquals(TIMEOUT, getDelay(createRegistry("a1", "b1"), "a1", "b1", "c1"));
    assertEquals(Duration.ofSeconds(20), getDelay(createRegistry("a1", "b1"), "a1", "b1"));
    assertEquals(Duration.ZERO, getDelay(createRegistry("a1", "a2", "b1"), "a1", "a2", "b1", "c1"));
  }

  @Test
  void warnsOfAMajorityInOneOfSeveralZones() {
    List<NodeInfo> nodes = createNodes(Role.KAFKA, "a1", "a2", "b1", "c1");

    assertEquals(
        List.of("Zone a has 2 of the 3 Kafka controllers, so its loss leaves no majority"),
        QuorumZones.listWarnings(createRegistry("a1", "a2", "b1", "c1"), nodes));
    assertEquals(
        List.of("Zone b has 2 of the 3 catalog nodes, so its loss leaves no majority"),
        QuorumZones.listWarnings(null, createNodes(Role.CATALOG, "a1", "b1", "b2")));
    assertEquals(
        List.of(), QuorumZones.listWarnings(createRegistry("a1", "b1", "c1", "a2"), nodes));
    assertEquals(List.of(), QuorumZones.listWarnings(null, createNodes(Role.CATALOG, "a1", "a2")));
  }

  private static Duration getDelay(KafkaRegistry registry, String... nodeIds) {
    return QuorumZones.getRegistrationDelay(
        registry, createNodes(Role.KAFKA, nodeIds), "a", TIMEOUT);
  }

  private static KafkaRegistry createRegistry(String... nodeIds) {
    return new KafkaRegistry(
        "cluster", 3, Stream.of(nodeIds).map(QuorumZonesTest::createBroker).toList());
  }

  private static KafkaRegistry.Broker createBroker(String nodeId) {
    return new KafkaRegistry.Broker(nodeId, nodeId + ":1", nodeId + ":2", nodeId + ":3");
  }

  private static List<NodeInfo> createNodes(Role role, String... nodeIds) {
    return Stream.of(nodeIds).map(nodeId -> createNode(role, nodeId)).toList();
  }

  private static NodeInfo createNode(Role role, String nodeId) {
    String zone = nodeId.substring(0, 1);
    return new NodeInfo(nodeId, Set.of(role), zone, nodeId + ":3", 1, NodeInfo.State.UP, Map.of());
  }
}
