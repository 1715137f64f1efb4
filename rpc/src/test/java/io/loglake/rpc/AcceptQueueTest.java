package io.loglake.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.loglake.core.config.Settings;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AcceptQueueTest {
  private static final RpcMethod BLOCK = new RpcMethod("test.block", false);
  private static final int SOCKET_COUNT = 120;
  private static final int ITERATION_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Each call blocks the only I/O thread, so the test controls the event loop's iterations. */
  @Test
  void acceptsAllQueuedConnectionsWhileEventLoopIsBusy() throws IOException, InterruptedException {
    RpcOptions options =
        RpcOptions.create(
            "secret",
            new Settings(Map.of("rpc.silence_timeout", "30s")),
            1,
            new SimpleMeterRegistry());
    assertThat(options.threadCount()).isEqualTo(1);
    var startedCalls = new Semaphore(0);
    var returnPermits = new Semaphore(0);
    try (var server = new NettyRpcServer(options);
        var client = new NettyRpcClient(options);
        Closer closer = Closer.create()) {
      closer.register(() -> returnPermits.release(ITERATION_COUNT + 1));
      server.registerHandler(
          BLOCK,
          request -> {
            startedCalls.release();
            returnPermits.acquireUninterruptibly();
            return CompletableFuture.completedFuture(request);
          });
      var _ = client.call(server.getAddress(), BLOCK, new byte[0], TIMEOUT);
      assertThat(startedCalls.tryAcquire(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      HostAndPort address = HostAndPort.fromString(server.getAddress());
      List<Socket> sockets = new ArrayList<>();
      for (int index = 0; index < SOCKET_COUNT; index++) {
        sockets.add(closer.register(new Socket(address.getHost(), address.getPort())));
      }

      for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
        var _ = client.call(server.getAddress(), BLOCK, new byte[0], TIMEOUT);
        // The request must be readable before the event loop selects again.
        Thread.sleep(100);
        returnPermits.release();
        assertThat(startedCalls.tryAcquire(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      }

      int acceptedCount = 0;
      for (Socket socket : sockets) {
        // The server starts the handshake as soon as it has accepted a connection.
        acceptedCount += socket.getInputStream().available() > 0 ? 1 : 0;
      }
      assertThat(acceptedCount).isEqualTo(SOCKET_COUNT);
    }
  }
}
