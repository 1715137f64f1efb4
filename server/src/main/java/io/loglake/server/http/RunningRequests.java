package io.loglake.server.http;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.hash.Hashing;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import io.loglake.sql.SqlSession;
import io.loglake.sql.UserIdentity;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The sessions of running HTTP requests, by user and request id. An id can name several, on any
 * query nodes, because a browser or a proxy resends a request whose connection closes. Thread-safe.
 */
public final class RunningRequests {
  private static final RpcMethod CANCEL_REQUEST =
      new RpcMethod("http.cancel_request", false).withRelay();
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final Multimap<Key, SqlSession> sessions = HashMultimap.create();
  private volatile Function<Key, List<CompletableFuture<byte[]>>> peerCanceler = _ -> List.of();

  /** Has the hash of the id, which can be long and is sent to every query node. */
  private record Key(String userName, long userId, String requestIdHash) {
    Key(UserIdentity user, String requestId) {
      this(user.name(), user.userId(), Hashing.sha256().hashUnencodedChars(requestId).toString());
    }
  }

  /** Ends when it is closed. */
  interface Registration extends AutoCloseable {
    @Override
    void close();
  }

  /** Until this call, only local requests can be canceled. */
  public void connectNodes(
      String localNodeId, Membership membership, RpcServer server, RpcClient client) {
    server.registerHandler(
        CANCEL_REQUEST,
        request ->
            CompletableFuture.supplyAsync(
                () -> Json.encode(cancelLocalSessions(Json.decode(request, Key.class))),
                Thread::startVirtualThread));
    peerCanceler =
        key -> {
          byte[] request = Json.encode(key);
          return membership.getNodes().stream()
              .filter(
                  node ->
                      node.roles().contains(Role.QUERY)
                          && node.state() != NodeInfo.State.DOWN
                          && !node.nodeId().equals(localNodeId))
              .map(node -> client.call(node.rpcAddress(), CANCEL_REQUEST, request, CALL_TIMEOUT))
              .toList();
        };
  }

  Registration registerSession(UserIdentity user, String requestId, SqlSession session) {
    Key key = new Key(user, requestId);
    synchronized (sessions) {
      sessions.put(key, session);
    }
    return () -> {
      synchronized (sessions) {
        sessions.remove(key, session);
      }
    };
  }

  /** Cancels every copy of the request. Returns whether a node that answered was running one. */
  boolean cancelRequest(UserIdentity user, String requestId) {
    Key key = new Key(user, requestId);
    List<CompletableFuture<byte[]>> replies = peerCanceler.apply(key);
    if (cancelLocalSessions(key)) {
      return true;
    }
    CompletableFuture<Boolean> wasRunning = new CompletableFuture<>();
    CompletableFuture<?>[] calls =
        replies.stream()
            .map(
                reply ->
                    reply.thenApply(
                        json -> Json.decode(json, Boolean.class) && wasRunning.complete(true)))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls).whenComplete((_, _) -> wasRunning.complete(false));
    return Futures.await(wasRunning);
  }

  private boolean cancelLocalSessions(Key key) {
    List<SqlSession> copies;
    synchronized (sessions) {
      copies = List.copyOf(sessions.get(key));
    }
    copies.forEach(SqlSession::cancelStatement);
    return !copies.isEmpty();
  }
}
