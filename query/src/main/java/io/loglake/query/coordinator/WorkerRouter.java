package io.loglake.query.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.query.layout.LayoutService;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.worker.Protocol;
import io.loglake.query.worker.Worker;
import io.loglake.query.worker.WorkerLoad;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Selects the node for each piece of work and sends tasks to it. Thread-safe. */
public final class WorkerRouter {
  /** How long a node is avoided after a call to it failed; the catalog marks it down meanwhile. */
  private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(3);

  private static final Duration LOAD_LIFETIME = Duration.ofSeconds(15);

  private final NodeInfo self;
  private final Membership membership;
  private final Worker localWorker;
  private final RpcClient rpc;
  private final Map<String, Long> failureNanosByNode = new ConcurrentHashMap<>();
  private final Map<String, Integer> taskCountByNode = new ConcurrentHashMap<>();
  private final Cache<String, CompletableFuture<Boolean>> stallProbes =
      Caffeine.newBuilder().expireAfterWrite(PROBE_INTERVAL).build();
  private final Cache<LoadKey, WorkerLoad> loads =
      Caffeine.newBuilder().expireAfterWrite(LOAD_LIFETIME).build();
  private volatile View view = new View(List.of(), Map.of());

  public WorkerRouter(NodeInfo self, Membership membership, Worker localWorker, RpcClient rpc) {
    this.self = self;
    this.membership = membership;
    this.localWorker = localWorker;
    this.rpc = rpc;
  }

  String getLocalNodeId() {
    return self.nodeId();
  }

  /**
   * Returns the owner, else the standby, else any other usable node, or null if all are excluded.
   */
  @Nullable NodeInfo selectNode(ShardLayout.Entry entry, Set<String> excludedNodeIds) {
    Map<String, NodeInfo> workers = getWorkers();
    for (String nodeId : List.of(entry.owner(), entry.standby())) {
      if (workers.containsKey(nodeId) && isUsable(nodeId, excludedNodeIds)) {
        return workers.get(nodeId);
      }
    }
    List<NodeInfo> candidates = findCandidates(excludedNodeIds);
    return candidates.isEmpty() ? null : LayoutService.selectFallback(entry.shard(), candidates);
  }

  /** Like {@link #selectNode}, but may prefer a warm standby whose queue is shorter. */
  @Nullable NodeInfo selectNodeByLoad(
      long tableId, ShardLayout.Entry entry, Set<String> excludedNodeIds) {
    WorkerLoad ownerLoad = loads.getIfPresent(new LoadKey(entry.owner(), tableId));
    WorkerLoad standbyLoad = loads.getIfPresent(new LoadKey(entry.standby(), tableId));
    NodeInfo standby = getWorkers().get(entry.standby());
    return ownerLoad != null
            && standbyLoad != null
            && standby != null
            && isUsable(entry.standby(), excludedNodeIds)
            && ThreadLocalRandom.current().nextDouble()
                < ownerLoad.computeDivertedShare(entry.shard(), standbyLoad)
        ? standby
        : selectNode(entry, excludedNodeIds);
  }

  void recordLoad(NodeInfo worker, long tableId, WorkerLoad load) {
    loads.put(new LoadKey(worker.nodeId(), tableId), load);
    recordTaskCount(worker, load.taskCount());
  }

  void recordTaskCount(NodeInfo worker, int taskCount) {
    taskCountByNode.put(worker.nodeId(), taskCount);
  }

  /** Returns the length of the queue that {@code worker} last reported, or 0. */
  int getTaskCount(NodeInfo worker) {
    return taskCountByNode.getOrDefault(worker.nodeId(), 0);
  }

  /** Returns the usable workers, or this node if there is none and it is not excluded. */
  List<NodeInfo> findCandidates(Set<String> excludedNodeIds) {
    List<NodeInfo> candidates =
        getWorkers().values().stream()
            .filter(worker -> isUsable(worker.nodeId(), excludedNodeIds))
            .toList();
    return candidates.isEmpty() && !excludedNodeIds.contains(self.nodeId())
        ? List.of(self)
        : candidates;
  }

  CompletableFuture<byte[]> sendTask(NodeInfo worker, byte[] message, Duration timeout) {
    return worker.nodeId().equals(self.nodeId())
        ? localWorker.runTask(message)
        : rpc.call(worker.rpcAddress(), Protocol.RUN_TASK, message, timeout);
  }

  /**
   * Returns whether {@code worker} has said that it finishes no scans, as opposed to having a long
   * queue. Does not block.
   */
  boolean isStalled(NodeInfo worker) {
    return stallProbes
        .get(
            worker.rpcAddress(),
            address ->
                rpc.call(address, Protocol.CHECK_STALL, new byte[0], PROBE_INTERVAL)
                    .handle(
                        (reply, failure) -> failure != null || Json.decode(reply, Boolean.class)))
        .getNow(false);
  }

  /** Calls the worker at {@code address}, and avoids it for a while if it is unreachable. */
  CompletableFuture<byte[]> callWorker(
      String address, RpcMethod method, byte[] request, Duration timeout) {
    CompletableFuture<byte[]> call = rpc.call(address, method, request, timeout);
    CompletableFuture<byte[]> result =
        call.whenComplete(
            (_, failure) -> {
              if (failure != null
                  && LogLakeException.from(failure).getErrorCode() == ErrorCode.UNAVAILABLE) {
                getWorkers().values().stream()
                    .filter(worker -> worker.rpcAddress().equals(address))
                    .forEach(this::recordFailure);
              }
            });
    var _ = result.whenComplete((_, _) -> call.cancel(false));
    return result;
  }

  Set<String> listSuspectedNodeIds() {
    return failureNanosByNode.keySet().stream()
        .filter(this::isSuspected)
        .collect(Collectors.toSet());
  }

  void recordFailure(NodeInfo worker) {
    failureNanosByNode.put(worker.nodeId(), System.nanoTime());
  }

  /** Returns whether a call to the node has failed lately. */
  private boolean isSuspected(String nodeId) {
    Long failureNanos = failureNanosByNode.get(nodeId);
    return failureNanos != null && System.nanoTime() - failureNanos <= SUSPICION_NANOS;
  }

  private boolean isUsable(String nodeId, Set<String> excludedNodeIds) {
    return !excludedNodeIds.contains(nodeId) && !isSuspected(nodeId);
  }

  @SuppressWarnings("ReferenceEquality") // Membership returns a new list only when a node changes.
  private Map<String, NodeInfo> getWorkers() {
    List<NodeInfo> nodes = membership.getNodes();
    View current = view;
    if (current.nodes != nodes) {
      current =
          new View(
              nodes,
              LayoutService.findLiveWorkers(nodes).stream()
                  .collect(Collectors.toMap(NodeInfo::nodeId, worker -> worker)));
      view = current;
    }
    return current.workerById;
  }

  private record LoadKey(String nodeId, long tableId) {}

  private record View(List<NodeInfo> nodes, Map<String, NodeInfo> workerById) {}
}
