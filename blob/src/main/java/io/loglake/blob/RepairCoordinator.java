package io.loglake.blob;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.loglake.blob.BlobProtocol.ObjectList;
import io.loglake.blob.BlobProtocol.ReplicaState;
import io.loglake.blob.BlobProtocol.StatRequest;
import io.loglake.blob.BlobProtocol.StatResponse;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.AbsenceTracker;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repair, rebalancing, decommissioning and scrubbing. In a pass, this node asks the target nodes of
 * each of its objects for their state, tells those without a replica to fetch one, and removes its
 * own replica once it is surplus.
 */
final class RepairCoordinator implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairCoordinator.class);
  private static final int BATCH_SIZE = 2000;

  /**
   * A starting node asks this many peers for a pass, unless they are a small part of the cluster.
   * The others find it through the membership or their next pass.
   */
  private static final int NOTIFIED_PEER_COUNT = 32;

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(3);

  private final NodeContext context;
  private final Placement placement;
  private final BlobDisk disk;
  private final ReplicaStore store;
  private final ReplicaFetcher fetcher;
  private final RpcClient client;
  private final Duration repairInterval;
  private final AbsenceTracker absences;
  private final ByteRateLimiter scrubLimiter;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(2, BackgroundThreads.createFactory("blob-repair-"));
  private final AtomicBoolean isPassRequested = new AtomicBoolean(true);
  private final AtomicLong unsettledObjectCount = new AtomicLong();
  private final Set<String> changedNodeIds = new HashSet<>();
  private Set<String> unsettledPaths = Set.of();
  private List<NodeInfo> lastNodes = List.of();
  private volatile Set<String> excludedNodeIds = Set.of();
  private Set<String> overdueNodeIds = Set.of();

  /** The full nodes that the last check of an object skipped. */
  private final Map<String, Set<String>> fullNodeIdsByPath = new ConcurrentHashMap<>();

  private Set<String> knownCorruptPaths = Set.of();
  private boolean hasNotifiedPeers;
  private long earliestPassNanos = System.nanoTime();
  private long nextPassNanos = System.nanoTime();
  private long nextRetryNanos = System.nanoTime();

  RepairCoordinator(
      NodeContext context,
      Placement placement,
      BlobDisk disk,
      ReplicaFetcher fetcher,
      RpcClient client) {
    this.context = context;
    this.placement = placement;
    this.disk = disk;
    this.store = disk.getStore();
    this.fetcher = fetcher;
    this.client = client;
    repairInterval = context.settings().get(BlobService.REPAIR_INTERVAL);
    absences = new AbsenceTracker(context.settings().get(BlobService.REPAIR_DELAY));
    scrubLimiter = new ByteRateLimiter(context.settings().get(BlobService.SCRUB_RATE));
    context.meterRegistry().gauge("loglake.blob.unsettled.objects", unsettledObjectCount);
  }

  void start() {
    scheduleTask(this::runPassIfDue, Math.min(1000, repairInterval.toMillis()));
    scheduleTask(
        this::scrubReplicas, context.settings().get(BlobService.SCRUB_INTERVAL).toMillis());
  }

  void requestPass() {
    isPassRequested.set(true);
  }

  /** Returns this node's markers, and those of its objects for which {@code node} is a target. */
  ObjectList listShare(NodeInfo node) throws IOException {
    // Among no other nodes, every object would belong to the share of the caller.
    if (placement.getNodes().isEmpty()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The blob node has not read the membership yet: nodeId=" + context.nodeId());
    }
    // A disk that catches up during the listing must not vouch for it, so the state is read first.
    DiskState state = disk.getState();
    Placement current = placement.withNode(node);
    Set<String> corruptPaths = store.getCorruptPaths();
    List<ObjectInfo> share = new ArrayList<>();
    for (ObjectInfo object : store.listObjects("")) {
      Set<String> skippedIds =
          Sets.union(excludedNodeIds, fullNodeIdsByPath.getOrDefault(object.path(), Set.of()));
      List<NodeInfo> targets =
          current.selectTargets(
              object.path(),
              other ->
                  other.nodeId().equals(node.nodeId())
                      ? node.state() == NodeInfo.State.UP
                      : !skippedIds.contains(other.nodeId()));
      if (BlobProtocol.isMarker(object.path())
          || (targets.contains(node) && !corruptPaths.contains(object.path()))) {
        share.add(object);
      }
    }
    return new ObjectList(share, state, false);
  }

  private interface DiskTask {
    void run() throws IOException;
  }

  private void scheduleTask(DiskTask task, long periodMillis) {
    var _ =
        executor.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(
                () -> {
                  try {
                    task.run();
                  } catch (IOException | RuntimeException exception) {
                    if (!executor.isShutdown()) {
                      LOGGER.warn("Blob maintenance failed and will be retried", exception);
                    }
                  }
                }),
            periodMillis,
            periodMillis,
            TimeUnit.MILLISECONDS);
  }

  private void scrubReplicas() throws IOException {
    List<ObjectInfo> objects = store.listReplicas();
    // A node that restarts often still reaches every object.
    Collections.shuffle(objects);
    for (ObjectInfo object : objects) {
      try {
        if (store.verifyReplica(object.path(), scrubLimiter::acquireBytes)
            == ReplicaState.CORRUPT) {
          fetcher.enqueueFetch(object.path());
        }
      } catch (IOException | LogLakeException exception) {
        if (executor.isShutdown()) {
          return;
        }
        LOGGER.warn("Cannot scrub {}: {}", object.path(), exception.toString());
      }
    }
  }

  private void runPassIfDue() throws IOException {
    store.abortExpiredUploads();
    refreshMembership();
    disk.addMembers(placement);
    long startNanos = System.nanoTime();
    Set<String> corruptPaths = store.getCorruptPaths();
    if (startNanos - earliestPassNanos < 0 || lastNodes.isEmpty()) {
      return;
    }
    boolean hasNewCorruption = !knownCorruptPaths.containsAll(corruptPaths);
    boolean isFullPass =
        isPassRequested.getAndSet(false) || hasNewCorruption || startNanos - nextPassNanos >= 0;
    if (!isFullPass
        && changedNodeIds.isEmpty()
        && (unsettledPaths.isEmpty() || startNanos - nextRetryNanos < 0)) {
      return;
    }
    if (isFullPass) {
      store.checkAllFilesExist();
    }
    knownCorruptPaths = corruptPaths;
    corruptPaths.forEach(fetcher::enqueueFetch);
    List<ObjectInfo> objects =
        store.listReplicas().stream()
            .filter(object -> isFullPass || isCheckDue(object.path()))
            .toList();
    Set<String> stillUnsettled = new HashSet<>();
    for (List<ObjectInfo> batch : Lists.partition(objects, BATCH_SIZE)) {
      stillUnsettled.addAll(repairBatch(batch));
    }
    changedNodeIds.clear();
    unsettledPaths = stillUnsettled;
    unsettledObjectCount.set(stillUnsettled.size());
    long endNanos = System.nanoTime();
    earliestPassNanos = endNanos + Math.min(4 * (endNanos - startNanos), repairInterval.toNanos());
    nextRetryNanos = endNanos + RETRY_INTERVAL.toNanos();
    if (isFullPass) {
      fullNodeIdsByPath.keySet().removeIf(path -> !store.getState(path).hasBytes());
      // Nodes that started together drift apart.
      nextPassNanos =
          endNanos
              + (long) (repairInterval.toNanos() * ThreadLocalRandom.current().nextDouble(0.75, 1));
    }
  }

  /** A pass for a change of a few nodes calls only the peers that share objects with them. */
  private boolean isCheckDue(String path) {
    return unsettledPaths.contains(path)
        || placement
            .selectNearbyNodes(
                path,
                node ->
                    !excludedNodeIds.contains(node.nodeId())
                        || changedNodeIds.contains(node.nodeId()))
            .stream()
            .anyMatch(node -> changedNodeIds.contains(node.nodeId()));
  }

  /**
   * Notes the blob nodes that have changed or have been absent for longer than the repair delay.
   */
  private void refreshMembership() {
    List<NodeInfo> nodes = placement.getNodes();
    absences.updateNodes(nodes, System.nanoTime());
    Set<String> excludedIds = absences.getReplacedNodeIds();
    changedNodeIds.addAll(Sets.symmetricDifference(absences.getOverdueNodeIds(), overdueNodeIds));
    overdueNodeIds = absences.getOverdueNodeIds();
    changedNodeIds.addAll(Sets.symmetricDifference(excludedIds, excludedNodeIds));
    if (!nodes.equals(lastNodes)) {
      Set<String> nodeIds = nodes.stream().map(NodeInfo::nodeId).collect(Collectors.toSet());
      for (NodeInfo node : Sets.symmetricDifference(Set.copyOf(nodes), Set.copyOf(lastNodes))) {
        changedNodeIds.add(node.nodeId());
        if (!nodeIds.contains(node.nodeId())) {
          requestPass();
        }
      }
    }
    lastNodes = nodes;
    excludedNodeIds = excludedIds;
    if (!hasNotifiedPeers && !nodes.isEmpty()) {
      hasNotifiedPeers = true;
      placement
          .selectNodes(
              context.nodeId(),
              placement.isLargeCluster() ? 0 : NOTIFIED_PEER_COUNT,
              node -> node.state() != NodeInfo.State.DOWN)
          .forEach(
              node -> {
                var _ =
                    BlobProtocol.callJson(
                        client, node, BlobProtocol.START_REPAIR, true, Boolean.class);
              });
    }
  }

  /** One object during a pass. */
  private final class ObjectCheck {
    final ObjectInfo object;
    final Map<String, ReplicaState> statesByNodeId = new HashMap<>();
    final Set<String> fullNodeIds = new HashSet<>();

    /** The full nodes that have space for the object in their reserve. */
    final List<NodeInfo> reserveNodes = new ArrayList<>();

    List<NodeInfo> targets = List.of();

    ObjectCheck(ObjectInfo object) {
      this.object = object;
    }

    /** Returns whether {@code node} has no space for a copy. */
    boolean skipIfFull(NodeInfo node, StatResponse response) {
      long remainingBytes = response.availableBytes() - object.sizeBytes();
      if (remainingBytes >= 0) {
        if (remainingBytes >= response.reservedBytes()
            || placement.isPrimaryTarget(object.path(), node.nodeId())) {
          return false;
        }
        reserveNodes.add(node);
      }
      return fullNodeIds.add(node.nodeId());
    }

    boolean hasOtherLiveTarget() {
      return targets.stream()
          .anyMatch(
              node ->
                  node.state() != NodeInfo.State.DOWN && !node.nodeId().equals(context.nodeId()));
    }

    boolean hasOtherReplica() {
      return statesByNodeId.entrySet().stream()
          .anyMatch(
              entry ->
                  entry.getValue() == ReplicaState.PRESENT
                      && !entry.getKey().equals(context.nodeId()));
    }

    /**
     * During an outage, an object waits for its nodes to return only while enough others are live,
     * and this node is not being drained.
     */
    void selectTargets() {
      targets = selectTargetsWithout(excludedNodeIds);
      long liveCount = targets.stream().filter(node -> node.state() != NodeInfo.State.DOWN).count();
      if (liveCount < Math.max(Placement.DEFAULT_MIN_REPLICA_COUNT, placement.getMinReplicaCount())
          || excludedNodeIds.contains(context.nodeId())) {
        targets = selectTargetsWithout(overdueNodeIds);
      }
    }

    private List<NodeInfo> selectTargetsWithout(Set<String> nodeIds) {
      return placement.selectTargets(
          object.path(),
          node -> !nodeIds.contains(node.nodeId()) && !fullNodeIds.contains(node.nodeId()));
    }
  }

  /** Returns the paths of the objects that need another pass soon. */
  private List<String> repairBatch(List<ObjectInfo> objects) throws IOException {
    List<ObjectCheck> checks = objects.stream().map(ObjectCheck::new).toList();
    // A full node is replaced by the next one in placement order.
    for (List<ObjectCheck> remaining = checks; !remaining.isEmpty(); ) {
      remaining = fetchStates(remaining);
    }
    Map<NodeInfo, List<String>> pathsToFetch = new HashMap<>();
    Map<NodeInfo, List<String>> urgentPathsToFetch = new HashMap<>();
    Map<NodeInfo, List<String>> firstPathsToFetch = new HashMap<>();
    List<String> unsettled = new ArrayList<>();
    for (ObjectCheck check : checks) {
      String path = check.object.path();
      if (check.statesByNodeId.containsValue(ReplicaState.DELETED)) {
        store.deleteObject(path);
        continue;
      }
      int presentCount = 0;
      boolean needsSecondReplica = !check.hasOtherReplica();
      boolean isSettled = true;
      for (NodeInfo target : check.targets) {
        ReplicaState state = check.statesByNodeId.get(target.nodeId());
        presentCount += state == ReplicaState.PRESENT ? 1 : 0;
        isSettled &= state == ReplicaState.PRESENT || target.state() != NodeInfo.State.UP;
        if (state == ReplicaState.MISSING && target.state() == NodeInfo.State.UP) {
          (needsSecondReplica ? firstPathsToFetch : pathsToFetch)
              .computeIfAbsent(target, _ -> new ArrayList<>())
              .add(path);
          needsSecondReplica = false;
        }
      }
      if (check.fullNodeIds.isEmpty()) {
        fullNodeIdsByPath.remove(path);
      } else {
        fullNodeIdsByPath.put(path, check.fullNodeIds);
        isSettled &= check.targets.size() >= Placement.REPLICA_COUNT;
      }
      if (!check.reserveNodes.isEmpty() && !check.hasOtherLiveTarget()) {
        urgentPathsToFetch
            .computeIfAbsent(check.reserveNodes.getFirst(), _ -> new ArrayList<>())
            .add(path);
        isSettled = false;
      }
      if (presentCount >= Math.max(Placement.REPLICA_COUNT, check.targets.size())
          && check.targets.stream().noneMatch(node -> node.nodeId().equals(context.nodeId()))) {
        store.evictReplica(path, () -> areReplicasDurable(path, check.targets));
        isSettled = store.getState(path) == ReplicaState.MISSING;
      }
      if (!isSettled) {
        unsettled.add(path);
      }
    }
    requestFetches(BlobProtocol.REPLICATE_URGENTLY, urgentPathsToFetch);
    requestFetches(BlobProtocol.REPLICATE_FIRST, firstPathsToFetch);
    requestFetches(BlobProtocol.REPLICATE, pathsToFetch);
    return unsettled;
  }

  private void requestFetches(RpcMethod method, Map<NodeInfo, List<String>> pathsByNode) {
    pathsByNode.forEach(
        (node, paths) -> {
          var _ = BlobProtocol.callJson(client, node, method, paths, Boolean.class);
        });
  }

  /** Asks each target once about all its objects, and returns the checks that found a full node. */
  private List<ObjectCheck> fetchStates(List<ObjectCheck> checks) {
    Map<NodeInfo, List<ObjectCheck>> checksByNode = new HashMap<>();
    for (ObjectCheck check : checks) {
      check.selectTargets();
      for (NodeInfo target : check.targets) {
        if (target.state() != NodeInfo.State.DOWN
            && !check.statesByNodeId.containsKey(target.nodeId())) {
          checksByNode.computeIfAbsent(target, _ -> new ArrayList<>()).add(check);
        }
      }
    }
    Map<NodeInfo, CompletableFuture<Optional<StatResponse>>> responses = new HashMap<>();
    checksByNode.forEach(
        (node, nodeChecks) ->
            responses.put(
                node,
                BlobProtocol.callJson(
                        client,
                        node,
                        BlobProtocol.STAT,
                        new StatRequest(
                            nodeChecks.stream().map(check -> check.object.path()).toList(), false),
                        StatResponse.class)
                    .thenApply(Optional::of)
                    .exceptionally(_ -> Optional.empty())));
    Set<ObjectCheck> redirected = new LinkedHashSet<>();
    responses.forEach(
        (node, future) ->
            Futures.await(future)
                .ifPresent(
                    response -> {
                      Iterator<ReplicaState> states = response.states().iterator();
                      for (ObjectCheck check : checksByNode.getOrDefault(node, List.of())) {
                        ReplicaState state = states.next();
                        check.statesByNodeId.put(node.nodeId(), state);
                        if ((state == ReplicaState.MISSING || state == ReplicaState.CORRUPT)
                            && check.skipIfFull(node, response)) {
                          redirected.add(check);
                        }
                      }
                    }));
    return List.copyOf(redirected);
  }

  /** A disk that is not admitted does not count: it may stand in for a missing mount. */
  private boolean areReplicasDurable(String path, List<NodeInfo> nodes) {
    var request = new StatRequest(List.of(path), true);
    return nodes.stream()
        .map(
            node ->
                BlobProtocol.callJson(client, node, BlobProtocol.STAT, request, StatResponse.class)
                    .thenApply(
                        response ->
                            response.states().getFirst() == ReplicaState.PRESENT
                                && !response.isUnverified())
                    .exceptionally(_ -> false))
        .toList()
        .stream()
        .allMatch(Futures::await);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
