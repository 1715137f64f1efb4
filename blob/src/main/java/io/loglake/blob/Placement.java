package io.loglake.blob;

import com.google.common.hash.Hashing;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Zone-aware rendezvous hashing over the registered blob nodes. Each pick is the node with the
 * highest score for the path among the zones picked least often, so excluding a node changes only
 * that node's pick.
 */
final class Placement {
  static final int REPLICA_COUNT = 3;
  static final int DEFAULT_MIN_REPLICA_COUNT = 2;

  private final Membership membership;
  private volatile NodeTable table = new NodeTable(List.of());

  Placement(Membership membership) {
    this.membership = membership;
  }

  private static final class NodeTable {
    final List<NodeInfo> source;
    final List<NodeInfo> nodes;
    final long[] nodeHashes;
    final int[] zoneIndexes;
    final int minReplicaCount;

    NodeTable(List<NodeInfo> source) {
      this.source = source;
      nodes = source.stream().filter(node -> node.roles().contains(Role.BLOB)).toList();
      nodeHashes = nodes.stream().mapToLong(node -> hashText(node.nodeId())).toArray();
      List<String> zones = nodes.stream().map(NodeInfo::zone).distinct().toList();
      zoneIndexes = nodes.stream().mapToInt(node -> zones.indexOf(node.zone())).toArray();
      minReplicaCount =
          nodes.stream().mapToInt(this::getDeclaredCount).max().orElse(DEFAULT_MIN_REPLICA_COUNT);
    }

    /** A node that is older than the setting may declare no count. */
    private int getDeclaredCount(NodeInfo node) {
      String count = node.attributes().get(BlobService.MIN_REPLICAS.key());
      return count == null
          ? Math.min(DEFAULT_MIN_REPLICA_COUNT, nodes.size())
          : Integer.parseInt(count);
    }
  }

  /** Returns all registered blob nodes, in any state. */
  List<NodeInfo> getNodes() {
    return getTable().nodes;
  }

  /** Returns the registered blob nodes that are not down. */
  List<NodeInfo> getLiveNodes() {
    return getNodes().stream().filter(node -> node.state() != NodeInfo.State.DOWN).toList();
  }

  /** Returns whether calls from every node to every other would be too many. */
  boolean isLargeCluster() {
    return getNodes().size() > 128;
  }

  /** Returns a placement that keeps the current nodes. */
  Placement createSnapshot() {
    NodeTable current = getTable();
    Placement snapshot = new Placement(() -> current.source);
    snapshot.table = current;
    return snapshot;
  }

  /** Returns a placement in which {@code node} replaces any older registration of its id. */
  Placement withNode(NodeInfo node) {
    List<NodeInfo> nodes = new ArrayList<>(getNodes());
    nodes.removeIf(other -> other.nodeId().equals(node.nodeId()));
    nodes.add(node);
    return new Placement(() -> nodes);
  }

  /** Returns whether {@code nodeId} holds {@code path} while no node is down or full. */
  boolean isPrimaryTarget(String path, String nodeId) {
    return selectNodes(path, REPLICA_COUNT, node -> node.state() != NodeInfo.State.DRAINING)
        .stream()
        .anyMatch(node -> node.nodeId().equals(nodeId));
  }

  /** Returns the number of replicas that every object should have. */
  int getReplicaCount() {
    return Math.clamp(getNodes().size(), getMinReplicaCount(), REPLICA_COUNT);
  }

  /** Returns the highest {@code blob.min_replicas} of the registered nodes, in any state. */
  int getMinReplicaCount() {
    return getTable().minReplicaCount;
  }

  /** Returns the cause and the remedy if too few nodes are registered for any write. */
  Optional<String> findNodeShortage() {
    NodeTable current = getTable();
    return current.nodes.size() >= current.minReplicaCount
        ? Optional.empty()
        : Optional.of(
            "blob.min_replicas is %d, but the number of registered blob nodes is %d; start another with its own node.id, or restart the blob nodes with a lower value"
                .formatted(current.minReplicaCount, current.nodes.size()));
  }

  /** Returns up to {@code count} eligible nodes for {@code path}, most preferred first. */
  List<NodeInfo> selectNodes(String path, int count, Predicate<NodeInfo> isEligible) {
    NodeTable current = getTable();
    int nodeCount = current.nodes.size();
    long pathHash = hashText(path);
    long[] scores = new long[nodeCount];
    boolean[] isCandidate = new boolean[nodeCount];
    for (int index = 0; index < nodeCount; index++) {
      scores[index] = mixBits(pathHash ^ current.nodeHashes[index]);
      isCandidate[index] = isEligible.test(current.nodes.get(index));
    }
    int[] zonePickCounts = new int[nodeCount];
    List<NodeInfo> selected = new ArrayList<>();
    while (selected.size() < count) {
      int best = -1;
      int bestPickCount = Integer.MAX_VALUE;
      for (int index = 0; index < nodeCount; index++) {
        int pickCount = zonePickCounts[current.zoneIndexes[index]];
        if (isCandidate[index]
            && (pickCount < bestPickCount
                || (pickCount == bestPickCount && scores[index] > scores[best]))) {
          best = index;
          bestPickCount = pickCount;
        }
      }
      if (best < 0) {
        break;
      }
      isCandidate[best] = false;
      zonePickCounts[current.zoneIndexes[best]]++;
      selected.add(current.nodes.get(best));
    }
    return selected;
  }

  @SuppressWarnings("ReferenceEquality") // Membership returns the same list until a node changes.
  private NodeTable getTable() {
    List<NodeInfo> nodes = membership.getNodes();
    NodeTable current = table;
    if (current.source != nodes) {
      current = new NodeTable(nodes);
      table = current;
    }
    return current;
  }

  private static long hashText(String text) {
    return Hashing.murmur3_128().hashString(text, StandardCharsets.UTF_8).asLong();
  }

  /** The SplitMix64 finalizer. Changing it would move every object. */
  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
