package io.loglake.catalog;

import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import java.util.List;

/** Operations on {@link NodeInfo}. */
final class Nodes {
  private Nodes() {}

  static NodeInfo withState(NodeInfo node, NodeInfo.State state) {
    return new NodeInfo(
        node.nodeId(),
        node.roles(),
        node.zone(),
        node.rpcAddress(),
        node.coreCount(),
        state,
        node.attributes());
  }

  static List<NodeInfo> listBlobNodes(List<NodeInfo> nodes) {
    return nodes.stream().filter(node -> node.roles().contains(Role.BLOB)).toList();
  }
}
