package io.loglake.catalog.protocol;

import io.loglake.catalog.protocol.CatalogProtocol.CatchUpReply;
import io.loglake.catalog.protocol.CatalogProtocol.Update;
import io.loglake.catalog.state.CatalogCodec;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.DeltaLog;
import io.loglake.catalog.state.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Serves the deltas and images of a member or a relay to replicas. Thread-safe. */
public final class DeltaPublisher {
  private static final int MAX_INLINE_BYTES = 256 << 10;
  private static final int MAX_CATCH_UP_BYTES = 16 << 20;
  private static final long IMAGE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final CatalogState state;
  private final DeltaLog deltaLog;
  private final Executor executor;
  private final Map<Position, CompletableFuture<byte[]>> pollsByPosition = new HashMap<>();
  private final Object imageLock = new Object();
  private byte[] cachedImage = new byte[0];
  private Position cachedImagePosition = new Position("", -1);
  private long cachedImageNanos;

  public DeltaPublisher(CatalogState state, DeltaLog deltaLog, Executor executor) {
    this.state = state;
    this.deltaLog = deltaLog;
    this.executor = executor;
  }

  public Update createUpdate(Position start) {
    return createUpdate(start, MAX_INLINE_BYTES);
  }

  /** Completes at the next change. Replicas at the same position share one encoded reply. */
  public synchronized CompletableFuture<byte[]> awaitUpdate(Position start) {
    Position latest = state.getPosition();
    return start.includes(latest)
        ? pollsByPosition.computeIfAbsent(start, _ -> new CompletableFuture<>()).copy()
        : CompletableFuture.supplyAsync(() -> CatalogCodec.encode(createUpdate(start)), executor);
  }

  /** Answers the polls that have something new, or all polls. */
  public synchronized void completePolls(boolean includesUnchanged) {
    Position latest = state.getPosition();
    pollsByPosition
        .entrySet()
        .removeIf(
            poll -> {
              Position start = poll.getKey();
              if (!includesUnchanged && start.includes(latest)) {
                return false;
              }
              var _ =
                  poll.getValue()
                      .completeAsync(() -> CatalogCodec.encode(createUpdate(start)), executor);
              return true;
            });
  }

  public byte[] encodeCatchUpReply(Position start) {
    Update update = createUpdate(start, MAX_CATCH_UP_BYTES);
    if (!update.deltas().isEmpty() || start.equals(update.latest())) {
      return CatalogCodec.encode(new CatchUpReply(update, null));
    }
    synchronized (imageLock) {
      boolean isUsable =
          System.nanoTime() - cachedImageNanos < IMAGE_LIFETIME_NANOS
              && !start.includes(cachedImagePosition)
              && (cachedImagePosition.equals(update.latest())
                  || !createUpdate(cachedImagePosition).deltas().isEmpty());
      if (!isUsable) {
        CatalogState.Image image = state.createImage(false);
        cachedImage = CatalogCodec.encode(new CatchUpReply(null, image));
        cachedImagePosition = new Position(image.header().catalogId(), image.sequence());
        cachedImageNanos = System.nanoTime();
      }
      return cachedImage;
    }
  }

  private Update createUpdate(Position start, int maxBytes) {
    Position latest = state.getPosition();
    return new Update(
        latest,
        start,
        latest.includes(start) ? deltaLog.readDeltas(start.sequence(), maxBytes) : List.of());
  }
}
