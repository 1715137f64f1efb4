package io.loglake.kafka;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import io.loglake.core.Futures;
import io.loglake.ingest.SourceTopics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.LogDirDescription;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.metadata.PartitionRegistration;

/**
 * Moves a replica that shares its zone with another one to a zone without a replica. Kafka removes
 * the old replica only once the new one is in sync.
 */
final class ReplicaZones {
  /** Bounds the replication traffic. */
  private static final int MAX_CONCURRENT_MOVES = 8;

  private ReplicaZones() {}

  /** Starts the next moves to the brokers in {@code targetIds}. */
  static void spreadReplicas(KafkaMetadata metadata, Set<Integer> targetIds, SourceTopics topics) {
    Map<Integer, String> zonesById = new HashMap<>();
    metadata
        .image()
        .cluster()
        .brokers()
        .forEach((id, broker) -> broker.rack().ifPresent(zone -> zonesById.put(id, zone)));
    Map<TopicPartition, PartitionRegistration> partitions = metadata.getPartitions();
    List<Integer> activeIds = targetIds.stream().filter(metadata::isBrokerActive).toList();
    // The sizes take a request to each broker, so they are fetched only if a move is due.
    if (planMoves(partitions, zonesById, Maps.toMap(activeIds, _ -> 0L), Map.of()).isEmpty()) {
      return;
    }
    Map<Integer, Long> spareBytesById = new HashMap<>();
    Map<TopicPartition, Long> partitionBytes = new HashMap<>();
    List<Integer> brokerIds =
        metadata.image().cluster().brokers().keySet().stream()
            .filter(metadata::isBrokerActive)
            .toList();
    for (var broker :
        Futures.await(topics.getAdmin().describeLogDirs(brokerIds).allDescriptions()).entrySet()) {
      for (LogDirDescription directory : broker.getValue().values()) {
        spareBytesById.put(
            broker.getKey(),
            KafkaDisk.getSpareBytes(
                directory.usableBytes().orElse(0), directory.totalBytes().orElse(0)));
        directory
            .replicaInfos()
            .forEach(
                (partition, replica) -> partitionBytes.merge(partition, replica.size(), Math::max));
      }
    }
    spareBytesById.keySet().retainAll(activeIds);
    var moves = planMoves(partitions, zonesById, spareBytesById, partitionBytes);
    if (!moves.isEmpty()) {
      Futures.await(topics.getAdmin().alterPartitionReassignments(moves).all());
    }
  }

  /**
   * @param spareBytesById how many bytes each possible target can take
   * @param partitionBytes the sizes of the partitions that have a replica directory
   */
  static Map<TopicPartition, Optional<NewPartitionReassignment>> planMoves(
      Map<TopicPartition, PartitionRegistration> partitions,
      Map<Integer, String> zonesById,
      Map<Integer, Long> spareBytesById,
      Map<TopicPartition, Long> partitionBytes) {
    Map<Integer, Long> remainingBytes = new HashMap<>(spareBytesById);
    Set<Integer> targetIds = spareBytesById.keySet();
    // A running move counts in full, whatever it has copied.
    partitions.forEach(
        (partition, state) -> {
          for (int id : state.addingReplicas) {
            remainingBytes.computeIfPresent(
                id, (_, bytes) -> bytes - partitionBytes.getOrDefault(partition, 0L));
          }
        });
    Multiset<Integer> replicaCounts = HashMultiset.create();
    partitions.values().forEach(state -> replicaCounts.addAll(Ints.asList(state.replicas)));
    // A move to a node that has failed since causes no traffic.
    long runningCount =
        partitions.values().stream()
            .filter(state -> IntStream.of(state.addingReplicas).anyMatch(targetIds::contains))
            .count();
    Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
    partitions.forEach(
        (partition, state) -> {
          if (runningCount + moves.size() >= MAX_CONCURRENT_MOVES || !isMovable(state)) {
            return;
          }
          List<Integer> replicaIds = new ArrayList<>(Ints.asList(state.replicas));
          List<String> zones =
              replicaIds.stream().map(id -> zonesById.getOrDefault(id, "")).toList();
          // The first replica is the preferred leader, and stays.
          int index =
              IntStream.range(0, zones.size())
                  .filter(candidate -> zones.indexOf(zones.get(candidate)) < candidate)
                  .findFirst()
                  .orElse(-1);
          long byteCount = partitionBytes.getOrDefault(partition, 0L);
          if (index >= 0) {
            targetIds.stream()
                .filter(id -> !zones.contains(zonesById.getOrDefault(id, "")))
                .filter(id -> remainingBytes.getOrDefault(id, 0L) >= byteCount)
                .min(Comparator.comparingInt(replicaCounts::count))
                .ifPresent(
                    targetId -> {
                      replicaCounts.add(targetId);
                      remainingBytes.merge(targetId, -byteCount, Long::sum);
                      replicaIds.set(index, targetId);
                      moves.put(partition, Optional.of(new NewPartitionReassignment(replicaIds)));
                    });
          }
        });
    return moves;
  }

  /** {@link ReplicationIncrease} reassigns the partitions with fewer replicas. */
  private static boolean isMovable(PartitionRegistration state) {
    return state.replicas.length >= ReplicationIncrease.REPLICA_COUNT
        && state.isr.length == state.replicas.length
        && state.addingReplicas.length == 0
        && state.removingReplicas.length == 0;
  }
}
