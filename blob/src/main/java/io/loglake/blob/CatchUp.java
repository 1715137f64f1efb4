package io.loglake.blob;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.loglake.blob.BlobProtocol.ObjectList;
import io.loglake.blob.BlobProtocol.ReplicaState;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import io.loglake.rpc.RpcClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the replicas that a starting node lacks, and keeps the node from being ready until then.
 * An operator who waits for readiness between two disk replacements thus never removes a last copy.
 * The node serves reads and writes meanwhile.
 */
final class CatchUp implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatchUp.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(3);

  /** How long a disk that has lost nothing waits for each further peer, which may hang. */
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(10);

  /** In a large cluster, a new disk asks this many peers whether it replaces another. */
  private static final int SAMPLED_PEER_COUNT = 16;

  private final BlobDisk disk;
  private final String nodeId;
  private final String address;
  private final Placement placement;
  private final ReplicaFetcher fetcher;
  private final RpcClient client;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(BackgroundThreads.createFactory("blob-catch-up-"));
  private volatile @Nullable String waitReason = "the node is not registered";

  CatchUp(
      BlobDisk disk,
      String address,
      Placement placement,
      ReplicaFetcher fetcher,
      RpcClient client) {
    this.disk = disk;
    this.nodeId = disk.getState().nodeId();
    this.address = address;
    this.placement = placement;
    this.fetcher = fetcher;
    this.client = client;
  }

  void start() {
    executor.execute(this::runRounds);
  }

  /** Returns why the node is not ready, or empty once it is. */
  Optional<String> findWaitReason() {
    return Optional.ofNullable(waitReason);
  }

  /** Returns whether this class, and not the repair of peers, selects the copies for the disk. */
  boolean isFillingNewDisk() {
    return waitReason != null && !disk.getState().isCaughtUp();
  }

  private void runRounds() {
    long delayNanos = MIN_RETRY_DELAY.toNanos();
    try {
      while (findRegistration().isEmpty()) {
        Thread.sleep(MIN_RETRY_DELAY);
      }
      while (!executor.isShutdown()) {
        long startNanos = System.nanoTime();
        try {
          runRound();
        } catch (IOException | RuntimeException failure) {
          reportWaitReason("a replica cannot be copied: " + failure.getMessage());
        }
        if (waitReason == null && disk.getState().isCaughtUp()) {
          return;
        }
        delayNanos =
            Math.min(2 * delayNanos + System.nanoTime() - startNanos, MAX_RETRY_DELAY.toNanos());
        // The calls per second of a large cluster grow only linearly with its size.
        Thread.sleep(
            placement.isLargeCluster()
                ? Duration.ofMillis(100L * placement.getNodes().size())
                : Duration.ofNanos(delayNanos));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  Optional<NodeInfo> findRegistration() {
    return placement.getLiveNodes().stream()
        .filter(
            node ->
                node.nodeId().equals(nodeId)
                    && node.rpcAddress().equals(address)
                    && Set.of("", disk.getDiskId()).contains(node.getBlobDiskId()))
        .findFirst();
  }

  private void runRound() throws IOException, InterruptedException {
    boolean wasCaughtUp = disk.getState().isCaughtUp();
    if (waitReason != null
        && placement.isLargeCluster()
        && (wasCaughtUp || isFirstDiskInSample())) {
      waitReason = null;
      return;
    }
    disk.addMembers(placement);
    Map<String, ObjectList> lists = fetchShares(Integer.MAX_VALUE).values();
    List<DiskState> peerStates = getDiskStates(lists);
    peerStates.forEach(state -> disk.mergeMembers(state.members()));
    Set<String> silentNodeIds = disk.getState().findMissingPeerIds(lists.keySet());
    List<DiskState> caughtUpPeers = peerStates.stream().filter(DiskState::isCaughtUp).toList();
    boolean hasLostNothing = wasCaughtUp || disk.getState().isFirstDiskOfNode(caughtUpPeers);
    // A write needs only two replicas: one on the lost disk and one on any silent node.
    boolean isShareKnown = silentNodeIds.isEmpty();
    try {
      if (!hasLostNothing) {
        copyReplicas(listLastReplicas(lists.values()));
      }
      copyReplicas(disk.listMissingObjects(lists.values(), false));
      if (!wasCaughtUp) {
        disk.copyMarkers(lists.values());
      }
    } catch (LogLakeException failure) {
      // Repair places the replicas of a full node elsewhere.
      if (wasCaughtUp
          || (failure.getErrorCode() == ErrorCode.DISK_FULL
              && (hasLostNothing
                  || (isShareKnown && listLastReplicas(lists.values()).isEmpty())))) {
        waitReason = null;
      }
      throw failure;
    }
    // Half of the nodes have every marker, because a majority stored it.
    if (isShareKnown || (hasLostNothing && caughtUpPeers.size() >= silentNodeIds.size())) {
      disk.markCaughtUp();
    }
    if (hasLostNothing || isShareKnown) {
      waitReason = null;
    }
    reportWaitReason(
        "blob nodes that may hold its replicas do not answer; start or decommission them: nodeIds="
            + Iterables.limit(silentNodeIds, 10));
  }

  private NodeResponses<ObjectList> fetchShares(int maxPeerCount) throws InterruptedException {
    NodeInfo self =
        findRegistration()
            .orElseThrow(
                () -> new LogLakeException(ErrorCode.UNAVAILABLE, "The node is not registered"));
    return NodeResponses.collect(
        placement.selectNodes(
            nodeId,
            maxPeerCount,
            node -> node.state() != NodeInfo.State.DOWN && !node.nodeId().equals(nodeId)),
        node -> fetchShare(node, self),
        _ -> disk.getState().isCaughtUp(),
        PEER_TIMEOUT);
  }

  /** A {@code peer} without a disk id runs an earlier version, which can only list all objects. */
  private CompletableFuture<ObjectList> fetchShare(NodeInfo peer, NodeInfo self) {
    if (!peer.getBlobDiskId().isEmpty()) {
      return BlobProtocol.callJson(client, peer, BlobProtocol.LIST_SHARE, self, ObjectList.class);
    }
    return BlobProtocol.callJson(client, peer, BlobProtocol.LIST, "", ObjectList.class)
        .thenApply(
            list ->
                new ObjectList(
                    list.objects().stream().filter(this::isInShare).toList(), list.disk(), null));
  }

  private boolean isInShare(ObjectInfo object) {
    return BlobProtocol.isMarker(object.path()) || placement.isPrimaryTarget(object.path(), nodeId);
  }

  private boolean isFirstDiskInSample() throws InterruptedException {
    return disk.getState()
        .isFirstDiskOfNode(getDiskStates(fetchShares(SAMPLED_PEER_COUNT).values()));
  }

  private static List<DiskState> getDiskStates(Map<String, ObjectList> lists) {
    return lists.values().stream().map(ObjectList::getDiskState).toList();
  }

  /** Returns the objects that this disk lacks and only one of {@code lists} has. */
  private List<ObjectInfo> listLastReplicas(Collection<ObjectList> lists) {
    Multiset<ObjectInfo> replicas = HashMultiset.create();
    lists.forEach(list -> replicas.addAll(list.objects()));
    if (!disk.getState().isFirstDiskOfNode(lists.stream().map(ObjectList::getDiskState).toList())) {
      lists.forEach(list -> replicas.addAll(list.getHandoffObjects()));
    }
    return replicas.elementSet().stream()
        .filter(object -> replicas.count(object) == 1 && !BlobProtocol.isMarker(object.path()))
        .filter(object -> disk.getStore().getState(object.path()) == ReplicaState.MISSING)
        .toList();
  }

  /** Tries every replica, and then throws the last failure. */
  private void copyReplicas(List<ObjectInfo> missingObjects) {
    if (!missingObjects.isEmpty()) {
      reportWaitReason(
          "it copies its replicas: objectCount=%d, sizeBytes=%d"
              .formatted(
                  missingObjects.size(),
                  missingObjects.stream().mapToLong(ObjectInfo::sizeBytes).sum()));
    }
    LogLakeException lastFailure = null;
    for (List<ObjectInfo> batch : Iterables.partition(missingObjects, 16)) {
      try {
        Futures.await(
            CompletableFuture.allOf(
                batch.stream().map(this::fetchReplica).toArray(CompletableFuture<?>[]::new)));
      } catch (LogLakeException failure) {
        lastFailure = failure;
      }
    }
    if (lastFailure != null) {
      throw lastFailure;
    }
  }

  private CompletableFuture<Void> fetchReplica(ObjectInfo object) {
    disk.getStore().checkSpace(object.path(), object.sizeBytes());
    return fetcher.fetchReplica(object.path(), true);
  }

  /** A node that is ready stays ready. */
  private void reportWaitReason(String reason) {
    if (waitReason != null && !reason.equals(waitReason)) {
      waitReason = reason;
      LOGGER.info("The blob node is not ready: {}", reason);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
