package io.loglake.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpHandler;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.function.BooleanSupplier;

/** {@code /health}, {@code /ready} and {@code /metrics}, which every node serves. */
public final class MonitoringEndpoints {
  /** Lets a launcher tell its own node from another program on the same port. */
  public static final String PROCESS_ID_HEADER = "LogLake-Process-Id";

  /** A header of {@code /ready}, present while the catalog needs a restore. */
  public static final String NEEDS_RESTORE_HEADER = "LogLake-Needs-Restore";

  /** A header of {@code /ready} with {@link #COMPATIBILITY_VERSION}. Commit 48cf409 has none. */
  public static final String COMPATIBILITY_HEADER = "LogLake-Compatibility-Version";

  /** Increases with each release that a rolling restart cannot upgrade to. */
  public static final int COMPATIBILITY_VERSION = 1;

  private MonitoringEndpoints() {}

  /**
   * The probes reveal only their status. Metrics need a user unless the listener is on loopback.
   */
  public static void register(
      HttpListener listener,
      HttpAuthenticator authenticator,
      BooleanSupplier isReady,
      BooleanSupplier needsRestore,
      PrometheusMeterRegistry registry) {
    listener.addHandler("/health", exchange -> HttpResponses.sendText(exchange, 200, "ok"));
    listener.addHandler(
        "/ready",
        exchange -> {
          boolean ready = isReady.getAsBoolean();
          exchange
              .getResponseHeaders()
              .set(PROCESS_ID_HEADER, Long.toString(ProcessHandle.current().pid()));
          exchange
              .getResponseHeaders()
              .set(COMPATIBILITY_HEADER, Integer.toString(COMPATIBILITY_VERSION));
          if (needsRestore.getAsBoolean()) {
            exchange.getResponseHeaders().set(NEEDS_RESTORE_HEADER, "true");
          }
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
