package io.loglake.catalog;

import io.loglake.core.cluster.NodeInfo;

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
}
