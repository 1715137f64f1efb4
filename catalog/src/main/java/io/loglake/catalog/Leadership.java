package io.loglake.catalog;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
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

/** The duties and the unreplicated state of one leader in one term. */
final class Leadership {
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
  private final NodeTracker nodeTracker;
  private final GarbageCollector collector;
  private final FileSettler settler;
  private final CatalogBackups backups;
  private final Counter deletedObjects;
  private long epochCheckMillis;
  private long nextBackupMillis;
  private long nextOrphanScanMillis;
  private List<?> backupContent = List.of();
  private volatile boolean isStoreFull;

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
    this.collector = new GarbageCollector(state, objectStore, submitter);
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
    if (!state.getHeader().isInitialized()) {
      var _ =
          submitter.apply(new Command.Initialize(ObjectPaths.createRandomId(new SecureRandom())));
    }
    long nowMillis = getCatalogTimeMillis();
    List<NodeInfo> changedNodes = nodeTracker.findChangedNodes(state, nowMillis);
    if (!changedNodes.isEmpty()
        || nowMillis - stateMachine.getCatalogTimeMillis() > MAX_IDLE_MILLIS) {
      var _ = submitter.apply(new Command.UpdateNodes(changedNodes));
    }
    if (nowMillis / epochMillis > epochCheckMillis / epochMillis) {
      CatalogState.Header header = state.getHeader();
      var _ =
          submitter.apply(
              new Command.AdvanceHeader(header.catalogId(), 0, 0, header.uploadEpoch() + 1, 0));
    }
    epochCheckMillis = nowMillis;
  }

  void writeBackupIfDue() {
    long snapshotId = state.getLatestSnapshot().snapshotId();
    List<?> content = List.of(snapshotId, state.getProperties(""));
    if (snapshotId == 0
        || getCatalogTimeMillis() < nextBackupMillis
        || content.equals(backupContent)) {
      return;
    }
    CatalogState.Image image = state.createImage(false);
    try {
      backups.writeBackup(image);
      isStoreFull = false;
    } catch (LogLakeException exception) {
      isStoreFull = exception.getErrorCode() == ErrorCode.DISK_FULL;
      throw exception;
    }
    var _ =
        submitter.apply(
            new Command.AdvanceHeader(
                image.header().catalogId(), 0, 0, 0, image.baseSnapshot().snapshotId()));
    backupContent = content;
    nextBackupMillis = getCatalogTimeMillis() + backupIntervalMillis;
  }

  /**
   * Keeps the files of the newest backup, unless only their deletion can make room for a newer one.
   */
  void collectGarbage() {
    long nowMillis = getCatalogTimeMillis();
    OpenSnapshots.Usage usage = nodeTracker.getUsage(state);
    collector.expireSnapshots(
        nowMillis - retentionMillis,
        isStoreFull ? Long.MAX_VALUE : state.getHeader().backupSnapshotId(),
        usage);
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
    settler.settleFiles();
  }
}
