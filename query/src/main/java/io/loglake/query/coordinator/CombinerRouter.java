package io.loglake.query.coordinator;

import com.google.common.collect.Comparators;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.query.layout.NodeGroups;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.worker.Protocol;
import io.loglake.rpc.RpcClient;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the shards of a stage among groups of workers, and selects the member of each group that
 * combines for this coordinator. It is one of two fixed members, so a coordinator keeps few
 * connections, and differs between coordinators, so all members combine. Thread-safe.
 */
public final class CombinerRouter {
  /** With a round every second, no connection is silent for the 30 s after which paths expire. */
  private static final int ROUNDS_PER_PING = 15;

  /**
   * The second choice combines if the first one's queue exceeds twice its own by this many tasks.
   */
  private static final int MIN_TASK_COUNT_DIFFERENCE = 8;

  private static final Duration PING_TIMEOUT = Duration.ofSeconds(10);

  private final WorkerRouter router;
  private final RpcClient rpc;
  private final int maxFanOut;
  private final AtomicInteger pingRound =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(ROUNDS_PER_PING));

  /** The entries whose owners belong to one group, and the usable workers of that group. */
  record Group(List<ShardLayout.Entry> entries, List<NodeInfo> members) {}

  public CombinerRouter(WorkerRouter router, RpcClient rpc, int maxFanOut) {
    if (maxFanOut < 2) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "query.max_fan_out must be at least 2, got " + maxFanOut);
    }
    this.router = router;
    this.rpc = rpc;
    this.maxFanOut = maxFanOut;
  }

  /** Returns no group if the cluster is small enough to send tasks to the workers directly. */
  List<Group> groupEntries(List<ShardLayout.Entry> entries) {
    List<NodeInfo> workers = router.findCandidates(Set.of());
    if (workers.size() <= maxFanOut) {
      return List.of();
    }
    Map<Integer, List<NodeInfo>> membersByIndex = groupWorkers(workers);
    return entries.stream()
        .collect(Collectors.groupingBy(entry -> findGroupIndex(entry.owner(), workers)))
        .entrySet()
        .stream()
        .map(
            group ->
                new Group(group.getValue(), membersByIndex.getOrDefault(group.getKey(), List.of())))
        .toList();
  }

  /**
   * Pings some of this node's combiners and of the workers of its group, so that no query waits for
   * a handshake, or for a network path that has expired.
   */
  public void pingPeers() {
    List<NodeInfo> workers = router.findCandidates(Set.of());
    if (workers.size() <= maxFanOut) {
      return;
    }
    Map<Integer, List<NodeInfo>> membersByIndex = groupWorkers(workers);
    int round = pingRound.updateAndGet(previous -> (previous + 1) % ROUNDS_PER_PING);
    Stream.concat(
            membersByIndex
                .getOrDefault(findGroupIndex(router.getLocalNodeId(), workers), List.of())
                .stream(),
            membersByIndex.values().stream().flatMap(members -> listChoices(members).stream()))
        .distinct()
        .filter(peer -> Math.floorMod(peer.nodeId().hashCode(), ROUNDS_PER_PING) == round)
        .forEach(
            peer -> {
              var _ =
                  rpc.call(peer.rpcAddress(), Protocol.PING, new byte[0], PING_TIMEOUT)
                      .thenAccept(
                          reply -> router.recordTaskCount(peer, Json.decode(reply, Integer.class)));
            });
  }

  private Map<Integer, List<NodeInfo>> groupWorkers(List<NodeInfo> workers) {
    return workers.stream()
        .collect(Collectors.groupingBy(worker -> findGroupIndex(worker.nodeId(), workers)));
  }

  private int findGroupIndex(String nodeId, List<NodeInfo> workers) {
    return NodeGroups.findGroupIndex(nodeId, workers.size(), maxFanOut / 2);
  }

  /** Returns a member of {@code group}, else any other usable node, or null if all are excluded. */
  @Nullable NodeInfo selectCombiner(Group group, Set<String> excludedNodeIds) {
    List<NodeInfo> members =
        group.members.stream()
            .filter(member -> !excludedNodeIds.contains(member.nodeId()))
            .toList();
    List<NodeInfo> choices =
        listChoices(members.isEmpty() ? router.findCandidates(excludedNodeIds) : members);
    if (choices.isEmpty()) {
      return null;
    }
    return router.getTaskCount(choices.getFirst())
            > 2 * router.getTaskCount(choices.getLast()) + MIN_TASK_COUNT_DIFFERENCE
        ? choices.getLast()
        : choices.getFirst();
  }

  /** Returns this coordinator's first and second choice of {@code nodes}, by rendezvous hashing. */
  private List<NodeInfo> listChoices(List<NodeInfo> nodes) {
    long coordinatorKey = (long) router.getLocalNodeId().hashCode() << Integer.SIZE;
    return nodes.stream()
        .collect(
            Comparators.greatest(
                2,
                Comparator.comparingLong(
                    node -> HashCommon.murmurHash3(coordinatorKey ^ node.nodeId().hashCode()))));
  }
}
