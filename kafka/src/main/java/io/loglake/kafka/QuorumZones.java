package io.loglake.kafka;

import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.loglake.ingest.KafkaRegistry;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spreads a new cluster's controllers over zones, and reports quorums that depend on one zone. */
public final class QuorumZones {
  private static final String UNSET_ZONE = new Settings(Map.of()).get(NodeSettings.ZONE);

  /** Applies while no node of any role shows that a zone without a controller exists. */
  private static final Duration UNKNOWN_ZONE_TIMEOUT = Duration.ofSeconds(20);

  private QuorumZones() {}

  /** Returns how long a new node in {@code zone} leaves the free controller ids to other zones. */
  static Duration getRegistrationDelay(
      KafkaRegistry registry, List<NodeInfo> nodes, String zone, Duration timeout) {
    List<String> zones = listControllerZones(registry, nodes);
    if (registry.brokers().size() >= registry.controllerCount()
        || zone.equals(UNSET_ZONE)
        || !zones.contains(zone)) {
      return Duration.ZERO;
    }
    return zones.containsAll(listZones(nodes))
        ? Collections.min(List.of(timeout, UNKNOWN_ZONE_TIMEOUT))
        : timeout;
  }

  /** Describes each quorum whose majority is in one of several zones. */
  public static List<String> listWarnings(@Nullable KafkaRegistry registry, List<NodeInfo> nodes) {
    if (listZones(nodes).size() < 2) {
      return List.of();
    }
    return Stream.concat(
            describeMajority(
                "Kafka controllers",
                registry == null ? List.of() : listControllerZones(registry, nodes)),
            describeMajority(
                "catalog nodes",
                nodes.stream()
                    .filter(node -> node.roles().contains(Role.CATALOG))
                    .map(NodeInfo::zone)
                    .toList()))
        .toList();
  }

  private static Stream<String> describeMajority(String quorumName, List<String> zones) {
    return zones.stream()
        .distinct()
        .filter(zone -> 2 * Collections.frequency(zones, zone) >= zones.size())
        .map(
            zone ->
                "Zone %s has %d of the %d %s, so its loss leaves no majority"
                    .formatted(zone, Collections.frequency(zones, zone), zones.size(), quorumName));
  }

  private static List<String> listZones(List<NodeInfo> nodes) {
    return nodes.stream()
        .map(NodeInfo::zone)
        .filter(zone -> !zone.equals(UNSET_ZONE))
        .distinct()
        .toList();
  }

  private static List<String> listControllerZones(KafkaRegistry registry, List<NodeInfo> nodes) {
    return registry.brokers().stream()
        .limit(registry.controllerCount())
        .flatMap(broker -> nodes.stream().filter(node -> node.nodeId().equals(broker.nodeId())))
        .map(NodeInfo::zone)
        .toList();
  }
}
