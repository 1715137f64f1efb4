package io.loglake.blob;

import com.google.common.hash.Hashing;
import io.loglake.core.cluster.BucketRing;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.BucketPaths;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Zone-aware rendezvous hashing over the registered blob nodes. Each pick is the node with the
 * highest score for the path among the zones picked least often, so excluding a node changes only
 * that node's pick. For a path with a bucket range, the nodes of that range on the {@link
 * BucketRing} rank first, and the rest of their group next.
 *
 * <p>Nodes can have different views, so no result may depend on an object being on its targets. See
 * journal/design/blob-ring-and-durability.md.
 */
final class Placement {
  static final int REPLICA_COUNT = 3;
  static final int DEFAULT_MIN_REPLICA_COUNT = 2;

  private static final int MAX_MANIFEST_REPLICA_COUNT = 15;

  /**
   * A file that spans up to this many nodes' ranges is placed by its middle bucket, and so reaches
   * the nodes of all its buckets. Wider files are spread over their ranges.
   */
  private static final double MAX_CENTERED_RANGE_COUNT = 1.5;

  private final Membership membership;
  private volatile NodeTable table;

  Placement(Membership membership) {
    this(membership, new NodeTable(new View(List.of(), Optional.empty())));
  }

  private Placement(Membership membership, NodeTable table) {
    this.membership = membership;
    this.table = table;
  }

  /** A constant copy of the inputs of placement. */
  private record View(List<NodeInfo> nodes, Optional<String> encodedRing) implements Membership {
    @Override
    public List<NodeInfo> getNodes() {
      return nodes;
    }

    @Override
    public Optional<String> findPropertyValue(String key) {
      return key.equals(BucketRing.BLOB_RING_PROPERTY) ? encodedRing : Optional.empty();
    }
  }

  private static final class NodeTable {
    final View view;
    final BucketRing ring;
    final Map<String, Integer> indexByNodeId = new HashMap<>();
    final List<NodeInfo> nodes;
    final long[] nodeHashes;
    final int[] zoneIndexes;
    final int minReplicaCount;

    NodeTable(View view) {
      this.view = view;
      nodes = view.nodes().stream().filter(node -> node.roles().contains(Role.BLOB)).toList();
      ring =
          view.encodedRing()
              .map(BucketRing::decode)
              .orElseGet(() -> BucketRing.create(BucketRing.listBlobMembers(nodes)));
      nodes.forEach(node -> indexByNodeId.put(node.nodeId(), indexByNodeId.size()));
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

  /** Returns a placement that keeps the current nodes and ring. */
  Placement createSnapshot() {
    NodeTable current = getTable();
    return new Placement(current.view, current);
  }

  /**
   * Returns whether {@code other} has the same blob nodes, in the same states, and the same ring.
   */
  boolean hasSameView(Placement other) {
    return getNodes().equals(other.getNodes()) && getTable().ring.equals(other.getTable().ring);
  }

  /** Returns a placement in which {@code node} replaces any older registration of its id. */
  Placement withNode(NodeInfo node) {
    NodeTable current = getTable();
    List<NodeInfo> nodes = new ArrayList<>(current.nodes);
    nodes.removeIf(other -> other.nodeId().equals(node.nodeId()));
    nodes.add(node);
    // A ring that is not stored follows from the order of the membership.
    nodes.sort(Comparator.comparing(NodeInfo::nodeId));
    return new Placement(new View(nodes, current.view.encodedRing()));
  }

  /** Returns whether {@code nodeId} holds {@code path} while no node is down or full. */
  boolean isPrimaryTarget(String path, String nodeId) {
    return selectTargets(path, node -> node.state() != NodeInfo.State.DRAINING).stream()
        .anyMatch(node -> node.nodeId().equals(nodeId));
  }

  /** Returns the number of replicas with which an object is fully replicated. */
  int getReplicaCount() {
    return Math.clamp(getNodes().size(), getMinReplicaCount(), REPLICA_COUNT);
  }

  /**
   * Returns the number of nodes that should hold {@code path}, if there are so many. A manifest is
   * small, and queries need it even for cached rows, so it is on a majority, up to a limit.
   */
  int getTargetCount(String path) {
    return path.endsWith(ObjectStore.MANIFEST_SUFFIX)
        ? Math.clamp(getNodes().size() / 2 + 1, REPLICA_COUNT, MAX_MANIFEST_REPLICA_COUNT)
        : REPLICA_COUNT;
  }

  /** Returns the number of the target nodes of {@code path} and of its first handoff nodes. */
  int getNearbyNodeCount(String path) {
    return 2 * getTargetCount(path);
  }

  List<NodeInfo> selectTargets(String path, Predicate<NodeInfo> isEligible) {
    return selectNodes(path, getTargetCount(path), isEligible);
  }

  List<NodeInfo> selectNearbyNodes(String path, Predicate<NodeInfo> isEligible) {
    return selectNodes(path, getNearbyNodeCount(path), isEligible);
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
    // The files of a hot bucket would overfill three nodes, so they are spread over the whole ring.
    BucketPaths.parseBuckets(path)
        .filter(_ -> !current.ring.groups().isEmpty())
        .map(buckets -> buckets.getBucketCount() == 1 ? BucketRange.ALL : buckets)
        .ifPresent(buckets -> rankByRing(current, buckets, pathHash, scores));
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

  /**
   * Changes {@code scores} to: negative outside the group, positive in it, highest on the targets.
   */
  private static void rankByRing(
      NodeTable table, BucketRange buckets, long pathHash, long[] scores) {
    boolean isWide =
        (long) buckets.getBucketCount() * table.nodes.size()
            > MAX_CENTERED_RANGE_COUNT * Buckets.BUCKET_COUNT;
    int bucket =
        buckets.start()
            + (isWide
                ? Math.floorMod(pathHash, buckets.getBucketCount())
                : buckets.getBucketCount() / 2);
    BucketRing.Group group = table.ring.findGroup(bucket);
    List<String> targetIds = group.selectNodeIds(bucket, REPLICA_COUNT, _ -> true);
    Arrays.setAll(scores, index -> scores[index] | Long.MIN_VALUE);
    for (BucketRing.Member member : group.members()) {
      Integer index = table.indexByNodeId.get(member.nodeId());
      if (index != null) {
        int rank = targetIds.indexOf(member.nodeId());
        scores[index] = rank < 0 ? scores[index] >>> 2 : Long.MAX_VALUE - rank;
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Membership returns the same list until a node changes.
  private NodeTable getTable() {
    List<NodeInfo> nodes = membership.getNodes();
    NodeTable current = table;
    Optional<String> encodedRing = membership.findPropertyValue(BucketRing.BLOB_RING_PROPERTY);
    if (current.view.nodes() != nodes || !current.view.encodedRing().equals(encodedRing)) {
      current = new NodeTable(new View(nodes, encodedRing));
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
