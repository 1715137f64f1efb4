package io.loglake.catalog.service;

import com.google.common.util.concurrent.RateLimiter;
import io.loglake.catalog.protocol.CatalogProtocol.Heartbeat;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.Command;
import io.loglake.core.cluster.NodeInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when one leader activates the next cluster version: once every registered node supports
 * it, also those that are down, and so does every process that sends heartbeats, such as a running
 * import. Times are catalog times. Thread-safe.
 */
final class VersionActivator {
  private static final Logger LOGGER = LoggerFactory.getLogger(VersionActivator.class);

  private final int latestVersion;
  private final long nodeTimeoutMillis;
  private final RateLimiter logLimiter = RateLimiter.create(1.0 / 60);

  /** The last heartbeat of each process that does not support {@code latestVersion}. */
  private final Map<String, Report> olderReportsById = new HashMap<>();

  private long listeningSinceMillis;
  private long lastCheckMillis;

  private record Report(int latestVersion, long receivedAtMillis) {}

  /** {@code latestVersion} is the highest version that the leader may activate. */
  VersionActivator(int latestVersion, long nowMillis, long nodeTimeoutMillis) {
    this.latestVersion = latestVersion;
    this.nodeTimeoutMillis = nodeTimeoutMillis;
    this.listeningSinceMillis = nowMillis;
    this.lastCheckMillis = nowMillis;
  }

  synchronized void recordHeartbeat(Heartbeat heartbeat, long nowMillis) {
    if (heartbeat.latestVersion() < latestVersion) {
      olderReportsById.put(heartbeat.nodeId(), new Report(heartbeat.latestVersion(), nowMillis));
    }
  }

  /** A new or resumed leader first listens for the node timeout, to hear from every process. */
  synchronized Optional<Command> findActivation(CatalogState state, long nowMillis) {
    if (nowMillis - lastCheckMillis > nodeTimeoutMillis / 2) {
      listeningSinceMillis = nowMillis;
    }
    lastCheckMillis = nowMillis;
    olderReportsById
        .values()
        .removeIf(report -> nowMillis - report.receivedAtMillis() > nodeTimeoutMillis);
    int activeVersion = state.getClusterVersion();
    if (activeVersion >= latestVersion
        || state.getHeader().suspension() != null
        || nowMillis - listeningSinceMillis <= nodeTimeoutMillis) {
      return Optional.empty();
    }
    Map<String, Integer> versionsById = new TreeMap<>();
    olderReportsById.forEach((id, report) -> versionsById.put(id, report.latestVersion()));
    for (NodeInfo node : state.getNodes()) {
      versionsById.merge(node.nodeId(), node.getLatestClusterVersion(), Math::min);
    }
    int commonVersion = versionsById.values().stream().reduce(latestVersion, Math::min);
    if (commonVersion > activeVersion) {
      LOGGER.info("Activating the next cluster version: version={}", commonVersion);
      return Optional.of(new Command.ActivateVersion(commonVersion));
    }
    if (logLimiter.tryAcquire()) {
      versionsById.values().removeIf(version -> version > activeVersion);
      LOGGER.info(
          "The upgrade waits for nodes or tools of an earlier release: clusterVersion={}, ids={}",
          activeVersion,
          versionsById.keySet());
    }
    return Optional.empty();
  }
}
