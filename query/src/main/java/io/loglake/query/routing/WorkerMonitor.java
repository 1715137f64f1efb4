package io.loglake.query.routing;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.AtomicDouble;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.engine.value.RecordCodec;
import io.loglake.query.worker.Protocol;
import io.loglake.query.worker.WorkerLoad;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Judges the query nodes that this node calls by their replies, because a node that heartbeats to
 * the catalog may still be slow, or unreachable from here. Thresholds are relative to the other
 * peers, so a cluster that is slow as a whole has no unhealthy node. Thread-safe.
 */
public final class WorkerMonitor {
  private static final double BEHIND_BACKLOG_RATIO = 1.5;
  private static final double BEHIND_BACKLOG_NANOS = 200e6;

  public static final Duration ROUND_INTERVAL = Duration.ofMillis(200);

  /** Healthy machines differ in speed by up to half of this factor. */
  private static final int OUTLIER_FACTOR = 4;

  /** Half of TCP's least retransmission timeout. */
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Each sample moves the estimate of the median by this factor toward itself. */
  private static final double MEDIAN_STEP = 1.05;

  /** No table has this id. */
  private static final long NO_TABLE_ID = 0;

  private final RpcClient rpc;
  private final LongSupplier clock;
  private final Map<String, Peer> peerById = new ConcurrentHashMap<>();

  /** The nodes that have been down while this node was up. */
  private final Set<String> absentNodeIds = ConcurrentHashMap.newKeySet();

  private final AtomicDouble medianRoundTripNanos = new AtomicDouble(1e6);
  private volatile double medianNanosPerRow = Double.POSITIVE_INFINITY;

  private volatile long maxBacklogNanos;
  private volatile double medianBacklogNanos = Double.POSITIVE_INFINITY;
  private Set<String> upNodeIds = Set.of();

  public WorkerMonitor(RpcClient rpc, LongSupplier clock) {
    this.rpc = rpc;
    this.clock = clock;
  }

  /** Records a reply that arrived {@code latencyNanos} after its task was sent. */
  public void recordResponse(
      String nodeId, long tableId, Protocol.TaskResponse response, long latencyNanos) {
    Peer peer = getPeer(nodeId);
    peer.recordLoad(response.load());
    peer.recordTaskDuration(response.durationNanos());
    peer.recordReadyShards(tableId, response.readyShardIds());
    recordRoundTrip(peer, latencyNanos - response.durationNanos());
  }

  /** Records that a task could not reach the node. */
  public void recordFailure(String nodeId) {
    getPeer(nodeId).recordFailure();
  }

  /** Returns whether a task has lately failed to reach the node. */
  public boolean isSuspected(String nodeId) {
    return getPeer(nodeId).isSuspected();
  }

  public Set<String> listSuspectedNodeIds() {
    return peerById.keySet().stream().filter(this::isSuspected).collect(Collectors.toSet());
  }

  /** Makes a call. If it is UNAVAILABLE, suspects the node that {@code nodeId} supplies. */
  CompletableFuture<byte[]> callNode(
      Supplier<Optional<String>> nodeId,
      String address,
      RpcMethod method,
      byte[] request,
      Duration timeout) {
    CompletableFuture<byte[]> call = rpc.call(address, method, request, timeout);
    CompletableFuture<byte[]> result =
        call.whenComplete(
            (_, failure) -> {
              if (failure != null
                  && LogLakeException.from(failure).getErrorCode() == ErrorCode.UNAVAILABLE) {
                nodeId.get().ifPresent(this::recordFailure);
              }
            });
    var _ = result.whenComplete((_, _) -> call.cancel(false));
    return result;
  }

  /** Returns whether the node replies promptly and works at a usual speed. */
  public boolean isHealthy(String nodeId) {
    Peer peer = getPeer(nodeId);
    return !peer.isSuspected() && !peer.isDegraded() && !isSlow(peer);
  }

  /** Returns how long a scan for the node may wait to share a packet with other messages. */
  public long computeRequestDelayNanos(String nodeId) {
    return getPeer(nodeId).computeRequestDelayNanos();
  }

  /** Like {@link #pingPeer}, unless {@code node} has replied recently, relative to its backlog. */
  public void pingSilentPeer(NodeInfo node) {
    if (getPeer(node.nodeId()).isSilent()) {
      pingPeer(node);
    }
  }

  /** Refreshes what is known of {@code node}, unless it has just been pinged. Does not block. */
  public void pingPeer(NodeInfo node) {
    Peer peer = getPeer(node.nodeId());
    if (peer.tryStartPing()) {
      sendPing(node, peer, NO_TABLE_ID);
    }
  }

  /** Asks a node that has lately answered no task of a table for its ready shards and its load. */
  void refreshReport(NodeInfo node, long tableId) {
    Peer peer = getPeer(node.nodeId());
    if (!peer.hasCurrentReport(tableId) && peer.tryStartRefresh(tableId)) {
      sendPing(node, peer, tableId);
    }
  }

