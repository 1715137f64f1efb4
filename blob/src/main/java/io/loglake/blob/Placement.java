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
 */
final class Placement {
  static final int REPLICA_COUNT = 3;
  private static final int MAX_MANIFEST_REPLICA_COUNT = 15;

  /**
   * A file that spans up to this many nodes' ranges is placed by its middle bucket, and so reaches
   * the nodes of all its buckets. Wider files are spread over their ranges.
   */
  private static final double MAX_CENTERED_RANGE_COUNT = 1.5;

  private final Membership membership;
  private volatile NodeTable table = new NodeTable(List.of(), Optional.empty());

  Placement(Membership membership) {
    this.membership = membership;
  }

  private static final class NodeTable {
    final List<NodeInfo> source;
    final List<NodeInfo> nodes;
    final long[] nodeHashes;
    final int[] zoneIndexes;

    final Optional<String> encodedRing;
    final BucketRing ring;
    final Map<String, Integer> indexByNodeId = new HashMap<>();

    NodeTable(List<NodeInfo> source, Optional<String> encodedRing) {
      this.encodedRing = encodedRing;
      ring =
          encodedRing
              .map(BucketRing::decode)
              .orElseGet(() -> BucketRing.create(BucketRing.listBlobMembers(source)));
      this.source = source;
      nodes = source.stream().filter(node -> node.roles().contains(Role.BLOB)).toList();
      nodeHashes = nodes.stream().mapToLong(node -> hashText(node.nodeId())).toArray();
      List<String> zones = nodes.stream().map(NodeInfo::zone).distinct().toList();
      zoneIndexes = nodes.stream().mapToInt(node -> zones.indexOf(node.zone())).toArray();
      nodes.forEach(node -> indexByNodeId.put(node.nodeId(), indexByNodeId.size()));
    }
  }

  /** Returns all registered blob nodes, in any state. */
  List<NodeInfo> getNodes() {
    return getTable().nodes;
  }

  /**
   * Returns the number of replicas that {@code path} should have. A manifest is small, and queries
   * need it even for cached rows, so it is on a majority of the nodes, up to a limit.
   */
  int getReplicaCount(String path) {
    int nodeCount = getNodes().size();
    return Math.min(
        nodeCount,
        path.endsWith(ObjectStore.MANIFEST_SUFFIX)
            ? Math.clamp(nodeCount / 2 + 1, REPLICA_COUNT, MAX_MANIFEST_REPLICA_COUNT)
            : REPLICA_COUNT);
  }

  /** Returns the eligible target nodes of {@code path}. */
  List<NodeInfo> selectTargets(String path, Predicate<NodeInfo> isEligible) {
    return selectNodes(path, getReplicaCount(path), isEligible);
  }

  /** Returns the eligible target nodes of {@code path} and the first handoff nodes. */
  List<NodeInfo> selectNearbyNodes(String path, Predicate<NodeInfo> isEligible) {
    return selectNodes(path, 2 * getReplicaCount(path), isEligible);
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
    if (current.source != nodes || !current.encodedRing.equals(encodedRing)) {
      current = new NodeTable(nodes, encodedRing);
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
