package io.loglake.blob;

import com.google.common.util.concurrent.RateLimiter;
import io.loglake.blob.BlobProtocol.FetchRequest;
import io.loglake.blob.BlobProtocol.ReadRequest;
import io.loglake.blob.BlobProtocol.ReplicaState;
import io.loglake.blob.BlobProtocol.WritePart;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.BackgroundSlowdown;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies objects to this node at a limited rate. Each part comes from any replica on which it is
 * intact, so an object survives corruption of all its replicas in different parts. Urgent copies
 * have their own thread; the others wait for them, and slow down while scans are slow.
 */
final class ReplicaFetcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaFetcher.class);
  private static final int MAX_QUEUED_PATHS = 10_000;

  private final ReplicaStore store;
  private final BlobObjectStore source;
  private final Membership membership;
  private final FetchQueue urgentQueue;
  private final FetchQueue ordinaryQueue;

  /** Fetches that run one at a time, each with the membership of its latest request. */
  private record FetchQueue(
      Map<String, List<NodeInfo>> nodesByPath, ExecutorService executor, RateLimiter rateLimiter) {
    FetchQueue(long bytesPerSecond) {
      this(
          new ConcurrentHashMap<>(),
          Executors.newSingleThreadExecutor(BackgroundThreads.createFactory("blob-fetch-")),
          RateLimiter.create((double) bytesPerSecond));
    }
  }

  ReplicaFetcher(
      NodeContext context, Membership membership, ReplicaStore store, BlobObjectStore source) {
    this.membership = membership;
    this.store = store;
    this.source = source;
    urgentQueue = new FetchQueue(context.settings().get(BlobService.REPAIR_RATE));
    ordinaryQueue = new FetchQueue(context.settings().get(BlobService.REPAIR_RATE));
    context
        .meterRegistry()
        .gauge(
            "loglake.blob.repair.queued.objects",
            this,
            fetcher ->
                fetcher.urgentQueue.nodesByPath.size() + fetcher.ordinaryQueue.nodesByPath.size());
  }

  /**
   * Queues a fetch unless the queue is full. A change of the membership cancels it, because the
   * node that it replaces may have returned. In both cases the next repair pass asks again if
   * needed.
   */
  void enqueueFetch(FetchRequest request) {
    FetchQueue queue = request.isUrgent() ? urgentQueue : ordinaryQueue;
    if (queue.nodesByPath.size() < MAX_QUEUED_PATHS
        && !queue.executor.isShutdown()
        && queue.nodesByPath.put(request.path(), membership.getNodes()) == null) {
      queue.executor.execute(() -> runFetch(request, queue));
    }
  }

  private void runFetch(FetchRequest request, FetchQueue queue) {
    String path = request.path();
    try {
      if (!request.isUrgent()) {
        Futures.await(urgentQueue.executor.submit(() -> true));
      }
      ReplicaState state = store.getState(path);
      if (state == ReplicaState.CORRUPT
          || (state == ReplicaState.MISSING
              && membership.getNodes().equals(queue.nodesByPath.get(path)))) {
        fetchObject(
            path,
            state == ReplicaState.MISSING,
            byteCount ->
                queue.rateLimiter.acquire(
                    byteCount
                        * (request.isUrgent() ? 1 : BackgroundSlowdown.readFactor(membership))));
      }
    } catch (IOException | LogLakeException exception) {
      LOGGER.info("Cannot repair {} yet: {}", path, exception.getMessage());
    } finally {
      queue.nodesByPath.remove(path);
    }
  }

  private void fetchObject(String path, boolean needsSpace, IntConsumer throttle)
      throws IOException {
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
        if (offset == 0 && needsSpace && sizeBytes > store.getAvailableRepairBytes()) {
          throw new LogLakeException(
              ErrorCode.DISK_FULL,
              "The remaining space is reserved for new objects: sizeBytes=" + sizeBytes);
        }
        store.writePart(WritePart.create(uploadId, path, sizeBytes, offset, part.data()));
        offset += part.data().remaining();
        throttle.accept(Math.max(1, part.data().remaining()));
      } while (offset < sizeBytes);
    } finally {
      store.abortUpload(uploadId);
    }
  }

  @Override
  public void close() {
    for (FetchQueue queue : List.of(ordinaryQueue, urgentQueue)) {
      queue.executor.shutdownNow();
      queue.executor.close();
    }
  }
}
