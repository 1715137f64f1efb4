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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the leader and its latest state in one round trip, by asking the majority that decided the
 * previous read, and the other members if that fails or is slow. If a majority, the leader
 * included, knows no later term, then no later leader committed before the read began.
 */
final class QuorumReader {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration HEDGE_DELAY = Duration.ofMillis(10);

  private final List<String> addresses;
  private final MemberRouter rpcClient;

  /** The leader and the fastest other members of the last successful read. */
  private volatile List<String> quorumAddresses = List.of();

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
    List<String> firstAddresses = quorumAddresses;
    Futures.awaitCompletion(callMembers(firstAddresses, request, round), HEDGE_DELAY);
    if (!round.result.isDone()) {
      var _ =
          callMembers(
              addresses.stream().filter(address -> !firstAddresses.contains(address)).toList(),
              request,
              round);
    }
    LeaderUpdate leader = Futures.await(round.result);
    rpcClient.recordLeader(leader.leaderAddress());
    return leader;
  }

  /** The result completes when {@code round} has the outcomes of all {@code memberAddresses}. */
  private CompletableFuture<Void> callMembers(
      List<String> memberAddresses, byte[] request, Round round) {
    return CompletableFuture.allOf(
        memberAddresses.stream()
            .map(
                address ->
                    rpcClient
                        .call(address, CatalogProtocol.READ, request, READ_TIMEOUT)
                        .thenApply(reply -> CatalogCodec.decode(reply, ReadReply.class))
                        .whenComplete(
                            (reply, failure) -> round.addOutcome(address, reply, failure)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private final class Round {
    final CompletableFuture<LeaderUpdate> result = new CompletableFuture<>();
    private final Map<String, ReadReply> replies = new LinkedHashMap<>();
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
            List<String> voterAddresses =
                replies.entrySet().stream()
                    .filter(
                        other ->
                            !other.getKey().equals(leaderAddress)
                                && other.getValue().term() <= reply.term())
                    .map(Map.Entry::getKey)
                    .limit(addresses.size() / 2)
                    .toList();
            if (reply.leaderUpdate() != null && voterAddresses.size() == addresses.size() / 2) {
              quorumAddresses =
                  Stream.concat(Stream.of(leaderAddress), voterAddresses.stream()).toList();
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
