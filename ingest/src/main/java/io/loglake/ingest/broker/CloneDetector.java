package io.loglake.ingest.broker;

import io.loglake.catalog.Catalog;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.ingest.VersionedProperty;
import java.util.Collections;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides whether the brokers of a restored registry belong to another deployment. A clone may
 * reuse the original's node ids, so a broker's id at another address counts as a move only if some
 * node has an address of the original.
 */
final class CloneDetector {
  private final Catalog catalog;

  private record NodeAddresses(Set<String> rpcAddresses) {}

  CloneDetector(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Stores the addresses of the nodes of all roles. The next call repeats a conflicting write. */
  void recordAddresses(KafkaRegistry registry) {
    VersionedProperty<NodeAddresses> property = openProperty(registry);
    VersionedProperty.Entry<NodeAddresses> entry = property.read();
    NodeAddresses addresses = new NodeAddresses(listAddresses());
    if (!addresses.equals(entry.value())) {
      var _ = property.compareAndSet(entry.version(), addresses);
    }
  }

  boolean isClone(KafkaRegistry registry) {
    return registry.listMemberBrokers(catalog).isEmpty() && !hasMovedBroker(registry);
  }

  private boolean hasMovedBroker(KafkaRegistry registry) {
    return catalog.isRestored()
        && catalog.getNodes().stream()
            .filter(node -> node.roles().contains(Role.KAFKA))
            .anyMatch(node -> registry.findBrokerId(node.nodeId()) != 0)
        && openProperty(registry).read().value() instanceof NodeAddresses recorded
        && !Collections.disjoint(recorded.rpcAddresses(), listAddresses());
  }

  private Set<String> listAddresses() {
    return catalog.getNodes().stream().map(NodeInfo::rpcAddress).collect(Collectors.toSet());
  }

  private VersionedProperty<NodeAddresses> openProperty(KafkaRegistry registry) {
    return new VersionedProperty<>(
        catalog, "ingest/kafka_addresses/" + registry.clusterId() + "/", NodeAddresses.class);
  }
}
