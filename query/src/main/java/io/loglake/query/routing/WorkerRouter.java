package io.loglake.query.routing;

import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.table.Shard;
import io.loglake.query.layout.LayoutReader;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.worker.ShardState;
import io.loglake.rpc.RpcMethod;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the worker for each shard of a task. Thread-safe. */
public final class WorkerRouter {
  /** Backlogs that differ by less than this are equal. */
  private static final long MIN_BACKLOG_DIFFERENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * A standby takes all shards once its backlog is shorter than the owner's by this share of the
   * longest one, and below that a proportional part, because senders that all switch on old reports
   * oscillate.
   */
  private static final double FULL_DIVERSION_SHARE = 0.2;

  /** Below this difference of backlogs, it does not matter whether a further node is ready. */
  private static final long MIN_REFRESH_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Exceeds the ratio of backlogs that diversion leaves, so a steady load has no hedges. */
  private static final double MIN_HEDGE_BACKLOG_RATIO = 1.6;

  private static final long MIN_LONG_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final NodeInfo self;
  private final Membership membership;
  private final WorkerMonitor monitor;
  private volatile View view = new View(List.of(), Map.of(), Map.of());

  public WorkerRouter(NodeInfo self, Membership membership, WorkerMonitor monitor) {
    this.self = self;
    this.membership = membership;
    this.monitor = monitor;
  }

  public String getLocalNodeId() {
    return self.nodeId();
  }

  public WorkerMonitor getMonitor() {
    return monitor;
  }

  /** Calls the worker at {@code address}, and avoids it for a while if it is unreachable. */
  public CompletableFuture<byte[]> callWorker(
      String address, RpcMethod method, byte[] request, Duration timeout) {
    return monitor.callNode(() -> findWorkerId(address), address, method, request, timeout);
  }

  /**
   * Returns the first healthy candidate, a ready one if possible, else another node, or null if all
   * are excluded.
   */
  public @Nullable NodeInfo selectLookupNode(
      long tableId, ShardLayout.Entry entry, Set<String> excludedNodeIds) {
    List<NodeInfo> candidates = preferHealthy(listCandidates(entry, excludedNodeIds));
    for (NodeInfo node : candidates) {
      if (isReady(node, tableId, entry)) {
        if (!node.equals(candidates.getFirst())) {
          monitor.refreshReport(candidates.getFirst(), tableId);
        }
        return node;
      }
    }
    return candidates.isEmpty() ? selectFallback(entry, excludedNodeIds) : candidates.getFirst();
  }

  /**
   * Returns the ready candidate that is expected to start the scan first. One that must load the
   * shard is selected only if none is ready, or to replace a node that does not respond. Without a
   * candidate, returns another node, or null if all are excluded.
   */
  public @Nullable NodeInfo selectScanNode(
      long tableId, ShardLayout.Entry entry, Set<String> excludedNodeIds) {
    return createScanSelector(tableId, excludedNodeIds).apply(entry);
  }

  /** Returns {@link #selectScanNode} for one thread. It reads the state of each node only once. */
  public Function<ShardLayout.Entry, @Nullable NodeInfo> createScanSelector(
      long tableId, Set<String> excludedNodeIds) {
    Map<String, NodeInfo> workers = getWorkers();
    Map<String, Candidate> candidateById = new HashMap<>();
    Function<String, @Nullable Candidate> readCandidate =
        nodeId ->
            workers.get(nodeId) instanceof NodeInfo node && isUsable(nodeId, excludedNodeIds)
                ? new Candidate(node, getPeer(node))
                : null;
    return entry -> {
      List<Candidate> coldCandidates = new ArrayList<>();
      Candidate selected = null;
      for (String nodeId : entry.candidates()) {
        Candidate candidate = candidateById.computeIfAbsent(nodeId, readCandidate);
        if (candidate == null) {
          continue;
        }
        if (!candidate.peer.isReady(tableId, entry.shard(), nodeId.equals(entry.owner()))) {
          coldCandidates.add(candidate);
        } else if (selected == null || shouldDivert(entry.shard(), selected, candidate)) {
          selected = candidate;
        }
      }
      boolean isSelectedReady = selected != null;
      for (Candidate candidate : coldCandidates) {
        if (selected == null || shouldLoadShard(selected, isSelectedReady, candidate)) {
          isSelectedReady = false;
          selected = candidate;
        } else if (candidate.node.nodeId().equals(entry.owner())
            || candidate.node.nodeId().equals(entry.nextOwner())
            || selected.backlogNanos - candidate.backlogNanos > MIN_REFRESH_BACKLOG_NANOS) {
          // A node that gets no task sends no reply that could say when it is ready.
          monitor.refreshReport(candidate.node, tableId);
        }
      }
      return selected == null ? selectFallback(entry, excludedNodeIds) : selected.node;
    };
  }

