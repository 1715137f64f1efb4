package io.loglake.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayingRpcClientTest {
  private static final RpcMethod METHOD = new RpcMethod("test", true).withRelay();
  private static final RpcOptions OPTIONS = RpcOptions.create("secret");

  private final NettyRpcClient direct = new NettyRpcClient(OPTIONS);
  private final NettyRpcServer relay = new NettyRpcServer(OPTIONS);
  private final NettyRpcServer target = new NettyRpcServer(OPTIONS);
  private final RelayingRpcClient client = new RelayingRpcClient(direct);
  private final AtomicInteger relayFailureCount = new AtomicInteger();

  @BeforeEach
  void startRelaying() {
    new RelayingRpcClient(direct).startRelaying(relay, _ -> Optional.empty());
    client.startRelaying(
        target,
        _ ->
            Optional.of(
                new RelayingRpcClient.Relay(
                    relay.getAddress(), relayFailureCount::incrementAndGet)));
  }

  @AfterEach
  void closeEndpoints() {
    direct.close();
    relay.close();
    target.close();
  }

  @Test
  void callsTheTargetDirectlyIfTheRelayRefusesConnections() {
    target.registerHandler(METHOD, CompletableFuture::completedFuture);
    relay.close();
    assertThat(Futures.await(callTarget())).containsExactly(1, 2);
    assertThat(relayFailureCount).hasValue(1);
  }

  @Test
  void usesTheRelayAndRepeatsNoCallThatItHasReceived() {
    AtomicInteger callCount = new AtomicInteger();
    CompletableFuture<Boolean> hasStarted = new CompletableFuture<>();
    target.registerHandler(
        METHOD,
        request -> {
          if (callCount.incrementAndGet() != 2) {
            return CompletableFuture.completedFuture(request);
          }
          hasStarted.complete(true);
          return new CompletableFuture<>();
        });
    assertThat(Futures.await(callTarget())).containsExactly(1, 2);
    CompletableFuture<byte[]> call = callTarget();
    Futures.await(hasStarted);
    relay.close();
    assertThatThrownBy(() -> Futures.await(call))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.UNAVAILABLE);
    assertThat(relayFailureCount).hasValue(1);
  }

  @Test
  void passesOnAnErrorOfTheTarget() {
    target.registerHandler(
        METHOD,
        _ -> CompletableFuture.failedFuture(new LogLakeException(ErrorCode.DISK_FULL, "no space")));
    assertThatThrownBy(() -> Futures.await(callTarget()))
        .hasMessage("no space")
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.DISK_FULL);
    assertThat(relayFailureCount).hasValue(0);
  }

  @ParameterizedTest(name = "isRelayUp={0}")
  @ValueSource(booleans = {true, false})
  void cancelsTheHandlerOnTheTarget(boolean isRelayUp) {
    if (!isRelayUp) {
      relay.close();
    }
    CompletableFuture<Boolean> hasStarted = new CompletableFuture<>();
    CompletableFuture<byte[]> handler = new CompletableFuture<>();
    target.registerHandler(
        METHOD,
        _ -> {
          hasStarted.complete(true);
          return handler;
        });
    CompletableFuture<byte[]> call = callTarget();
    Futures.await(hasStarted);
    call.cancel(false);
    assertThat(Futures.awaitCompletion(handler, Duration.ofSeconds(10))).isTrue();
    assertThat(relayFailureCount).hasValue(isRelayUp ? 0 : 1);
  }

  private CompletableFuture<byte[]> callTarget() {
    return client.call(target.getAddress(), METHOD, new byte[] {1, 2}, Duration.ofSeconds(30));
  }
}
