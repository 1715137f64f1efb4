package io.loglake.server.warmup;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Delivers calls between servers of one process without sockets. Thread-safe. */
final class InProcessRpc implements RpcClient {
  private final Map<Endpoint, Function<byte[], CompletableFuture<byte[]>>> handlers =
      new ConcurrentHashMap<>();

  private record Endpoint(String address, RpcMethod method) {}

  RpcServer createServer(String address) {
    return new RpcServer() {
      @Override
      public void registerHandler(
          RpcMethod method, Function<byte[], CompletableFuture<byte[]>> handler) {
        handlers.put(new Endpoint(address, method), handler);
      }

      @Override
      public String getAddress() {
        return address;
      }
    };
  }

  @Override
  public CompletableFuture<byte[]> call(
      String address, RpcMethod method, byte[] request, Duration timeout) {
    Function<byte[], CompletableFuture<byte[]>> handler =
        handlers.get(new Endpoint(address, method));
    return handler == null
        ? CompletableFuture.failedFuture(
            new LogLakeException(
                ErrorCode.UNAVAILABLE,
                "No handler: address=%s, method=%s".formatted(address, method)))
        : CompletableFuture.completedFuture(request).thenComposeAsync(handler);
  }
}
