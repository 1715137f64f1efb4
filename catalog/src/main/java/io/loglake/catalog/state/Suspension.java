package io.loglake.catalog.state;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import java.util.Collection;
import java.util.List;

/**
 * The state of a catalog that cannot show that it is current and the only owner of its objects. It
 * serves no snapshot, accepts no commit and deletes nothing. It still tracks nodes, because the
 * blob service needs their list.
 *
 * @param needsRestore false if a successful {@link Command.CheckOwnership} ends the suspension
 * @param sequence the number of the last delta before the suspension
 */
public record Suspension(boolean needsRestore, String reason, long sequence) {
  /** The message names the blob nodes among {@code nodes} that the comparison may wait for. */
  public LogLakeException createError(Collection<NodeInfo> nodes) {
    return new LogLakeException(
        ErrorCode.UNAVAILABLE,
        needsRestore
            ? "The catalog is suspended until `loglake catalog restore` is run: " + reason
            : "The catalog is suspended until it has been compared with the object store: "
                + reason
                + formatRemedy(nodes));
  }

  private static String formatRemedy(Collection<NodeInfo> nodes) {
    List<String> downNodeIds =
        nodes.stream()
            .filter(node -> node.roles().contains(Role.BLOB) && node.state() == NodeInfo.State.DOWN)
            .map(NodeInfo::nodeId)
            .sorted()
            .limit(10)
            .toList();
    return downNodeIds.isEmpty()
        ? ""
        : ("; start the blob nodes %s with their own disks, or, if no catalog disk was rolled back,"
                + " restart each catalog member once with catalog.trust_local_state=true")
            .formatted(downNodeIds);
  }
}
