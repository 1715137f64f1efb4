package io.loglake.slices;

import io.loglake.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls between query nodes and writers. */
final class SliceProtocol {
  /** {@link SubscribeRequest} in JSON, to a writer. It replaces the node's earlier request. */
  static final RpcMethod SUBSCRIBE = new RpcMethod("slices.subscribe", false);

  /** An encoded {@link Slice}, to a query node. */
  static final RpcMethod PUSH = new RpcMethod("slices.push", true);

  static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** A subscriber repeats its request this often, because a writer may have restarted. */
  static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(30);

  private SliceProtocol() {}

  record SubscribeRequest(String nodeId, List<Subscription> subscriptions) {}

  static CompletableFuture<byte[]> createEmptyReply() {
    return CompletableFuture.completedFuture(new byte[0]);
  }
}
