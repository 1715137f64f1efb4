package io.loglake.blob;

import com.google.common.collect.Iterables;
import io.loglake.blob.BlobProtocol.ObjectList;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import io.loglake.rpc.RpcClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the replicas that a starting node lacks, and keeps the node from being ready until then.
 * An operator who waits for readiness between two disk replacements thus never removes a last copy.
 * The node serves reads and writes meanwhile.
 *
 * <p>First it admits the disk, by the objects that the catalog needs. Then it copies the rest of
 * its share, by the listings of its peers, which also cover what an emptied catalog does not know.
 */
final class ReplicaBackfill implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaBackfill.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(3);

  /** How long a disk that has lost nothing waits for each further peer, which may hang. */
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(10);

  /** A new disk asks this many peers whether it replaces another. */
  private static final int SAMPLED_PEER_COUNT = 16;

  private final BlobDisk disk;
  private final DiskAdmission admission;
  private final long initialLostFileCount;

  /** A disk that starts without markers copies everything, so its age does not matter. */
  private final boolean startedWithoutMarkers;

  private final String nodeId;
  private final String address;
  private final Placement placement;
  private final ReplicaFetcher fetcher;
  private final RpcClient client;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(BackgroundThreads.createFactory("blob-backfill-"));
  private volatile @Nullable String waitReason = "the node is not registered";
  private volatile boolean lacksUnavailableObject;

  /** False if the catalog named no object, as before a restore. */
  private boolean isVerifiedByCatalog;

  /** The incarnation of the catalog to which {@code isVerifiedByCatalog} refers. */
  private @Nullable String checkedIncarnationId;

  /** The position of the catalog before that check. */
  private Optional<DiskCatalog.Position> checkedPosition = Optional.empty();

  /** Whether the disk is recorded, ready and caught up. It may still have to become current. */
  private boolean isBackfilled;

  /** The result of the previous check. */
  private Set<String> unavailablePaths = Set.of();

  ReplicaBackfill(
      BlobDisk disk,
      DiskAdmission admission,
      String address,
      Placement placement,
      ReplicaFetcher fetcher,
      RpcClient client) {
    this.disk = disk;
    this.admission = admission;
    initialLostFileCount = disk.getStore().getLostFileCount();
    startedWithoutMarkers = !disk.getState().hasMarkers();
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
    return Optional.ofNullable(isOutdated() ? "files were deleted from its disk" : waitReason);
  }

  BlobProtocol.DiskStatus getDiskStatus() {
    return new BlobProtocol.DiskStatus(
        admission.isAdmitted(),
        lacksUnavailableObject && waitReason != null,
        findWaitReason().map(BlobService::removeDetails).orElse(""));
  }

  /** Returns whether the disk has lost files since this object was created. */
  boolean isOutdated() {
    return disk.getStore().getLostFileCount() != initialLostFileCount;
  }

  /** Returns whether this class, and not the repair of peers, selects the copies for the disk. */
  boolean isFillingNewDisk() {
    return waitReason != null && !lacksUnavailableObject && !disk.getState().isCaughtUp();
  }

  private void runRounds() {
    long delayNanos = MIN_RETRY_DELAY.toNanos();
    try {
      while (findRegistration().isEmpty()) {
        Thread.sleep(MIN_RETRY_DELAY);
      }
      waitReason = "it checks its replicas";
      while (!executor.isShutdown()) {
        long startNanos = System.nanoTime();
        try {
          if (runRound()) {
            return;
          }
        } catch (IOException | RuntimeException failure) {
          reportWaitReason("its replicas cannot be checked or copied: " + failure.getMessage());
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

  /** Returns whether nothing is left to do. */
  private boolean runRound() throws IOException, InterruptedException {
    if (!isBackfilled) {
      isBackfilled = backfillDisk();
    }
    return waitReason == null && tryMarkCurrent() && isBackfilled;
  }

  private boolean backfillDisk() throws IOException, InterruptedException {
    disk.addMembers(placement);
    if (waitReason != null && !isVerifiedByCatalog && !admitDisk()) {
      return false;
    }
    boolean isRecorded = admission.recordDisk();
    if (waitReason != null || !disk.getState().isCaughtUp()) {
      copyShare();
    }
    return isRecorded && waitReason == null && disk.getState().isCaughtUp();
  }

  /** Returns whether the disk is current. A check against a catalog ends with its restore. */
  private boolean tryMarkCurrent() throws IOException, InterruptedException {
    if (disk.getVolatileFingerprint().isCurrent()) {
      return true;
    }
    // A catalog and a disk that were rolled back together would confirm each other.
    if (admission.isCatalogSuspended()) {
      return false;
    }
    if (!startedWithoutMarkers && isCheckOutdated()) {
      if (!placement.isLargeCluster()) {
        disk.copyMarkers(fetchShares(Integer.MAX_VALUE).values().values());
      }
      var _ = admitDisk();
      // The next round sees whether the catalog changed during the check.
      return false;
    }
    if (isVerifiedByCatalog || startedWithoutMarkers) {
      disk.getVolatileFingerprint().markCurrent();
    }
    return disk.getVolatileFingerprint().isCurrent();
  }

  /** A catalog that named no object at the last check may name one after any change. */
  private boolean isCheckOutdated() {
    return !admission.getCatalogIncarnationId().equals(checkedIncarnationId)
        || (!isVerifiedByCatalog && !admission.findCatalogPosition().equals(checkedPosition));
  }

  /** Copies the under-replicated objects, and returns whether no required one is unavailable. */
  private boolean admitDisk() throws IOException, InterruptedException {
    String incarnationId = admission.getCatalogIncarnationId();
    Optional<DiskCatalog.Position> position = admission.findCatalogPosition();
    boolean isPending = isDiskPending();
    MissingReplicas missing = admission.findMissingReplicas(isPending);
    // A backup can be superseded and deleted during a check, so only a repeated result is reported.
    lacksUnavailableObject =
        missing.unavailablePaths().stream().anyMatch(unavailablePaths::contains);
    unavailablePaths = missing.unavailablePaths();
    if (!isPending && missing.readinessOnlyPaths().containsAll(unavailablePaths)) {
      // Writes need not wait for the copies of a disk that the catalog already records.
      admission.markAdmitted();
    }
    if (!missing.underReplicatedPaths().isEmpty()) {
      reportWaitReason(
          "it copies under-replicated files: objectCount=" + missing.underReplicatedPaths().size());
      fetchAll(
          missing.underReplicatedPaths(),
          path ->
              isPending
                  ? fetcher.fetchReplica(path, ReplicaFetcher.Priority.CRITICAL)
                  : fetchUnlessFull(path));
    }
    if (lacksUnavailableObject) {
      reportUnavailableObjects(unavailablePaths);
    }
    if (!unavailablePaths.isEmpty()) {
      return false;
    }
    admission.markAdmitted();
    isVerifiedByCatalog = missing.requiredCount() > 0;
    checkedIncarnationId = incarnationId;
    checkedPosition = position;
    return true;
  }

  /** A full disk lacks the objects that it refused. Repair places their replicas elsewhere. */
  private CompletableFuture<Void> fetchUnlessFull(String path) {
    return fetcher
        .fetchReplica(path, ReplicaFetcher.Priority.CRITICAL)
        .exceptionallyCompose(
            failure ->
                LogLakeException.from(failure).getErrorCode() == ErrorCode.DISK_FULL
                    ? CompletableFuture.allOf()
                    : CompletableFuture.failedFuture(failure));
  }

  private void reportUnavailableObjects(Set<String> paths) {
    Set<String> liveNodeIds =
        placement.getLiveNodes().stream().map(NodeInfo::nodeId).collect(Collectors.toSet());
    Set<String> downNodeIds = disk.getState().findMissingPeerIds(liveNodeIds);
    reportWaitReason(
        "%s: downNodeIds=%s, objectCount=%d, paths=%s"
            .formatted(
                downNodeIds.isEmpty()
                    ? BlobService.DATA_LOSS_REASON
                    : "no live blob node has some files of the catalog; start the other blob nodes, or restart once with blob.accept_data_loss=true if their disks are lost",
                Iterables.limit(downNodeIds, 10),
                paths.size(),
                Iterables.limit(paths, 3)));
  }

  /**
   * Returns whether the disk may lack replicas outside its share that its node has acknowledged.
   */
  private boolean isDiskPending() throws InterruptedException {
    DiskState state = disk.getState();
    Optional<String> admittedDiskId = admission.findAdmittedDiskId();
    if (admittedDiskId.isPresent()) {
      return state.hasLostReplicas() || !admittedDiskId.get().equals(state.diskId());
    }
    // After an upgrade or a restore, only the other disks tell an added node from a replaced disk.
    return !state.isCaughtUp()
        && !state.isFirstDiskOfNode(
            fetchSampledStates().stream().filter(DiskState::isCaughtUp).toList());
  }

  private void copyShare() throws IOException, InterruptedException {
    boolean wasCaughtUp = disk.getState().isCaughtUp();
    if (waitReason != null
        && placement.isLargeCluster()
        && (wasCaughtUp || disk.getState().isFirstDiskOfNode(fetchSampledStates()))) {
      waitReason = null;
      return;
    }
    Map<String, ObjectList> lists = fetchShares(Integer.MAX_VALUE).values();
    List<DiskState> peerStates = getDiskStates(lists);
    peerStates.forEach(state -> disk.mergeMembers(state.members()));
    Set<String> silentNodeIds = disk.getState().findMissingPeerIds(lists.keySet());
    List<DiskState> caughtUpPeers = peerStates.stream().filter(DiskState::isCaughtUp).toList();
    boolean hasLostNothing = wasCaughtUp || disk.getState().isFirstDiskOfNode(caughtUpPeers);
    boolean mayLackLastReplica = !hasLostNothing && !isVerifiedByCatalog;
    try {
      if (wasCaughtUp && !disk.getVolatileFingerprint().isCurrent()) {
        // It precedes the replicas, because their failure leaves such a disk ready.
        disk.copyMarkers(lists.values());
      }
      copyReplicas(disk.listMissingObjects(lists.values(), false));
      if (!wasCaughtUp) {
        disk.copyMarkers(lists.values());
      }
    } catch (LogLakeException failure) {
      // Repair places the replicas of a full node elsewhere.
      if (wasCaughtUp || (failure.getErrorCode() == ErrorCode.DISK_FULL && !mayLackLastReplica)) {
        waitReason = null;
      }
      throw failure;
    }
    // Half of the nodes have every marker, because a majority stored it.
    if (silentNodeIds.isEmpty()
        || (hasLostNothing && caughtUpPeers.size() >= silentNodeIds.size())) {
      disk.markCaughtUp();
    }
    if (silentNodeIds.isEmpty() || !mayLackLastReplica) {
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
        node ->
            BlobProtocol.callJson(client, node, BlobProtocol.LIST_SHARE, self, ObjectList.class),
        _ -> isVerifiedByCatalog || disk.getState().isCaughtUp(),
        PEER_TIMEOUT);
  }

  private List<DiskState> fetchSampledStates() throws InterruptedException {
    return getDiskStates(fetchShares(SAMPLED_PEER_COUNT).values());
  }

  private static List<DiskState> getDiskStates(Map<String, ObjectList> lists) {
    return lists.values().stream().map(ObjectList::disk).toList();
  }

  private void copyReplicas(List<ObjectInfo> missingObjects) {
    if (!missingObjects.isEmpty()) {
      reportWaitReason(
          "it copies its replicas: objectCount=%d, sizeBytes=%d"
              .formatted(
                  missingObjects.size(),
                  missingObjects.stream().mapToLong(ObjectInfo::sizeBytes).sum()));
    }
    fetchAll(missingObjects, this::fetchReplica);
  }

  /** Tries every object, and then throws the last failure. */
  private static <T> void fetchAll(List<T> objects, Function<T, CompletableFuture<Void>> fetch) {
    LogLakeException lastFailure = null;
    for (List<T> batch : Iterables.partition(objects, 16)) {
      try {
        Futures.await(
            CompletableFuture.allOf(
                batch.stream().map(fetch).toArray(CompletableFuture<?>[]::new)));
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
    return fetcher.fetchReplica(object.path(), ReplicaFetcher.Priority.BACKFILL);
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
