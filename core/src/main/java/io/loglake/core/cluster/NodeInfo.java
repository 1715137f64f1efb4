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
  /** The attribute that identifies the disk of a blob node. */
  public static final String BLOB_DISK_ID = "blob.disk_id";

  /** Returns the id of the node's blob disk, or empty if it has registered none. */
  public String getBlobDiskId() {
    return attributes.getOrDefault(BLOB_DISK_ID, "");
  }

  /** {@code DRAINING} nodes serve requests but take no new data or work. */
  public enum State {
    UP,
    DRAINING,
    DOWN
  }
}
