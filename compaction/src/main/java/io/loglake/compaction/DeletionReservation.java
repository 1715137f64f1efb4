package io.loglake.compaction;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.cluster.Membership;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/**
 * One transaction's entry in the planner's {@link FileReservations}, which a thread renews until
 * {@link #close}. Thread-safe.
 */
final class DeletionReservation implements AutoCloseable {
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final Membership membership;
  private final RpcClient client;
  private final String transactionId =
      "%016x-%s".formatted(System.currentTimeMillis(), UUID.randomUUID());
  private final CountDownLatch closeSignal = new CountDownLatch(1);
  private final Thread renewalThread = Thread.ofVirtual().unstarted(this::renewUntilClosed);
  private List<String> paths = List.of();

  DeletionReservation(Membership membership, RpcClient client) {
    this.membership = membership;
    this.client = client;
  }

  /**
   * Replaces the reserved files, and returns those that this transaction should not yet rewrite.
   */
  synchronized FileReservations.Reply reservePaths(List<String> newPaths) {
    if (newPaths.isEmpty() && paths.isEmpty()) {
      return FileReservations.Reply.EMPTY;
    }
    if (renewalThread.getState() == Thread.State.NEW) {
      renewalThread.start();
    }
    paths = newPaths;
    return sendRequest();
  }

  @Override
  public void close() {
    closeSignal.countDown();
    reservePaths(List.of());
  }

  private void renewUntilClosed() {
    while (!Uninterruptibles.awaitUninterruptibly(closeSignal, RENEWAL_INTERVAL)) {
      sendRequest();
    }
  }

  /** Asks every writer, because any of them may plan. */
  private synchronized FileReservations.Reply sendRequest() {
    byte[] request = Json.encode(new FileReservations.Request(transactionId, paths));
    List<CompletableFuture<FileReservations.Reply>> replies =
        TaskDispatcher.listWriters(membership).stream()
            .map(
                writer ->
                    client
                        .call(writer.rpcAddress(), FileReservations.RESERVE, request, CALL_TIMEOUT)
                        .thenApply(reply -> Json.decode(reply, FileReservations.Reply.class))
                        .exceptionally(_ -> FileReservations.Reply.EMPTY))
            .toList();
    var merged = new FileReservations.Reply(new HashSet<>(), new HashSet<>());
    for (FileReservations.Reply reply : Futures.await(Futures.collectResults(replies))) {
      merged.mergingPaths().addAll(reply.mergingPaths());
      merged.deniedPaths().addAll(reply.deniedPaths());
    }
    return merged;
  }
}
