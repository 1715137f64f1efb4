package io.loglake.core.cluster;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

  /** The attribute with the node's release number. Releases before 0.2.0 register none. */
  public static final String RELEASE_NUMBER = "release.number";

  /** The attribute with the highest {@link ClusterVersion} that the node supports. */
  public static final String LATEST_CLUSTER_VERSION = "release.cluster_version";

  public @Nullable String findReleaseNumber() {
    return attributes.get(RELEASE_NUMBER);
  }

  /** Returns 0 for a node that last ran a release before 0.2.0. */
  public int getLatestClusterVersion() {
    return Integer.parseInt(attributes.getOrDefault(LATEST_CLUSTER_VERSION, "0"));
  }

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
