package io.loglake.kafka;

import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;

/** One version of Kafka's cluster metadata. */
record KafkaMetadata(MetadataImage image) {
  static final String MIN_IN_SYNC_KEY = "min.insync.replicas";

  Map<TopicPartition, PartitionRegistration> getPartitions() {
    Map<TopicPartition, PartitionRegistration> partitions = new HashMap<>();
    for (TopicImage topic : image.topics().topicsByName().values()) {
      topic
          .partitions()
          .forEach(
              (index, state) -> partitions.put(new TopicPartition(topic.name(), index), state));
    }
    return partitions;
  }

  Optional<PartitionRegistration> findPartition(TopicPartition partition) {
    return Optional.ofNullable(image.topics().getTopic(partition.topic()))
        .map(topic -> topic.partitions().get(partition.partition()));
  }

  /** Returns the distinct lists of replicas of all partitions. */
  Set<List<Integer>> getReplicaSets() {
    return getPartitions().values().stream()
        .map(state -> Ints.asList(state.replicas))
        .collect(Collectors.toSet());
  }

  boolean isInSync(TopicPartition partition, int brokerId) {
    return findPartition(partition).filter(state -> Ints.contains(state.isr, brokerId)).isPresent();
  }

  /** Returns whether a partition with several replicas would have no leader without the broker. */
  boolean isOnlyInSyncReplica(int brokerId) {
    return getPartitions().values().stream()
        .anyMatch(
            state ->
                state.replicas.length > 1 && state.isr.length == 1 && state.isr[0] == brokerId);
  }

  /** Returns whether each partition of the broker has enough other in-sync replicas for a write. */
  boolean isWritableWithout(int brokerId) {
    return getPartitions().values().stream()
        .filter(state -> Ints.contains(state.replicas, brokerId))
        .allMatch(
            state ->
                !Ints.contains(state.isr, brokerId)
                    && state.isr.length >= BrokerProperties.MIN_IN_SYNC_COUNT);
  }

  /** Returns whether the controller can make the broker a leader. */
  boolean isBrokerActive(int brokerId) {
    var broker = image.cluster().broker(brokerId);
    return broker != null && !broker.fenced() && !broker.inControlledShutdown();
  }

  /** Returns the topic's own value, or else the cluster's default. */
  int getMinInSyncCount(String topicName) {
    return Stream.of(
            new ConfigResource(ConfigResource.Type.TOPIC, topicName),
            new ConfigResource(ConfigResource.Type.BROKER, ""))
        .flatMap(
            resource ->
                Stream.ofNullable(
                    image.configs().configMapForResource(resource).get(MIN_IN_SYNC_KEY)))
        .mapToInt(Integer::parseInt)
        .findFirst()
        .orElse(1);
  }
}
