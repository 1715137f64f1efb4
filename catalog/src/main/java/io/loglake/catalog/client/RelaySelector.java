package io.loglake.catalog.client;

import com.google.common.hash.Hashing;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the node through which a client follows the catalog and sends heartbeats. Every node
 * derives the same relays from the membership. Thread-safe.
 */
final class RelaySelector {
  /** The mean number of nodes per relay. A cluster of at most twice as many has no relays. */
  static final int GROUP_SIZE = 32;

  /** How long a client calls the members after its relay has failed. */
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(10);

  private final String nodeId;
  private List<NodeInfo> lastNodes = List.of();
  private @Nullable String relayAddress;
  private boolean hasLastHeartbeatBypassedRelay;
  private long retryNanos = System.nanoTime();

  RelaySelector(String nodeId) {
    this.nodeId = nodeId;
  }

  /** Returns null if the client should call the members. */
  @SuppressWarnings("ReferenceEquality") // Membership returns the same list until a node changes.
  synchronized @Nullable String findRelayAddress(List<NodeInfo> nodes) {
    if (nodes != lastNodes) {
      lastNodes = nodes;
      relayAddress = selectRelay(nodeId, nodes).map(NodeInfo::rpcAddress).orElse(null);
    }
    return isSuspended() ? null : relayAddress;
  }

  synchronized boolean isSuspended() {
    return System.nanoTime() - retryNanos < 0;
  }

  /**
   * Notes a heartbeat that reached the leader. One that had to bypass the relay is no fault of the
   * relay if there was an election meanwhile, but two in a row are.
   */
  synchronized void recordHeartbeat(boolean hasBypassedRelay) {
    if (hasBypassedRelay && hasLastHeartbeatBypassedRelay) {
      suspendRelay();
    }
    hasLastHeartbeatBypassedRelay = hasBypassedRelay;
  }

  synchronized void suspendRelay() {
    retryNanos = System.nanoTime() + FAILURE_DELAY.toNanos();
  }

  /** Uses rendezvous hashing, so a change of one relay moves only its group. */
  static Optional<NodeInfo> selectRelay(String nodeId, List<NodeInfo> nodes) {
    List<NodeInfo> candidates =
        nodes.stream()
            .filter(
                node -> node.state() == NodeInfo.State.UP && !node.roles().contains(Role.CATALOG))
            .toList();
    if (candidates.size() <= 2 * GROUP_SIZE) {
      return Optional.empty();
    }
    // Writers have the longest collector pauses, and the busiest query node delays every scan.
    List<NodeInfo> relays =
        candidates.stream()
            .sorted(
                Comparator.comparing((NodeInfo node) -> node.roles().contains(Role.WRITER))
                    .thenComparing(node -> node.roles().contains(Role.QUERY)))
            .limit(Math.ceilDiv(candidates.size(), GROUP_SIZE))
            .toList();
    return relays.stream().anyMatch(relay -> relay.nodeId().equals(nodeId))
        ? Optional.empty()
        : relays.stream()
            .max(
                Comparator.comparingLong(
                    relay ->
                        Hashing.murmur3_128()
                            .hashUnencodedChars(nodeId + "/" + relay.nodeId())
                            .asLong()));
  }
}
