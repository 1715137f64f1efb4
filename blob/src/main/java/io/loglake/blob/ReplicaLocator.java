package io.loglake.blob;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.loglake.blob.BlobProtocol.ReplicaState;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Finds the nodes to read an object from: first by placement, then by asking ever more nodes. */
final class ReplicaLocator {
  private static final int FIRST_SEARCH_WIDTH = 8;

  private final Placement placement;
  private final PeerTracker peers;
  private final RpcClient client;

  /** The nodes on which a search found objects that were not on their target nodes. */
  private final Cache<String, NodeInfo> foundLocations =
      CacheBuilder.newBuilder().maximumSize(10_000).expireAfterWrite(Duration.ofMinutes(1)).build();

  ReplicaLocator(Placement placement, PeerTracker peers, RpcClient client) {
    this.placement = placement;
    this.peers = peers;
    this.client = client;
  }

  /** Returns the live target nodes in order of read cost, then the handoff nodes. */
  List<NodeInfo> listLikelyNodes(String path) {
    record Candidate(NodeInfo node, long cost) {}
    List<NodeInfo> targets = placement.selectTargets(path, _ -> true);
    Collections.shuffle(targets, ThreadLocalRandom.current());
    Set<NodeInfo> nodes = new LinkedHashSet<>();
    Optional.ofNullable(foundLocations.getIfPresent(path))
        .filter(node -> !peers.getPeer(node).isSuspect())
        .ifPresent(nodes::add);
    targets.stream()
        .filter(node -> node.state() != NodeInfo.State.DOWN)
        .map(node -> new Candidate(node, peers.getPeer(node).getReadCost()))
        .sorted(Comparator.comparingLong(Candidate::cost))
        .forEachOrdered(candidate -> nodes.add(candidate.node()));
    if (targets.stream().anyMatch(node -> node.state() != NodeInfo.State.UP)) {
      nodes.addAll(placement.selectTargets(path, node -> node.state() == NodeInfo.State.UP));
    }
    return List.copyOf(nodes);
  }

  /**
   * Asks all nodes outside {@code excludedNodeIds}, in widening waves, until one has the object or
   * knows that it was deleted. Blocks.
   */
  Optional<NodeInfo> searchReplica(String path, Set<String> excludedNodeIds)
      throws InterruptedException {
    Set<String> askedNodeIds = new HashSet<>(excludedNodeIds);
    BlockingQueue<Map.Entry<NodeInfo, ReplicaState>> answers = new LinkedBlockingQueue<>();
    int pendingCount = 0;
    for (long width = FIRST_SEARCH_WIDTH; ; width *= 4) {
      List<NodeInfo> wave =
          placement.selectNodes(
              path, (int) Math.min(width, 1024), node -> !askedNodeIds.contains(node.nodeId()));
      for (NodeInfo node : wave) {
        askedNodeIds.add(node.nodeId());
        pendingCount++;
        var _ =
            BlobProtocol.fetchState(client, node, path, false)
                .thenAccept(
                    state -> answers.add(Map.entry(node, state.orElse(ReplicaState.MISSING))));
      }
      for (; pendingCount > 0; pendingCount--) {
        // Unresponsive nodes do not hold back the next wave.
        Map.Entry<NodeInfo, ReplicaState> answer =
            wave.isEmpty() ? answers.take() : answers.poll(200, TimeUnit.MILLISECONDS);
        if (answer == null) {
          break;
        }
        if (answer.getValue() == ReplicaState.DELETED) {
          return Optional.empty();
        }
        if (answer.getValue().hasBytes()) {
          foundLocations.put(path, answer.getKey());
          return Optional.of(answer.getKey());
        }
      }
      if (wave.isEmpty()) {
        return Optional.empty();
      }
    }
  }
}
