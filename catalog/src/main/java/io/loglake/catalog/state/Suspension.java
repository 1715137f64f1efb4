package io.loglake.catalog.state;

import com.google.common.collect.ImmutableSortedMap;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state of a catalog that cannot show that it is current and the only owner of its objects. It
 * serves no snapshot, accepts no commit and deletes nothing. It still tracks nodes, because the
 * blob service needs their list.
 *
 * @param needsRestore false if a successful {@link Command.CheckOwnership} ends the suspension
 * @param sequence the number of the last delta before the suspension
 * @param diskIdsByNodeId the blob disks that were registered before the suspension; null if they
 *     were not recorded
 */
public record Suspension(
    boolean needsRestore,
    String reason,
    long sequence,
    @Nullable Map<String, String> diskIdsByNodeId) {
  public Suspension(boolean needsRestore, String reason, long sequence) {
    this(needsRestore, reason, sequence, null);
  }

  /** Returns the disk ids of the blob nodes among {@code nodes}, by node id. */
  public static Map<String, String> collectDiskIds(Collection<NodeInfo> nodes) {
    return nodes.stream()
        .filter(node -> node.roles().contains(Role.BLOB))
        .collect(
            ImmutableSortedMap.toImmutableSortedMap(
                Comparator.naturalOrder(), NodeInfo::nodeId, NodeInfo::getBlobDiskId));
  }

  /** Returns the disks with which the catalog must be compared, by node id. */
  public Map<String, String> getExpectedDiskIds() {
    return Objects.requireNonNullElse(diskIdsByNodeId, Map.of());
  }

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

  private String formatRemedy(Collection<NodeInfo> nodes) {
    List<String> absentNodeIds =
        nodes.stream()
            .filter(node -> node.roles().contains(Role.BLOB))
            .filter(node -> node.state() == NodeInfo.State.DOWN || hasAnotherDisk(node))
            .map(NodeInfo::nodeId)
            .sorted()
            .limit(10)
            .toList();
    return absentNodeIds.isEmpty()
        ? ""
        : ("; start the blob nodes %s with their own disks, or, if no catalog disk was rolled back,"
                + " restart each catalog member once with catalog.trust_local_state=true")
            .formatted(absentNodeIds);
  }

  private boolean hasAnotherDisk(NodeInfo node) {
    String diskId = getExpectedDiskIds().getOrDefault(node.nodeId(), "");
    return !diskId.isEmpty() && !diskId.equals(node.getBlobDiskId());
  }
}
