package io.loglake.catalog;

import io.loglake.catalog.CatalogProtocol.ReadReply;
import io.loglake.catalog.CatalogProtocol.Update;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.rpc.RpcClient;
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
  private final RpcClient rpcClient;

  /** The leader and the fastest other members of the last successful read. */
  private volatile List<String> quorumAddresses = List.of();

  record LeaderUpdate(String leaderAddress, Update update) {}

  QuorumReader(List<String> addresses, RpcClient rpcClient) {
    this.addresses = addresses;
    this.rpcClient = rpcClient;
  }

  LeaderUpdate readLeader(CatalogProtocol.Position position) {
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
    return Futures.await(round.result);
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
              result.complete(new LeaderUpdate(leaderAddress, reply.leaderUpdate()));
            }
          });
      if (result.isDone()) {
        return;
      }
      if (replies.size() + failures.size() == addresses.size()) {
        result.completeExceptionally(
            new LogLakeException(
                ErrorCode.UNAVAILABLE,
                "The catalog has no leader with a majority: answeredMembers=%s, failures=%s"
                    .formatted(replies.keySet(), failures)));
      }
    }
  }
}
