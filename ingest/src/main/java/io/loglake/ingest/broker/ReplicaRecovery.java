package io.loglake.ingest.broker;

import io.loglake.catalog.Catalog;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.VersionedProperty;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes two gaps in Kafka's recovery. Kafka lets a controller vote with an emptied or rolled-back
 * log. And after all replicas of a partition crash, it waits for the last leader and then elects it
 * whatever its disk holds, which truncates the other replicas.
 */
final class ReplicaRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRecovery.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final SourceTopics topics;
  private final VersionedProperty<KafkaRegistry> registry;
  private final LogDirectory logDirectory;
  private final int brokerId;
  private Set<TopicPartition> previouslyLeaderless = Set.of();

  ReplicaRecovery(SourceTopics topics, Catalog catalog, LogDirectory logDirectory, int brokerId) {
    this.topics = topics;
    this.logDirectory = logDirectory;
    this.brokerId = brokerId;
    registry = KafkaRegistry.openProperty(catalog);
  }

  /**
   * Waits, before Kafka starts on an outdated disk, until other nodes lead the metadata log and
   * every partition of this node. Kafka then admits this node to a partition only once it has
   * caught up. A controller also copies the leader's metadata log, so that its vote is sound.
   */
  void waitUntilSafeToStart(boolean isController) throws InterruptedException {
    while (true) {
      try {
        int leaderId =
            Futures.await(topics.getAdmin().describeMetadataQuorum().quorumInfo()).leaderId();
        List<TopicPartition> blocking =
            describePartitions().entrySet().stream()
                .filter(entry -> dependsOnThisNode(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        if (blocking.isEmpty()) {
          if (isController) {
            logDirectory.copyMetadataLog(getBroker(leaderId));
          }
          return;
        }
        LOG.info(
            "Waiting for other nodes to lead {} partitions, such as {}",
            blocking.size(),
            blocking.getFirst());
      } catch (IOException | LogLakeException exception) {
        LOG.warn(
            "Waiting for the other Kafka controllers, without which acknowledged records could be lost (see kafka.accept_data_loss): {}",
            exception.getMessage());
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  /**
   * On the leading controller, gives each partition that was also leaderless at the previous call
   * the live replica with the longest log, if the live replicas must hold every acknowledged
   * record.
   */
  void electMissingLeaders() {
    Admin admin = topics.getAdmin();
    if (Futures.await(admin.describeMetadataQuorum().quorumInfo()).leaderId() != brokerId) {
      return;
    }
    Set<Integer> liveIds = Set.copyOf(getIds(Futures.await(admin.describeCluster().nodes())));
    Map<TopicPartition, TopicPartitionInfo> leaderless = describePartitions();
    leaderless.values().removeIf(ReplicaRecovery::hasLeader);
    Map<TopicPartition, List<Integer>> preferredOrders = new HashMap<>();
    Map<TopicPartition, List<Integer>> originalOrders = new HashMap<>();
    Map<String, Integer> minInSyncCounts = new HashMap<>();
    leaderless.forEach(
        (partition, info) -> {
          List<Integer> replicaIds = getIds(info.replicas());
          List<Integer> candidateIds = replicaIds.stream().filter(liveIds::contains).toList();
          int missingCount = replicaIds.size() - candidateIds.size();
          if (previouslyLeaderless.contains(partition)
              && !candidateIds.isEmpty()
              && missingCount
                  < minInSyncCounts.computeIfAbsent(partition.topic(), this::getMinInSyncCount)) {
            Map<Integer, LogDirectory.LogEnd> logEnds =
                candidateIds.stream()
                    .collect(
                        Collectors.toMap(
                            id -> id, id -> logDirectory.fetchLogEnd(getBroker(id), partition)));
            Integer bestId =
                Collections.max(
                        logEnds.entrySet(), Map.Entry.comparingByValue(LogDirectory.LogEnd.ORDER))
                    .getKey();
            LOG.warn(
                "Electing Kafka node {} for leaderless partition {}: logEnds={}",
                bestId,
                partition,
                logEnds);
            originalOrders.put(partition, replicaIds);
            preferredOrders.put(
                partition,
                Stream.concat(Stream.of(bestId), replicaIds.stream()).distinct().toList());
          }
        });
    previouslyLeaderless = leaderless.keySet();
    if (!preferredOrders.isEmpty()) {
      // An unclean election picks the first live replica.
      setReplicaOrders(preferredOrders);
      Futures.await(
          admin.electLeaders(ElectionType.UNCLEAN, preferredOrders.keySet()).partitions());
      setReplicaOrders(originalOrders);
    }
  }

  private boolean dependsOnThisNode(TopicPartitionInfo partition) {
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

  private KafkaRegistry.Broker getBroker(int id) {
    return Objects.requireNonNull(registry.read().value()).brokers().get(id - 1);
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

  private int getMinInSyncCount(String topicName) {
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, topicName);
    return Integer.parseInt(
        Objects.requireNonNull(
                Futures.await(topics.getAdmin().describeConfigs(List.of(topic)).all()).get(topic))
            .get("min.insync.replicas")
            .value());
  }

  private void setReplicaOrders(Map<TopicPartition, List<Integer>> orders) {
    Futures.await(
        topics
            .getAdmin()
            .alterPartitionReassignments(
                com.google.common.collect.Maps.transformValues(
                    orders, ids -> Optional.of(new NewPartitionReassignment(ids))))
            .all());
  }
}
