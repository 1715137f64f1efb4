package io.loglake.blob;

import io.loglake.blob.BlobProtocol.WritePart;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/**
 * One write of an object to its target nodes, with handoff to the next nodes in placement order.
 */
final class ObjectUpload {
  private static final int MIN_REPLICA_COUNT = 2;
  private static final int MAX_NODE_COUNT = 24;
  private static final int MAX_OVERLOAD_RETRIES = 8;

  private final Placement placement;
  private final PeerTracker peers;
  private final String path;
  private final byte[] content;
  private final Set<String> startedNodeIds = new HashSet<>();
  private final Map<String, LogLakeException> failuresByNodeId = new TreeMap<>();
  private final BlockingQueue<Map.Entry<String, Optional<LogLakeException>>> outcomes =
      new LinkedBlockingQueue<>();

  ObjectUpload(Placement placement, PeerTracker peers, String path, byte[] content) {
    this.placement = placement;
    this.peers = peers;
    this.path = path;
    this.content = content;
  }

  /**
   * Blocks until the object is durable on all its target nodes, or on two if no further healthy
   * node accepts it.
   */
  void writeReplicas() throws InterruptedException {
    int requiredCount = Math.clamp(placement.getReplicaCount(path), 1, MIN_REPLICA_COUNT);
    int pendingCount = 0;
    int writtenCount = 0;
    while (true) {
      while (writtenCount + pendingCount < placement.getReplicaCount(path)
          && startReplica(
              node -> node.state() == NodeInfo.State.UP && !peers.getPeer(node).isSuspect())) {
        pendingCount++;
      }
      while (writtenCount + pendingCount < placement.getReplicaCount(path)
          && startReplica(node -> node.state() != NodeInfo.State.DOWN)) {
        pendingCount++;
      }
      // The membership may be stale, so nodes marked down are the last resort.
      while (writtenCount + pendingCount < requiredCount && startReplica(_ -> true)) {
        pendingCount++;
      }
      if (pendingCount == 0) {
        break;
      }
      var outcome = outcomes.take();
      pendingCount--;
      LogLakeException failure = outcome.getValue().orElse(null);
      if (failure == null) {
        writtenCount++;
      } else if (failure.getErrorCode() == ErrorCode.DUPLICATE_OBJECT) {
        throw failure;
      } else {
        failuresByNodeId.put(outcome.getKey(), failure);
      }
    }
    if (writtenCount < requiredCount) {
      boolean isDiskFull =
          failuresByNodeId.values().stream()
              .anyMatch(failure -> failure.getErrorCode() == ErrorCode.DISK_FULL);
      throw new LogLakeException(
          isDiskFull ? ErrorCode.DISK_FULL : ErrorCode.UNAVAILABLE,
          "Too few blob nodes stored the object: path=%s, writtenCount=%d, requiredCount=%d, failures=%s"
              .formatted(
                  path,
                  writtenCount,
                  requiredCount,
                  com.google.common.collect.Maps.transformValues(
                      failuresByNodeId, failure -> String.valueOf(failure.getMessage()))));
    }
  }

  /**
   * Starts a replica on the most preferred eligible node that has none, and returns whether there
   * was such a node.
   */
  private boolean startReplica(Predicate<NodeInfo> isEligible) {
    Optional<NodeInfo> next =
        placement
            .selectTargets(
                path,
                node ->
                    !failuresByNodeId.containsKey(node.nodeId())
                        && (startedNodeIds.contains(node.nodeId()) || isEligible.test(node)))
            .stream()
            .filter(node -> !startedNodeIds.contains(node.nodeId()))
            .findFirst();
    if (next.isEmpty() || startedNodeIds.size() >= MAX_NODE_COUNT) {
      return false;
    }
    NodeInfo node = next.get();
    startedNodeIds.add(node.nodeId());
    Thread.startVirtualThread(
        () -> {
          try {
            sendParts(peers.getPeer(node));
            outcomes.add(Map.entry(node.nodeId(), Optional.empty()));
          } catch (Throwable failure) {
            outcomes.add(Map.entry(node.nodeId(), Optional.of(LogLakeException.from(failure))));
          }
        });
    return true;
  }

  private void sendParts(PeerTracker.Peer peer) throws InterruptedException {
    long uploadId = ThreadLocalRandom.current().nextLong();
    for (int offset = 0;
        offset == 0 || offset < content.length;
        offset += BlobProtocol.PART_BYTES) {
      ByteBuffer data =
          ByteBuffer.wrap(
              content, offset, Math.min(BlobProtocol.PART_BYTES, content.length - offset));
      sendPart(peer, WritePart.create(uploadId, path, content.length, offset, data).encode());
    }
  }

  private static void sendPart(PeerTracker.Peer peer, byte[] request) throws InterruptedException {
    for (int retryCount = 0; ; retryCount++) {
      try {
        Futures.await(peer.call(BlobProtocol.WRITE, request));
        return;
      } catch (LogLakeException exception) {
        if (exception.getErrorCode() != ErrorCode.OVERLOADED
            || retryCount == MAX_OVERLOAD_RETRIES) {
          throw exception;
        }
        Thread.sleep(ThreadLocalRandom.current().nextLong(50L << retryCount));
      }
    }
  }
}
