package io.loglake.kafka;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import io.loglake.core.Futures;
import io.loglake.ingest.SourceTopics;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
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
    var moves =
        planMoves(
            metadata.getPartitions(),
            zonesById,
            targetIds.stream().filter(metadata::isBrokerActive).toList());
    if (!moves.isEmpty()) {
      Futures.await(topics.getAdmin().alterPartitionReassignments(moves).all());
    }
  }

  static Map<TopicPartition, Optional<NewPartitionReassignment>> planMoves(
      Map<TopicPartition, PartitionRegistration> partitions,
      Map<Integer, String> zonesById,
      Collection<Integer> targetIds) {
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
          if (index >= 0) {
            targetIds.stream()
                .filter(id -> !zones.contains(zonesById.getOrDefault(id, "")))
                .min(Comparator.comparingInt(replicaCounts::count))
                .ifPresent(
                    targetId -> {
                      replicaCounts.add(targetId);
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
