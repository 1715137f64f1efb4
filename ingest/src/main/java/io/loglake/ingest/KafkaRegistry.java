package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.RestoreOptions;
import io.loglake.core.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The nodes of the bundled Kafka cluster, in order of first registration. A node's Kafka id is its
 * index plus one, and the first {@code controllerCount} nodes are the controllers.
 */
public record KafkaRegistry(String clusterId, int controllerCount, List<Broker> brokers) {
  /** The addresses of one node, each as {@code host:port}. */
  public record Broker(
      String nodeId, String clientAddress, String controllerAddress, String rpcAddress) {}

  public static VersionedProperty<KafkaRegistry> openProperty(Catalog catalog) {
    return new VersionedProperty<>(
        catalog, RestoreOptions.KAFKA_PROPERTY_PREFIX, KafkaRegistry.class);
  }

  /** Returns the Kafka id of a node, or 0 if it is not registered. */
  public int findBrokerId(String nodeId) {
    return brokers.stream().map(Broker::nodeId).toList().indexOf(nodeId) + 1;
  }

  /**
   * Returns the brokers that have joined this catalog as nodes. A restored registry may list those
   * of the cluster that wrote the backup, which may still be running.
   */
  public List<Broker> listMemberBrokers(Catalog catalog) {
    Map<String, String> rpcAddresses =
        catalog.getNodes().stream()
            .collect(Collectors.toMap(NodeInfo::nodeId, NodeInfo::rpcAddress));
    return brokers.stream()
        .filter(broker -> broker.rpcAddress().equals(rpcAddresses.get(broker.nodeId())))
        .toList();
  }

  public Broker getBroker(int brokerId) {
    return brokers.get(brokerId - 1);
  }

  public List<String> listControllerAddresses() {
    return brokers.stream().limit(controllerCount).map(Broker::controllerAddress).toList();
  }

  /** Returns whether this is the cluster of {@code earlier} with another controller address. */
  public boolean hasMovedController(KafkaRegistry earlier) {
    return clusterId.equals(earlier.clusterId())
        && !listControllerAddresses().equals(earlier.listControllerAddresses());
  }

  public boolean isOnlyController(String nodeId) {
    return controllerCount == 1 && findBrokerId(nodeId) == 1;
  }

  /** Returns this registry with {@code broker} added, or with its addresses updated. */
  public KafkaRegistry withBroker(Broker broker) {
    List<Broker> updated = new ArrayList<>(brokers);
    int brokerId = findBrokerId(broker.nodeId());
    if (brokerId == 0) {
      updated.add(broker);
    } else {
      updated.set(brokerId - 1, broker);
    }
    return new KafkaRegistry(clusterId, controllerCount, updated);
  }
}
