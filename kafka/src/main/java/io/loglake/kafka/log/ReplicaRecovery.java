package io.loglake.kafka.log;

import com.google.common.base.Stopwatch;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.RestoreOptions;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.SingleStartOverride;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.IngestSettings;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.VersionedProperty;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.internals.Topic;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes two gaps in Kafka's recovery. Kafka lets a controller vote with an emptied or rolled-back
 * log. And after all replicas of a partition crash, it waits for the last leader and then elects it
 * whatever its disk holds, which truncates the other replicas.
 */
public final class ReplicaRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRecovery.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);

  private final NodeContext context;
  private final SourceTopics topics;
  private final Catalog catalog;
  private final LogDirectory logDirectory;

  public ReplicaRecovery(
      NodeContext context, SourceTopics topics, Catalog catalog, LogDirectory logDirectory) {
    this.context = context;
    this.topics = topics;
    this.catalog = catalog;
    this.logDirectory = logDirectory;
  }

  /**
   * Returns whether {@code kafka.accept_data_loss} applies to this start. The previous start's
   * token is in the catalog, where the loss of this node's disk does not erase it.
   */
  public boolean consumeDataLossOverride() {
    String token =
        SingleStartOverride.findToken(context.settings(), IngestSettings.ACCEPT_DATA_LOSS)
            .orElse(null);
    VersionedProperty<String> property =
        new VersionedProperty<>(
            catalog,
            RestoreOptions.KAFKA_PROPERTY_PREFIX + "_override/" + context.nodeId() + "/",
            String.class);
    boolean isNew = false;
    for (var entry = property.read();
        !Objects.equals(entry.value(), token);
        entry = property.read()) {
      isNew = true;
      long version = entry.version();
      CheckpointWriter.retryWhileUnavailable(
          "override update", () -> property.compareAndSet(version, token));
    }
    if (token != null && !isNew) {
      LOG.warn("Ignoring kafka.accept_data_loss={}, because the previous start had it too", token);
    }
    return token != null && isNew;
  }

  /**
   * Gives an outdated disk a metadata log with which its controller's vote is sound, before Kafka
   * starts. Unless this node is the only controller, also {@link #waitForOtherLeaders waits}.
   */
  public void recoverMetadataLog(KafkaRegistry registry, boolean acceptsDataLoss)
      throws IOException, InterruptedException {
    int peerCount = registry.brokers().size() - 1;
    if (peerCount == 0) {
      return;
    }
    if (acceptsDataLoss || registry.isOnlyController(context.nodeId())) {
      // Brokers that are not controllers replicate the metadata log too.
      while (!logDirectory.copyLatestMetadataLog(
              fetchMetadataLogEnds(registry, acceptsDataLoss ? 0 : peerCount))
          && !acceptsDataLoss) {
        LOG.warn(
            "Waiting for an intact copy of the latest Kafka metadata log (see kafka.accept_data_loss)");
        Thread.sleep(RETRY_DELAY);
      }
    } else {
      waitForOtherLeaders(registry, () -> false);
      if (registry.findBrokerId(context.nodeId()) <= registry.controllerCount()) {
        copyLeaderMetadataLog(registry);
      }
    }
  }

  /**
   * On the only controller after {@link #recoverMetadataLog}, returns whether every node of a
   * restored cluster has reported an empty disk, so that none can lead a partition. The archive of
   * an unused cluster shows that this disk is a replacement, and not a missing mount.
   */
  public boolean isRestoredWithoutMetadata() throws IOException {
    return catalog.isRestored()
        && logDirectory.hasArchivedStorage()
        && logDirectory.readLogEnd(Topic.CLUSTER_METADATA_TOPIC_PARTITION).nextOffset() <= 0;
  }

  /**
   * Waits until other nodes lead every replicated partition of this node. Kafka then admits this
   * node to a partition only once it has caught up.
   */
  public void waitForOtherLeaders(KafkaRegistry registry, BooleanSupplier isCanceled)
      throws InterruptedException {
    while (registry.brokers().size() > 1
        && !isCanceled.getAsBoolean()
        && !haveOtherLeaders(registry)) {
      Thread.sleep(RETRY_DELAY);
    }
  }

  /** Returns whether other nodes lead every replicated partition of this node. */
  public boolean haveOtherLeaders(KafkaRegistry registry) {
    int brokerId = registry.findBrokerId(context.nodeId());
    try {
      // Without a controller majority, a broker's metadata may be outdated.
      fetchQuorumLeaderId();
      List<TopicPartition> blocking =
          describePartitions().entrySet().stream()
              .filter(entry -> dependsOnBroker(entry.getValue(), brokerId))
              .map(Map.Entry::getKey)
              .toList();
      if (!blocking.isEmpty()) {
        LOG.info(
            "Waiting for other nodes to lead {} partitions, such as {}",
            blocking.size(),
            blocking.getFirst());
      }
      return blocking.isEmpty();
    } catch (LogLakeException exception) {
      logMissingNodes(exception);
      return false;
    }
  }

  /** Returns the other nodes that answer. Waits for one if Kafka cannot start without it. */
  Set<KafkaRegistry.Broker> waitForPeers(KafkaRegistry registry) throws InterruptedException {
    return fetchMetadataLogEnds(registry, registry.isOnlyController(context.nodeId()) ? 0 : 1)
        .keySet();
  }

  /** Waits for {@code requiredCount} peers, and then up to {@link #PEER_TIMEOUT} for the rest. */
  public Map<KafkaRegistry.Broker, LogDirectory.LogEnd> fetchMetadataLogEnds(
      KafkaRegistry registry, int requiredCount) throws InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      Map<KafkaRegistry.Broker, LogDirectory.LogEnd> logEnds = new HashMap<>();
      KafkaRegistry current = readCurrentAddresses(registry);
      List<KafkaRegistry.Broker> nodes = current.brokers();
      List<KafkaRegistry.Broker> members = current.listMemberBrokers(catalog);
      for (KafkaRegistry.Broker peer : nodes) {
        try {
          if (!members.contains(peer)) {
            LOG.info(
                "Waiting for Kafka node {} to register with this catalog (see kafka.accept_data_loss)",
                peer.nodeId());
          } else if (!peer.nodeId().equals(context.nodeId())) {
            logEnds.put(
                peer, logDirectory.fetchLogEnd(peer, Topic.CLUSTER_METADATA_TOPIC_PARTITION));
          }
        } catch (LogLakeException exception) {
          LOG.info("Waiting for Kafka node {}: {}", peer.nodeId(), exception.getMessage());
        }
      }
      if (logEnds.size() < requiredCount) {
        stopwatch.reset().start();
      } else if (logEnds.size() == nodes.size() - 1
          || stopwatch.elapsed().compareTo(PEER_TIMEOUT) >= 0) {
        return logEnds;
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private void copyLeaderMetadataLog(KafkaRegistry registry) throws InterruptedException {
    while (true) {
      try {
        KafkaRegistry.Broker leader =
            readCurrentAddresses(registry).getBroker(fetchQuorumLeaderId());
        LogDirectory.LogEnd leaderEnd =
            logDirectory.fetchLogEnd(leader, Topic.CLUSTER_METADATA_TOPIC_PARTITION);
        // The leader's files may have become corrupt since it started.
        if (logDirectory.copyMetadataLog(leader, leaderEnd)
            || logDirectory.copyIntactMetadataLog(fetchMetadataLogEnds(registry, 0), leaderEnd)) {
          return;
        }
      } catch (IOException | LogLakeException exception) {
        logMissingNodes(exception);
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  /** A node for which this one waits may return with other ports. */
  private KafkaRegistry readCurrentAddresses(KafkaRegistry registry) {
    return Objects.requireNonNullElse(KafkaRegistry.openProperty(catalog).read().value(), registry);
  }

  private int fetchQuorumLeaderId() {
    return Futures.await(topics.getAdmin().describeMetadataQuorum().quorumInfo()).leaderId();
  }

  private static void logMissingNodes(Exception cause) {
    LOG.warn(
        "Waiting for the other Kafka nodes, without which acknowledged records could be lost (see kafka.accept_data_loss): {}",
        cause.getMessage());
  }

  private static boolean dependsOnBroker(TopicPartitionInfo partition, int brokerId) {
    List<Integer> replicaIds = getIds(partition.replicas());
    return replicaIds.size() > 1
        && replicaIds.contains(brokerId)
        && (!hasLeader(partition) || getIds(partition.isr()).contains(brokerId));
  }

  private static boolean hasLeader(TopicPartitionInfo partition) {
    return partition.leader() != null && partition.leader().id() >= 0;
  }

  private static List<Integer> getIds(Collection<Node> nodes) {
    return nodes.stream().map(Node::id).toList();
  }

  private Map<TopicPartition, TopicPartitionInfo> describePartitions() {
    Admin admin = topics.getAdmin();
    Set<String> names =
        Futures.await(admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
    Map<TopicPartition, TopicPartitionInfo> partitions = new HashMap<>();
    Futures.await(admin.describeTopics(names).allTopicNames())
        .forEach(
            (name, topic) ->
                topic
                    .partitions()
                    .forEach(
                        info -> partitions.put(new TopicPartition(name, info.partition()), info)));
    return partitions;
  }
}
