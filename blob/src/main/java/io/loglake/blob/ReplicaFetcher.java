package io.loglake.blob;

import com.google.common.util.concurrent.RateLimiter;
import io.loglake.blob.BlobProtocol.ReadRequest;
import io.loglake.blob.BlobProtocol.ReplicaState;
import io.loglake.blob.BlobProtocol.WritePart;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Copies objects to this node at a limited rate. Each part comes from any replica on which it is
 * intact, so an object survives corruption of all its replicas in different parts.
 */
final class ReplicaFetcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaFetcher.class);
  private static final int MAX_QUEUED_PATHS = 10_000;

  private final String nodeId;
  private final Placement placement;
  private final ReplicaStore store;
  private final BlobObjectStore source;
  private final ByteRateLimiter rateLimiter;
  private final RateLimiter logLimiter = RateLimiter.create(0.1);
  private final Map<String, CompletableFuture<Void>> fetchesByPath = new ConcurrentHashMap<>();
  private final ExecutorService executor =
      Executors.newFixedThreadPool(2, BackgroundThreads.createFactory("blob-fetch-"));

  ReplicaFetcher(
      NodeContext context, Placement placement, ReplicaStore store, BlobObjectStore source) {
    nodeId = context.nodeId();
    this.placement = placement;
    this.store = store;
    this.source = source;
    rateLimiter = new ByteRateLimiter(context.settings().get(BlobService.REPAIR_RATE));
    context.meterRegistry().gauge("loglake.blob.repair.queued.objects", fetchesByPath, Map::size);
  }

  /** Queues a fetch unless one is queued or the queue is full; the next repair pass asks again. */
  CompletableFuture<Void> fetchReplica(String path, boolean mayUseReserve) {
    var fetch = new CompletableFuture<Void>();
    CompletableFuture<Void> queued = fetchesByPath.putIfAbsent(path, fetch);
    if (queued != null) {
      return queued;
    }
    var _ = fetch.whenComplete((_, _) -> fetchesByPath.remove(path, fetch));
    if (fetchesByPath.size() > (mayUseReserve ? 2 : 1) * MAX_QUEUED_PATHS
        || executor.isShutdown()) {
      fetch.completeExceptionally(
          new LogLakeException(ErrorCode.OVERLOADED, "The repair queue is full: path=" + path));
    } else {
      executor.execute(() -> runFetch(path, mayUseReserve, fetch));
    }
    return fetch;
  }

  /** Queues the replacement of a corrupt replica. */
  void enqueueFetch(String path) {
    var _ = fetchReplica(path, true);
  }

  private void runFetch(String path, boolean mayUseReserve, CompletableFuture<Void> fetch) {
    try {
      ReplicaState state = store.getState(path);
      if (state == ReplicaState.MISSING || state == ReplicaState.CORRUPT) {
        fetchObject(path, mayUseReserve || placement.isPrimaryTarget(path, nodeId));
      }
      fetch.complete(null);
    } catch (Throwable failure) {
      // An outage fails thousands of fetches at each pass.
      LOGGER
          .atLevel(logLimiter.tryAcquire() ? Level.INFO : Level.DEBUG)
          .log("Cannot repair {} yet: {}", path, failure.getMessage());
      fetch.completeExceptionally(failure);
    }
  }

  private void fetchObject(String path, boolean mayUseReserve) throws IOException {
    long uploadId = ThreadLocalRandom.current().nextLong();
    try {
      long offset = 0;
      long sizeBytes;
      do {
        ReplicaRead.Result part =
            Futures.await(
                source.readPart(
                    new ReadRequest(
                        path,
                        ReadPriority.BACKGROUND,
                        List.of(new ByteRange(offset, BlobProtocol.PART_BYTES)))));
        sizeBytes = part.sizeBytes();
        if (offset == 0
            && !mayUseReserve
            && sizeBytes > store.getAvailableBytes() - store.getReserveBytes()) {
          throw new LogLakeException(
              ErrorCode.DISK_FULL,
              "The remaining space is reserved for new objects: sizeBytes=" + sizeBytes);
        }
        store.writePart(WritePart.create(uploadId, path, sizeBytes, offset, part.data()));
        offset += part.data().remaining();
        rateLimiter.acquireBytes(part.data().remaining());
      } while (offset < sizeBytes);
    } finally {
      store.abortUpload(uploadId);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
