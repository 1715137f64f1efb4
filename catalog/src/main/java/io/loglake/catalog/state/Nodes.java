package io.loglake.catalog.state;

import io.loglake.core.cluster.NodeInfo;

/** Operations on {@link NodeInfo}. */
public final class Nodes {
  private Nodes() {}

  public static NodeInfo withState(NodeInfo node, NodeInfo.State state) {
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
