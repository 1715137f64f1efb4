package io.loglake.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpHandler;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.function.BooleanSupplier;

/** {@code /health}, {@code /ready} and {@code /metrics}, which every node serves. */
public final class MonitoringEndpoints {
  /** Lets a launcher tell its own node from another program on the same port. */
  public static final String PROCESS_ID_HEADER = "LogLake-Process-Id";

  private MonitoringEndpoints() {}

  /**
   * The probes reveal only their status. Metrics need a user unless the listener is on loopback.
   */
  public static void register(
      HttpListener listener,
      HttpAuthenticator authenticator,
      BooleanSupplier isReady,
      PrometheusMeterRegistry registry) {
    listener.addHandler("/health", exchange -> HttpResponses.sendText(exchange, 200, "ok"));
    listener.addHandler(
        "/ready",
        exchange -> {
          boolean ready = isReady.getAsBoolean();
          exchange
              .getResponseHeaders()
              .set(PROCESS_ID_HEADER, Long.toString(ProcessHandle.current().pid()));
          HttpResponses.sendText(exchange, ready ? 200 : 503, ready ? "ready" : "not ready");
        });
    HttpHandler metrics =
        exchange ->
            HttpResponses.sendBytes(
                exchange,
                200,
                "text/plain; version=0.0.4; charset=utf-8",
                registry.scrape().getBytes(UTF_8));
    listener.addHandler(
        "/metrics",
        listener.getAddress().getAddress().isLoopbackAddress()
            ? metrics
            : authenticator.requireUser(metrics));
  }
}
