package io.loglake.query.balance;

import com.google.common.collect.Maps;
import io.loglake.core.cluster.BucketRing;
import io.loglake.core.cluster.BucketRing.Member;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Shard;
import io.loglake.query.balance.ShardBalancer.Assignment;
import io.loglake.query.balance.WorkerStates.State;
import io.loglake.query.layout.LayoutReader;
import io.loglake.query.layout.ShardLayout.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Selects the owners and standbys of the shards of one group of the ring. */
final class GroupPlanner {
  private static final int NEAR_CANDIDATE_COUNT = 3;

  /** A node gives up shards once its measured load exceeds the mean by this factor. */
  private static final double MAX_MEASURED_LOAD_RATIO = 1.08;

  /** Without a measurement, only a gross imbalance counts, so that earlier moves stay. */
  private static final double MAX_ESTIMATED_LOAD_RATIO = 1.25;

  private static final double MAX_FAILOVER_LOAD_RATIO = 1.04;
  private static final double IDLE_LOAD_RATIO = 0.6;

  /** A round has one path of moves for this many nodes, which bounds the cache misses. */
  private static final int NODES_PER_PATH = 8;

  private final TableSize size;
  private final BucketRing.Group group;
  private final WorkerStates states;
  private final List<String> nodeIds;
  private final Map<String, String> zoneByNodeId;

  GroupPlanner(TableSize size, BucketRing.Group group, WorkerStates states) {
    this.size = size;
    this.group = group;
    this.states = states;
    nodeIds = group.listNodeIds();
    zoneByNodeId = group.members().stream().collect(Collectors.toMap(Member::nodeId, Member::zone));
  }

  /**
   * Returns the bucket that selects the nodes of {@code shard}. Reversing the bits of the stripe
   * index spaces the stripes of a hot bucket evenly, and keeps their positions when they double.
   */
  static int computePosition(Shard shard) {
    int stripeOffset =
        Integer.reverse(shard.stripeIndex())
            >>> Integer.numberOfLeadingZeros(Buckets.BUCKET_COUNT - 1);
    return ((shard.buckets().start() + shard.buckets().end()) / 2 + stripeOffset)
        % Buckets.BUCKET_COUNT;
  }

  /** Returns balanced entries for {@code entries} that have no nodes yet. */
  List<Entry> assignEntries(List<Entry> entries) {
    List<Assignment> owners = entries.stream().map(this::createOwnerAssignment).toList();
    new ShardBalancer(getCoreCounts(states::isRetained), Map.of(), owners)
        .moveShards(1, entries.size(), _ -> true);
    return createEntries(entries, owners);
  }

  /** Completes and starts moves. {@code busyNanosByNode} is the measured load, or empty. */
  List<Entry> updateEntries(
      List<Entry> entries, boolean isBalancingDue, Map<String, Long> busyNanosByNode) {
    List<Assignment> owners = entries.stream().map(this::createOwnerAssignment).toList();
    // While a node is absent, the load of the others says nothing about their own shards.
    if (isBalancingDue
        && nodeIds.stream().noneMatch(nodeId -> states.getState(nodeId) == State.ABSENT)) {
      Map<String, Double> capacities =
          getCoreCounts(
              nodeId -> states.isUp(nodeId) && states.getState(nodeId) != State.UNRESPONSIVE);
      for (int index = 0; index < entries.size(); index++) {
        // The load of the nodes of a move was measured with other shards.
        if (!entries.get(index).owner().equals(owners.get(index).nodeId)) {
          capacities.remove(entries.get(index).owner());
          capacities.remove(owners.get(index).nodeId);
        }
      }
      applyMeasuredSpeeds(capacities, ShardBalancer.sumCosts(owners), busyNanosByNode);
      ShardBalancer balancer = new ShardBalancer(capacities, Map.of(), owners);
      double maxLoadRatio =
          busyNanosByNode.isEmpty() ? MAX_ESTIMATED_LOAD_RATIO : MAX_MEASURED_LOAD_RATIO;
      balancer.moveShards(
          balancer.hasNodeBelow(IDLE_LOAD_RATIO) ? 1 : maxLoadRatio,
          Math.ceilDiv(nodeIds.size(), NODES_PER_PATH),
          states::isWarm);
    }
    return createEntries(entries, owners);
  }

  /**
   * Multiplies {@code capacities} by each node's cost per busy time, or by the mean without one.
   */
  private static void applyMeasuredSpeeds(
      Map<String, Double> capacities,
      Map<String, Double> costs,
      Map<String, Long> busyNanosByNode) {
    Map<String, Double> speeds = new HashMap<>();
    costs.forEach(
        (nodeId, cost) -> {
          long busyNanos = busyNanosByNode.getOrDefault(nodeId, 0L);
          if (busyNanos > 0 && capacities.containsKey(nodeId)) {
            speeds.put(nodeId, cost / busyNanos);
          }
        });
    double meanSpeed =
        speeds.values().stream().mapToDouble(Double::doubleValue).average().orElse(1);
    capacities.replaceAll(
        (nodeId, coreCount) -> coreCount * speeds.getOrDefault(nodeId, meanSpeed));
  }

