package io.loglake.blob;

import io.loglake.blob.BlobProtocol.WritePart;
import io.loglake.blob.BlobProtocol.WriteResponse;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.rpc.RpcMethod;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One write of an object to its target nodes, with handoff to the next nodes in placement order
 * when a node fails or stalls.
 */
final class ObjectUpload {
  /** The most nodes to try. Full nodes count only against trying recently failed ones again. */
  private static final int MAX_NODE_COUNT = 24;

  private static final int MAX_OVERLOAD_RETRIES = 8;
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The stall timeout of a node on which a recent write has stalled. */
  private static final long REPEATED_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A part may take this many times as long as on the nodes that finished: all may be busy. */
  private static final int STALL_FACTOR = 3;

  private static final long STALL_CHECK_MILLIS = 50;

  private final Placement placement;
  private final PeerTracker peers;
  private final RpcMethod method;
  private final String path;
  private final byte[] content;
  private final Set<String> startedNodeIds = new HashSet<>();
  private final Set<String> stalledNodeIds = new HashSet<>();
  private final Set<String> stalledZones = new HashSet<>();
  private final Map<String, LogLakeException> failuresByNodeId = new TreeMap<>();
  private final Set<Transfer> pendingTransfers = new HashSet<>();
  private final BlockingQueue<Transfer> endedTransfers = new LinkedBlockingQueue<>();
  private boolean isOnAdmittedDisk;
  private int writtenCount;
  private long slowestPartNanos;

  ObjectUpload(
      Placement placement, PeerTracker peers, RpcMethod method, String path, byte[] content) {

    // With one view of the nodes, a disk that changes its node id meanwhile is not counted twice.
    this.placement = placement.createSnapshot();
    this.peers = peers;
    this.method = method;
    this.path = path;
    this.content = content;
  }

