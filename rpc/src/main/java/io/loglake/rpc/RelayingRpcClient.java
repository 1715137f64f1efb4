package io.loglake.rpc;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Sends calls for distant nodes through a relay, a node that has a connection to both ends, so that
 * a node of a large cluster has few peers. A call goes directly if its relay accepts no connection.
 * It is not repeated if the relay may have received it, because it may not be idempotent.
 * Thread-safe.
 */
public final class RelayingRpcClient implements RpcClient {
  private static final RpcMethod RELAY = new RpcMethod("rpc.relay", false);
  private static final RpcMethod RELAY_BULK = new RpcMethod("rpc.relay_bulk", true);

  /** Lets the relay report a timeout of the target before the call to the relay times out. */
  private static final Duration TIMEOUT_MARGIN = Duration.ofSeconds(1);

  /**
   * The first byte of a relay's reply, which tells errors of the target from those of the relay.
   */
  private static final byte RESPONSE_TAG = 0;

  private static final byte ERROR_TAG = 1;

  private final RpcClient direct;
  private volatile Function<String, Optional<Relay>> relaySelector = _ -> Optional.empty();

  /** {@code onFailure} runs if the relay itself fails a call. */
  public record Relay(String address, Runnable onFailure) {}

  /** Precedes the request in a call to a relay, after its own length. */
  private record Header(String address, String methodName, long timeoutMillis) {}

  public RelayingRpcClient(RpcClient direct) {
    this.direct = direct;
  }

  /**
   * Serves as a relay on {@code server}, and from now on uses the relay that {@code selector}
   * returns for an address.
   */
  public void startRelaying(RpcServer server, Function<String, Optional<Relay>> selector) {
    server.registerHandler(RELAY, message -> forwardCall(message, false));
    server.registerHandler(RELAY_BULK, message -> forwardCall(message, true));
    relaySelector = selector;
  }

  @Override
  public CompletableFuture<byte[]> call(
      String address, RpcMethod method, byte[] request, Duration timeout) {
    Relay relay = method.allowsRelay() ? relaySelector.apply(address).orElse(null) : null;
    if (relay == null) {
      return direct.call(address, method, request, timeout);
    }
    byte[] header = Json.encode(new Header(address, method.name(), timeout.toMillis()));
    long startNanos = System.nanoTime();
    return transformCall(
        direct.call(
            relay.address,
            method.isBulk() ? RELAY_BULK : RELAY,
            Bytes.concat(Ints.toByteArray(header.length), header, request),
            timeout.plus(TIMEOUT_MARGIN)),
        (reply, failure) -> {
          if (failure == null) {
            return CompletableFuture.completedFuture(decodeReply(reply));
          }
          if (!(failure instanceof CancellationException)) {
            relay.onFailure.run();
          }
          Duration remainingTimeout = timeout.minusNanos(System.nanoTime() - startNanos);
          if (failure.getCause() instanceof ConnectException && remainingTimeout.isPositive()) {
            return direct.call(address, method, request, remainingTimeout);
          }
          throw new LogLakeException(
              ErrorCode.UNAVAILABLE,
              "The relay for %s failed: %s".formatted(address, failure.getMessage()),
              failure);
        });
  }

  @Override
  public Coalescer getCoalescer(String address) {
    return direct.getCoalescer(address);
  }

  private CompletableFuture<byte[]> forwardCall(byte[] message, boolean isBulk) {
    int headerEnd = Integer.BYTES + Ints.fromByteArray(message);
    Header header =
        Json.decode(Arrays.copyOfRange(message, Integer.BYTES, headerEnd), Header.class);
    return transformCall(
        direct.call(
            header.address,
            new RpcMethod(header.methodName, isBulk),
            Arrays.copyOfRange(message, headerEnd, message.length),
            Duration.ofMillis(header.timeoutMillis)),
        (reply, failure) ->
            CompletableFuture.completedFuture(
                failure == null
                    ? Bytes.concat(new byte[] {RESPONSE_TAG}, reply)
                    : Bytes.concat(
                        new byte[] {ERROR_TAG},
                        Message.createError(0, LogLakeException.from(failure)).body())));
  }

  private static byte[] decodeReply(byte[] reply) {
    byte[] body = Arrays.copyOfRange(reply, 1, reply.length);
    if (reply[0] == ERROR_TAG) {
      throw new Message(Message.Type.ERROR, 0, 0, body).decodeError();
    }
    return body;
  }

  /**
   * Continues {@code call} with the future that {@code function} returns. Canceling the result
   * cancels both.
   */
  private static CompletableFuture<byte[]> transformCall(
      CompletableFuture<byte[]> call,
      BiFunction<byte[], Throwable, CompletableFuture<byte[]>> function) {
    CompletableFuture<CompletableFuture<byte[]>> continuation = call.handle(function);
    CompletableFuture<byte[]> result = continuation.thenCompose(next -> next);
    var _ =
        result.whenComplete(
            (_, _) -> {
              call.cancel(false);
              var _ = continuation.thenAccept(next -> next.cancel(false));
            });
    return result;
  }
}