  /** Assigns the shard to the first of its present nodes that is near it, else to the nearest. */
  private Assignment createOwnerAssignment(Entry entry) {
    int position = computePosition(entry.shard());
    double[] distances = group.computeDistances(position);
    Map<String, Double> distanceByNodeId = new LinkedHashMap<>();
    group
        .selectNodeIds(position, NEAR_CANDIDATE_COUNT, states::isRetained)
        .forEach(nodeId -> distanceByNodeId.put(nodeId, distances[nodeIds.indexOf(nodeId)]));
    return createAssignment(entry, distanceByNodeId);
  }

  private Assignment createAssignment(Entry entry, Map<String, Double> distanceByNodeId) {
    return new Assignment(
        size.estimateCost(entry.shard()),
        distanceByNodeId,
        Stream.concat(
                Stream.of(entry.nextOwner(), entry.owner(), entry.standby()),
                distanceByNodeId.keySet().stream())
            .filter(distanceByNodeId::containsKey)
            .findFirst()
            .orElse(""));
  }

  /** Selects standbys such that the load is even after the loss of any one zone. */
  private List<Entry> createEntries(List<Entry> entries, List<Assignment> owners) {
    List<Assignment> standbys = new ArrayList<>();
    Map<String, List<Assignment>> standbysByOwnerZone = new HashMap<>();
    for (int index = 0; index < entries.size(); index++) {
      Assignment owner = owners.get(index);
      String zone = zoneByNodeId.getOrDefault(owner.nodeId, "");
      Map<String, Double> others =
          Maps.filterKeys(owner.distanceByNodeId, nodeId -> !nodeId.equals(owner.nodeId));
      Map<String, Double> inOtherZones =
          Maps.filterKeys(others, nodeId -> !zone.equals(zoneByNodeId.get(nodeId)));
      standbys.add(
          createAssignment(
              entries.get(index),
              new LinkedHashMap<>(inOtherZones.isEmpty() ? others : inOtherZones)));
      standbysByOwnerZone.computeIfAbsent(zone, _ -> new ArrayList<>()).add(standbys.getLast());
    }
    for (List<Assignment> assignments : standbysByOwnerZone.values()) {
      Map<String, Double> capacities =
          getCoreCounts(
              nodeId ->
                  assignments.stream()
                      .anyMatch(standby -> standby.distanceByNodeId.containsKey(nodeId)));
      new ShardBalancer(capacities, ShardBalancer.sumCosts(owners), assignments)
          .moveShards(MAX_FAILOVER_LOAD_RATIO, assignments.size(), _ -> true);
    }
    return IntStream.range(0, entries.size())
        .mapToObj(
            index -> createEntry(entries.get(index), owners.get(index), standbys.get(index).nodeId))
        .toList();
  }

  /** Until the planned {@code owner} is up and warm, it is only the next owner. */
  private Entry createEntry(Entry previous, Assignment owner, String standbyId) {
    String servingId = owner.nodeId;
    // A report of a warm cache covers this shard only if the node was already its next owner.
    boolean hasLoadedShard =
        previous.nextOwner().equals(owner.nodeId) && states.canTakeOver(owner.nodeId);
    if (!hasLoadedShard) {
      // A cold node is no better than the owner, as after a restart of all nodes.
      servingId =
          Stream.of(previous.owner(), previous.standby())
              .filter(states::isUp)
              .findFirst()
              .filter(nodeId -> states.getState(nodeId) != State.COLD || !states.isUp(owner.nodeId))
              .orElse(owner.nodeId);
    }
    List<String> candidates =
        Stream.concat(
                Stream.of(servingId, owner.nodeId, standbyId),
                owner.distanceByNodeId.keySet().stream())
            .filter(nodeId -> !nodeId.isEmpty())
            .distinct()
            .limit(NEAR_CANDIDATE_COUNT)
            .toList();
    return new Entry(
        previous.shard(),
        Stream.concat(candidates.stream(), selectDistantNode(previous.shard(), candidates).stream())
            .toList(),
        servingId.equals(owner.nodeId) ? "" : owner.nodeId);
  }

  /**
   * Selects a further candidate from the whole group by rendezvous hashing, through which load can
   * leave several weak neighbors in one step. It also connects the pairs of neighbors into which a
   * zone's outage cuts the ring.
   */
  private Optional<String> selectDistantNode(Shard shard, List<String> nearNodeIds) {
    return nodeIds.stream()
        .filter(nodeId -> states.isRetained(nodeId) && !nearNodeIds.contains(nodeId))
        .max(
            Comparator.comparing(states::isUp)
                .thenComparingLong(nodeId -> LayoutReader.hashPair(shard, nodeId)));
  }

  private Map<String, Double> getCoreCounts(Predicate<String> isIncluded) {
    Map<String, Double> coreCounts = new LinkedHashMap<>();
    group.members().stream()
        .filter(member -> isIncluded.test(member.nodeId()))
        .forEach(member -> coreCounts.put(member.nodeId(), (double) member.weight()));
    return coreCounts;
  }
}
