package io.loglake.blob;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.loglake.blob.BlobProtocol.ObjectList;
import io.loglake.blob.BlobProtocol.WritePart;
import io.loglake.blob.BlobProtocol.WriteResponse;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Lists the objects of all blob nodes, and decides whether a listing is complete.
 *
 * <p>Unless {@code blob.min_replicas} is 1, an object is on two disks, so a listing may lack one
 * node. A catalog object also has an empty marker on a majority of the nodes, so a listing of those
 * may lack any minority. A disk that has not yet copied the markers, or for other objects its
 * replicas, counts as lacking, unless every node answers. journal/design/power-loss-or-rollback.md
 * derives the bounds for faulty disks.
 */
final class StoreListing {
  /** The number of faulty disks that the store tolerates. */
  static final int MAX_ROLLED_BACK_DISKS = 2;

  /** A further response can still name members that the earlier ones do not know. */
  private static final Duration GRACE_TIMEOUT = Duration.ofMillis(100);

  /** Each response can have several megabytes. */
  private static final int MAX_CONCURRENT_DELETION_LISTINGS = 4;

  private final Placement placement;
  private final RpcClient client;

  StoreListing(Placement placement, RpcClient client) {
    this.placement = placement;
    this.client = client;
  }

  /** Blocks until a majority of the nodes has the marker of the durable object {@code path}. */
  void writeMarkers(String path) throws InterruptedException {
    List<NodeInfo> nodes = placement.getNodes();

    Predicate<Map<String, WriteResponse>> isMajority =
        values ->
            2 * values.size()
                > values.values().stream()
                    .mapToInt(WriteResponse::memberCount)
                    .reduce(nodes.size(), Math::max);
    NodeResponses<WriteResponse> responses =
        NodeResponses.collect(nodes, node -> writeMarker(node, path), isMajority, GRACE_TIMEOUT);
    if (!isMajority.test(responses.values())) {
      throw BlobProtocol.createCallError(
          "A majority of the blob nodes must record a catalog object: path=%s, writtenCount=%d"
              .formatted(path, responses.values().size()),
          responses.failures());
    }
  }

