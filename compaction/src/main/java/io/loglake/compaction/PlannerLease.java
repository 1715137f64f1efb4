package io.loglake.compaction;

import com.google.common.collect.Comparators;
import io.loglake.catalog.Catalog;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The right to plan compaction, which a writer keeps only while its jobs reach the store. */
final class PlannerLease {
  static final Duration DURATION = Duration.ofSeconds(20);
  static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(6);
  private static final Logger LOGGER = LoggerFactory.getLogger(PlannerLease.class);
  private static final String NAME = "compaction";
  private static final Duration MIN_OUTAGE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MAX_OUTAGE_TIMEOUT = Duration.ofMinutes(15);

  /** Exceeds the default level-1 delay, which restarts with each planner. */
  private static final Duration MAX_FILE_OUTAGE_TIMEOUT = Duration.ofHours(2);

  private final Catalog catalog;
  private final String nodeId;
  private final LongSupplier monotonicMillis;
  private volatile boolean isHeld;
  private volatile long nextRenewalMillis;
  private Duration outageTimeout = MIN_OUTAGE_TIMEOUT;
  private Duration fileOutageTimeout = MIN_OUTAGE_TIMEOUT;

  PlannerLease(Catalog catalog, String nodeId, LongSupplier monotonicMillis) {
    this.catalog = catalog;
    this.nodeId = nodeId;
    this.monotonicMillis = monotonicMillis;
    nextRenewalMillis = monotonicMillis.getAsLong();
  }

  boolean isHeld() {
    return isHeld;
  }

  /** Acquires or extends the lease, and returns whether this node holds it. */
  synchronized boolean renewLease() {
    isHeld =
        monotonicMillis.getAsLong() >= nextRenewalMillis && catalog.tryAcquireLease(NAME, DURATION);
    return isHeld;
  }

  synchronized void releaseLease() {
    isHeld = false;
    catalog.releaseLease(NAME);
  }

  /**
   * Leaves the lease to another writer after a long outage. A file may be unreachable for every
   * writer, so the timeout doubles until this node merges again. One thread calls this.
   */
  void checkProgress(boolean hasMerged, Duration outageDuration) {
    if (hasMerged) {
      outageTimeout = MIN_OUTAGE_TIMEOUT;
    }
    if (releaseAfterTimeout(outageDuration, outageTimeout)) {
      outageTimeout = Comparators.min(outageTimeout.multipliedBy(2), MAX_OUTAGE_TIMEOUT);
    }
  }

  /**
   * Like {@link #checkProgress}, for files whose jobs keep failing while others merge. Those merges
   * do not reset this timeout, or a file that no writer reaches would keep moving the lease.
   */
  void checkFileProgress(Duration plannerUptime, Duration outageDuration) {
    if (outageDuration.isZero() && plannerUptime.compareTo(MAX_OUTAGE_TIMEOUT) >= 0) {
      fileOutageTimeout = MIN_OUTAGE_TIMEOUT;
    }
    if (releaseAfterTimeout(outageDuration, fileOutageTimeout)) {
      fileOutageTimeout =
          Comparators.min(fileOutageTimeout.multipliedBy(4), MAX_FILE_OUTAGE_TIMEOUT);
    }
  }

  /** Returns whether it released the lease. */
  private boolean releaseAfterTimeout(Duration outageDuration, Duration timeout) {
    if (!isHeld || outageDuration.compareTo(timeout) < 0 || !hasOtherWriter()) {
      return false;
    }
    LOGGER.warn(
        "Compaction jobs keep failing, so another writer will plan them: outageSeconds={}",
        outageDuration.toSeconds());
    nextRenewalMillis = monotonicMillis.getAsLong() + DURATION.toMillis();
    releaseLease();
    return true;
  }

  private boolean hasOtherWriter() {
    return catalog.getNodes().stream()
        .anyMatch(
            node ->
                node.roles().contains(Role.WRITER)
                    && node.state() == NodeInfo.State.UP
                    && !node.nodeId().equals(nodeId));
  }
}
