package io.loglake.server.local;

import java.util.List;
import java.util.Map;

/** Changes how a {@link LocalCluster} launches each node, for fault injection and profiling. */
public interface LaunchCustomizer {
  LaunchCustomizer NONE = new LaunchCustomizer() {};

  /** Returns a command such as {@code ip netns exec NAME}. It must exec the JVM, not fork it. */
  default List<String> getCommandPrefix(String nodeId) {
    return List.of();
  }

  default List<String> getJvmOptions(String nodeId) {
    return List.of();
  }

  /** Returns the address on which the node listens. It is read once, when the node is created. */
  default String getHost(String nodeId) {
    return "127.0.0.1";
  }

  /** Returns whether new query nodes also have the blob role. */
  default boolean addsBlobRole() {
    return false;
  }

  /** Returns settings that override the cluster's for this launch. */
  default Map<String, String> getSettings(String nodeId) {
    return Map.of();
  }
}
