package io.loglake.kafka;

import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.loglake.ingest.IngestSettings;
import io.loglake.ingest.KafkaRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this node must stop Kafka so that the others take over, and when it may start Kafka
 * again. Kafka itself keeps a leader for as long as it sends heartbeats.
 */
final class BrokerHealth {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerHealth.class);
  private static final int CHECKS_PER_LOG_MESSAGE = 15;
  private static final int CHECKS_PER_RESTART = 15;

  /** Durations count consecutive checks, so that a pause of this process is not a fault. */
  enum Fault {
    DISK_STALLED(30, "no write to its disk completes"),
    METADATA_STALLED(30, "it receives no metadata from a controller majority"),
    UNREACHABLE(20, "the other Kafka nodes cannot connect to its kafka.port"),
    // Longer than the faults above, so that a node which they stop is the only one to stop.
    PARTIAL_NETWORK_PARTITION(45, "it is cut off from another Kafka node or from most writers"),
    REQUESTS_STALLED(60, "requests that clients do not finish sending hold all request memory"),
    CONTROLLER_MOVED(5, "a controller has a new address"),
    DISK_FULL(5, "its disk is full");

    private final int checkCount;
    private final String description;

    Fault(int checkCount, String description) {
      this.checkCount = checkCount;
      this.description = description;
    }

    String getDescription() {
      return description;
    }
  }

  private final NodeContext context;
  private final KafkaDisk disk;
  private final KafkaPeers peers;
  private final WriterReports writers;
  private final Duration checkInterval;
  private final AtomicBoolean hasDiskProgress = new AtomicBoolean();
  private final Map<Fault, Integer> failedCheckCounts = new EnumMap<>(Fault.class);
  private long lastMetadataOffset;
  private Set<List<Integer>> replicaSets = Set.of();

  // Cached, because the status must be available while the disk hangs.
  private volatile boolean isFull;
  private volatile boolean isNearlyFull;

  BrokerHealth(
      NodeContext context,
      KafkaDisk disk,
      KafkaPeers peers,
      WriterReports writers,
      Duration checkInterval) {
    this.context = context;
    this.disk = disk;
    this.peers = peers;
    this.writers = writers;
    this.checkInterval = checkInterval;
  }

  KafkaPeers.Status getStatus(boolean isRunning) {
    return new KafkaPeers.Status(
        isRunning,
        isFull,
        isNearlyFull,
        peers.getUnreachableNodeIds(),
        writers.getUnreachableNodeIds());
  }

  /** Must be called from one thread, at least once per check. Blocks while the disk hangs. */
  void probeDisk() throws IOException {
    boolean wasFull = isFull;
    isFull = disk.isFull();
    isNearlyFull = disk.isNearlyFull();
    if (isFull && !wasFull) {
      LOG.warn(
          "Kafka's disk is full, so it accepts no records: directory={}, usableBytes={}",
          context.dataDirectory(),
          disk.getUsableBytes());
    }
    disk.writeProbe();
    hasDiskProgress.set(true);
  }

  /** A follower cannot refuse records, so a leader refuses them for every running node. */
  boolean hasSpaceForRecords() {
    return !disk.isFull()
        && peers.getStatuses().values().stream()
            .noneMatch(peer -> peer.isRunning() && peer.isFull());
  }

  /** Returns the ids of the running brokers, this one included, whose disks can take a replica. */
  Set<Integer> listBrokersWithSpace(KafkaRegistry registry) {
    Map<String, KafkaPeers.Status> statuses = new HashMap<>(peers.getStatuses());
    statuses.put(context.nodeId(), getStatus(true));
    return statuses.entrySet().stream()
        .filter(entry -> entry.getValue().isRunning() && !entry.getValue().isNearlyFull())
        .map(entry -> registry.findBrokerId(entry.getKey()))
        .collect(Collectors.toSet());
  }

  /** Sets the broker ids of each partition's replicas. They stay in use while Kafka is stopped. */
  void setReplicaSets(Set<List<Integer>> sets) {
    replicaSets = sets;
  }

  /** Runs one check of a broker that was started with {@code registry}. */
  Optional<Fault> findFault(
      KafkaRegistry registry,
      @Nullable KafkaRegistry latestRegistry,
      long metadataOffset,
      boolean areRequestsStalled,
      boolean isOnlyInSyncReplica) {
    boolean isRedundant = isRedundant(registry);
    countCheck(Fault.DISK_STALLED, !hasDiskProgress.getAndSet(false) && isRedundant);
    // An idle controller appends a record twice a second.
    countCheck(Fault.METADATA_STALLED, metadataOffset == lastMetadataOffset && isRedundant);
    countCheck(Fault.UNREACHABLE, isUnreachable(registry) && isRedundant);
    // Both endpoints of a failed link compute the same list, and only the last one stops.
    List<String> endpointIds = listFailedLinkEndpoints(latestRegistry);
    countCheck(
        Fault.PARTIAL_NETWORK_PARTITION,
        !endpointIds.isEmpty() && endpointIds.getLast().equals(context.nodeId()));
    countCheck(Fault.REQUESTS_STALLED, areRequestsStalled);
    countCheck(Fault.DISK_FULL, isFull && canPeersTakeOver(registry));
    // Kafka reads the controllers' addresses only when it starts.
    countCheck(
        Fault.CONTROLLER_MOVED,
        latestRegistry != null && latestRegistry.hasMovedController(registry));
    // Every node sees a new address at once, but controllers should restart in turn.
    int restartDelay = ((registry.findBrokerId(context.nodeId()) - 1) % 3) * CHECKS_PER_RESTART;
    lastMetadataOffset = metadataOffset;
    return Stream.of(Fault.values())
        .filter(
            fault ->
                failedCheckCounts.getOrDefault(fault, 0)
                    >= fault.checkCount + (fault == Fault.CONTROLLER_MOVED ? restartDelay : 0))
        .filter(fault -> fault != Fault.PARTIAL_NETWORK_PARTITION || !isOnlyInSyncReplica)
        .findFirst();
  }

  /**
   * Waits until the disk has space. A full node starts anyway if the cluster needs it, because only
   * a running cluster trims its topics.
   */
  void waitForSpace(Supplier<@Nullable KafkaRegistry> registry, Runnable freeSpace)
      throws IOException, InterruptedException {
    for (int checkCount = 1; disk.isFull(); checkCount++) {
      logWait(checkCount, Fault.DISK_FULL.description);
      Thread.sleep(checkInterval);
      KafkaRegistry nodes = registry.get();
      if ((nodes == null || !canPeersTakeOver(nodes)) && disk.ensureSpaceToStart()) {
        return;
      }
      freeSpace.run();
    }
  }

  /** Waits for free inodes and file descriptors. {@link #waitForSpace} handles a full disk. */
  void waitForFreeFiles(Runnable freeSpace) throws InterruptedException {
    for (int checkCount = 1; !disk.isFull(); checkCount++) {
      try {
        disk.probeFileCreation();
        return;
      } catch (IOException exception) {
        logWait(checkCount, "it cannot create files: " + exception);
      }
      freeSpace.run();
      Thread.sleep(checkInterval);
    }
  }

  /** Waits until a write completes, which may fail on a full disk. */
  void waitForDiskProgress() throws InterruptedException {
    for (int checkCount = 1; !hasDiskProgress.get() && !isFull; checkCount++) {
      logWait(checkCount, Fault.DISK_STALLED.description);
      Thread.sleep(checkInterval);
    }
  }

  /**
   * Listens on {@code kafka.port} in place of the stopped broker until the peers can connect. A
   * partial network partition prolongs the wait only while the cluster can do without this node.
   */
  void waitUntilReachable(KafkaRegistry.Broker self, Supplier<@Nullable KafkaRegistry> registry)
      throws IOException, InterruptedException {
    failedCheckCounts.clear();
    Settings settings = context.settings();
    try (ServerSocketChannel listener = ServerSocketChannel.open()) {
      listener
          .bind(
              new InetSocketAddress(
                  settings.get(NodeSettings.BIND_HOST), settings.get(IngestSettings.PORT)),
              Short.MAX_VALUE)
          .configureBlocking(false);
      for (int checkCount = 1;
          isUnreachable(registry.get())
              || listFailedLinkEndpoints(registry.get()).contains(context.nodeId());
          checkCount++) {
        if (registry.get() instanceof KafkaRegistry latest && !latest.brokers().contains(self)) {
          // The other nodes can probe only a registered address.
          return;
        }
        logWait(
            checkCount,
            (isUnreachable(registry.get()) ? Fault.UNREACHABLE : Fault.PARTIAL_NETWORK_PARTITION)
                .description);
        Thread.sleep(checkInterval);
        for (var connection = listener.accept();
            connection != null;
            connection = listener.accept()) {
          connection.close();
        }
      }
    }
  }

  private void countCheck(Fault fault, boolean hasFailed) {
    failedCheckCounts.put(fault, hasFailed ? failedCheckCounts.getOrDefault(fault, 0) + 1 : 0);
  }

  /** Returns whether the cluster can accept records without this node. */
  private boolean isRedundant(KafkaRegistry registry) {
    return registry.brokers().size() >= 3 && !registry.isOnlyController(context.nodeId());
  }

  private boolean canPeersTakeOver(KafkaRegistry registry) {
    return isRedundant(registry)
        && peers.getStatuses().values().stream()
                .filter(peer -> peer.isRunning() && !peer.isNearlyFull())
                .count()
            >= registry.brokers().size() - 1;
  }

  private boolean isUnreachable(@Nullable KafkaRegistry registry) {
    return registry != null
        && NetworkPartitions.isUnreachable(context.nodeId(), registry, peers.getStatuses());
  }

  /** Returns no node if the cluster needs this one. */
  private List<String> listFailedLinkEndpoints(@Nullable KafkaRegistry registry) {
    if (registry == null || !isRedundant(registry)) {
      return List.of();
    }
    Map<String, KafkaPeers.Status> statuses = new HashMap<>(peers.getRecentStatuses());
    statuses.put(context.nodeId(), getStatus(true));
    return NetworkPartitions.listCommonEndpoints(registry, statuses, replicaSets);
  }

  private static void logWait(int checkCount, String cause) {
    if (checkCount % CHECKS_PER_LOG_MESSAGE == 0) {
      LOG.warn("Kafka stays stopped on this node, because {}", cause);
    }
  }
}
