package io.loglake.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The one RPC listener of a process, shared by its services. */
public interface RpcServer {
  /** Registers {@code handler}, which runs on an I/O thread and must not block. */
  void registerHandler(RpcMethod method, Function<byte[], CompletableFuture<byte[]>> handler);

  /**
   * Like {@link #registerHandler}, and passes {@code handler} the coalescer of the caller's
   * connection.
   */
  default void registerCoalescingHandler(
      RpcMethod method, BiFunction<byte[], Coalescer, CompletableFuture<byte[]>> handler) {
    registerHandler(method, request -> handler.apply(request, Coalescer.NONE));
  }

  /** Returns the advertised {@code host:port}. */
  String getAddress();

  /**
   * Returns the response bytes that wait to be sent. Handlers with large responses use it for
   * backpressure.
   */
  default long getQueuedResponseBytes() {
    return 0;
  }
}
