package io.loglake.core.cluster;

import java.util.Map;
import java.util.Set;

/**
 * A registered process.
 *
 * @param rpcAddress {@code host:port} of its RPC server
 * @param attributes role-specific values, such as the address of a Kafka listener
 */
public record NodeInfo(
    String nodeId,
    Set<Role> roles,
    String zone,
    String rpcAddress,
    int coreCount,
    State state,
    Map<String, String> attributes) {
  /** {@code DRAINING} nodes serve requests but take no new data or work. */
  public enum State {
    UP,
    DRAINING,
    DOWN
  }
}
