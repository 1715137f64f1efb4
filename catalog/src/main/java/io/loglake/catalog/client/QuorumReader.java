package io.loglake.catalog.client;

import io.loglake.catalog.protocol.CatalogProtocol;
import io.loglake.catalog.protocol.CatalogProtocol.ReadReply;
import io.loglake.catalog.protocol.CatalogProtocol.Update;
import io.loglake.catalog.protocol.MemberRouter;
import io.loglake.catalog.state.CatalogCodec;
import io.loglake.catalog.state.Position;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the leader and its latest state in one round trip, by asking all members at once. If a
 * majority, the leader included, knows no later term, then no later leader committed before the
 * read began.
 */
final class QuorumReader {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  private final List<String> addresses;
  private final MemberRouter rpcClient;

  record LeaderUpdate(String leaderAddress, Update update, LeaderClock clock) {}

  /**
   * The leader's catalog time had reached {@code timeMillis} at the local {@code receivedNanos}.
   */
  record LeaderClock(long term, long timeMillis, long receivedNanos) {
    /** Returns a deadline that has passed when {@code timeout} has elapsed on this node. */
    CatalogProtocol.Deadline createDeadline(Duration timeout) {
      return new CatalogProtocol.Deadline(
          term, timeMillis + timeout.plusNanos(System.nanoTime() - receivedNanos).toMillis());
    }
  }

  QuorumReader(List<String> addresses, MemberRouter rpcClient) {
    this.addresses = addresses;
    this.rpcClient = rpcClient;
  }

  LeaderUpdate readLeader(Position position) {
    byte[] request = CatalogCodec.encode(position);
    var round = new Round();
    for (String address : addresses) {
      var _ =
          rpcClient
              .call(address, CatalogProtocol.READ, request, READ_TIMEOUT)
              .thenApply(reply -> CatalogCodec.decode(reply, ReadReply.class))
              .whenComplete((reply, failure) -> round.addOutcome(address, reply, failure));
    }
    LeaderUpdate leader = Futures.await(round.result);
    rpcClient.recordLeader(leader.leaderAddress());
    return leader;
  }

  private final class Round {
    final CompletableFuture<LeaderUpdate> result = new CompletableFuture<>();
    private final Map<String, ReadReply> replies = new HashMap<>();
    private final List<String> failures = new ArrayList<>();

    synchronized void addOutcome(
        String address, @Nullable ReadReply outcome, @Nullable Throwable failure) {
      if (outcome != null) {
        replies.put(address, outcome);
      } else {
        failures.add(
            String.valueOf(LogLakeException.from(Objects.requireNonNull(failure)).getMessage()));
      }
      replies.forEach(
          (leaderAddress, reply) -> {
            if (reply.leaderUpdate() != null
                && replies.values().stream().filter(other -> other.term() <= reply.term()).count()
                    > addresses.size() / 2) {
              result.complete(
                  new LeaderUpdate(
                      leaderAddress,
                      reply.leaderUpdate(),
                      new LeaderClock(reply.term(), reply.leaderTimeMillis(), System.nanoTime())));
            }
          });
      if (result.isDone()) {
        return;
      }
      if (replies.size() + failures.size() == addresses.size()) {
        rpcClient.recordFailedRead(replies.keySet());
        result.completeExceptionally(
            new LogLakeException(
                ErrorCode.UNAVAILABLE,
                "The catalog has no leader with a majority: answeredMembers=%s, failures=%s"
                    .formatted(replies.keySet(), failures)));
      }
    }
  }
}