  /**
   * Blocks until the object is durable on as many nodes as it has targets, or on {@code
   * blob.min_replicas} if no further healthy node accepts it. Repair adds the others then. One
   * replica is on an admitted disk.
   */
  void writeReplicas() throws InterruptedException {
    try {
      for (startTransfers(); hasAwaitedTransfers(); startTransfers()) {
        Transfer ended = endedTransfers.poll(STALL_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        if (ended == null) {
          pendingTransfers.stream().filter(this::isOverdue).forEach(this::recordStall);
        } else {
          recordOutcome(ended);
        }
      }
    } finally {
      pendingTransfers.forEach(transfer -> transfer.thread.interrupt());
    }
    if (writtenCount < getRequiredCount()) {
      throw BlobProtocol.createCallError(
          "Too few blob nodes stored the object%s: path=%s, writtenCount=%d, requiredCount=%d"
              .formatted(
                  placement.findNodeShortage().map(" (%s)"::formatted).orElse(""),
                  path,
                  writtenCount,
                  getRequiredCount()),
          failuresByNodeId);
    }
    if (!isOnAdmittedDisk) {
      throw BlobProtocol.createCallError(
          "No admitted blob disk stored the object; /ready of the blob nodes has the cause: path=%s, writtenCount=%d"
              .formatted(path, writtenCount),
          failuresByNodeId);
    }
  }

  private int getRequiredCount() {
    return placement.getMinReplicaCount();
  }

  private boolean isDurable() {
    return writtenCount >= getRequiredCount() && isOnAdmittedDisk;
  }

  private boolean hasAwaitedTransfers() {
    return !isDurable() ? !pendingTransfers.isEmpty() : countExpectedReplicas() > writtenCount;
  }

  private long countExpectedReplicas() {
    return writtenCount
        + pendingTransfers.stream()
            .filter(transfer -> !stalledNodeIds.contains(transfer.node.nodeId()))
            .count();
  }

  /** Without a finished replica to compare with, this client may be the slow one. */
  private boolean isOverdue(Transfer transfer) {
    long timeoutNanos =
        writtenCount == 0
            ? STALL_FACTOR * STALL_NANOS
            : Math.max(transfer.stallTimeoutNanos, STALL_FACTOR * slowestPartNanos);
    return System.nanoTime() - transfer.partStartNanos > timeoutNanos;
  }

  private void recordStall(Transfer transfer) {
    stalledNodeIds.add(transfer.node.nodeId());
    stalledZones.add(transfer.node.zone());
    peers.getPeer(transfer.node).recordWriteFailure(true);
  }

  private void recordOutcome(Transfer transfer) {
    pendingTransfers.remove(transfer);
    LogLakeException failure = transfer.failure;
    if (failure == null) {
      writtenCount++;
      isOnAdmittedDisk |= transfer.isDiskAdmitted;
      slowestPartNanos = Math.max(slowestPartNanos, transfer.maxPartNanos);
      stalledNodeIds.remove(transfer.node.nodeId());
      peers.getPeer(transfer.node).recordWriteSuccess();
    } else if (failure.getErrorCode() == ErrorCode.DUPLICATE_OBJECT) {
      throw failure;
    } else {
      failuresByNodeId.put(transfer.node.nodeId(), failure);
      if (System.nanoTime() - transfer.partStartNanos > STALL_NANOS / 2) {
        // A call that fails this late has waited for a node that is cut off.
        recordStall(transfer);
      } else {
        peers.getPeer(transfer.node).recordWriteFailure(false);
      }
    }
  }

  private void startTransfers() {
    // A durable object waits for a bounded number of stalls, however many nodes are cut off.
    if (isDurable() && stalledNodeIds.size() >= Placement.REPLICA_COUNT) {
      return;
    }
    long fullNodeCount =
        failuresByNodeId.values().stream()
            .filter(failure -> failure.getErrorCode() == ErrorCode.DISK_FULL)
            .count();
    if (startedNodeIds.size() - fullNodeCount >= MAX_NODE_COUNT) {
      return;
    }
    Predicate<NodeInfo> isHealthy =
        node -> node.state() == NodeInfo.State.UP && !peers.getPeer(node).isSuspectForWrites();
    Predicate<NodeInfo> isWithinLimit = _ -> startedNodeIds.size() < MAX_NODE_COUNT;
    int targetCount = placement.getTargetCount(path);
    startTransfers(targetCount, isHealthy.and(node -> !stalledZones.contains(node.zone())));
    startTransfers(targetCount, isHealthy);
    startTransfers(targetCount, isWithinLimit.and(node -> node.state() != NodeInfo.State.DOWN));
    // The membership may be stale, so nodes marked down are the last resort.
    startTransfers(getRequiredCount(), isWithinLimit);
    if (!isOnAdmittedDisk && writtenCount < placement.getNearbyNodeCount(path)) {
      startTransfers(writtenCount + 1, isHealthy);
    }
  }

  /** Starts transfers to the most preferred eligible nodes until {@code replicaCount} are due. */
  private void startTransfers(int replicaCount, Predicate<NodeInfo> isEligible) {
    while (countExpectedReplicas() < replicaCount) {
      Optional<NodeInfo> next =
          placement
              .selectNodes(
                  path,
                  Math.max(replicaCount, Placement.REPLICA_COUNT),
                  node ->
                      !failuresByNodeId.containsKey(node.nodeId())
                          && !stalledNodeIds.contains(node.nodeId())
                          && (startedNodeIds.contains(node.nodeId()) || isEligible.test(node)))
              .stream()
              .filter(node -> !startedNodeIds.contains(node.nodeId()))
              .findFirst();
      if (next.isEmpty()) {
        return;
      }
      Transfer transfer = new Transfer(next.get());
      startedNodeIds.add(transfer.node.nodeId());
      pendingTransfers.add(transfer);
      transfer.thread.start();
    }
  }

  /** Sends the object to one node. Its results are read after it is in {@code endedTransfers}. */
  private final class Transfer {
    final NodeInfo node;
    final long stallTimeoutNanos;
    final Thread thread = Thread.ofVirtual().unstarted(this::sendParts);
    volatile long partStartNanos = System.nanoTime();
    long maxPartNanos;
    boolean isDiskAdmitted;
    @Nullable LogLakeException failure;

    Transfer(NodeInfo node) {
      this.node = node;
      stallTimeoutNanos =
          peers.getPeer(node).hasStalledWrite() ? REPEATED_STALL_NANOS : STALL_NANOS;
    }

    private void sendParts() {
      try {
        long uploadId = ThreadLocalRandom.current().nextLong();
        for (int offset = 0;
            offset == 0 || offset < content.length;
            offset += BlobProtocol.PART_BYTES) {
          ByteBuffer data =
              ByteBuffer.wrap(
                  content, offset, Math.min(BlobProtocol.PART_BYTES, content.length - offset));
          partStartNanos = System.nanoTime();
          byte[] response =
              sendPart(WritePart.create(uploadId, path, content.length, offset, data).encode());
          isDiskAdmitted = !WriteResponse.decode(node, response).isUnverified();
          maxPartNanos = Math.max(maxPartNanos, System.nanoTime() - partStartNanos);
        }
      } catch (Throwable throwable) {
        failure = LogLakeException.from(throwable);
      }
      endedTransfers.add(this);
    }

    private byte[] sendPart(byte[] request) throws InterruptedException {
      for (int retryCount = 0; ; retryCount++) {
        var call = peers.getPeer(node).call(method, request);
        try {
          return Futures.await(call);
        } catch (LogLakeException exception) {
          call.cancel(false);
          if (exception.getErrorCode() != ErrorCode.OVERLOADED
              || retryCount == MAX_OVERLOAD_RETRIES) {
            throw exception;
          }
          Thread.sleep(ThreadLocalRandom.current().nextLong(50L << retryCount));
        }
      }
    }
  }
}
