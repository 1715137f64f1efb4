package io.loglake.kafka;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.loglake.ingest.KafkaRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the Kafka nodes without which the others and the writers are fully connected. */
final class NetworkPartitions {
  private NetworkPartitions() {}

  /**
   * Returns whether most peers, or most controllers, cannot connect to {@code nodeId}. A report may
   * be due to the reporter's own network, so one never suffices, and a peer that cannot connect to
   * a controller majority does not count.
   */
  static boolean isUnreachable(
      String nodeId, KafkaRegistry registry, Map<String, KafkaPeers.Status> peerStatuses) {
    Set<String> controllerIds =
        registry.brokers().stream()
            .limit(registry.controllerCount())
            .map(KafkaRegistry.Broker::nodeId)
            .collect(Collectors.toSet());
    Map<String, KafkaPeers.Status> connectedPeers =
        Maps.filterValues(
            peerStatuses,
            status ->
                2 * Sets.difference(controllerIds, status.unreachableNodeIds()).size()
                    > controllerIds.size());
    Set<String> reporterIds =
        Maps.filterValues(connectedPeers, status -> status.unreachableNodeIds().contains(nodeId))
            .keySet();
    return reporterIds.size() >= 2
        && (2 * reporterIds.size() > connectedPeers.size()
            || 2 * Sets.intersection(reporterIds, controllerIds).size() > controllerIds.size());
  }

  /**
   * Returns the nodes that are an endpoint of every failed link between running nodes, in the order
   * of {@code registry}. Omits a node that shares one of {@code replicaSets}, or the controller
   * quorum, with a node that is not known to run Kafka, because neither survives a second stop.
   */
  static List<String> listCommonEndpoints(
      KafkaRegistry registry,
      Map<String, KafkaPeers.Status> statusesByNodeId,
      Set<List<Integer>> replicaSets) {
    Map<String, KafkaPeers.Status> runningNodes =
        Maps.filterValues(statusesByNodeId, KafkaPeers.Status::isRunning);
    List<String> nodeIds = registry.brokers().stream().map(KafkaRegistry.Broker::nodeId).toList();
    List<List<String>> failedLinks = new ArrayList<>();
    for (String nodeId : nodeIds) {
      if (runningNodes.get(nodeId) instanceof KafkaPeers.Status status) {
        status.unreachableNodeIds().forEach(targetId -> failedLinks.add(List.of(nodeId, targetId)));
        status.writerUnreachableNodeIds().forEach(targetId -> failedLinks.add(List.of(targetId)));
      }
    }
    failedLinks.removeIf(link -> !runningNodes.keySet().containsAll(link));
    if (failedLinks.isEmpty()) {
      return List.of();
    }
    Set<Integer> runningIds =
        nodeIds.stream()
            .filter(runningNodes::containsKey)
            .map(registry::findBrokerId)
            .collect(Collectors.toSet());
    List<Integer> controllerIds =
        IntStream.rangeClosed(1, registry.controllerCount()).boxed().toList();
    Set<Integer> requiredIds =
        Stream.concat(replicaSets.stream(), Stream.of(controllerIds))
            .filter(ids -> !runningIds.containsAll(ids))
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    return nodeIds.stream()
        .filter(nodeId -> failedLinks.stream().allMatch(link -> link.contains(nodeId)))
        .filter(nodeId -> !requiredIds.contains(registry.findBrokerId(nodeId)))
        .toList();
  }
}
