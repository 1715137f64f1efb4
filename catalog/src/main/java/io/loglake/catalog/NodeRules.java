package io.loglake.catalog;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import java.util.List;
import java.util.Locale;

/** Decides which process may use a node id, and which node may leave the cluster. */
public final class NodeRules {
  private static final int MIN_BLOB_NODE_COUNT = 3;

  private NodeRules() {}

  /**
   * Returns whether {@code node} may update {@code registered}, which has the same id. An id moves
   * to another address only after its node is down, and a blob node's id only with its disk.
   */
  public static boolean mayUpdate(NodeInfo registered, NodeInfo node) {
    return registered.rpcAddress().equals(node.rpcAddress())
        || (registered.state() == NodeInfo.State.DOWN
            && node.state() != NodeInfo.State.DOWN
            && (registered.getBlobDiskId().isEmpty()
                || registered.getBlobDiskId().equals(node.getBlobDiskId())));
  }

  /** Returns the ids of the {@code nodes} whose release does not support {@code clusterVersion}. */
  public static List<String> listNodesBelowVersion(List<NodeInfo> nodes, int clusterVersion) {
    return nodes.stream()
        .filter(node -> node.getLatestClusterVersion() < clusterVersion)
        .map(NodeInfo::nodeId)
        .toList();
  }

  /** Throws unless the other {@code nodes} that are up can take over the roles of {@code node}. */
  public static void checkRemovable(NodeInfo node, List<NodeInfo> nodes) {
    for (Role role : node.roles()) {
      long remainingCount =
          nodes.stream()
              .filter(
                  other ->
                      other.roles().contains(role)
                          && other.state() == NodeInfo.State.UP
                          && !other.nodeId().equals(node.nodeId()))
              .count();
      int requiredCount =
          switch (role) {
            case CATALOG, KAFKA ->
                throw new LogLakeException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "Node %s has the %s role: replace it by starting a node with the same address and id"
                        .formatted(node.nodeId(), role.name().toLowerCase(Locale.ROOT)));
            case BLOB -> MIN_BLOB_NODE_COUNT;
            case WRITER, QUERY -> 1;
          };
      if (remainingCount < requiredCount) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            "Without %s, %d %s nodes would be up, and %d are needed: add a node first"
                .formatted(
                    node.nodeId(),
                    remainingCount,
                    role.name().toLowerCase(Locale.ROOT),
                    requiredCount));
      }
    }
  }
}
