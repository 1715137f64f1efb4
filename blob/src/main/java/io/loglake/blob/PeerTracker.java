package io.loglake.blob;

import com.google.common.net.HostAndPort;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A client's calls to blob nodes, with what they reveal about each node's load and health. */
final class PeerTracker {
  private static final long SUSPECT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long WRITE_SUSPECT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final RpcClient client;
  private final String localAddress;
  private final String localHost;
  private final MeterRegistry meterRegistry;
  private final String readHop;
  private final Map<String, Peer> peersByAddress = new ConcurrentHashMap<>();
  private volatile @Nullable BlobService localService;

  PeerTracker(RpcClient client, String localAddress, MeterRegistry meterRegistry, String readHop) {
    this.client = client;
    this.localAddress = localAddress;
    this.localHost = HostAndPort.fromString(localAddress).getHost();
    this.meterRegistry = meterRegistry;
    this.readHop = readHop;
  }

  void attachLocalService(BlobService service) {
    localService = service;
  }

  Peer getPeer(NodeInfo node) {
    return peersByAddress.computeIfAbsent(node.rpcAddress(), Peer::new);
  }

  /** One blob node. */
  final class Peer {
    private final String address;
    private final boolean isLocal;
    private final AtomicInteger pendingCallCount = new AtomicInteger();
    private final io.micrometer.core.instrument.Counter readBytes;
    private final io.micrometer.core.instrument.Counter writtenBytes;
    private volatile long lastResponseNanos = System.nanoTime() - SUSPECT_NANOS;
    private volatile long suspectUntilNanos = System.nanoTime();

    // A disk that hangs, fails or is full can still answer reads, so writes have their own state.
    private volatile long writeSuspectUntilNanos = System.nanoTime();
    private volatile long stalledUntilNanos = System.nanoTime();

    private Peer(String address) {
      this.address = address;
      isLocal = HostAndPort.fromString(address).getHost().equals(localHost);
      readBytes =
          meterRegistry.counter(
              "loglake.blob.transfer.bytes", "hop", readHop, "local", String.valueOf(isLocal));
      writtenBytes =
          meterRegistry.counter(
              "loglake.blob.transfer.bytes", "hop", "write", "local", String.valueOf(isLocal));
    }

    /**
     * Returns a number that orders replicas for a read: healthy first, then in this process, then
     * on this host, then least busy.
     */
    long getReadCost() {
      return (isSuspect() ? 1L << 40 : 0)
          + (isLocal ? 0 : 1L << 30)
          + (address.equals(localAddress) ? 0 : 1L << 20)
          + pendingCallCount.get();
    }

    boolean isLocal() {
      return isLocal;
    }

    boolean isSuspect() {
      return System.nanoTime() - suspectUntilNanos < 0;
    }

    void markSuspect() {
      suspectUntilNanos = System.nanoTime() + SUSPECT_NANOS;
    }

    boolean isSuspectForWrites() {
      return isSuspect() || System.nanoTime() - writeSuspectUntilNanos < 0;
    }

    boolean hasStalledWrite() {
      return System.nanoTime() - stalledUntilNanos < 0;
    }

    void recordWriteFailure(boolean isStall) {
      writeSuspectUntilNanos = System.nanoTime() + WRITE_SUSPECT_NANOS;
      // The period is not prolonged, so a node that has recovered gets the full timeout again.
      if (isStall && !hasStalledWrite()) {
        stalledUntilNanos = System.nanoTime() + 2 * WRITE_SUSPECT_NANOS;
      }
    }

    void recordWriteSuccess() {
      writeSuspectUntilNanos = System.nanoTime();
      stalledUntilNanos = writeSuspectUntilNanos;
    }

    long getSilenceNanos() {
      return System.nanoTime() - lastResponseNanos;
    }

    CompletableFuture<byte[]> call(RpcMethod method, byte[] request) {
      pendingCallCount.incrementAndGet();
      boolean isRead =
          method.name().equals(BlobProtocol.READ.name()) || method.equals(BlobProtocol.READ_SMALL);
      BlobService service = localService;
      CompletableFuture<byte[]> call =
          isRead && service != null && address.equals(localAddress)
              ? service.readLocally(request)
              : client.call(address, method, request, BlobProtocol.CALL_TIMEOUT);
      var _ =
          call.whenComplete(
              (response, failure) -> {
                pendingCallCount.decrementAndGet();
                if (failure == null) {
                  lastResponseNanos = System.nanoTime();
                  suspectUntilNanos = lastResponseNanos;
                  if (isRead) {
                    readBytes.increment(response.length);
                  } else {
                    writtenBytes.increment(request.length);
                  }
                } else if (LogLakeException.from(failure).getErrorCode() == ErrorCode.UNAVAILABLE) {
                  markSuspect();
                }
              });
      return call;
    }
  }
}
