package io.loglake.blob;

import com.google.common.collect.Maps;
import io.loglake.blob.BlobProtocol.ReadRequest;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.rpc.RpcMethod;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * One read of at most a part, with failover and hedging. A node that is merely busy keeps answering
 * other calls, and hedging it would add load to a saturated network; so a read is hedged early only
 * when its node has answered nothing for the hedge delay.
 */
final class ReplicaRead {
  /** Lookups up to this size, about two pages of a wide row, avoid the bulk connection. */
  private static final int SMALL_READ_BYTES = 512 * 1024;

  /** From this size, a relay's copies cost more than a connection to one more peer. */
  private static final int MIN_DIRECT_READ_BYTES = 128 * 1024;

  /** A read from a node that still answers other calls is hedged after this many hedge delays. */
  private static final int BUSY_HEDGE_DELAYS = 8;

  /** One search can miss an object that rebalancing moves at that moment. */
  private static final int MAX_FAILED_SEARCHES = 2;

  private static final int MAX_SEARCHES = 8;
  private static final long MAX_CHARGED_SEARCH_MILLIS = 200;
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("blob-hedge").daemon().factory());

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  /** The size of the whole object and the concatenated ranges. */
  record Result(long sizeBytes, ByteBuffer data) {}

  private final ReadRequest request;
  private final byte[] encodedRequest;
  private final ReplicaLocator locator;
  private final PeerTracker peers;
  private final CompletableFuture<Result> result;
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private final long hedgeDelayNanos;
  private final Queue<NodeInfo> candidates = new ArrayDeque<>();
  private final List<Future<?>> cancelables = new ArrayList<>();
  private final Map<String, LogLakeException> failuresByNodeId = new TreeMap<>();
  private int pendingCallCount;
  private int searchCount;
  private boolean hasCalled;

  ReplicaRead(
      ReadRequest request,
      ReplicaLocator locator,
      PeerTracker peers,
      CompletableFuture<Result> result) {
    this.request = request;
    this.locator = locator;
    this.peers = peers;
    this.result = result;
    encodedRequest = request.encode();
    long baseMillis =
        switch (request.priority()) {
          case LOOKUP -> 30;
          case SCAN -> 200;
          case BACKGROUND -> 1000;
        };
    // 100 ns a byte is a fifth of the speed of one TCP stream between the target machines.
    hedgeDelayNanos = TimeUnit.MILLISECONDS.toNanos(baseMillis) + 100L * request.getByteCount();
  }

  /**
   * Returns a future that completes when this read no longer counts as in flight: it has ended, or
   * it has searched for so long that it probably waits for unreachable nodes.
   */
  CompletableFuture<Void> getRelease() {
    return release;
  }

  void start() {
    var _ = result.whenComplete((_, _) -> release.complete(null));
    candidates.addAll(locator.listLikelyNodes(request.path()));
    callNextReplica();
    var _ =
        result.whenComplete((_, _) -> copyCancelables().forEach(future -> future.cancel(false)));
  }

  private synchronized List<Future<?>> copyCancelables() {
    return List.copyOf(cancelables);
  }

  private synchronized void callNextReplica() {
    if (result.isDone()) {
      return;
    }
    NodeInfo node = candidates.poll();
    if (node == null) {
      if (pendingCallCount == 0) {
        pendingCallCount++;
        cancelables.add(
            TIMER.schedule(
                () -> release.complete(null), MAX_CHARGED_SEARCH_MILLIS, TimeUnit.MILLISECONDS));
        Thread.startVirtualThread(this::searchReplica);
      }
      return;
    }
    PeerTracker.Peer peer = peers.getPeer(node);
    CompletableFuture<byte[]> call = peer.call(selectMethod(request, !hasCalled), encodedRequest);
    hasCalled = true;
    pendingCallCount++;
    cancelables.add(call);
    scheduleHedge(call, peer, 1);
    var _ =
        call.thenApply(ReplicaRead::decodeResponse)
            .whenComplete(
                (response, failure) -> {
                  if (failure == null) {
                    result.complete(response);
                  } else {
                    handleFailure(node, LogLakeException.from(failure));
                  }
                });
  }

  /** The later calls of a read use relays, because a new path to a peer can take seconds. */
  static RpcMethod selectMethod(ReadRequest request, boolean isFirstCall) {
    if (request.priority() == ReadPriority.LOOKUP) {
      return request.getByteCount() <= SMALL_READ_BYTES
          ? BlobProtocol.READ_SMALL
          : BlobProtocol.READ;
    }
    return isFirstCall && request.getByteCount() >= MIN_DIRECT_READ_BYTES
        ? BlobProtocol.READ.withoutRelay()
        : BlobProtocol.READ;
  }

  private synchronized void scheduleHedge(
      CompletableFuture<byte[]> call, PeerTracker.Peer peer, int delayCount) {
    cancelables.add(
        TIMER.schedule(
            () -> {
              if (call.isDone()) {
                return;
              }
              boolean isSilent = peer.getSilenceNanos() >= hedgeDelayNanos;
              if (isSilent) {
                peer.markSuspect();
              }
              if (isSilent || delayCount >= BUSY_HEDGE_DELAYS) {
                callNextReplica();
              } else {
                scheduleHedge(call, peer, delayCount + 1);
              }
            },
            hedgeDelayNanos,
            TimeUnit.NANOSECONDS));
  }

  private static Result decodeResponse(byte[] response) {
    ByteBuffer buffer = ByteBuffer.wrap(response);
    int checksumOffset = response.length - Integer.BYTES;
    if (buffer.getInt(checksumOffset)
        != BlobProtocol.computeChecksum(buffer.slice(0, checksumOffset))) {
      throw new LogLakeException(ErrorCode.DATA_CORRUPTED, "The response was corrupted in transit");
    }
    return new Result(buffer.getLong(0), buffer.slice(Long.BYTES, checksumOffset - Long.BYTES));
  }

  private synchronized void handleFailure(NodeInfo node, LogLakeException failure) {
    pendingCallCount--;
    failuresByNodeId.put(node.nodeId(), failure);
    callNextReplica();
  }

  private void searchReplica() {
    try {
      Optional<NodeInfo> holder = Optional.empty();
      for (int attempt = 0;
          attempt < MAX_FAILED_SEARCHES
              && holder.isEmpty()
              && !result.isDone()
              && ++searchCount <= MAX_SEARCHES;
          attempt++) {
        holder = locator.searchReplica(request.path(), listCorruptNodeIds());
      }
      readFromHolder(holder.orElseThrow(this::createUnavailableError));
    } catch (InterruptedException | RuntimeException exception) {
      result.completeExceptionally(LogLakeException.from(exception));
    }
  }

  private synchronized void readFromHolder(NodeInfo holder) {
    pendingCallCount--;
    candidates.add(holder);
    callNextReplica();
  }

  private synchronized Set<String> listCorruptNodeIds() {
    return Set.copyOf(
        Maps.filterValues(
                failuresByNodeId, failure -> failure.getErrorCode() == ErrorCode.DATA_CORRUPTED)
            .keySet());
  }

  /** The cause is the failure of a corrupt replica, if any, whose other ranges may be intact. */
  private synchronized LogLakeException createUnavailableError() {
    return new LogLakeException(
        ErrorCode.UNAVAILABLE,
        "No reachable blob node has an intact replica: path=%s, failures=%s"
            .formatted(
                request.path(),
                Maps.transformValues(
                    failuresByNodeId, failure -> String.valueOf(failure.getMessage()))),
        listCorruptNodeIds().stream().findAny().map(failuresByNodeId::get).orElse(null));
  }
}
