package io.loglake.query.layout;

import io.loglake.core.cluster.NodeInfo;
import io.loglake.query.layout.ShardLayout.Entry;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Starts one round of moves from the busiest nodes. A shard goes to its standby, which has it
 * cached, if that node is below the mean load, and otherwise to the idlest node.
 */
final class ShardBalancer {
  /** A node is rebalanced once its load exceeds the mean by this factor. */
  private static final double MAX_LOAD_RATIO = 1.08;

  private static final double IDLE_LOAD_RATIO = 0.6;

  /** At most one in this many nodes gives up shards in a round, which bounds the cache misses. */
  private static final int NODES_PER_SOURCE = 8;

  private final TableSize size;
  private final Map<String, Long> costByOwner;
  private final boolean isMeasured;
  private final double meanLoad;
  private final int maxSourceCount;

  /** The settled nodes, idlest first. */
  private final List<NodeLoad> loads;

  /**
   * @param busyNanosByNode the measured load. If it is empty, load is {@code costByOwner}, and only
   *     a gross imbalance counts.
   * @param unsettledNodeIds nodes whose measured load does not describe their current shards
   */
  ShardBalancer(
      TableSize size,
      Collection<NodeInfo> workers,
      Map<String, Long> costByOwner,
      Map<String, Long> busyNanosByNode,
      Set<String> unsettledNodeIds) {
    this.size = size;
    this.costByOwner = costByOwner;
    isMeasured = !busyNanosByNode.isEmpty();
    Map<String, Long> loadByOwner = isMeasured ? busyNanosByNode : costByOwner;
    meanLoad =
        workers.stream().mapToDouble(worker -> loadByOwner.getOrDefault(worker.nodeId(), 0L)).sum()
            / workers.stream().mapToInt(NodeInfo::coreCount).sum();
    maxSourceCount = Math.ceilDiv(workers.size(), NODES_PER_SOURCE);
    loads =
        workers.stream()
            .filter(worker -> !unsettledNodeIds.contains(worker.nodeId()))
            .map(worker -> new NodeLoad(worker, loadByOwner.getOrDefault(worker.nodeId(), 0L)))
            .sorted(Comparator.comparingDouble(load -> load.loadPerCore))
            .toList();
  }

  /** Sets the next owner of some of {@code entries}, never to one of {@code warmingNodeIds}. */
  void moveShards(List<Entry> entries, Set<String> warmingNodeIds) {
    List<NodeLoad> targets =
        loads.stream().filter(load -> !warmingNodeIds.contains(load.node.nodeId())).toList();
    for (NodeLoad source : selectSources()) {
      double loadPerCost =
          source.loadPerCore
              * source.node.coreCount()
              / costByOwner.getOrDefault(source.node.nodeId(), 1L);
      for (boolean requiresStandby : new boolean[] {true, false}) {
        entries.replaceAll(
            entry ->
                entry.owner().equals(source.node.nodeId())
                        && entry.nextOwner().isEmpty()
                        && source.loadPerCore > meanLoad
                    ? tryMove(
                        entry,
                        loadPerCost * size.estimateCost(entry.shard()),
                        source,
                        targets.stream()
                            .filter(
                                target ->
                                    !requiresStandby
                                        || target.node.nodeId().equals(entry.standby())))
                    : entry);
      }
    }
  }

  private List<NodeLoad> selectSources() {
    boolean hasIdleNode =
        !loads.isEmpty() && loads.getFirst().loadPerCore < IDLE_LOAD_RATIO * meanLoad;
    if (!hasIdleNode && !isMeasured) {
      return List.of();
    }
    double maxLoad = hasIdleNode ? meanLoad : MAX_LOAD_RATIO * meanLoad;
    return loads.reversed().stream()
        .filter(load -> load.loadPerCore > maxLoad)
        .limit(maxSourceCount)
        .toList();
  }

  /** Returns {@code entry} with the first of {@code targets} that has room as its next owner. */
  private Entry tryMove(Entry entry, double shardLoad, NodeLoad source, Stream<NodeLoad> targets) {
    double maxTargetLoad = isMeasured ? meanLoad : IDLE_LOAD_RATIO * meanLoad;
    NodeLoad target =
        targets
            .filter(
                load ->
                    load.loadPerCore < maxTargetLoad && load.receivedCount < load.node.coreCount())
            .filter(
                load -> load.loadPerCore + shardLoad / load.node.coreCount() < source.loadPerCore)
            .findFirst()
            .orElse(null);
    if (target == null) {
      return entry;
    }
    source.loadPerCore -= shardLoad / source.node.coreCount();
    target.loadPerCore += shardLoad / target.node.coreCount();
    target.receivedCount++;
    return new Entry(entry.shard(), entry.owner(), entry.standby(), target.node.nodeId());
  }

  /** The load that a node is expected to have after the moves started so far. */
  private static final class NodeLoad {
    final NodeInfo node;
    double loadPerCore;
    int receivedCount;

    NodeLoad(NodeInfo node, long load) {
      this.node = node;
      loadPerCore = (double) load / node.coreCount();
    }
  }
}
