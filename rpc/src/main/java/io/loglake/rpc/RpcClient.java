package io.loglake.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Authenticated calls to other nodes. Thread-safe; connections open on demand. */
public interface RpcClient {
  /**
   * Calls {@code method} on the node at {@code address} ({@code host:port}). The future fails with
   * the handler's {@code LogLakeException}, or with {@code UNAVAILABLE} on a timeout or a broken or
   * silent connection. Canceling the future cancels the handler's future. It may complete on an I/O
   * thread, so dependent stages must not block.
   */
  CompletableFuture<byte[]> call(
      String address, RpcMethod method, byte[] request, Duration timeout);

  /** Returns the coalescer of the connection that carries the non-bulk calls to {@code address}. */
  default Coalescer getCoalescer(String address) {
    return Coalescer.NONE;
  }
}