  /** Returns the state of the other candidates of a shard of this node. Does not block. */
  public ShardState.Others inspectOtherCandidates(long tableId, ShardLayout.Entry entry) {
    boolean hasHealthyNode = false;
    long minBacklogNanos = Long.MAX_VALUE;
    double speed = 0;
    for (NodeInfo node : listCandidates(entry, Set.of(self.nodeId()))) {
      Peer peer = getPeer(node);
      monitor.refreshReport(node, tableId);
      if (isReady(node, tableId, entry)) {
        hasHealthyNode |= !monitor.isFaulty(peer);
        speed += monitor.computeRelativeSpeed(peer);
        minBacklogNanos =
            Math.min(minBacklogNanos, peer.getLoad().hasQueue() ? peer.estimateBacklogNanos() : 0);
      }
    }
    return minBacklogNanos == Long.MAX_VALUE
        ? ShardState.Others.NONE
        : new ShardState.Others(hasHealthyNode, minBacklogNanos, speed);
  }

  /** Returns the candidate that should also get a scan that is late on {@code lateNode}, if any. */
  public @Nullable NodeInfo selectHedgeNode(
      long tableId,
      ShardLayout.Entry entry,
      NodeInfo lateNode,
      boolean isLookup,
      Set<String> excludedNodeIds) {
    Peer source = getPeer(lateNode);
    return listCandidates(entry, excludedNodeIds).stream()
        .filter(node -> monitor.isHealthy(node.nodeId()))
        .filter(node -> isReady(node, tableId, entry))
        .filter(
            node ->
                !monitor.isHealthy(lateNode.nodeId())
                    || (source.getLoad().hasQueue()
                        && (isLookup
                            || source.estimateBacklogNanos()
                                > MIN_HEDGE_BACKLOG_RATIO * estimateBacklogNanos(node)
                                    + MIN_BACKLOG_DIFFERENCE_NANOS)))
        .findFirst()
        // A node that makes no progress is replaced by any other, at whatever cost in cache misses.
        .or(
            () ->
                source.getLoad().isStalled() || source.isPersistentlyDegraded()
                    ? Optional.ofNullable(selectLookupNode(tableId, entry, excludedNodeIds))
                        .filter(node -> monitor.isHealthy(node.nodeId()))
                    : Optional.empty())
        .orElse(null);
  }

  /** Returns whether {@code node} has a queue so long that a late task has probably not started. */
  public boolean hasLongQueue(NodeInfo node) {
    Peer peer = getPeer(node);
    return peer.getLoad().hasQueue() && peer.estimateBacklogNanos() > MIN_LONG_QUEUE_NANOS;
  }

  public long estimateBacklogNanos(NodeInfo node) {
    return getPeer(node).estimateBacklogNanos();
  }

  /** Returns the usable workers, or this node if there is none and it is not excluded. */
  public List<NodeInfo> findWorkers(Set<String> excludedNodeIds) {
    List<NodeInfo> workers =
        getWorkers().values().stream()
            .filter(worker -> isUsable(worker.nodeId(), excludedNodeIds))
            .toList();
    return workers.isEmpty() && !excludedNodeIds.contains(self.nodeId()) ? List.of(self) : workers;
  }

  /** Returns the healthy ones of {@code nodes}, or all if there is none. */
  public List<NodeInfo> preferHealthy(List<NodeInfo> nodes) {
    List<NodeInfo> healthy =
        nodes.stream().filter(node -> monitor.isHealthy(node.nodeId())).toList();
    return healthy.isEmpty() ? nodes : healthy;
  }

