package io.loglake.blob;

import io.loglake.blob.BlobProtocol.ObjectList;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ObjectStore;
import io.loglake.rpc.RpcClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches what the quorums of {@link StoreListing} need from a disk: the markers that are older
 * than it, and the removals of members that it missed. It does not wait for {@link
 * ReplicaBackfill}, whose copies can take hours, and makes no calls while the disk lacks neither.
 */
final class QuorumSynchronizer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuorumSynchronizer.class);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(5);
  private static final int SAMPLED_PEER_COUNT = 3;

  private final BlobDisk disk;
  private final String nodeId;
  private final Placement placement;
  private final RpcClient client;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(BackgroundThreads.createFactory("blob-quorum-"));
  private long sampleIndex;

  QuorumSynchronizer(BlobDisk disk, Placement placement, RpcClient client) {
    this.disk = disk;
    this.nodeId = disk.getState().nodeId();
    this.placement = placement;
    this.client = client;
  }

  void start(BooleanSupplier isRegistered) {
    executor.execute(() -> runRounds(isRegistered));
  }

  private void runRounds(BooleanSupplier isRegistered) {
    try {
      while (!executor.isShutdown()) {
        // The calls per second of a cluster grow only linearly with its size.
        Thread.sleep(Duration.ofMillis(Math.max(1000, 100L * placement.getNodes().size())));
        try {
          if (isRegistered.getAsBoolean()) {
            runRound();
          }
        } catch (IOException | RuntimeException failure) {
          LOGGER.warn("Cannot copy markers and members yet: {}", failure.toString());
          Thread.sleep(FAILURE_DELAY);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runRound() throws IOException, InterruptedException {
    if (!disk.getState().hasMarkers()) {
      disk.addMembers(placement);
      Map<String, ObjectList> lists = fetchLists(Integer.MAX_VALUE);
      disk.copyMarkers(lists.values());
      mergeUnregisteredMembers(lists);
      if (containsAllMarkers(lists)) {
        disk.recordMarkersCopied();
      }
    } else if (!getRegisteredNodeIds().containsAll(disk.getState().getMemberIds())) {
      mergeUnregisteredMembers(fetchLists(SAMPLED_PEER_COUNT));
    }
  }

  /** The removal of a node that is still registered in this node's view would be undone. */
  private void mergeUnregisteredMembers(Map<String, ObjectList> lists) throws IOException {
    Set<String> registeredNodeIds = getRegisteredNodeIds();
    for (ObjectList list : lists.values()) {
      Map<String, DiskState.Member> members = new HashMap<>(list.disk().members());
      members.keySet().removeAll(registeredNodeIds);
      DiskState state = disk.getState();
      if (!state.mergeMembers(members).equals(state)) {
        // The markers must be on a majority of the remaining members.
        disk.copyMarkers(lists.values());
        disk.mergeMembers(members);
      }
    }
  }

  /** Any half of the members has every marker, because a majority stored it. */
  private boolean containsAllMarkers(Map<String, ObjectList> lists) {
    DiskState state = disk.getState();
    List<DiskState> sources =
        lists.values().stream().map(ObjectList::disk).filter(DiskState::hasMarkers).toList();
    // A peer that does not count this node yet still acknowledges markers for a smaller majority.
    boolean isKnownToPeers =
        placement.isLargeCluster()
            || lists.values().stream().allMatch(list -> list.disk().members().containsKey(nodeId));
    return isKnownToPeers
        && (2 * sources.size() >= state.getMemberIds().size()
            || (state.isFirstDiskOfNode(sources)
                && sources.size() >= state.findMissingPeerIds(lists.keySet()).size()));
  }

  private Map<String, ObjectList> fetchLists(int maxPeerCount) throws InterruptedException {
    return NodeResponses.collect(
            placement.selectNodes(
                nodeId + "/" + sampleIndex++,
                maxPeerCount,
                node -> node.state() != NodeInfo.State.DOWN && !node.nodeId().equals(nodeId)),
            node ->
                BlobProtocol.callJson(
                    client, node, BlobProtocol.LIST, ObjectStore.CATALOG_PREFIX, ObjectList.class),
            lists -> !lists.isEmpty(),
            PEER_TIMEOUT)
        .values();
  }

  private Set<String> getRegisteredNodeIds() {
    return placement.getNodes().stream().map(NodeInfo::nodeId).collect(Collectors.toSet());
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
