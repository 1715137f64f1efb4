package io.loglake.server.http;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.ClusterVersion;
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

  /** A header of {@code /ready} with {@link ClusterVersion#getLatest}. Release 0.1.1 has none. */
  public static final String LATEST_VERSION_HEADER = "LogLake-Compatibility-Version";

  /** A header of {@code /ready} with {@link ClusterVersion#getActive}. */
  public static final String ACTIVE_VERSION_HEADER = "LogLake-Cluster-Version";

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
              .set(LATEST_VERSION_HEADER, Integer.toString(ClusterVersion.getLatest()));
          exchange
              .getResponseHeaders()
              .set(ACTIVE_VERSION_HEADER, Integer.toString(ClusterVersion.getActive()));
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