  /**
   * Gives every live node the markers of the reachable catalog objects. Otherwise the nodes without
   * a marker could become a majority as others are removed.
   */
  void replicateMarkers() throws InterruptedException {
    List<NodeInfo> nodes = placement.getLiveNodes();
    Map<String, ObjectList> lists =
        NodeResponses.collect(nodes, node -> fetchList(node, ObjectStore.CATALOG_PREFIX)).values();
    List<NodeInfo> listedNodes =
        nodes.stream().filter(node -> lists.containsKey(node.nodeId())).toList();
    List<ObjectInfo> objects = mergeLists(lists, true);
    var _ =
        NodeResponses.collect(
            listedNodes,
            node ->
                CompletableFuture.allOf(
                    objects.stream()
                        .map(object -> writeMarker(node, object.path()))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<WriteResponse> writeMarker(NodeInfo node, String path) {
    byte[] request = WritePart.createEmpty(path + BlobProtocol.MARKER_SUFFIX).encode();
    return client
        .call(node.rpcAddress(), BlobProtocol.WRITE, request, BlobProtocol.CALL_TIMEOUT)
        .thenApply(response -> WriteResponse.decode(node, response));
  }

  /** Returns the objects of the nodes that answer; throws {@code UNAVAILABLE} if none does. */
  List<ObjectInfo> listReachableObjects(String prefix) throws InterruptedException {
    NodeResponses<ObjectList> responses =
        NodeResponses.collect(placement.getLiveNodes(), node -> fetchList(node, prefix));
    if (responses.values().isEmpty()) {
      throw BlobProtocol.createCallError(
          "No blob node answered a listing: prefix=" + prefix, responses.failures());
    }
    return mergeLists(responses.values(), false);
  }

  /**
   * Returns every object; throws {@code UNAVAILABLE} if one may be missing. Up to {@code
   * rolledBackCount} disks that are not known to be current count as lacking.
   */
  List<ObjectInfo> listAllObjects(
      String prefix, Map<String, String> expectedDiskIdsByNodeId, int rolledBackCount)
      throws InterruptedException {
    return mergeLists(fetchCompleteLists(prefix, expectedDiskIdsByNodeId, rolledBackCount), true);
  }

  /**
   * Returns those of {@code paths} whose deletion a reachable node remembers. It asks all nodes,
   * because a catalog that awaits its restore lacks the ring by which the deletions were sent.
   */
  Set<String> findDeletedObjects(Set<String> paths) {
    return placement.getLiveNodes().stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_DELETION_LISTINGS, node -> fetchDeletedPaths(node, paths)))
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  private List<String> fetchDeletedPaths(NodeInfo node, Set<String> paths) {
    return Futures.await(
        BlobProtocol.callJson(client, node, BlobProtocol.LIST_DELETED, true, String[].class)
            .thenApply(deletedPaths -> Arrays.stream(deletedPaths).filter(paths::contains).toList())
            .exceptionally(_ -> List.of()));
  }

  private Map<String, ObjectList> fetchCompleteLists(
      String prefix, Map<String, String> expectedDiskIdsByNodeId, int rolledBackCount)
      throws InterruptedException {
    NodeResponses<ObjectList> responses =
        NodeResponses.collect(
            placement.getLiveNodes(),
            node -> fetchList(node, prefix),
            // Other objects have no markers, and can have one replica after the loss of a node.
            lists ->
                prefix.startsWith(ObjectStore.CATALOG_PREFIX)
                    && findBlockingNodeIds(prefix, expectedDiskIdsByNodeId, rolledBackCount, lists)
                        .isEmpty()
                    && !lists.isEmpty(),
            GRACE_TIMEOUT);
    Set<String> blockingNodeIds =
        findBlockingNodeIds(prefix, expectedDiskIdsByNodeId, rolledBackCount, responses.values());
    if (blockingNodeIds.isEmpty() && responses.values().isEmpty()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "No blob node has registered with the catalog yet; retry once loglake node list shows them: prefix="
              + prefix);
    }
    if (!blockingNodeIds.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          ("Too few blob nodes have answered and caught up for a complete listing; start the"
                  + " others with their own disks and retry, or decommission those that are lost: prefix=%s, nodeIds=%s")
              .formatted(prefix, Iterables.limit(blockingNodeIds, 10)));
    }
    // Too few nodes for a write cannot be the whole store. They may be blank disks beside an
    // emptied catalog, which know no other member.
    if (placement.findNodeShortage().orElse(null) instanceof String shortage
        && responses.values().values().stream().allMatch(list -> list.objects().isEmpty())) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "A listing needs more blob nodes: %s: prefix=%s".formatted(shortage, prefix));
    }
    return responses.values();
  }

  private CompletableFuture<ObjectList> fetchList(NodeInfo node, String prefix) {
    return BlobProtocol.callJson(client, node, BlobProtocol.LIST, prefix, ObjectList.class);
  }

  /** Returns the nodes that {@code lists} lack, or none if the lists are complete without them. */
  private Set<String> findBlockingNodeIds(
      String prefix,
      Map<String, String> expectedDiskIdsByNodeId,
      int rolledBackCount,
      Map<String, ObjectList> lists) {
    Set<String> nodeIds = collectNodeIds(expectedDiskIdsByNodeId.keySet(), lists);
    Set<String> blockingNodeIds =
        findBlockingNodeIds(nodeIds, prefix, expectedDiskIdsByNodeId, rolledBackCount, lists);
    if (!blockingNodeIds.isEmpty() || expectedDiskIdsByNodeId.isEmpty()) {
      return blockingNodeIds;
    }
    // Nodes that were added since may have copied their markers from rolled-back disks.
    return findBlockingNodeIds(
        Sets.intersection(nodeIds, expectedDiskIdsByNodeId.keySet()),
        prefix,
        expectedDiskIdsByNodeId,
        rolledBackCount,
        lists);
  }

  /** As the other overload, for the quorums of {@code nodeIds}. */
  private Set<String> findBlockingNodeIds(
      Set<String> nodeIds,
      String prefix,
      Map<String, String> expectedDiskIdsByNodeId,
      int rolledBackCount,
      Map<String, ObjectList> lists) {
    Set<String> lackingNodeIds = new TreeSet<>(nodeIds);
    boolean usesMarkers = areMarkersInUse(prefix, lists);
    int unverifiedCount = 0;
    for (var entry : Maps.filterKeys(lists, nodeIds::contains).entrySet()) {
      DiskState state = entry.getValue().disk();
      // A blank disk that meets no peer in an emptied catalog reports that it has caught up.
      String expectedDiskId = expectedDiskIdsByNodeId.getOrDefault(entry.getKey(), "");
      boolean isReplaced = !expectedDiskId.isEmpty() && !expectedDiskId.equals(state.diskId());
      if (!isReplaced && (usesMarkers ? state.hasMarkers() : state.isCaughtUp())) {
        lackingNodeIds.remove(entry.getKey());
        unverifiedCount += entry.getValue().isCurrent() ? 0 : 1;
      }
    }
    if (lists.keySet().containsAll(nodeIds)) {
      // Only a disk that was replaced can still add to the lists. It is one of the faulty disks.
      Set<String> replacedNodeIds = findNodesOfAbsentDisks(nodeIds, expectedDiskIdsByNodeId, lists);
      int faultyCount =
          replacedNodeIds.size()
              + Math.clamp(rolledBackCount - replacedNodeIds.size(), 0, unverifiedCount);
      boolean isComplete = !lists.isEmpty() && 2 * faultyCount <= nodeIds.size();
      return isComplete ? Set.of() : replacedNodeIds;
    }
    int lackingCount = lackingNodeIds.size() + Math.min(rolledBackCount, unverifiedCount);
    // A majority must answer. Half of the nodes suffice to include a holder of every marker.
    boolean isComplete =
        (lackingCount <= 1 && (usesMarkers || placement.getMinReplicaCount() > 1))
            || (usesMarkers
                && 2 * lackingNodeIds.size() < nodeIds.size()
                && 2 * lackingCount <= nodeIds.size());
    return isComplete && !lists.isEmpty() ? Set.of() : lackingNodeIds;
  }

  /** Returns those of {@code nodeIds} whose expected disk has answered under no node id. */
  private static Set<String> findNodesOfAbsentDisks(
      Set<String> nodeIds,
      Map<String, String> expectedDiskIdsByNodeId,
      Map<String, ObjectList> lists) {
    Set<String> diskIds =
        lists.values().stream().map(list -> list.disk().diskId()).collect(Collectors.toSet());
    return Sets.intersection(
        nodeIds,
        Maps.filterValues(
                expectedDiskIdsByNodeId, diskId -> !diskId.isEmpty() && !diskIds.contains(diskId))
            .keySet());
  }

  private Set<String> collectNodeIds(Set<String> expectedNodeIds, Map<String, ObjectList> lists) {
    Set<String> nodeIds = new TreeSet<>(mergeMemberIds(expectedNodeIds, lists));
    placement.getNodes().forEach(node -> nodeIds.add(node.nodeId()));
    return nodeIds;
  }

  private static Set<String> mergeMemberIds(
      Set<String> expectedNodeIds, Map<String, ObjectList> lists) {
    DiskState merged = DiskState.createAnonymous();
    for (ObjectList list : lists.values()) {
      merged = merged.mergeMembers(list.disk().members());
    }
    return Sets.union(
        merged.getMemberIds(), Sets.difference(expectedNodeIds, merged.members().keySet()));
  }

  /** If no listed object has a marker, they come from a version that wrote none. */
  private static boolean areMarkersInUse(String prefix, Map<String, ObjectList> lists) {
    List<ObjectInfo> objects =
        lists.values().stream().flatMap(list -> list.objects().stream()).toList();
    return prefix.startsWith(ObjectStore.CATALOG_PREFIX)
        && (objects.isEmpty()
            || objects.stream().anyMatch(object -> BlobProtocol.isMarker(object.path())));
  }

  private static List<ObjectInfo> mergeLists(
      Map<String, ObjectList> lists, boolean includesMarkers) {
    Map<String, Long> sizesByPath = new TreeMap<>();
    for (ObjectList list : lists.values()) {
      for (ObjectInfo object : list.objects()) {
        String path = object.path();
        if (!BlobProtocol.isMarker(path)) {
          sizesByPath.merge(path, object.sizeBytes(), Math::max);
        } else if (includesMarkers) {
          sizesByPath.putIfAbsent(
              path.substring(0, path.length() - BlobProtocol.MARKER_SUFFIX.length()), 0L);
        }
      }
    }
    return sizesByPath.entrySet().stream()
        .map(entry -> new ObjectInfo(entry.getKey(), entry.getValue()))
        .toList();
  }
}
