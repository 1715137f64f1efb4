package io.loglake.kafka;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.loglake.core.Futures;
import io.loglake.ingest.SourceTopics;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** Gives every topic three replicas once a cluster with one controller has grown to three nodes. */
final class ReplicationIncrease {
  static final int REPLICA_COUNT = 3;

  private ReplicationIncrease() {}

  /**
   * Returns whether a topic has a step left that {@code brokerId} need not wait for others to take.
   */
  static boolean isPending(KafkaMetadata metadata, int brokerId) {
    return !planReassignments(metadata).isEmpty()
        || !findTopicsWithLowMinInSyncCount(metadata).isEmpty()
        || metadata.getPartitions().values().stream()
            .anyMatch(
                state ->
                    Ints.contains(state.addingReplicas, brokerId)
                        && !Ints.contains(state.isr, brokerId));
  }

  /** Takes the next step for each topic. Several nodes may call this at once. */
  static void increaseReplication(KafkaMetadata metadata, SourceTopics topics) {
    var reassignments = planReassignments(metadata);
    if (!reassignments.isEmpty()) {
      Futures.await(topics.getAdmin().alterPartitionReassignments(reassignments).all());
    }
    Collection<AlterConfigOp> change =
        List.of(
            new AlterConfigOp(
                new ConfigEntry(
                    KafkaMetadata.MIN_IN_SYNC_KEY,
                    Integer.toString(BrokerProperties.MIN_IN_SYNC_COUNT)),
                AlterConfigOp.OpType.SET));
    List<ConfigResource> resources = findTopicsWithLowMinInSyncCount(metadata);
    if (!resources.isEmpty()) {
      Futures.await(
          topics.getAdmin().incrementalAlterConfigs(Maps.toMap(resources, _ -> change)).all());
    }
  }

  private static Map<TopicPartition, Optional<NewPartitionReassignment>> planReassignments(
      KafkaMetadata metadata) {
    Set<Integer> brokerIds = metadata.image().cluster().brokers().keySet();
    if (brokerIds.size() < REPLICA_COUNT) {
      return Map.of();
    }
    return Maps.transformValues(
        Maps.filterValues(metadata.getPartitions(), state -> state.replicas.length < REPLICA_COUNT),
        state ->
            Optional.of(
                new NewPartitionReassignment(
                    Stream.concat(Ints.asList(state.replicas).stream(), brokerIds.stream().sorted())
                        .distinct()
                        .limit(REPLICA_COUNT)
                        .toList())));
  }

  /** A higher count would refuse records while the new replicas copy the topic. */
  private static List<ConfigResource> findTopicsWithLowMinInSyncCount(KafkaMetadata metadata) {
    return metadata.image().topics().topicsByName().values().stream()
        .filter(
            topic -> metadata.getMinInSyncCount(topic.name()) < BrokerProperties.MIN_IN_SYNC_COUNT)
        .filter(
            topic ->
                topic.partitions().values().stream()
                    .allMatch(
                        state ->
                            state.replicas.length >= REPLICA_COUNT
                                && state.isr.length >= BrokerProperties.MIN_IN_SYNC_COUNT))
        .map(topic -> new ConfigResource(ConfigResource.Type.TOPIC, topic.name()))
        .toList();
  }
}
