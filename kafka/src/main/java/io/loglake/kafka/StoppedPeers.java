package io.loglake.kafka;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.RestoreOptions;
import io.loglake.core.DurableFiles;
import io.loglake.core.cluster.NodeContext;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.ingest.VersionedProperty;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The Kafka nodes that have stayed shut down since a time that this disk covers. They hold nothing
 * that a rollback of this disk could have removed, so {@link DiskVerification} does not wait for
 * them.
 *
 * <p>A shutdown's id names the node's {@link DiskGeneration}, which advances before Kafka starts
 * again.
 */
final class StoppedPeers {
  private final Catalog catalog;
  private final String localNodeId;

  /** One line for each shutdown id that this node saw while it was running on this disk. */
  private final Path file;

  StoppedPeers(NodeContext context, Catalog catalog) {
    this.catalog = catalog;
    localNodeId = context.nodeId();
    file = context.dataDirectory().resolve("stopped-peers.v1");
  }

  /** Kafka must have stopped on this node. */
  void publishShutdown() {
    VersionedProperty<String> property = openProperty(catalog, localNodeId);
    property.compareAndSet(property.read().version(), formatShutdownId(localNodeId));
  }

  /** Stores the shutdowns of the nodes whose partitions are writable in {@code metadata}. */
  void storeShutdowns(KafkaRegistry registry, KafkaMetadata metadata) throws IOException {
    List<String> storedIds = readShutdownIds();
    List<String> shutdownIds =
        registry.brokers().stream()
            .map(KafkaRegistry.Broker::nodeId)
            .flatMap(
                nodeId ->
                    findShutdownId(nodeId)
                        .filter(
                            id ->
                                storedIds.contains(id)
                                    || metadata.isWritableWithout(registry.findBrokerId(nodeId)))
                        .stream())
            .toList();
    if (!shutdownIds.equals(storedIds)) {
      DurableFiles.writeFile(file, String.join("\n", shutdownIds).getBytes(StandardCharsets.UTF_8));
    }
  }

  /** The local catalog replica must be newer than this node's last Kafka run. */
  Set<String> listNodeIds(KafkaRegistry registry) throws IOException {
    List<String> storedIds = readShutdownIds();
    return registry.brokers().stream()
        .map(KafkaRegistry.Broker::nodeId)
        .filter(nodeId -> findShutdownId(nodeId).filter(storedIds::contains).isPresent())
        .collect(Collectors.toSet());
  }

  static VersionedProperty<String> openProperty(Catalog catalog, String nodeId) {
    return new VersionedProperty<>(
        catalog, RestoreOptions.KAFKA_PROPERTY_PREFIX + "_shutdown/" + nodeId + "/", String.class);
  }

  /** The result is empty after a restart of that node, and after a restore of the catalog. */
  private Optional<String> findShutdownId(String nodeId) {
    return Optional.ofNullable(openProperty(catalog, nodeId).read().value())
        .filter(formatShutdownId(nodeId)::equals);
  }

  private String formatShutdownId(String nodeId) {
    return "%s/%s/%d"
        .formatted(
            catalog.getIncarnationId(), nodeId, DiskGeneration.readCatalogValue(catalog, nodeId));
  }

  private List<String> readShutdownIds() throws IOException {
    return Files.exists(file)
        ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8).lines().toList()
        : List.of();
  }
}
