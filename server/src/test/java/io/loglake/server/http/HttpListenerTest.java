package io.loglake.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.config.Settings;
import io.loglake.server.config.ServerSettings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpListenerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final byte[] body = new byte[32 << 20];
  private final AtomicInteger finishedRequestCount = new AtomicInteger();

  private HttpListener startListener(Duration writeTimeout, Duration handlerDelay) {
    HttpListener listener =
        new HttpListener(
            new Settings(Map.of("http.port", "0")), ServerSettings.HTTP_PORT, writeTimeout);
    listener.addHandler(
        "/",
        exchange -> {
          Uninterruptibles.sleepUninterruptibly(handlerDelay);
          try {
            HttpResponses.sendBytes(exchange, 200, "application/octet-stream", body);
          } finally {
            finishedRequestCount.incrementAndGet();
          }
        });
    return listener;
  }

  private static Socket sendRequest(HttpListener listener) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(128 << 10);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.connect(listener.getAddress());
    socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
    return socket;
  }

  @Test
  void answersUnavailableUntilTheRootHandlerIsAdded() throws Exception {
    try (HttpListener listener =
        new HttpListener(new Settings(Map.of("http.port", "0")), ServerSettings.HTTP_PORT)) {
      listener.addHandler("/health", exchange -> HttpResponses.sendText(exchange, 200, "ok"));
      assertThat(requestStatus(listener, "/health")).isEqualTo(200);
      assertThat(requestStatus(listener, "/iceberg/v1/config")).isEqualTo(503);
      assertThat(requestStatus(listener, "/")).isEqualTo(503);

      listener.addCpuBoundHandler(
          "/iceberg/", exchange -> HttpResponses.sendText(exchange, 200, ""));
      listener.addHandler("/", new ConsoleAssets());

      assertThat(requestStatus(listener, "/iceberg/v1/config")).isEqualTo(200);
      assertThat(requestStatus(listener, "/")).isEqualTo(200);
      assertThat(requestStatus(listener, "/unknown")).isEqualTo(404);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /v1/tables, 200",
    "HEAD, /v1/tables/?a=1, 200",
    "GET, /v1/tables/app, 404",
    "POST, /v1/tables/app/nothing, 404",
    "POST, /v1/tables, 405",
    "DELETE, /v1/tables, 405",
    "GET, /healthy, 404",
    "PUT, /health, 405",
    "POST, /, 405",
    "POST, /index.html, 405",
    "POST, /v1/nothing, 404"
  })
  void succeedsOnlyForThePathAndTheMethodsOfAHandler(String method, String path, int expectedStatus)
      throws Exception {
    try (HttpListener listener =
        new HttpListener(new Settings(Map.of("http.port", "0")), ServerSettings.HTTP_PORT)) {
      listener.addHandler("/health", exchange -> HttpResponses.sendText(exchange, 200, "ok"));
      listener.addCpuBoundHandler(
          "/v1/tables", exchange -> HttpResponses.sendText(exchange, 200, "ok"));
      listener.addHandler("/", new ConsoleAssets());

      assertThat(requestStatus(listener, method, path)).isEqualTo(expectedStatus);
    }
  }

  private static int requestStatus(HttpListener listener, String path) throws Exception {
    return requestStatus(listener, "GET", path);
  }

  private static int requestStatus(HttpListener listener, String method, String path)
      throws Exception {
    URI uri = URI.create("http://127.0.0.1:" + listener.getAddress().getPort() + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(
              HttpRequest.newBuilder(uri)
                  .method(method, HttpRequest.BodyPublishers.noBody())
                  .build(),
              BodyHandlers.discarding())
          .statusCode();
    }
  }

  @Test
  void disconnectsAClientThatStopsReading() throws IOException {
    try (HttpListener listener = startListener(Duration.ofSeconds(1), Duration.ZERO);
        Socket socket = sendRequest(listener)) {
      await().atMost(TIMEOUT).until(() -> finishedRequestCount.get() == 1);

      assertThat(ByteStreams.exhaust(socket.getInputStream())).isLessThan(body.length);
    }
  }

  @Test
  void runsACpuBoundHandlerOnAPlatformThreadWithTheWriteTimeout() throws IOException {
    CompletableFuture<Thread> handlerThread = new CompletableFuture<>();
    try (HttpListener listener =
        new HttpListener(
            new Settings(Map.of("http.port", "0")),
            ServerSettings.HTTP_PORT,
            Duration.ofSeconds(1))) {
      listener.addCpuBoundHandler(
          "/",
          exchange -> {
            try {
              HttpResponses.sendBytes(exchange, 200, "application/octet-stream", body);
            } finally {
              handlerThread.complete(Thread.currentThread());
            }
          });
      try (Socket socket = sendRequest(listener)) {
        await().atMost(TIMEOUT).until(handlerThread::isDone);

        assertThat(handlerThread.join().isVirtual()).isFalse();
        assertThat(ByteStreams.exhaust(socket.getInputStream())).isLessThan(body.length);
      }
    }
  }

  @Test
  void timesOutNeitherASlowHandlerNorASlowReader() throws IOException {
    try (HttpListener listener = startListener(Duration.ofSeconds(6), Duration.ofSeconds(7));
        Socket socket = sendRequest(listener)) {
      for (int index = 0; index < 32; index++) {
        assertThat(socket.getInputStream().readNBytes(1 << 20).length).isEqualTo(1 << 20);
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));
      }
    }
  }

  @Test
  void idleConnectionsKeepNoCopyOfTheirResponses() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try (HttpListener listener = startListener(TIMEOUT, Duration.ZERO)) {
      long initialBytes = measureLiveBytes();
      for (int index = 0; index < 4; index++) {
        sockets.add(sendRequest(listener));
        sockets.getLast().getInputStream().skipNBytes(body.length);
      }

      assertThat(measureLiveBytes() - initialBytes).isLessThan(4L * body.length);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  static long measureLiveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