  /** Returns the query nodes that the catalog lists as up, by id. */
  public Map<String, NodeInfo> getWorkers() {
    return getView().workerById;
  }

  Optional<String> findWorkerId(String address) {
    return Optional.ofNullable(getView().workerIdByAddress.get(address));
  }

  @SuppressWarnings("ReferenceEquality") // Membership returns a new list only when a node changes.
  private View getView() {
    List<NodeInfo> nodes = membership.getNodes();
    View current = view;
    if (current.nodes != nodes) {
      List<NodeInfo> workers = LayoutReader.findLiveWorkers(nodes);
      current =
          new View(
              nodes,
              workers.stream().collect(Collectors.toMap(NodeInfo::nodeId, worker -> worker)),
              workers.stream()
                  .collect(
                      Collectors.toMap(
                          NodeInfo::rpcAddress, NodeInfo::nodeId, (first, _) -> first)));
      view = current;
    }
    return current;
  }

  /** Returns those of {@code nodeIds} that are up, not suspected and not excluded. */
  Stream<NodeInfo> streamUsable(List<String> nodeIds, Set<String> excludedNodeIds) {
    Map<String, NodeInfo> workers = getWorkers();
    return nodeIds.stream()
        .filter(nodeId -> workers.containsKey(nodeId) && isUsable(nodeId, excludedNodeIds))
        .map(workers::get);
  }

  private List<NodeInfo> listCandidates(ShardLayout.Entry entry, Set<String> excludedNodeIds) {
    return streamUsable(entry.candidates(), excludedNodeIds).toList();
  }

  private @Nullable NodeInfo selectFallback(ShardLayout.Entry entry, Set<String> excludedNodeIds) {
    List<NodeInfo> workers = findWorkers(excludedNodeIds);
    return workers.isEmpty() ? null : LayoutReader.selectFallback(entry.shard(), workers);
  }

  private boolean shouldDivert(Shard shard, Candidate source, Candidate target) {
    if (source.isUnresponsive != target.isUnresponsive) {
      return source.isUnresponsive;
    }
    return source.backlogNanos - target.backlogNanos
        > MIN_BACKLOG_DIFFERENCE_NANOS
            + computeFraction(shard)
                * FULL_DIVERSION_SHARE
                * Math.max(source.backlogNanos, monitor.getMaxBacklogNanos());
  }

  /**
   * Orders the shards alike on all senders, so that few move and need a second copy of their
   * indexes.
   */
  private static double computeFraction(Shard shard) {
    return (HashCommon.murmurHash3(shard.getId()) & 0xFFFF) / 65_536.0;
  }

  /**
   * Returns whether scans should wait for loads on {@code target}. A slow source is no reason: the
   * loads would make the target look slow in turn. Nor is one that stalls on its own first loads.
   */
  private boolean shouldLoadShard(Candidate source, boolean isSourceReady, Candidate target) {
    return source.isUnresponsive
        && !target.isUnresponsive
        && !monitor.isFaulty(target.peer)
        && (source.peer.isPersistentlyDegraded()
            || (isSourceReady && source.peer.getLoad().isStalled()));
  }

  private boolean isReady(NodeInfo node, long tableId, ShardLayout.Entry entry) {
    return getPeer(node).isReady(tableId, entry.shard(), node.nodeId().equals(entry.owner()));
  }

  private boolean isUsable(String nodeId, Set<String> excludedNodeIds) {
    return !excludedNodeIds.contains(nodeId) && !monitor.isSuspected(nodeId);
  }

  private Peer getPeer(NodeInfo node) {
    return monitor.getPeer(node.nodeId());
  }

  private record Candidate(NodeInfo node, Peer peer, boolean isUnresponsive, long backlogNanos) {
    Candidate(NodeInfo node, Peer peer) {
      this(
          node, peer, peer.isDegraded() || peer.getLoad().isStalled(), peer.estimateBacklogNanos());
    }
  }

  private record View(
      List<NodeInfo> nodes,
      Map<String, NodeInfo> workerById,
      Map<String, String> workerIdByAddress) {}
}
