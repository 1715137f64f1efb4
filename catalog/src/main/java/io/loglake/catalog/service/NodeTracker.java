package io.loglake.catalog.service;

import io.loglake.catalog.NodeRules;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.Nodes;
import io.loglake.catalog.state.OpenSnapshots.Usage;
import io.loglake.core.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one leader knows from heartbeats. None of it is replicated. Times are catalog times.
 * Thread-safe.
 */
public final class NodeTracker {
  private final long nodeTimeoutMillis;
  private final long usageTimeoutMillis;

  /** By node id and address, because several processes can claim one id. */
  private final Map<String, Report> reports = new TreeMap<>();

  private long listeningSinceMillis;
  private long lastCheckMillis;
  private boolean hasListenedForUsageTimeout;

  private record Report(@Nullable NodeInfo node, Usage usage, long receivedAtMillis) {}

  /** {@code usageTimeoutMillis} is how long the open snapshots of a silent node stay protected. */
  public NodeTracker(long nowMillis, long nodeTimeoutMillis, long usageTimeoutMillis) {
    this.nodeTimeoutMillis = nodeTimeoutMillis;
    this.usageTimeoutMillis = Math.max(usageTimeoutMillis, nodeTimeoutMillis);
    this.listeningSinceMillis = nowMillis;
    this.lastCheckMillis = nowMillis;
  }

  public synchronized void recordHeartbeat(
      String nodeId, @Nullable NodeInfo node, Usage usage, long nowMillis) {
    reports.put(createKey(nodeId, node), new Report(node, usage, nowMillis));
  }

  /**
   * Ignores a heartbeat that arrives after a later, direct one. A client sends its registration and
   * its shutdown directly.
   */
  public synchronized void recordRelayedHeartbeat(
      String nodeId, @Nullable NodeInfo node, Usage usage, long nowMillis) {
    Report last = reports.get(createKey(nodeId, node));
    if (last == null || (Objects.equals(last.node(), node) && !last.usage().equals(Usage.NONE))) {
      recordHeartbeat(nodeId, node, usage, nowMillis);
    }
  }

  /**
   * Returns the nodes whose registration is out of date. Silence counts only while this leader was
   * listening, so an election or a pause of the leader takes no node down.
   */
  public synchronized List<NodeInfo> findChangedNodes(CatalogState state, long nowMillis) {
    if (nowMillis - lastCheckMillis > nodeTimeoutMillis / 2) {
      listeningSinceMillis = nowMillis;
    }
    lastCheckMillis = nowMillis;
    hasListenedForUsageTimeout |= nowMillis - listeningSinceMillis > usageTimeoutMillis;
    reports
        .values()
        .removeIf(
            report ->
                nowMillis - Math.max(report.receivedAtMillis(), listeningSinceMillis)
                    > usageTimeoutMillis);
    List<NodeInfo> changedNodes = new ArrayList<>();
    Set<String> changedIds = new HashSet<>();
    for (Report report : reports.values()) {
      NodeInfo node = report.node();
      if (node != null && nowMillis - report.receivedAtMillis() <= nodeTimeoutMillis) {
        NodeInfo registered = state.findNode(node.nodeId());
        boolean isChanged =
            registered == null
                ? node.state() != NodeInfo.State.DOWN
                : NodeRules.mayUpdate(registered, node)
                    && !node.equals(
                        registered.state() == NodeInfo.State.DRAINING
                            ? Nodes.withState(registered, NodeInfo.State.UP)
                            : registered);
        if (isChanged && changedIds.add(node.nodeId())) {
          changedNodes.add(node);
        }
      }
    }
    for (NodeInfo node : state.getNodes()) {
      Report report = reports.get(createKey(node.nodeId(), node));
      long silentSinceMillis =
          report == null
              ? listeningSinceMillis
              : Math.max(report.receivedAtMillis(), listeningSinceMillis);
      if (node.state() != NodeInfo.State.DOWN
          && nowMillis - silentSinceMillis > nodeTimeoutMillis) {
        changedNodes.add(Nodes.withState(node, NodeInfo.State.DOWN));
      }
    }
    return changedNodes;
  }

  /**
   * Combines all reports. A live node that has not reported to this leader may read any snapshot.
   * So may a silent one, until its last report to the previous leader has timed out.
   */
  synchronized Usage getUsage(CatalogState state) {
    if (state.getNodes().stream()
        .anyMatch(
            node ->
                (node.state() != NodeInfo.State.DOWN || !hasListenedForUsageTimeout)
                    && !reports.containsKey(createKey(node.nodeId(), node)))) {
      return Usage.UNKNOWN;
    }
    // A node that registers later can open any snapshot that is retained now.
    var futureNodes = new Usage(Long.MAX_VALUE, state.getHeader().firstRetainedSnapshotId());
    return reports.values().stream().map(Report::usage).reduce(futureNodes, Usage::combine);
  }

  private static String createKey(String nodeId, @Nullable NodeInfo node) {
    return node == null ? nodeId : nodeId + " " + node.rpcAddress();
  }
}
