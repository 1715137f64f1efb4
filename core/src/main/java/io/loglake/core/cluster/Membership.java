package io.loglake.core.cluster;

import java.util.List;
import java.util.Optional;

/** A local, eventually consistent view of the cluster's nodes. Never blocks. */
@FunctionalInterface
public interface Membership {
  /** Returns all registered nodes, sorted by id. The instance changes only when a node does. */
  List<NodeInfo> getNodes();

  /** Returns the value of a cluster-wide property, such as the ring of the blob nodes. */
  default Optional<String> findPropertyValue(String key) {
    return Optional.empty();
  }
}
