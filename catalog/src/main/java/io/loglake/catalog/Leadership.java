package io.loglake.catalog;

import com.google.common.util.concurrent.RateLimiter;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ObjectStore;
import io.micrometer.core.instrument.Counter;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The duties and the unreplicated state of one leader in one term. */
final class Leadership {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);
  private static final Duration MAX_USAGE_TIMEOUT = Duration.ofMinutes(5);

  /**
   * An idle leader still appends entries: they store the catalog time and make followers catch up.
   */
  private static final long MAX_IDLE_MILLIS = 2000;

  /** Orphan collection lists every object, so its interval grows with their number. */
  private static final long ORPHAN_INTERVAL_MILLIS_PER_FILE = 5;

  private final long term;
  private final CatalogStateMachine stateMachine;
  private final CatalogState state;
  private final Function<Command, CommandResult> submitter;
  private final long startCatalogTimeMillis;
  private final long startNanos = System.nanoTime();
  private final long retentionMillis;
  private final long epochMillis;
  private final long backupIntervalMillis;
  private final long claimIntervalMillis;
  private final StoreOwnership ownership;
  private final NodeTracker nodeTracker;
  private final GarbageCollector collector;
  private final FileSettler settler;
  private final CatalogBackups backups;
  private final Counter deletedObjects;
  private final RateLimiter errorLimiter = RateLimiter.create(1.0 / 60);
  private long epochCheckMillis;
  private long nextBackupMillis;
  private long nextOrphanScanMillis;
  private List<?> backupContent = List.of();
  private long nextClaimMillis;

  Leadership(
      long term,
      NodeContext context,
      CatalogStateMachine stateMachine,
      ObjectStore objectStore,
      Function<Command, CommandResult> submitter) {
    Settings settings = context.settings();
    this.term = term;
    this.stateMachine = stateMachine;
    this.state = stateMachine.getState();
    this.submitter = submitter;
    this.startCatalogTimeMillis = stateMachine.getCatalogTimeMillis();
    this.retentionMillis = settings.get(CatalogSettings.SNAPSHOT_RETENTION).toMillis();
    this.epochMillis =
        Math.max(
            1,
            settings.get(CatalogSettings.UPLOAD_TIMEOUT).toMillis()
                / ObjectPaths.COMMITTABLE_EPOCH_COUNT);
    this.backupIntervalMillis =
        Math.min(retentionMillis, settings.get(CatalogSettings.BACKUP_INTERVAL).toMillis());
    this.nodeTracker =
        new NodeTracker(
            startCatalogTimeMillis,
            settings.get(CatalogSettings.NODE_TIMEOUT).toMillis(),
            Math.min(retentionMillis, MAX_USAGE_TIMEOUT.toMillis()));
    this.claimIntervalMillis = settings.get(CatalogSettings.CLAIM_INTERVAL).toMillis();
    this.ownership = new StoreOwnership(stateMachine, objectStore, submitter, new SecureRandom());
    this.collector = new GarbageCollector(state, objectStore, submitter, ownership);
    this.settler =
        new FileSettler(
            state, submitter, settings.get(CatalogSettings.INLINE_FILE_LIMIT), new SecureRandom());
    this.backups = new CatalogBackups(objectStore);
    this.deletedObjects = context.meterRegistry().counter("loglake.catalog.deleted.objects");
    this.epochCheckMillis = startCatalogTimeMillis;
    this.nextOrphanScanMillis = (startCatalogTimeMillis / epochMillis + 1) * epochMillis;
  }

  long getTerm() {
    return term;
  }

  long getCatalogTimeMillis() {
    return startCatalogTimeMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  void recordHeartbeat(CatalogProtocol.Heartbeat heartbeat) {
    nodeTracker.recordHeartbeat(
        heartbeat.nodeId(), heartbeat.node(), heartbeat.usage(), getCatalogTimeMillis());
  }

  void recordRelayedHeartbeat(CatalogProtocol.Heartbeat heartbeat) {
    nodeTracker.recordRelayedHeartbeat(
        heartbeat.nodeId(), heartbeat.node(), heartbeat.usage(), getCatalogTimeMillis());
  }

  /** Commits what depends only on time and heartbeats. It never waits for the object store. */
  void updateNodesAndEpoch() {
    long nowMillis = getCatalogTimeMillis();
    List<NodeInfo> changedNodes = nodeTracker.findChangedNodes(state, nowMillis);
    if (!changedNodes.isEmpty()
        || nowMillis - stateMachine.getCatalogTimeMillis() > MAX_IDLE_MILLIS) {
      var _ = submitter.apply(new Command.UpdateNodes(changedNodes));
    }
    if (!isSuspended() && nowMillis / epochMillis > epochCheckMillis / epochMillis) {
      CatalogState.Header header = state.getHeader();
      var _ =
          submitter.apply(
              new Command.AdvanceHeader(header.catalogId(), 0, 0, header.uploadEpoch() + 1, 0));
    }
    epochCheckMillis = nowMillis;
  }

  /** A suspension that a successful check can end is checked at every call. */
  void renewClaimIfDue() {
    long nowMillis = getCatalogTimeMillis();
    Suspension suspension = state.getHeader().suspension();
    if (suspension != null && suspension.needsRestore()) {
      if (errorLimiter.tryAcquire()) {
        LOGGER.error("{}", suspension.createError().getMessage());
      }
    } else if (suspension != null || nowMillis >= nextClaimMillis) {
      nextClaimMillis = nowMillis + claimIntervalMillis;
      ownership.renewClaim();
    }
  }

  void writeBackupIfDue() {
    long snapshotId = state.getLatestSnapshot().snapshotId();
    List<?> content = List.of(snapshotId, state.getProperties(""));
    if (isSuspended()
        || getCatalogTimeMillis() < nextBackupMillis
        || content.equals(backupContent)) {
      return;
    }
    var _ = submitter.apply(backups.writeBackup(state.createImage(false), ownership));
    backupContent = content;
    nextBackupMillis = getCatalogTimeMillis() + backupIntervalMillis;
  }

  /** Keeps the files of the newest backup. */
  void collectGarbage() {
    if (isSuspended()) {
      return;
    }
    long nowMillis = getCatalogTimeMillis();
    OpenSnapshots.Usage usage = nodeTracker.getUsage(state);
    collector.expireSnapshots(
        nowMillis - retentionMillis, state.getHeader().backupSnapshotId(), usage);
    deletedObjects.increment(collector.collectReplacedObjects(usage));
    if (nowMillis >= nextOrphanScanMillis && state.getHeader().isInitialized()) {
      long fileCount =
          state.getLatestSnapshot().tables().values().stream()
              .mapToLong(TableState::getFileCount)
              .sum();
      nextOrphanScanMillis =
          nowMillis + Math.max(epochMillis, fileCount * ORPHAN_INTERVAL_MILLIS_PER_FILE);
      deletedObjects.increment(collector.collectOrphans());
    }
  }

  void settleFiles() {
    if (!isSuspended()) {
      settler.settleFiles();
    }
  }

  private boolean isSuspended() {
    return state.getHeader().suspension() != null;
  }
}
