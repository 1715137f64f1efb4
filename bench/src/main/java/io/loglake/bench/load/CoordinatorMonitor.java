package io.loglake.bench.load;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.SqlClient;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Detects query nodes that hang or vanish without closing their sockets, as a load balancer's
 * health check does. A client cannot tell that from a slow query.
 */
final class CoordinatorMonitor implements AutoCloseable {
  private static final long PROBE_INTERVAL_MILLIS = 500;
  private static final int PROBE_TIMEOUT_SECONDS = 3;

  private final Set<String> unreachableUrls = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  boolean isReachable(String url) {
    return !unreachableUrls.contains(url);
  }

  /** Probes the nodes that {@code clients} use, and disconnects the clients of one that fails. */
  void startProbes(List<String> urls, List<SqlClient> clients) {
    urls.forEach(url -> Thread.startVirtualThread(() -> probeNode(url, clients)));
  }

  private void probeNode(String url, List<SqlClient> clients) {
    try (SqlClient probe = new SqlClient(url)) {
      while (!isClosed) {
        if (!isReachable(url) || clients.stream().anyMatch(client -> client.usesUrl(url))) {
          if (isAnswering(probe)) {
            unreachableUrls.remove(url);
          } else {
            if (unreachableUrls.add(url) && !isClosed) {
              Benchmarks.printProgress(
                  "Query node %s does not answer".formatted(probe.getCoordinator()));
            }
            probe.disconnect();
            clients.stream().filter(client -> client.usesUrl(url)).forEach(SqlClient::disconnect);
          }
        }
        Benchmarks.sleepUntil(System.currentTimeMillis() + PROBE_INTERVAL_MILLIS);
      }
    }
  }

  /** Sends the empty statement, which needs no admission. */
  private static boolean isAnswering(SqlClient probe) {
    try {
      return probe.connect().isValid(PROBE_TIMEOUT_SECONDS);
    } catch (SQLException exception) {
      return !SqlClient.isConnectionFailure(exception);
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
