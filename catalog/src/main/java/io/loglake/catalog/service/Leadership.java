package io.loglake.catalog.service;

import com.google.common.util.concurrent.RateLimiter;
import io.loglake.catalog.CatalogSettings;
import io.loglake.catalog.backup.CatalogBackups;
import io.loglake.catalog.backup.StoreOwnership;
import io.loglake.catalog.protocol.CatalogProtocol;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.CatalogStateMachine;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.CommandResult;
import io.loglake.catalog.state.Delta;
import io.loglake.catalog.state.ObjectPaths;
import io.loglake.catalog.state.OpenSnapshots;
import io.loglake.catalog.state.Suspension;
import io.loglake.catalog.state.TableState;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ObjectStore;
import io.micrometer.core.instrument.Counter;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  private static final long BACKUP_RETRY_MILLIS = 1000;

  private final long term;
  private final CatalogStateMachine stateMachine;
  private final CatalogState state;
  private final Function<Command, CommandResult> submitter;
  private final long startCatalogTimeMillis;
  private final long startNanos = System.nanoTime();
  private final long retentionMillis;
  private final long maxHistoryBytes;
  private final long epochMillis;
  private final long backupIntervalMillis;
  private final long claimIntervalMillis;
  private final StoreOwnership ownership;
  private final NodeTracker nodeTracker;
  private final VersionActivator versionActivator;
  private final GarbageCollector collector;
  private final ManifestWriter manifestWriter;
  private final CatalogBackups backups;
  private final Counter deletedObjects;
  private final RateLimiter errorLimiter = RateLimiter.create(1.0 / 60);
  private final RateLimiter suspensionLogLimiter = RateLimiter.create(0.1);
  private long epochCheckMillis;
  private long nextBackupMillis;
  private long backupRetryMillis;
  private volatile CompletableFuture<Void> nextBackupRound = new CompletableFuture<>();
  private volatile boolean hasBackupFailed;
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
    this.maxHistoryBytes = context.heapBytes() / 4;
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
    // The process can be ahead of a catalog that was emptied, and already writes that version.
    this.versionActivator =
        new VersionActivator(
            settings.get(CatalogSettings.FINALIZE_UPGRADE)
                ? ClusterVersion.getLatest()
                : ClusterVersion.getActive(),
            startCatalogTimeMillis,
            settings.get(CatalogSettings.NODE_TIMEOUT).toMillis());
    this.claimIntervalMillis = settings.get(CatalogSettings.CLAIM_INTERVAL).toMillis();
    this.ownership = new StoreOwnership(stateMachine, objectStore, submitter, new SecureRandom());
    this.collector = new GarbageCollector(state, objectStore, submitter, ownership);
    this.manifestWriter =
        new ManifestWriter(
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
    versionActivator.recordHeartbeat(heartbeat, getCatalogTimeMillis());
    nodeTracker.recordHeartbeat(
        heartbeat.nodeId(), heartbeat.node(), heartbeat.usage(), getCatalogTimeMillis());
  }

  void recordRelayedHeartbeat(CatalogProtocol.Heartbeat heartbeat) {
    versionActivator.recordHeartbeat(heartbeat, getCatalogTimeMillis());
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
    var _ = versionActivator.findActivation(state, nowMillis).map(submitter);
  }

  /** A suspension that a successful check can end is checked at every call. */
  void renewClaimIfDue(boolean trustsLocalState) {
    long nowMillis = getCatalogTimeMillis();
    Suspension suspension = state.getHeader().suspension();
    if (suspension != null && suspension.needsRestore()) {
      if (errorLimiter.tryAcquire()) {
        LOGGER.error("{}", suspension.createError(state.getNodes()).getMessage());
      }
    } else if (suspension != null || nowMillis >= nextClaimMillis) {
      nextClaimMillis = nowMillis + claimIntervalMillis;
      try {
        ownership.renewClaim(trustsLocalState);
      } catch (LogLakeException failure) {
        if (suspension == null) {
          throw failure;
        }
        if (suspensionLogLimiter.tryAcquire()) {
          LOGGER.warn(
              "{}; cause: {}",
              suspension.createError(state.getNodes()).getMessage(),
              failure.getMessage());
        }
      }
    }
  }

  /** The result succeeds once a backup holds the transactions that are committed now. */
  CompletableFuture<Void> getNextBackupRound() {
    return hasNewTransaction() ? nextBackupRound : CompletableFuture.completedFuture(null);
  }

  /** One thread calls it. */
  void runBackupRound() {
    if (getCatalogTimeMillis() < backupRetryMillis) {
      return;
    }
    CompletableFuture<Void> round = nextBackupRound;
    nextBackupRound = new CompletableFuture<>();
    try {
      state.checkNotSuspended();
      writeBackupIfDue();
      hasBackupFailed = false;
      round.complete(null);
    } catch (RuntimeException exception) {
      backupRetryMillis = getCatalogTimeMillis() + BACKUP_RETRY_MILLIS;
      hasBackupFailed = true;
      round.completeExceptionally(exception);
      if (LogLakeException.from(exception).getErrorCode() == ErrorCode.DISK_FULL) {
        freeFullStore();
      }
      throw exception;
    }
  }

  /** Returns whether the latest backup round failed. */
  boolean hasBackupFailed() {
    return hasBackupFailed;
  }

  private void freeFullStore() {
    OpenSnapshots.Usage usage = nodeTracker.getUsage(state);
    collector.expireSnapshots(computeExpiryCutoffMillis(), Long.MAX_VALUE, usage);
    deletedObjects.increment(collector.purgeDiscardedFiles(usage));
  }

  private boolean hasNewTransaction() {
    String backupPath = state.getHeader().backupPath();
    return stateMachine.getTransactionSequence()
        > (backupPath == null ? 0 : CatalogBackups.parseSequence(backupPath));
  }

  /** A transaction is due at once, because Kafka cannot replay it. */
  private void writeBackupIfDue() {
    String backupPath = state.getHeader().backupPath();
    boolean hasNewTransaction = hasNewTransaction();
    if (!hasNewTransaction && getCatalogTimeMillis() < nextBackupMillis) {
      return;
    }
    long snapshotId = state.getLatestSnapshot().snapshotId();
    List<?> content = List.of(snapshotId, state.getProperties(""));
    if (!hasNewTransaction
        && ((snapshotId == 0 && backupPath == null) || content.equals(backupContent))) {
      nextBackupMillis = getCatalogTimeMillis() + BACKUP_RETRY_MILLIS;
      return;
    }
    CommandResult result =
        submitter.apply(backups.writeBackup(state.createImage(false), ownership));
    if (!result.isApplied()) {
      throw new LogLakeException(ErrorCode.UNAVAILABLE, result.message());
    }
    backupContent = content;
    nextBackupMillis = getCatalogTimeMillis() + Math.max(backupIntervalMillis, BACKUP_RETRY_MILLIS);
  }

  /** Keeps the files of the newest backup. */
  void collectGarbage() {
    if (isSuspended()) {
      return;
    }
    long nowMillis = getCatalogTimeMillis();
    OpenSnapshots.Usage usage = nodeTracker.getUsage(state);
    long backupSnapshotId = state.getHeader().backupSnapshotId();
    collector.expireSnapshots(computeExpiryCutoffMillis(), backupSnapshotId, usage);
    OpenSnapshots.Usage usageWithBackup =
        usage.combine(new OpenSnapshots.Usage(Long.MAX_VALUE, backupSnapshotId));
    collector.truncateHistory(2 * maxHistoryBytes);
    deletedObjects.increment(collector.collectReplacedObjects(usageWithBackup));
    if (nowMillis >= nextOrphanScanMillis && state.getHeader().isInitialized()) {
      long fileCount =
          state.getLatestSnapshot().tables().values().stream()
              .mapToLong(TableState::getFileCount)
              .sum();
      nextOrphanScanMillis =
          nowMillis + Math.max(epochMillis, fileCount * ORPHAN_INTERVAL_MILLIS_PER_FILE);
      deletedObjects.increment(collector.collectOrphans(usageWithBackup));
    }
  }

  /** Snapshots expire early if their history would otherwise exhaust the heap of every member. */
  private long computeExpiryCutoffMillis() {
    long cutoffMillis = getCatalogTimeMillis() - retentionMillis;
    Delta.Commit oldest = state.findOldestSnapshotWithin(maxHistoryBytes).commit();
    if (oldest == null
        || oldest.snapshotId() <= state.getHeader().firstRetainedSnapshotId()
        || oldest.catalogTimeMillis() <= cutoffMillis) {
      return cutoffMillis;
    }
    if (errorLimiter.tryAcquire()) {
      LOGGER.warn(
          "Snapshots expire before catalog.snapshot_retention, because they fill a quarter of the catalog's heap; raise node.memory: retainedSeconds={}",
          (getCatalogTimeMillis() - oldest.catalogTimeMillis()) / 1000);
    }
    return oldest.catalogTimeMillis();
  }

  void writeManifests() {
    if (!isSuspended()) {
      manifestWriter.writeManifests();
    }
  }

  private boolean isSuspended() {
    return state.getHeader().suspension() != null;
  }
}
