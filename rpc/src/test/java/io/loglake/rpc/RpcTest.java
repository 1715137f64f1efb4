package io.loglake.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.core.config.Settings;
import io.loglake.testing.TestCertificates;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RpcTest {
  private static final RpcMethod ECHO = new RpcMethod("echo", false);
  private static final RpcMethod HANG = new RpcMethod("hang", false);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long UNREACHED_DELAY_NANOS = Duration.ofHours(1).toNanos();
  private static final RpcOptions OPTIONS = RpcOptions.create("secret");

  private final NettyRpcServer server = new NettyRpcServer(OPTIONS);
  private final NettyRpcClient client = new NettyRpcClient(OPTIONS);
  private final BlockingQueue<CompletableFuture<byte[]>> hangingCalls = new LinkedBlockingQueue<>();

  @BeforeEach
  void registerHandlers() {
    server.registerHandler(ECHO, CompletableFuture::completedFuture);
    server.registerHandler(
        HANG,
        _ -> {
          var call = new CompletableFuture<byte[]>();
          hangingCalls.add(call);
          return call;
        });
  }

  @AfterEach
  void closeEndpoints() {
    client.close();
    server.close();
  }

  private static RpcOptions createOptions(Map<String, String> settings) {
    return RpcOptions.create("secret", new Settings(settings), 1, OPTIONS.meterRegistry());
  }

  private static void assertFails(
      CompletableFuture<?> call, ErrorCode expectedCode, String expectedText) {
    assertThatThrownBy(() -> Futures.await(call))
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            LogLakeException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(expectedCode));
  }

  @Test
  void multiplexesMessagesOfAllSizes() {
    Random random = new Random(1);
    Map<CompletableFuture<byte[]>, byte[]> expected = new HashMap<>();
    int[] sizes = {0, 1, 100, 262_118, 262_119, 262_120, 524_238, 3_000_000, 20_000_000};
    for (int index = 0; index < 5 * sizes.length; index++) {
      byte[] request = new byte[sizes[index % sizes.length]];
      random.nextBytes(request);
      expected.put(client.call(server.getAddress(), ECHO, request, TIMEOUT), request);
    }
    expected.forEach((call, request) -> assertThat(Arrays.equals(call.join(), request)).isTrue());
  }

  @Test
  void sendsDeferredResponseWithTheNextResponse() {
    var method = registerDeferredEcho(new CompletableFuture<>());
    var _ = client.call(server.getAddress(), method, new byte[0], TIMEOUT);
    var call = client.call(server.getAddress(), method, new byte[] {7}, TIMEOUT);
    assertThat(Futures.awaitCompletion(call, Duration.ofMillis(200))).isFalse();
    while (!call.isDone()) {
      client.call(server.getAddress(), ECHO, new byte[0], TIMEOUT).join();
    }
    assertThat(call.join()).containsExactly(7);
  }

  @Test
  void sendsDeferredResponsesOnceNoOtherCallOfTheirMethodRuns() {
    var release = new CompletableFuture<Boolean>();
    var method = registerDeferredEcho(release);
    var _ = client.call(server.getAddress(), HANG, new byte[0], TIMEOUT);
    assertThat(client.call(server.getAddress(), method, new byte[] {1}, TIMEOUT))
        .succeedsWithin(TIMEOUT);
    var slowCall = client.call(server.getAddress(), method, new byte[0], TIMEOUT);
    var fastCall = client.call(server.getAddress(), method, new byte[] {2}, TIMEOUT);
    assertThat(Futures.awaitCompletion(fastCall, Duration.ofMillis(100))).isFalse();

    release.complete(true);

    assertThat(CompletableFuture.allOf(slowCall, fastCall)).succeedsWithin(TIMEOUT);
  }

  /** The handler defers each response, and waits for {@code release} if the request is empty. */
  private RpcMethod registerDeferredEcho(CompletableFuture<Boolean> release) {
    var method = new RpcMethod("deferred", false);
    server.registerCoalescingHandler(
        method,
        (request, coalescer) ->
            (request.length == 0 ? release : CompletableFuture.completedFuture(true))
                .thenApplyAsync(_ -> request, coalescer.createExecutor(UNREACHED_DELAY_NANOS)));
    return method;
  }

  @Test
  void runsDeferredActionOnResponse() throws Exception {
    var bulkEcho = new RpcMethod("bulk_echo", true);
    server.registerHandler(bulkEcho, CompletableFuture::completedFuture);
    try (var singleThreadClient = new NettyRpcClient(createOptions(Map.of()))) {
      var _ = singleThreadClient.call(server.getAddress(), HANG, new byte[0], TIMEOUT);
      var handlerCall = hangingCalls.take();
      var action = deferAction(singleThreadClient, UNREACHED_DELAY_NANOS);
      // A call on the bulk connection completes after the shared I/O thread has queued the action.
      singleThreadClient.call(server.getAddress(), bulkEcho, new byte[0], TIMEOUT).join();
      assertThat(action).isNotDone();
      handlerCall.complete(new byte[0]);
      assertThat(action).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void runsDeferredActionOnTimeoutFullBatchAndClose() {
    client.call(server.getAddress(), ECHO, new byte[0], TIMEOUT).join();
    var action = deferAction(client, UNREACHED_DELAY_NANOS);
    assertThat(Futures.awaitCompletion(action, Duration.ofMillis(100))).isFalse();
    assertThat(deferAction(client, Duration.ofMillis(10).toNanos())).succeedsWithin(TIMEOUT);
    assertThat(action).isCompleted();

    for (int index = 0; index < ConnectionCoalescer.MAX_ACTION_COUNT; index++) {
      action = deferAction(client, UNREACHED_DELAY_NANOS);
    }
    assertThat(action).succeedsWithin(TIMEOUT);

    action = deferAction(client, UNREACHED_DELAY_NANOS);
    client.close();
    assertThat(action).succeedsWithin(TIMEOUT);
  }

  private CompletableFuture<Void> deferAction(NettyRpcClient caller, long maxDelayNanos) {
    return CompletableFuture.runAsync(
        () -> {}, caller.getCoalescer(server.getAddress()).createExecutor(maxDelayNanos));
  }

  @Test
  void propagatesErrorCodeAndMessage() {
    server.registerHandler(
        ECHO,
        _ -> {
          throw new LogLakeException(ErrorCode.DISK_FULL, "no space");
        });
    assertFails(
        client.call(server.getAddress(), ECHO, new byte[0], TIMEOUT),
        ErrorCode.DISK_FULL,
        "no space");
    assertFails(
        client.call(server.getAddress(), new RpcMethod("other", true), new byte[0], TIMEOUT),
        ErrorCode.UNAVAILABLE,
        "does not serve");
  }

  @Test
  void rejectsPeerOfAnEarlierVersion() throws Exception {
    var channel = new EmbeddedChannel(new Handshake("secret", true));

    assertThatThrownBy(
            () -> channel.writeInbound(Unpooled.buffer().writeInt(0x4c4c5201).writeZero(32)))
        .hasMessageContainingAll("cannot be mixed", "peerVersion=1");
    assertThat(channel.<ByteBuf>readOutbound().readInt())
        .as("the greeting, which an earlier version compares with its own")
        .isNotEqualTo(0x4c4c5201);
  }

  @Test
  void acceptsPeerOfTheNextReleaseUntilItsVersionIsActive() {
    int version = ClusterVersion.getLatest();
    var channel = new EmbeddedChannel(new Handshake("secret", false));
    ByteBuf greeting = channel.readOutbound();

    // The greeting may arrive in parts.
    ByteBuf peerGreeting = greeting.copy().setInt(4, version).setInt(8, version + 1);
    channel.writeInbound(peerGreeting.readBytes(6));
    channel.writeInbound(peerGreeting);
    assertThat(channel.<ByteBuf>readOutbound().readableBytes()).as("the proof").isEqualTo(32);

    assertThatThrownBy(
            () ->
                new EmbeddedChannel(new Handshake("secret", false))
                    .writeInbound(greeting.setInt(4, version + 1).setInt(8, version + 1)))
        .hasMessageContainingAll("cannot be mixed", "peerVersion=" + (version + 1));
  }

  @Test
  void rejectsDifferentSecret() {
    try (var otherClient = new NettyRpcClient(RpcOptions.create("other"))) {
      assertFails(
          otherClient.call(server.getAddress(), HANG, new byte[0], TIMEOUT),
          ErrorCode.UNAVAILABLE,
          "unreachable");
    }
    assertThat(hangingCalls).isEmpty();
  }

  @Test
  void cancelsHandlerOnCancelTimeoutAndDisconnect() throws Exception {
    var canceledCall = client.call(server.getAddress(), HANG, new byte[0], TIMEOUT);
    var handlerCall = hangingCalls.take();
    canceledCall.cancel(true);
    assertFails(handlerCall, ErrorCode.QUERY_CANCELED, "canceled");

    assertFails(
        client.call(server.getAddress(), HANG, new byte[0], Duration.ofMillis(500)),
        ErrorCode.UNAVAILABLE,
        "timed out");
    assertFails(hangingCalls.take(), ErrorCode.QUERY_CANCELED, "canceled");

    var disconnectedCall = client.call(server.getAddress(), HANG, new byte[0], TIMEOUT);
    handlerCall = hangingCalls.take();
    client.close();
    assertFails(handlerCall, ErrorCode.QUERY_CANCELED, "canceled");
    assertFails(disconnectedCall, ErrorCode.UNAVAILABLE, "closed");
  }

  @Test
  void cancelsHandlerOfAPartlySentRequest() throws Exception {
    var options = createOptions(Map.of("rpc.silence_timeout", "60s"));
    var blocked = new CompletableFuture<byte[]>();
    var resumed = new CompletableFuture<byte[]>();
    try (var pausedServer = new NettyRpcServer(options);
        var caller = new NettyRpcClient(options)) {
      var handlerCall = new CompletableFuture<byte[]>();
      pausedServer.registerHandler(HANG, _ -> handlerCall);
      pausedServer.registerHandler(
          ECHO,
          request -> {
            blocked.complete(request);
            resumed.join();
            return CompletableFuture.completedFuture(request);
          });
      var _ = caller.call(pausedServer.getAddress(), ECHO, new byte[0], TIMEOUT);
      try {
        assertThat(blocked).succeedsWithin(TIMEOUT);
        // The request exceeds the socket buffers, and the server's only I/O thread does not read.
        assertFails(
            caller.call(
                pausedServer.getAddress(), HANG, new byte[48 << 20], Duration.ofMillis(500)),
            ErrorCode.UNAVAILABLE,
            "timed out");
      } finally {
        resumed.complete(new byte[0]);
      }

      assertFails(
          handlerCall.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS),
          ErrorCode.QUERY_CANCELED,
          "canceled");
      assertThat(caller.call(pausedServer.getAddress(), ECHO, new byte[1 << 20], TIMEOUT).join())
          .hasSize(1 << 20);
    }
  }

  @Test
  void keepsSlowCallAliveAndFailsWhenServerIsSilent() throws Exception {
    var shortTimeout = createOptions(Map.of("rpc.silence_timeout", "1500ms"));
    var resumed = new CompletableFuture<byte[]>();
    try (var slowServer = new NettyRpcServer(shortTimeout);
        var caller = new NettyRpcClient(shortTimeout)) {
      slowServer.registerHandler(
          ECHO,
          request ->
              new CompletableFuture<byte[]>().completeOnTimeout(request, 3, TimeUnit.SECONDS));
      // Blocking the only I/O thread has the effect of a paused process.
      slowServer.registerHandler(HANG, _ -> CompletableFuture.completedFuture(resumed.join()));
      assertThat(caller.call(slowServer.getAddress(), ECHO, new byte[] {7}, TIMEOUT).join())
          .containsExactly(7);
      try {
        assertFails(
            caller.call(slowServer.getAddress(), HANG, new byte[0], TIMEOUT),
            ErrorCode.UNAVAILABLE,
            "rpc.silence_timeout");
      } finally {
        resumed.complete(new byte[0]);
      }
    }
  }

  @Test
  void reconnectsAfterServerRestart() {
    String address = server.getAddress();
    client.call(address, ECHO, new byte[1], TIMEOUT).join();
    server.close();
    assertFails(
        client.call(address, ECHO, new byte[1], TIMEOUT), ErrorCode.UNAVAILABLE, "unreachable");
    try (var restarted =
        new NettyRpcServer(
            OPTIONS,
            "127.0.0.1",
            Integer.parseInt(address.substring(address.indexOf(':') + 1)),
            "")) {
      restarted.registerHandler(ECHO, CompletableFuture::completedFuture);
      assertThat(client.call(address, ECHO, new byte[] {3}, TIMEOUT).join()).containsExactly(3);
    }
  }

  @Test
  void usesTlsAndVerifiesCertificate(@TempDir Path directory) throws Exception {
    var options = createOptions(createCertificate(directory, "node"));
    try (var tlsServer = new NettyRpcServer(options);
        var tlsClient = new NettyRpcClient(options);
        var untrustingClient =
            new NettyRpcClient(createOptions(createCertificate(directory, "other")))) {
      tlsServer.registerHandler(ECHO, CompletableFuture::completedFuture);
      assertThat(tlsClient.call(tlsServer.getAddress(), ECHO, new byte[1 << 20], TIMEOUT).join())
          .hasSize(1 << 20);
      assertFails(
          untrustingClient.call(tlsServer.getAddress(), ECHO, new byte[1], TIMEOUT),
          ErrorCode.UNAVAILABLE,
          "SSLHandshakeException");
      assertFails(
          client.call(tlsServer.getAddress(), ECHO, new byte[1], TIMEOUT),
          ErrorCode.UNAVAILABLE,
          "unreachable");
    }
  }

  private static Map<String, String> createCertificate(Path directory, String name) {
    String certificateFile = directory.resolve(name + ".crt").toString();
    String keyFile = directory.resolve(name + ".key").toString();
    TestCertificates.createCertificate(name, certificateFile, keyFile);
    return Map.of("tls.certificate_file", certificateFile, "tls.key_file", keyFile);
  }

  @Test
  void servesOtherCallsWhileANameLookupBlocks() {
    CompletableFuture<InetSocketAddress> lookup = new CompletableFuture<>();
    try (NettyRpcClient singleThreadClient =
        new NettyRpcClient(
            createOptions(Map.of()),
            target ->
                target.getHost().equals("slow")
                    ? lookup.join()
                    : new InetSocketAddress(target.getHost(), target.getPort()))) {
      try {
        var _ = singleThreadClient.call("slow:1", ECHO, new byte[0], TIMEOUT);

        assertThat(singleThreadClient.call(server.getAddress(), ECHO, new byte[] {7}, TIMEOUT))
            .succeedsWithin(TIMEOUT)
            .isEqualTo(new byte[] {7});
      } finally {
        lookup.complete(InetSocketAddress.createUnresolved("slow", 1));
      }
    }
  }
}
