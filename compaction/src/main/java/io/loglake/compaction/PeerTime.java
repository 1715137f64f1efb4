package io.loglake.compaction;

import io.loglake.catalog.Catalog;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The planner's latest reading of {@link PeerClocks}. A restored catalog lists only the nodes that
 * have registered again, so a property records that the cluster has other hosts. One thread updates
 * the reading, and any thread may get it.
 */
final class PeerTime {
  /** After this time without another host, a restored cluster counts as a cluster of one host. */
  static final Duration RESTORED_HOST_TIMEOUT = Duration.ofDays(1);

  /** Its value is the incarnation id of the last catalog that listed several hosts. */
  private static final String PROPERTY_KEY = "compaction/multiple_hosts";

  private static final Logger LOGGER = LoggerFactory.getLogger(PeerTime.class);
  private static final Reading NO_READING = new Reading("", 0);

  private final Catalog catalog;
  private final RpcClient client;
  private final String localAddress;
  private final LongSupplier monotonicMillis;
  private volatile Reading reading = NO_READING;

  /** The monotonic time at which the wait for the hosts of a backup began. */
  private Reading waitStart = NO_READING;

  private record Reading(String incarnationId, long millis) {}

  PeerTime(Catalog catalog, RpcClient client, String localAddress, LongSupplier monotonicMillis) {
    this.catalog = catalog;
    this.client = client;
    this.localAddress = localAddress;
    this.monotonicMillis = monotonicMillis;
  }

  /** Returns 0 if there is no reading since the catalog was last emptied or restored. */
  long getMillis() {
    Reading current = reading;
    return current.incarnationId().equals(catalog.getIncarnationId()) ? current.millis() : 0;
  }

  void clearReading() {
    reading = NO_READING;
  }

  void updateReading() {
    String incarnationId = catalog.getIncarnationId();
    Catalog.Property property = catalog.getProperties(PROPERTY_KEY).get(PROPERTY_KEY);
    List<NodeInfo> nodes = catalog.getNodes();
    if (!incarnationId.equals(catalog.getIncarnationId())) {
      return;
    }
    boolean isPropertyCurrent = property != null && property.value().equals(incarnationId);
    if (!PeerClocks.hasOneHost(localAddress, nodes)) {
      if (!isPropertyCurrent) {
        clearReading();
        catalog.compareAndSetProperty(
            PROPERTY_KEY, property == null ? 0 : property.version(), incarnationId);
      }
    } else if (property != null) {
      clearReading();
      // Within one incarnation, only a decommission removes a host.
      if (isPropertyCurrent || hasWaitTimedOut(incarnationId)) {
        catalog.compareAndSetProperty(PROPERTY_KEY, property.version(), null);
      }
      return;
    }
    reading = new Reading(incarnationId, PeerClocks.readMedianMillis(client, localAddress, nodes));
  }

  private boolean hasWaitTimedOut(String incarnationId) {
    if (!waitStart.incarnationId().equals(incarnationId)) {
      waitStart = new Reading(incarnationId, monotonicMillis.getAsLong());
      LOGGER.warn(
          "Retention waits for the clock of a second host, because the restored cluster had several: timeoutHours={}",
          RESTORED_HOST_TIMEOUT.toHours());
    }
    return monotonicMillis.getAsLong() - waitStart.millis() >= RESTORED_HOST_TIMEOUT.toMillis();
  }
}
