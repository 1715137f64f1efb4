package io.loglake.catalog.client;

import io.loglake.catalog.protocol.CatalogProtocol;
import io.loglake.catalog.protocol.CatalogProtocol.Heartbeat;
import io.loglake.catalog.protocol.DeltaPublisher;
import io.loglake.catalog.state.CatalogCodec;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.Delta;
import io.loglake.catalog.state.DeltaLog;
import io.loglake.catalog.state.Position;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.rpc.RpcServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Serves polls from a client's replica, and collects heartbeats for the leader. Only committed
 * deltas pass through it, and no linearizable read does. Thread-safe.
 */
final class Relay implements AutoCloseable {
  /**
   * Property changes are sent with the next snapshot, or after this interval; Kafka nodes make
   * many.
   */
  static final Duration FLUSH_INTERVAL = Duration.ofSeconds(1);

  private static final long MAX_BUFFERED_BYTES = 2 << 20;

  final DeltaLog deltaLog = new DeltaLog(MAX_BUFFERED_BYTES);
  private final DeltaPublisher publisher;

  /** Its thread ends when idle, so it needs no shutdown. */
  private final Executor executor =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("catalog-relay").factory());

  private final BlockingQueue<PendingHeartbeat> heartbeats = new LinkedBlockingQueue<>();

  private volatile boolean hasBeenPolled;
  private volatile boolean isClosed;
  private long flushCount;

  private record PendingHeartbeat(Heartbeat heartbeat, CompletableFuture<byte[]> reply) {}

  Relay(CatalogState state) {
    publisher = new DeltaPublisher(state, deltaLog, executor);
  }

  void registerHandlers(RpcServer server) {
    server.registerHandler(
        CatalogProtocol.RELAY_POLL,
        request -> {
          hasBeenPolled = true;
          return CompletableFuture.completedFuture(CatalogCodec.decode(request, Position.class))
              .thenComposeAsync(publisher::awaitUpdate, executor);
        });
    server.registerHandler(
        CatalogProtocol.RELAY_HEARTBEAT,
        request -> {
          var reply = new CompletableFuture<byte[]>();
          heartbeats.add(
              new PendingHeartbeat(CatalogCodec.decode(request, Heartbeat.class), reply));
          return isClosed ? CompletableFuture.failedFuture(createClosedError()) : reply;
        });
  }

  /** Answers the polls that have something new, and all polls when they have waited long enough. */
  void flushPolls() {
    publisher.completePolls(
        ++flushCount % CatalogProtocol.MAX_POLL_DURATION.dividedBy(FLUSH_INTERVAL) == 0);
  }

  /** Answers the polls if {@code delta} is urgent. The caller may hold the lock of the state. */
  void notifyChange(Delta delta) {
    if (hasBeenPolled
        && (delta instanceof Delta.Commit || delta instanceof Delta.MembershipChange)) {
      executor.execute(() -> publisher.completePolls(false));
    }
  }

  /** Passes the waiting heartbeats to {@code sender}, and answers them with its outcome. */
  void forwardHeartbeats(Consumer<List<Heartbeat>> sender) {
    List<PendingHeartbeat> batch = new ArrayList<>();
    heartbeats.drainTo(batch);
    batch.removeIf(pending -> pending.reply.isCancelled());
    if (batch.isEmpty()) {
      return;
    }
    try {
      sender.accept(batch.stream().map(PendingHeartbeat::heartbeat).toList());
    } catch (RuntimeException failure) {
      batch.forEach(pending -> pending.reply.completeExceptionally(failure));
      throw failure;
    }
    batch.forEach(
        pending ->
            pending.reply.complete(
                CatalogCodec.encode(publisher.createUpdate(pending.heartbeat.position()))));
  }

  private static LogLakeException createClosedError() {
    return new LogLakeException(ErrorCode.UNAVAILABLE, "The catalog relay is closed");
  }

  @Override
  public void close() {
    isClosed = true;
    publisher.completePolls(true);
    heartbeats.forEach(pending -> pending.reply.completeExceptionally(createClosedError()));
  }
}
