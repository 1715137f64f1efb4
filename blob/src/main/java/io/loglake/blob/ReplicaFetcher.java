package io.loglake.blob;

import com.google.common.util.concurrent.RateLimiter;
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
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** The purpose of a copy. */
  enum Priority {
    /** Replaces a corrupt replica, or adds one that no other node can take or admission needs. */
    CRITICAL(true, false),
    /** Gives an object its second replica. */
    SECOND_REPLICA(true, true),
    /** The node's readiness waits for it. */
    BACKFILL(false, false),
    /** Any other copy. It slows down while scans are slow. */
    REPAIR(false, true);

    /** Whether the copy has its own thread and rate limit, and the others wait for it. */
    final boolean isUrgent;

    /**
     * Whether another node can take the copy. It then leaves the reserved space, unless this node
     * is a primary target, and a change of the placement cancels it.
     */
    final boolean isOptional;

    Priority(boolean isUrgent, boolean isOptional) {
      this.isUrgent = isUrgent;
      this.isOptional = isOptional;
    }
  }

  private record Request(String path, Priority priority) {}

  /** {@code placement} is a snapshot from the time of the latest request. */
  private record Fetch(CompletableFuture<Void> result, Placement placement) {}

  private record FetchQueue(ExecutorService executor, ByteRateLimiter rateLimiter) {
    FetchQueue(int threadCount, long bytesPerSecond) {
      this(
          Executors.newFixedThreadPool(threadCount, BackgroundThreads.createFactory("blob-fetch-")),
          new ByteRateLimiter(bytesPerSecond));
    }
  }

  private final String nodeId;
  private final Membership membership;
  private final Placement placement;
  private final ReplicaStore store;
  private final BlobObjectStore source;
  private final RateLimiter logLimiter = RateLimiter.create(0.1);
  private final Map<Request, Fetch> fetches = new ConcurrentHashMap<>();
  private final FetchQueue urgentQueue;
  private final FetchQueue ordinaryQueue;

  ReplicaFetcher(
      NodeContext context,
      Membership membership,
      Placement placement,
      ReplicaStore store,
      BlobObjectStore source) {
    nodeId = context.nodeId();
    this.membership = membership;
    this.placement = placement;
    this.store = store;
    this.source = source;
    long bytesPerSecond = context.settings().get(BlobService.REPAIR_RATE);
    urgentQueue = new FetchQueue(1, bytesPerSecond);
    ordinaryQueue = new FetchQueue(2, bytesPerSecond);
    context.meterRegistry().gauge("loglake.blob.repair.queued.objects", fetches, Map::size);
  }

  /** Queues a fetch unless one is queued or the queue is full; the next repair pass asks again. */
  CompletableFuture<Void> fetchReplica(String path, Priority priority) {
    var request = new Request(path, priority);
    var fetch = new CompletableFuture<Void>();
    Fetch queued =
        fetches.merge(
            request,
            new Fetch(fetch, placement.createSnapshot()),
            (earlier, later) -> new Fetch(earlier.result(), later.placement()));
    if (!queued.result().equals(fetch)) {
      return queued.result();
    }
    var _ = fetch.whenComplete((_, _) -> fetches.remove(request));
    ExecutorService executor = getQueue(priority).executor();
    if (fetches.size() > (priority == Priority.REPAIR ? 1 : 2) * MAX_QUEUED_PATHS
        || executor.isShutdown()) {
      fetch.completeExceptionally(
          new LogLakeException(ErrorCode.OVERLOADED, "The repair queue is full: path=" + path));
    } else {
      executor.execute(() -> runFetch(request, fetch));
    }
    return fetch;
  }

  /** Queues the replacement of a corrupt replica. */
  void enqueueFetch(String path) {
    var _ = fetchReplica(path, Priority.CRITICAL);
  }

  private FetchQueue getQueue(Priority priority) {
    return priority.isUrgent ? urgentQueue : ordinaryQueue;
  }

  private boolean isObsolete(Request request) {
    return request.priority().isOptional
        && !Objects.requireNonNull(fetches.get(request)).placement().hasSameView(placement);
  }

  private void runFetch(Request request, CompletableFuture<Void> fetch) {
    String path = request.path();
    try {
      if (!request.priority().isUrgent) {
        Futures.await(CompletableFuture.runAsync(() -> {}, urgentQueue.executor()));
      }
      ReplicaState state = store.getState(path);
      if ((state == ReplicaState.MISSING || state == ReplicaState.CORRUPT)
          && !isObsolete(request)) {
        fetchObject(path, request.priority());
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

  private void fetchObject(String path, Priority priority) throws IOException {
    boolean mayUseReserve = !priority.isOptional || placement.isPrimaryTarget(path, nodeId);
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
        int slowdownFactor =
            priority == Priority.REPAIR ? BackgroundSlowdown.readFactor(membership) : 1;
        getQueue(priority).rateLimiter().acquireBytes(slowdownFactor * part.data().remaining());
      } while (offset < sizeBytes);
    } finally {
      store.abortUpload(uploadId);
    }
  }

  @Override
  public void close() {
    for (FetchQueue queue : List.of(ordinaryQueue, urgentQueue)) {
      queue.executor().shutdownNow();
      queue.executor().close();
    }
  }
}
