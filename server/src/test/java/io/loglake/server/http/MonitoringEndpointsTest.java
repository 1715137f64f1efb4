package io.loglake.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.config.Settings;
import io.loglake.server.config.ServerSettings;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MonitoringEndpointsTest {
  @ParameterizedTest
  @CsvSource({"127.0.0.1, 200", "0.0.0.0, 401"})
  void metricsNeedAPasswordOffLoopback(String bindHost, int expectedAnonymousStatus)
      throws IOException, InterruptedException {
    AtomicBoolean isReady = new AtomicBoolean();
    AtomicBoolean isRestricted = new AtomicBoolean();
    try (HttpListener listener =
        new HttpListener(
            new Settings(Map.of("http.port", "0", "node.bind_host", bindHost)),
            ServerSettings.HTTP_PORT)) {
      MonitoringEndpoints.register(
          listener,
          TestAuthenticators.create("password", _ -> Optional.empty()),
          _ -> isRestricted.get(),
          isReady::get,
          () -> false,
          Optional::empty,
          new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));

      assertThat(fetchStatus(listener, "/metrics", "")).isEqualTo(expectedAnonymousStatus);
      assertThat(fetchStatus(listener, "/metrics", "Bearer admin:password")).isEqualTo(200);
      isRestricted.set(true);
      assertThat(fetchStatus(listener, "/metrics", "Bearer admin:password"))
          .isEqualTo(expectedAnonymousStatus == 200 ? 200 : 403);
      assertThat(fetchStatus(listener, "/health", "")).isEqualTo(200);
      assertThat(fetchStatus(listener, "/ready", "")).isEqualTo(503);
      isReady.set(true);
      assertThat(fetchStatus(listener, "/ready", "")).isEqualTo(200);
    }
  }

  @Test
  void refusesMetricsWhileStalledClientsHoldTooManyCopies()
      throws IOException, InterruptedException {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    registry.counter("large", "label", "x".repeat(20 << 20)).increment();
    try (HttpListener listener =
            new HttpListener(
                new Settings(Map.of("http.port", "0", "node.bind_host", "127.0.0.1")),
                ServerSettings.HTTP_PORT);
        Socket stalled = new Socket()) {
      MonitoringEndpoints.register(
          listener,
          TestAuthenticators.create("password", _ -> Optional.empty()),
          _ -> false,
          () -> true,
          () -> false,
          Optional::empty,
          registry);
      stalled.setReceiveBufferSize(4096);
      stalled.connect(listener.getAddress());
      stalled
          .getOutputStream()
          .write(
              "GET /metrics HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n".getBytes(UTF_8));
      assertThat(stalled.getInputStream().readNBytes(12)).asString(UTF_8).endsWith("200");

      assertThat(fetchStatus(listener, "/metrics", "")).isEqualTo(429);

      stalled.getInputStream().transferTo(OutputStream.nullOutputStream());
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      while (fetchStatus(listener, "/metrics", "") != 200) {
        assertThat(System.nanoTime() - deadlineNanos).isNegative();
      }
    }
  }

  private static int fetchStatus(HttpListener listener, String path, String authorization)
      throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(
              HttpRequest.newBuilder(
                      URI.create("http://127.0.0.1:" + listener.getAddress().getPort() + path))
                  .header("Authorization", authorization)
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }
}
