package io.loglake.query.balance;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evens out the load of one group of nodes, where each shard may be on only a few of them. A busy
 * node's neighbors may be busy too, so load moves along a path: each node on it passes one shard to
 * the next, and the last one has spare capacity.
 */
final class ShardBalancer {
  /** A path must leave its nodes this far below the load of its first, so that moves stop. */
  private static final double MIN_GAIN = 0.02;

  private final Map<String, Double> capacityByNodeId;
  private final Map<String, Double> costByNodeId;
  private final List<Assignment> assignments;

  /** A shard and the node that has it. */
  static final class Assignment {
    final long cost;

    /** The nodes that may have the shard, with the distance of each one's range from it. */
    final Map<String, Double> distanceByNodeId;

    String nodeId;

    Assignment(long cost, Map<String, Double> distanceByNodeId, String nodeId) {
      this.cost = cost;
      this.distanceByNodeId = distanceByNodeId;
      this.nodeId = nodeId;
    }
  }

  /** The last move of a path. */
  private record Move(
      Assignment assignment, String targetId, double distance, @Nullable Move previous) {}

  /**
   * @param capacityByNodeId the nodes that take part; a node's load is its cost over its capacity
   * @param fixedCostByNodeId the cost that nodes have besides {@code assignments}
   */
  ShardBalancer(
      Map<String, Double> capacityByNodeId,
      Map<String, Double> fixedCostByNodeId,
      List<Assignment> assignments) {
    this.capacityByNodeId = capacityByNodeId;
    this.assignments = assignments;
    costByNodeId = sumCosts(assignments);
    fixedCostByNodeId.forEach((nodeId, cost) -> costByNodeId.merge(nodeId, cost, Double::sum));
  }

  static Map<String, Double> sumCosts(List<Assignment> assignments) {
    Map<String, Double> costs = new HashMap<>();
    assignments.forEach(
        assignment -> costs.merge(assignment.nodeId, (double) assignment.cost, Double::sum));
    return costs;
  }

  /** Returns whether a node has less than {@code loadRatio} times the mean load. */
  boolean hasNodeBelow(double loadRatio) {
    double minLoad = loadRatio * computeMeanLoad();
    return capacityByNodeId.keySet().stream().anyMatch(nodeId -> computeLoad(nodeId, 0) < minLoad);
  }

  /**
   * Changes the assignments along at most {@code maxPathCount} paths, which start at nodes with
   * over {@code maxLoadRatio} times the mean load.
   */
  void moveShards(double maxLoadRatio, int maxPathCount, Predicate<String> canReceive) {
    double maxLoad = maxLoadRatio * computeMeanLoad();
    for (int pathCount = 0; pathCount < maxPathCount; pathCount++) {
      Move move =
          capacityByNodeId.keySet().stream()
              .filter(nodeId -> computeLoad(nodeId, 0) > maxLoad)
              .sorted(Comparator.comparingDouble(nodeId -> -computeLoad(nodeId, 0)))
              .flatMap(nodeId -> findPath(nodeId, canReceive).stream())
              .findFirst()
              .orElse(null);
      if (move == null) {
        return;
      }
      for (; move != null; move = move.previous) {
        costByNodeId.merge(move.assignment.nodeId, (double) -move.assignment.cost, Double::sum);
        costByNodeId.merge(move.targetId, (double) move.assignment.cost, Double::sum);
        move.assignment.nodeId = move.targetId;
      }
    }
  }

  /** Finds a shortest path from {@code sourceId} by breadth-first search. */
  private Optional<Move> findPath(String sourceId, Predicate<String> canReceive) {
    double maxLoad = (1 - MIN_GAIN) * computeLoad(sourceId, 0);
    Queue<Move> queue = new ArrayDeque<>(listMoves(sourceId, null));
    // A node is visited again only with a cheaper shard, which may fit where the first did not.
    Map<String, Long> minCostByTargetId = new HashMap<>();
    for (Move move = queue.poll(); move != null; move = queue.poll()) {
      long cost = move.assignment.cost;
      if (!capacityByNodeId.containsKey(move.targetId)
          || !canReceive.test(move.targetId)
          || cost >= minCostByTargetId.getOrDefault(move.targetId, Long.MAX_VALUE)
          || isCycle(move)) {
        continue;
      }
      minCostByTargetId.put(move.targetId, cost);
      if (computeLoad(move.targetId, cost) < maxLoad) {
        return Optional.of(move);
      }
      for (Move next : listMoves(move.targetId, move)) {
        long addedCost = cost - next.assignment.cost;
        if (addedCost <= 0 || computeLoad(move.targetId, addedCost) < maxLoad) {
          queue.add(next);
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isCycle(Move last) {
    return Stream.iterate(last, Objects::nonNull, Move::previous)
        .anyMatch(move -> move.assignment.nodeId.equals(last.targetId));
  }

  /**
   * Returns the moves from {@code nodeId}, nearest first, which keeps a node's buckets contiguous.
   */
  private List<Move> listMoves(String nodeId, @Nullable Move previous) {
    return assignments.stream()
        .filter(assignment -> assignment.nodeId.equals(nodeId))
        .flatMap(
            assignment ->
                assignment.distanceByNodeId.entrySet().stream()
                    .map(
                        target ->
                            new Move(assignment, target.getKey(), target.getValue(), previous)))
        .sorted(Comparator.comparingDouble(Move::distance))
        .toList();
  }

  private double computeLoad(String nodeId, long addedCost) {
    return (costByNodeId.getOrDefault(nodeId, 0.0) + addedCost)
        / capacityByNodeId.getOrDefault(nodeId, 1.0);
  }

  private double computeMeanLoad() {
    return capacityByNodeId.keySet().stream()
            .mapToDouble(nodeId -> costByNodeId.getOrDefault(nodeId, 0.0))
            .sum()
        / capacityByNodeId.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
