package io.loglake.kafka;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.loglake.ingest.IngestSettings;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.ingest.VersionedProperty;
import io.loglake.kafka.log.LogDirectory;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node in the catalog's {@link KafkaRegistry}. Kafka's cluster id and broker ids belong
 * to the disks, so each node stores a copy of the registry, from which it repairs a catalog that
 * was emptied or restored.
 */
final class BrokerRegistration {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerRegistration.class);
  private static final RpcMethod GET_IDENTITY = new RpcMethod("kafka.get_identity", false);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final String OBSOLETE_PROPERTY_PREFIX = "ingest/kafka_addresses/";
  private static final int POLLS_PER_LOG_MESSAGE = 100;

  private final Catalog catalog;
  private final RpcClient rpcClient;
  private final VersionedProperty<KafkaRegistry> property;
  private final LogDirectory logDirectory;
  private final RegistryFile copyFile;
  private final KafkaRegistry.Broker self;
  private final int configuredControllerCount;
  private final String zone;
  private final Duration zoneTimeout;
  private final Stopwatch zoneWaitTime = Stopwatch.createUnstarted();
  private volatile LogDirectory.@Nullable Identity diskIdentity;
  private boolean hasRegistered;

  /** A cluster that was running before this node first registered. Its nodes may be restarting. */
  private @Nullable String conflictingClusterId;

  BrokerRegistration(
      NodeContext context,
      Catalog catalog,
      LogDirectory logDirectory,
      RpcServer rpcServer,
      RpcClient rpcClient)
      throws IOException {
    this.catalog = catalog;
    this.rpcClient = rpcClient;
    this.logDirectory = logDirectory;
    property = KafkaRegistry.openProperty(catalog);
    copyFile = new RegistryFile(context.dataDirectory());
    Settings settings = context.settings();
    String host = NodeSettings.getAdvertisedHost(settings);
    self =
        new KafkaRegistry.Broker(
            context.nodeId(),
            HostAndPort.fromParts(host, settings.get(IngestSettings.PORT)).toString(),
            HostAndPort.fromParts(host, settings.get(IngestSettings.CONTROLLER_PORT)).toString(),
            rpcServer.getAddress());
    configuredControllerCount = settings.get(IngestSettings.CONTROLLER_COUNT);
    zone = settings.get(NodeSettings.ZONE);
    zoneTimeout = settings.get(IngestSettings.CONTROLLER_ZONE_TIMEOUT);
    readIdentity();
    rpcServer.registerHandler(
        GET_IDENTITY,
        _ ->
            CompletableFuture.completedFuture(
                Optional.ofNullable(diskIdentity).map(Json::encode).orElse(new byte[0])));
  }

  /**
   * Returns the registry once it holds this node and every controller. Kafka must not be running.
   *
   * @param acceptsDataLoss is called only once the local catalog replica is current
   */
  KafkaRegistry waitForRegistration(Supplier<Boolean> acceptsDataLoss)
      throws IOException, InterruptedException {
    for (int pollCount = 1; ; pollCount++) {
      try {
        catalog.openLatestSnapshot().close();
        if (property.read().value() instanceof KafkaRegistry current) {
          logDirectory.discardCorruptIdentity(
              new LogDirectory.Identity(current.clusterId(), current.findBrokerId(self.nodeId())));
        }
        if (isDiskSuperseded()) {
          LOG.warn(
              "Joining the restored catalog's Kafka cluster, because {} has never had a record",
              logDirectory.getPath());
          logDirectory.archiveStorage();
        }
        if (acceptsDataLoss.get()) {
          dropLostCluster();
        }
        return registerNode();
      } catch (LogLakeException exception) {
        if (exception.getErrorCode() != ErrorCode.UNAVAILABLE) {
          throw exception;
        }
        if (pollCount % POLLS_PER_LOG_MESSAGE == 0) {
          LOG.warn("The kafka role waits: {}", exception.getMessage());
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /**
   * Removes a restored registry whose nodes have not all returned, unless this node or one that
   * answers has that cluster's metadata. The nodes then register as in a clone.
   */
  private synchronized void dropLostCluster() throws IOException {
    VersionedProperty.Entry<KafkaRegistry> entry = property.read();
    KafkaRegistry current = entry.value();
    List<String> nodeIds =
        catalog.getNodes().stream()
            .filter(node -> node.roles().contains(Role.KAFKA))
            .map(NodeInfo::nodeId)
            .toList();
    if (current == null
        || !catalog.isRestored()
        || current.brokers().stream().allMatch(broker -> nodeIds.contains(broker.nodeId()))
        || logDirectory.readLogEnd(Topic.CLUSTER_METADATA_TOPIC_PARTITION).nextOffset() > 0
        || !logDirectory.isUnused()
        || listPeerClusterIds().contains(current.clusterId())) {
      return;
    }
    LOG.warn(
        "Replacing the restored Kafka cluster by a new one: lostClusterId={}", current.clusterId());
    if (readIdentity() != null) {
      logDirectory.archiveStorage();
    }
    writeRegistry(entry.version(), null);
  }

  private void writeRegistry(long expectedVersion, @Nullable KafkaRegistry registry) {
    if (!property.compareAndSet(expectedVersion, registry)) {
      throw new LogLakeException(ErrorCode.UNAVAILABLE, "The Kafka registry changed concurrently");
    }
  }

  /**
   * Throws {@code UNAVAILABLE} if other nodes must register first, and {@code
   * INVALID_CONFIGURATION}, without changing the catalog, if the disk is not this node's.
   */
  synchronized KafkaRegistry registerNode() throws IOException {
    VersionedProperty.Entry<KafkaRegistry> entry = property.read();
    KafkaRegistry current = entry.value();
    LogDirectory.Identity identity = readIdentity();
    KafkaRegistry copy = identity == null ? null : readCopy(identity);
    KafkaRegistry registry =
        (identity == null ? selectForEmptyDisk(current) : selectForDisk(current, identity, copy))
            .withBroker(self);
    if (!registry.equals(current)) {
      if (identity != null && !hasClusterId(current, identity.clusterId())) {
        registry.brokers().forEach(broker -> DiskGeneration.markAsUsed(catalog, broker.nodeId()));
      } else if (current != null
          && !isComplete(current)
          && listPeerClusterIds().contains(current.clusterId())) {
        // Disks of this cluster exist, so this controller is not new to it.
        DiskGeneration.markAsUsed(catalog, self.nodeId());
      }
      writeRegistry(entry.version(), registry);
    }
    if (!isComplete(registry)) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "Waiting for more nodes with the kafka role: registered=%d, kafka.controller_count=%d"
              .formatted(registry.brokers().size(), registry.controllerCount()));
    }
    if (identity == null) {
      checkControllersRegistered(registry);
    }
    copyFile.storeRegistry(registry);
    catalog
        .getProperties(OBSOLETE_PROPERTY_PREFIX)
        .forEach((key, value) -> catalog.compareAndSetProperty(key, value.version(), null));
    hasRegistered = true;
    conflictingClusterId = null;
    return registry;
  }

  /**
   * Returns whether a restore has removed this node's addresses from the registry of its own
   * cluster.
   */
  boolean isMissingAfterRestore() {
    return catalog.isRestored()
        && diskIdentity instanceof LogDirectory.Identity identity
        && property.read().value() instanceof KafkaRegistry current
        && hasClusterId(current, identity.clusterId())
        && isComplete(current)
        && !current.brokers().contains(self);
  }

  KafkaRegistry.Broker getLocalBroker() {
    return self;
  }

  /**
   * Returns whether this disk has no record, and a restored catalog names another cluster whose
   * disks may exist. Empty nodes beside an emptied catalog found a cluster, because they cannot
   * distinguish that from a first start.
   */
  boolean isDiskSuperseded() throws IOException {
    return readIdentity() instanceof LogDirectory.Identity identity
        && property.read().value() instanceof KafkaRegistry current
        && !hasClusterId(current, identity.clusterId())
        && catalog.isRestored()
        && logDirectory.isUnused()
        && (listPeerClusterIds().contains(current.clusterId()) || mayBrokerReturn(current));
  }

  private boolean mayBrokerReturn(KafkaRegistry registry) {
    List<String> reformattedNodeIds = listReformattedNodeIds(registry);
    return registry.brokers().stream()
        .map(KafkaRegistry.Broker::nodeId)
        .anyMatch(nodeId -> !nodeId.equals(self.nodeId()) && !reformattedNodeIds.contains(nodeId));
  }

  /** Returns the other nodes of {@code registry} that answer with another cluster's id. */
  private List<String> listReformattedNodeIds(KafkaRegistry registry) {
    return listPeers()
        .filter(peer -> registry.findBrokerId(peer.nodeId()) != 0)
        .filter(
            peer ->
                fetchIdentity(peer)
                    .filter(identity -> !hasClusterId(registry, identity.clusterId()))
                    .isPresent())
        .map(NodeInfo::nodeId)
        .toList();
  }

  private KafkaRegistry selectForEmptyDisk(@Nullable KafkaRegistry current) {
    if (current == null) {
      return new KafkaRegistry(Uuid.randomUuid().toString(), configuredControllerCount, List.of());
    }
    // The controller would otherwise copy the metadata log of a superseded cluster.
    if (current.isOnlyController(self.nodeId())
        && catalog.isRestored()
        && !listReformattedNodeIds(current).isEmpty()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "Waiting for Kafka nodes whose disks belong to another cluster");
    }
    for (KafkaRegistry.Broker other : current.brokers()) {
      if (current.findBrokerId(self.nodeId()) == 0
          && other.clientAddress().equals(self.clientAddress())) {
        throw createNodeIdError("address " + self.clientAddress(), other);
      }
    }
    if (current.findBrokerId(self.nodeId()) == 0 && isComplete(current)) {
      checkControllersRegistered(current);
    }
    // An earlier version's disk knows only its own id, which this node must leave to it. And a
    // restored registry may lack the nodes from which this one must copy the metadata log.
    if (fetchPeerIdentities()
        .contains(new LogDirectory.Identity(current.clusterId(), current.brokers().size() + 1))) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, "Waiting for the Kafka nodes that have data");
    }
    if (current.findBrokerId(self.nodeId()) == 0) {
      checkControllerZone(current);
    }
    return current;
  }

  /** Throws {@code UNAVAILABLE} while the free controller ids are reserved for other zones. */
  private void checkControllerZone(KafkaRegistry registry) {
    Duration delay =
        QuorumZones.getRegistrationDelay(registry, catalog.getNodes(), zone, zoneTimeout);
    if (zoneWaitTime.elapsed().compareTo(delay) < 0) {
      if (!zoneWaitTime.isRunning()) {
        zoneWaitTime.start();
      }
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "Waiting up to %d s for kafka nodes of other zones, because node.zone=%s has a controller (see kafka.controller_zone_timeout)"
              .formatted(delay.toSeconds(), zone));
    }
  }

  /**
   * Keeps an empty disk out of the Kafka cluster of another deployment, which a restore without
   * {@code --clone} may name. Kafka itself connects to every controller of the registry.
   */
  private void checkControllersRegistered(KafkaRegistry registry) {
    List<KafkaRegistry.Broker> members = registry.listMemberBrokers(catalog);
    List<String> missingIds =
        registry.brokers().stream()
            .limit(registry.controllerCount())
            .filter(broker -> !members.contains(broker))
            .map(KafkaRegistry.Broker::nodeId)
            .toList();
    if (!missingIds.isEmpty() && !listPeerClusterIds().contains(registry.clusterId())) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "Start the Kafka controllers %s at any address, or set kafka.accept_data_loss on this node if they are lost"
              .formatted(missingIds));
    }
  }

  /** {@code copy} is null for a disk that an earlier version formatted. */
  private KafkaRegistry selectForDisk(
      @Nullable KafkaRegistry current, LogDirectory.Identity identity, @Nullable KafkaRegistry copy)
      throws IOException {
    KafkaRegistry registry;
    if (copy != null) {
      checkBrokerId(copy, identity);
    }
    // Until all controllers have registered, a disk takes its id from a node that came earlier.
    if (current != null
        && hasClusterId(current, identity.clusterId())
        && (isComplete(current) || current.findBrokerId(self.nodeId()) == identity.brokerId())) {
      registry = current;
      // A restored registry lacks the nodes that were added after the backup.
      for (int index = registry.brokers().size();
          copy != null && index < copy.brokers().size();
          index++) {
        registry = registry.withBroker(copy.brokers().get(index));
      }
    } else {
      registry =
          copy != null
              ? copy
              : new KafkaRegistry(
                  identity.clusterId(),
                  configuredControllerCount,
                  current == null
                      ? List.of()
                      : current.brokers().stream().limit(identity.brokerId() - 1L).toList());
      // No disk is formatted from a registry that lacks controllers.
      if (current != null && isComplete(current)) {
        checkReplaceable(current, registry);
      }
    }
    checkBrokerId(registry, identity);
    if (registry.brokers().size() < identity.brokerId() - 1) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "Waiting for the Kafka nodes with a broker id below " + identity.brokerId());
    }
    return registry;
  }

  private void checkBrokerId(KafkaRegistry registry, LogDirectory.Identity identity) {
    int registeredId = registry.findBrokerId(self.nodeId());
    if (registeredId != identity.brokerId() && registry.brokers().size() >= identity.brokerId()) {
      throw createNodeIdError(
          "directory " + logDirectory.getPath(), registry.getBroker(identity.brokerId()));
    }
    if (registeredId != identity.brokerId() && registeredId != 0) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Node %s is Kafka broker %d, but %s holds the data of broker %d: check node.data_dir"
              .formatted(self.nodeId(), registeredId, logDirectory.getPath(), identity.brokerId()));
    }
  }

  /**
   * The catalog names another Kafka cluster than this disk. Either a backup was restored beside new
   * Kafka nodes, or the disk is from another cluster.
   */
  private void checkReplaceable(KafkaRegistry current, KafkaRegistry replacement)
      throws IOException {
    String message =
        "%s belongs to the Kafka cluster %s, but the catalog names %s"
            .formatted(logDirectory.getPath(), replacement.clusterId(), current.clusterId());
    if (isDiskSuperseded()) {
      throw new LogLakeException(ErrorCode.UNAVAILABLE, message);
    }
    List<String> otherClusterIds = listPeerClusterIds();
    if (otherClusterIds.contains(current.clusterId())
        || current.clusterId().equals(conflictingClusterId)) {
      conflictingClusterId = hasRegistered ? null : current.clusterId();
      // A restore needs a catalog without tables, and may have completed since current was read.
      if (haveOneController(current, replacement)
          && (!hasTables() || !current.equals(property.read().value()))) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE, message + ": restore the catalog, or check node.data_dir");
      }
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION, message + ": check node.data_dir");
    }
    if (Collections.frequency(otherClusterIds, replacement.clusterId())
        < replacement.controllerCount() / 2) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE, message + ", and no other Kafka node confirms either");
    }
  }

  private boolean hasTables() {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return !snapshot.getTables().isEmpty();
    }
  }

  private List<String> listPeerClusterIds() {
    return fetchPeerIdentities().stream().map(LogDirectory.Identity::clusterId).toList();
  }

  /** Returns the ids on the disks of the other Kafka nodes that answer. */
  private List<LogDirectory.Identity> fetchPeerIdentities() {
    return listPeers().flatMap(peer -> fetchIdentity(peer).stream()).toList();
  }

  private Stream<NodeInfo> listPeers() {
    return catalog.getNodes().stream()
        .filter(
            node ->
                node.roles().contains(Role.KAFKA)
                    && node.state() != NodeInfo.State.DOWN
                    && !node.nodeId().equals(self.nodeId()));
  }

  private Optional<LogDirectory.Identity> fetchIdentity(NodeInfo peer) {
    byte[] response =
        Futures.await(
            rpcClient
                .call(peer.rpcAddress(), GET_IDENTITY, new byte[0], CALL_TIMEOUT)
                .exceptionally(_ -> new byte[0]));
    return response.length == 0
        ? Optional.empty()
        : Optional.of(Json.decode(response, LogDirectory.Identity.class));
  }

  private LogLakeException createNodeIdError(String resource, KafkaRegistry.Broker owner) {
    return new LogLakeException(
        ErrorCode.INVALID_CONFIGURATION,
        "The Kafka %s belongs to node %s, not to %s: set node.id=%s"
            .formatted(resource, owner.nodeId(), self.nodeId(), owner.nodeId()));
  }

  /** Reads the ids of the disk, and reports them to other nodes from now on. */
  LogDirectory.@Nullable Identity readIdentity() throws IOException {
    LogDirectory.Identity identity = logDirectory.findIdentity().orElse(null);
    diskIdentity = identity;
    return identity;
  }

  private @Nullable KafkaRegistry readCopy(LogDirectory.Identity identity) throws IOException {
    KafkaRegistry copy = copyFile.readRegistry();
    return hasClusterId(copy, identity.clusterId()) ? copy : null;
  }

  private static boolean hasClusterId(@Nullable KafkaRegistry registry, String clusterId) {
    return registry != null && registry.clusterId().equals(clusterId);
  }

  private static boolean haveOneController(KafkaRegistry first, KafkaRegistry second) {
    return first.controllerCount() == 1 && second.controllerCount() == 1;
  }

  private static boolean isComplete(KafkaRegistry registry) {
    return registry.brokers().size() >= registry.controllerCount();
  }
}
