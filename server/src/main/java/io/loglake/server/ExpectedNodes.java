package io.loglake.server;

import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import java.util.List;

/**
 * The nodes that a cluster is known to have before they register.
 *
 * @param catalogMemberCount the length of {@code catalog.addresses}
 * @param blobNodeCount that of a local cluster's layout, or 0 if it is unknown
 */
record ExpectedNodes(int catalogMemberCount, int blobNodeCount) {
  /** A catalog member that is not among {@code registeredNodes} may have the blob role too. */
  boolean mayLackBlobNode(List<NodeInfo> registeredNodes) {
    return countNodes(registeredNodes, Role.CATALOG) < catalogMemberCount
        || countNodes(registeredNodes, Role.BLOB) < blobNodeCount;
  }

  private static long countNodes(List<NodeInfo> nodes, Role role) {
    return nodes.stream().filter(node -> node.roles().contains(role)).count();
  }
}
