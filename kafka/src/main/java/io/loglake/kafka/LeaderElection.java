package io.loglake.kafka;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.loglake.catalog.Catalog;
import io.loglake.core.Futures;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.ingest.VersionedProperty;
import io.loglake.kafka.log.InSyncHistory;
import io.loglake.kafka.log.LogDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kafka.server.ControllerServer;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.controller.Controller;
import org.apache.kafka.controller.ControllerRequestContext;
import org.apache.kafka.metadata.PartitionRegistration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Elects leaders for partitions whose replicas all crashed. Kafka would wait for the last leader,
 * which may never return or may have lost its disk.
 */
final class LeaderElection {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderElection.class);

  /** The controller drops a later request, whose log ends may no longer hold. */
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(5);

  private final VersionedProperty<KafkaRegistry> registry;
  private final LogDirectory logDirectory;
  private Set<TopicPartition> previouslyLeaderless = Set.of();

  LeaderElection(Catalog catalog, LogDirectory logDirectory) {
    this.logDirectory = logDirectory;
    registry = KafkaRegistry.openProperty(catalog);
  }

  /** Considers the partitions that were also leaderless at the previous call. */
  void electMissingLeaders(ControllerServer controller) {
    Map<TopicPartition, PartitionRegistration> leaderless = getMetadata(controller).getPartitions();
    leaderless.values().removeIf(PartitionRegistration::hasLeader);
    Set<TopicPartition> candidates = previouslyLeaderless;
    previouslyLeaderless = leaderless.keySet();
    leaderless.forEach(
        (partition, state) -> {
          if (candidates.contains(partition)) {
            electLeader(controller, partition, state);
          }
        });
  }

  /**
   * Returns a replica that has every acknowledged record, or the best one if all are present. Each
   * such record is on {@code minInSyncCount} replicas. A later epoch alone does not decide between
   * diverged logs, because Kafka commits records of earlier epochs too.
   */
  static Optional<Integer> selectLeader(
      Map<Integer, LogDirectory.LogEnd> logEnds,
      int replicaCount,
      int minInSyncCount,
      Supplier<List<Integer>> lastWritableSet) {
    List<LogDirectory.LogEnd> completeEnds =
        logEnds.values().stream().filter(end -> !end.isIncomplete()).toList();
    Predicate<LogDirectory.LogEnd> isSafe =
        end -> completeEnds.stream().filter(end::coversLog).count() > replicaCount - minInSyncCount;
    // Reading the metadata log is slow, so it decides only between diverged logs.
    if (completeEnds.size() > 1 && logEnds.values().stream().noneMatch(isSafe)) {
      for (int id : lastWritableSet.get()) {
        if (logEnds.get(id) instanceof LogDirectory.LogEnd end && !end.isIncomplete()) {
          return Optional.of(id);
        }
      }
    }
    return logEnds.entrySet().stream()
        .max(
            Map.Entry.comparingByValue(
                Comparator.comparing(isSafe::test).thenComparing(LogDirectory.LogEnd.ORDER)))
        .filter(entry -> logEnds.size() == replicaCount || isSafe.test(entry.getValue()))
        .map(Map.Entry::getKey);
  }

  private void electLeader(
      ControllerServer controller, TopicPartition partition, PartitionRegistration state) {
    KafkaRegistry nodes = Objects.requireNonNull(registry.read().value());
    List<Integer> replicaIds = Ints.asList(state.replicas);
    Map<Integer, LogDirectory.LogEnd> logEnds =
        Maps.toMap(
            replicaIds.stream().filter(getMetadata(controller)::isBrokerActive).toList(),
            id -> logDirectory.fetchLogEnd(nodes.getBroker(id), partition));
    var context =
        new ControllerRequestContext(
            new RequestHeaderData(),
            KafkaPrincipal.ANONYMOUS,
            OptionalLong.of(System.nanoTime() + ELECTION_TIMEOUT.toNanos()));
    KafkaMetadata metadata = getMetadata(controller);
    Optional<Integer> leaderId =
        selectLeader(
                logEnds,
                replicaIds.size(),
                metadata.getMinInSyncCount(partition.topic()),
                () -> readLastWritableSet(metadata, partition))
            .filter(metadata::isBrokerActive);
    if (leaderId.isEmpty() || !metadata.findPartition(partition).equals(Optional.of(state))) {
      return;
    }
    LOG.warn(
        "Electing Kafka node {} for leaderless partition {}: logEnds={}",
        leaderId.get(),
        partition,
        logEnds);
    // An unclean election picks the first live replica.
    setReplicaOrder(
        controller.controller(),
        context,
        partition,
        Stream.concat(leaderId.stream(), replicaIds.stream()).distinct().toList());
    var request = new ElectLeadersRequestData().setElectionType(ElectionType.UNCLEAN.value);
    request
        .topicPartitions()
        .add(
            new ElectLeadersRequestData.TopicPartitions()
                .setTopic(partition.topic())
                .setPartitions(List.of(partition.partition())));
    Futures.await(controller.controller().electLeaders(context, request));
    setReplicaOrder(controller.controller(), context, partition, replicaIds);
  }

  private List<Integer> readLastWritableSet(KafkaMetadata metadata, TopicPartition partition) {
    try {
      return InSyncHistory.findLastWritableSet(
          logDirectory.getPartitionPath(Topic.CLUSTER_METADATA_TOPIC_PARTITION),
          metadata.image().offset(),
          new TopicIdPartition(
              metadata.image().topics().getTopic(partition.topic()).id(), partition),
          metadata.getMinInSyncCount(partition.topic()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void setReplicaOrder(
      Controller controller,
      ControllerRequestContext context,
      TopicPartition partition,
      List<Integer> replicaIds) {
    var assignment =
        new AlterPartitionReassignmentsRequestData.ReassignablePartition()
            .setPartitionIndex(partition.partition())
            .setReplicas(replicaIds);
    var topic =
        new AlterPartitionReassignmentsRequestData.ReassignableTopic()
            .setName(partition.topic())
            .setPartitions(List.of(assignment));
    var request = new AlterPartitionReassignmentsRequestData().setTopics(List.of(topic));
    var response = Futures.await(controller.alterPartitionReassignments(context, request));
    Errors.forCode(response.responses().getFirst().partitions().getFirst().errorCode())
        .maybeThrow();
  }

  private static KafkaMetadata getMetadata(ControllerServer controller) {
    return new KafkaMetadata(controller.metadataCache().getImage());
  }
}