  private void sendPing(NodeInfo node, Peer peer, long tableId) {
    long startNanos = clock.getAsLong();
    var _ =
        rpc.call(
                node.rpcAddress(),
                Protocol.PING,
                RecordCodec.encode(new Protocol.PingRequest(tableId)),
                Duration.ofNanos(getMaxRoundTripNanos()))
            .whenComplete(
                (reply, failure) -> {
                  recordRoundTrip(
                      peer, failure == null ? clock.getAsLong() - startNanos : Long.MAX_VALUE);
                  if (failure == null) {
                    var response = RecordCodec.decode(reply, Protocol.PingResponse.class);
                    peer.recordLoad(response.load());
                    peer.recordReadyShards(tableId, response.readyShardIds());
                  }
                });
  }

  /** Updates the usual speed, and pings the unhealthy nodes to notice when they recover. */
  public void runRound(Map<String, NodeInfo> workerById) {
    absentNodeIds.addAll(Sets.difference(upNodeIds, workerById.keySet()));
    upNodeIds = workerById.keySet();
    peerById.keySet().retainAll(upNodeIds);
    discardLocalDelays();
    double[] speeds =
        peerById.values().stream()
            .mapToDouble(peer -> peer.getLoad().nanosPerRow())
            .filter(nanos -> nanos > 0)
            .sorted()
            .toArray();
    medianNanosPerRow =
        speeds.length == 0 ? Double.POSITIVE_INFINITY : speeds[(speeds.length - 1) / 2];

    long[] backlogs =
        peerById.values().stream()
            .map(Peer::getLoad)
            .filter(load -> load.nanosPerRow() > 0)
            .mapToLong(WorkerLoad::backlogNanos)
            .sorted()
            .toArray();
    medianBacklogNanos =
        backlogs.length == 0 ? Double.POSITIVE_INFINITY : backlogs[backlogs.length / 2];
    maxBacklogNanos =
        peerById.values().stream()
            .filter(peer -> peer.getLoad().nanosPerRow() > 0 && !isFaulty(peer))
            .mapToLong(Peer::estimateBacklogNanos)
            .max()
            .orElse(0);
    peerById.forEach(
        (nodeId, peer) -> {
          NodeInfo node = workerById.get(nodeId);
          if (node != null && (peer.isDegraded() || isSlow(peer))) {
            pingPeer(node);
          }
        });
  }

  Peer getPeer(String nodeId) {
    return peerById.computeIfAbsent(nodeId, this::createPeer);
  }

  private Peer createPeer(String nodeId) {
    Peer peer = new Peer(clock);
    if (absentNodeIds.contains(nodeId)) {
      peer.recordAbsence();
    }
    return peer;
  }

  /**
   * If most of several links are degraded, the cause is this node, and pinging them would add to
   * its load.
   */
  private void discardLocalDelays() {
    long degradedCount = peerById.values().stream().filter(Peer::isDegraded).count();
    if (degradedCount > 2
        && 2 * degradedCount > peerById.values().stream().filter(Peer::hasRoundTrips).count()) {
      peerById.values().forEach(Peer::clearDelays);
    }
  }

  /** Returns whether a node with {@code backlogNanos} is clearly behind most others. */
  public boolean isBehind(long backlogNanos) {
    return backlogNanos > BEHIND_BACKLOG_RATIO * medianBacklogNanos + BEHIND_BACKLOG_NANOS;
  }

  /** Returns the longest backlog of a node that is not faulty, which every scan waits for. */
  long getMaxBacklogNanos() {
    return maxBacklogNanos;
  }

  /** Returns whether a node is unhealthy for a cause that is unlikely to pass at once. */
  boolean isFaulty(Peer peer) {
    return isSlow(peer) || peer.isPersistentlyDegraded();
  }

  /** Returns the speed of a node over that of the median node, at most 1. */
  double computeRelativeSpeed(Peer peer) {
    double nanosPerRow = peer.getLoad().nanosPerRow();
    double speed = nanosPerRow > medianNanosPerRow ? medianNanosPerRow / nanosPerRow : 1;
    return isFaulty(peer) ? Math.min(speed, 1.0 / OUTLIER_FACTOR) : speed;
  }

  private boolean isSlow(Peer peer) {
    WorkerLoad load = peer.getLoad();
    return load.isStalled() || load.nanosPerRow() > OUTLIER_FACTOR * medianNanosPerRow;
  }

  private void recordRoundTrip(Peer peer, long nanos) {
    peer.recordRoundTrip(nanos > getMaxRoundTripNanos());
    if (nanos != Long.MAX_VALUE || !peer.isDegraded()) {
      medianRoundTripNanos.updateAndGet(
          median -> nanos > median ? median * MEDIAN_STEP : Math.max(1e3, median / MEDIAN_STEP));
    }
  }

  private long getMaxRoundTripNanos() {
    return MIN_DELAY_NANOS + (long) (OUTLIER_FACTOR * medianRoundTripNanos.get());
  }
}
