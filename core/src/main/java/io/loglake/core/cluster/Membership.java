package io.loglake.core.cluster;

import java.util.List;

/** A local, eventually consistent view of the cluster's nodes. Never blocks. */
@FunctionalInterface
public interface Membership {
  /** Returns all registered nodes, sorted by id. The instance changes only when a node does. */
  List<NodeInfo> getNodes();
}
