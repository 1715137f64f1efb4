package io.loglake.server.http;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.rpc.RpcOptions;
import io.loglake.sql.UserIdentity;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** {@code /health}, {@code /ready} and {@code /metrics}, which every node serves. */
public final class MonitoringEndpoints {
  /** Lets a launcher tell its own node from another program on the same port. */
  public static final String PROCESS_ID_HEADER = "LogLake-Process-Id";

  /** A header of {@code /ready}, present while the catalog needs a restore. */
  public static final String NEEDS_RESTORE_HEADER = "LogLake-Needs-Restore";

  /** A header of {@code /ready} with {@link #COMPATIBILITY_VERSION}. Release 0.1.1 has none. */
  public static final String COMPATIBILITY_HEADER = "LogLake-Compatibility-Version";

  public static final int COMPATIBILITY_VERSION = RpcOptions.COMPATIBILITY_VERSION;

  private MonitoringEndpoints() {}

  /**
   * The probes reveal only their status. Metrics need a user unless the listener is on loopback.
   */
  public static void register(
      HttpListener listener,
      HttpAuthenticator authenticator,
      Predicate<UserIdentity> isRestrictedUser,
      BooleanSupplier isReady,
      BooleanSupplier needsRestore,
      Supplier<Optional<String>> waitReason,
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
          HttpResponses.sendText(
              exchange,
              ready ? 200 : 503,
              ready
                  ? "ready"
                  : "not ready" + waitReason.get().map(reason -> ": " + reason).orElse(""));
        });
    MetricsSender metrics = new MetricsSender(registry);
    boolean isLoopback = listener.getAddress().getAddress().isLoopbackAddress();
    listener.addHandler(
        "/metrics",
        exchange -> {
          if (!isLoopback
              && isRestrictedUser.test(authenticator.authenticateUser(exchange).user())) {
            throw new LogLakeException(
                ErrorCode.INSUFFICIENT_PRIVILEGE,
                "Metrics describe all tables, so they need the role read_only or admin");
          }
          metrics.sendMetrics(exchange);
        });
  }
}
