package io.loglake.core.cluster;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides when the data or work of a node that is not up moves to other nodes. Many nodes that are
 * down together, such as a zone, usually return, and the others have no capacity to spare for
 * replacing them, so they get a longer delay. Not thread-safe.
 */
public final class AbsenceTracker {
  private static final int OUTAGE_DELAY_FACTOR = 15;
  private static final int MIN_OUTAGE_NODE_COUNT = 2;
  private static final double MIN_OUTAGE_NODE_SHARE = 0.2;

  private final long delayNanos;
  private final Map<String, Long> absentSinceNanos = new HashMap<>();
  private final Set<String> overdueNodeIds = new HashSet<>();
  private final Set<String> replacedNodeIds = new HashSet<>();
  private OptionalLong lastOutageNanos = OptionalLong.empty();

  public AbsenceTracker(Duration delay) {
    delayNanos = delay.toNanos();
  }

  /** Records the states of {@code nodes}, which are all registered nodes of one role. */
  public void updateNodes(List<NodeInfo> nodes, long nowNanos) {
    List<NodeInfo> absentNodes =
        nodes.stream().filter(node -> node.state() != NodeInfo.State.UP).toList();
    Set<String> absentIds = absentNodes.stream().map(NodeInfo::nodeId).collect(Collectors.toSet());
    List.of(absentSinceNanos.keySet(), overdueNodeIds, replacedNodeIds)
        .forEach(nodeIds -> nodeIds.retainAll(absentIds));
    long downCount =
        absentNodes.stream()
            .filter(
                node ->
                    node.state() == NodeInfo.State.DOWN && !replacedNodeIds.contains(node.nodeId()))
            .count();
    boolean isOutage =
        downCount >= MIN_OUTAGE_NODE_COUNT
            && downCount > MIN_OUTAGE_NODE_SHARE * (nodes.size() - replacedNodeIds.size());
    if (isOutage) {
      lastOutageNanos = OptionalLong.of(nowNanos);
    }
    // The nodes of an outage return one by one, so the last ones get the ordinary delay again.
    boolean isOutageRecent =
        isOutage
            || (lastOutageNanos.isPresent() && nowNanos - lastOutageNanos.getAsLong() < delayNanos);
    for (NodeInfo node : absentNodes) {
      long absentNanos = nowNanos - absentSinceNanos.computeIfAbsent(node.nodeId(), _ -> nowNanos);
      if (absentNanos >= delayNanos) {
        overdueNodeIds.add(node.nodeId());
        if (!isOutageRecent
            || node.state() == NodeInfo.State.DRAINING
            || absentNanos / OUTAGE_DELAY_FACTOR >= delayNanos) {
          replacedNodeIds.add(node.nodeId());
        }
      }
    }
  }

  /** Returns the nodes that have been absent for the ordinary delay. */
  public Set<String> getOverdueNodeIds() {
    return Set.copyOf(overdueNodeIds);
  }

  /** Returns the overdue nodes that are no longer expected to return. */
  public Set<String> getReplacedNodeIds() {
    return Set.copyOf(replacedNodeIds);
  }
}
