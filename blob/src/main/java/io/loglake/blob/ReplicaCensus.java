package io.loglake.blob;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import io.loglake.blob.BlobProtocol.StatRequest;
import io.loglake.blob.BlobProtocol.StatResponse;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Finds the live nodes that hold objects, batch by batch. A node that fails to answer is not asked
 * again, so it costs one timeout. Not thread-safe.
 */
final class ReplicaCensus {
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(10);

  private final Placement placement;
  private final RpcClient client;
  private final Set<NodeInfo> silentNodes = new HashSet<>();
  private final Set<String> lostPaths = new HashSet<>();
  private boolean hasAdmittedNode;

  ReplicaCensus(Placement placement, RpcClient client) {
    this.placement = placement.createSnapshot();
    this.client = client;
  }

  /**
   * Returns by path the nodes with a replica that is not known to be corrupt. It asks all nodes
   * only if the target nodes have fewer than {@code sufficientCount}.
   */
  SetMultimap<String, NodeInfo> findHolders(List<String> paths, int sufficientCount) {
    SetMultimap<String, NodeInfo> holders = LinkedHashMultimap.create();
    addHolders(paths, path -> placement.selectTargets(path, _ -> true), holders);
    addHolders(
        paths.stream().filter(path -> holders.get(path).size() < sufficientCount).toList(),
        _ -> placement.getNodes(),
        holders);
    return holders;
  }

  /** Returns the requested paths whose loss an answering node has accepted. */
  Set<String> getLostPaths() {
    return lostPaths;
  }

  /** Returns whether {@code node} is down, or has failed to answer this census. */
  boolean isUnreachable(NodeInfo node) {
    return node.state() == NodeInfo.State.DOWN || silentNodes.contains(node);
  }

  /** Returns whether a node with an admitted disk has answered. */
  boolean hasAdmittedNode() {
    return hasAdmittedNode;
  }

  boolean hasUnreachableNode() {
    return placement.getNodes().stream().anyMatch(this::isUnreachable);
  }

  boolean isMajorityReachable() {
    List<NodeInfo> nodes = placement.getNodes();
    return 2 * nodes.stream().filter(this::isUnreachable).count() < nodes.size();
  }

  private void addHolders(
      List<String> paths,
      Function<String, List<NodeInfo>> nodeSelector,
      SetMultimap<String, NodeInfo> holders) {
    ListMultimap<NodeInfo, String> pathsByNode = ArrayListMultimap.create();
    paths.forEach(path -> nodeSelector.apply(path).forEach(node -> pathsByNode.put(node, path)));
    pathsByNode.keySet().removeIf(this::isUnreachable);
    Map<String, StatResponse> responses = fetchStates(pathsByNode);
    for (NodeInfo node : pathsByNode.keySet()) {
      StatResponse response = responses.get(node.nodeId());
      if (response == null) {
        silentNodes.add(node);
        continue;
      }
      hasAdmittedNode |= !response.isUnverified();
      lostPaths.addAll(response.lostPaths());
      List<String> nodePaths = pathsByNode.get(node);
      for (int index = 0; index < nodePaths.size(); index++) {
        switch (response.states().get(index)) {
          case PRESENT, EVICTING -> holders.put(nodePaths.get(index), node);
          case MISSING, CORRUPT, DELETED -> {}
        }
      }
    }
  }

  private Map<String, StatResponse> fetchStates(ListMultimap<NodeInfo, String> pathsByNode) {
    try {
      return NodeResponses.collect(
              List.copyOf(pathsByNode.keySet()),
              node ->
                  BlobProtocol.callJson(
                      client,
                      node,
                      BlobProtocol.STAT,
                      new StatRequest(pathsByNode.get(node), false),
                      StatResponse.class),
              responses -> !responses.isEmpty(),
              PEER_TIMEOUT)
          .values();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw LogLakeException.from(exception);
    }
  }
}
