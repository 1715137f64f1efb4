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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies objects to this node at a limited rate. Each part comes from any replica on which it is
 * intact, so an object survives corruption of all its replicas in different parts.
 */
final class ReplicaFetcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaFetcher.class);
  private static final int MAX_QUEUED_PATHS = 10_000;

  private final ReplicaStore store;
  private final BlobObjectStore source;
  private final RateLimiter rateLimiter;
  private final Set<String> queuedPaths = ConcurrentHashMap.newKeySet();
  private final ExecutorService executor =
      Executors.newFixedThreadPool(2, BackgroundThreads.createFactory("blob-fetch-"));

  ReplicaFetcher(NodeContext context, ReplicaStore store, BlobObjectStore source) {
    this.store = store;
    this.source = source;
    rateLimiter = RateLimiter.create((double) context.settings().get(BlobService.REPAIR_RATE));
    context.meterRegistry().gauge("loglake.blob.repair.queued.objects", queuedPaths, Set::size);
  }

  /** Queues a fetch unless one is queued or the queue is full; the next repair pass asks again. */
  void enqueueFetch(String path) {
    if (queuedPaths.size() < MAX_QUEUED_PATHS && !executor.isShutdown() && queuedPaths.add(path)) {
      executor.execute(
          () -> {
            try {
              ReplicaState state = store.getState(path);
              if (state == ReplicaState.MISSING || state == ReplicaState.CORRUPT) {
                fetchObject(path);
              }
            } catch (IOException | LogLakeException exception) {
              LOGGER.info("Cannot repair {} yet: {}", path, exception.getMessage());
            } finally {
              queuedPaths.remove(path);
            }
          });
    }
  }

  private void fetchObject(String path) throws IOException {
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
        store.writePart(WritePart.create(uploadId, path, sizeBytes, offset, part.data()));
        offset += part.data().remaining();
        rateLimiter.acquire(Math.max(1, part.data().remaining()));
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
