package io.loglake.kafka;

import io.loglake.ingest.KafkaRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds the Kafka nodes without which the others and the writers are fully connected. */
final class NetworkPartitions {
  private NetworkPartitions() {}

  /**
   * Returns the nodes that are an endpoint of every failed link, in the order of {@code registry}.
   * Returns none unless all nodes are known to run Kafka, because a second stopped node could leave
   * a partition or the controllers without a majority.
   */
  static List<String> listCommonEndpoints(
      KafkaRegistry registry, Map<String, KafkaPeers.Status> statusesByNodeId) {
    List<String> nodeIds = registry.brokers().stream().map(KafkaRegistry.Broker::nodeId).toList();
    List<List<String>> failedLinks = new ArrayList<>();
    for (String nodeId : nodeIds) {
      KafkaPeers.Status status = statusesByNodeId.get(nodeId);
      if (status == null || !status.isRunning()) {
        return List.of();
      }
      status.unreachableNodeIds().forEach(targetId -> failedLinks.add(List.of(nodeId, targetId)));
      status.writerUnreachableNodeIds().forEach(targetId -> failedLinks.add(List.of(targetId)));
    }
    return nodeIds.stream()
        .filter(
            nodeId ->
                !failedLinks.isEmpty()
                    && failedLinks.stream().allMatch(link -> link.contains(nodeId)))
        .toList();
  }
}
