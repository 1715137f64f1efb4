package io.loglake.catalog;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Implements {@link Catalog} on a local replica and a way to submit commands. */
abstract class AbstractCatalog implements Catalog {
  final String nodeId;
  final CatalogState state;
  final OpenSnapshots openSnapshots;
  private final RandomGenerator random;

  /** {@code random} must be thread-safe. */
  AbstractCatalog(String nodeId, CatalogState state, RandomGenerator random) {
    this.nodeId = nodeId;
    this.state = state;
    this.random = random;
    this.openSnapshots = new OpenSnapshots(state);
  }

  /** Returns once the local replica reflects the outcome of {@code request}. */
  abstract CommandResult submitRequest(CatalogStateMachine.Request request);

  /** Returns once the local replica holds every commit acknowledged before this call. */
  abstract void synchronizeReplica();

  /** As {@link #synchronizeReplica}; throws {@code UNAVAILABLE} if the catalog is suspended. */
  void synchronizeActiveReplica() {
    synchronizeReplica();
    state.getHeader().checkNotSuspended();
  }

  /** Waits briefly for a snapshot that is on its way to the local replica. */
  void awaitDelivery(long snapshotId) {}

  /** Returns a retained snapshot that is older than the local replica's history. */
  abstract SnapshotState fetchSnapshot(long snapshotId);

  static LogLakeException createExpiredError(long snapshotId) {
    return new LogLakeException(
        ErrorCode.SNAPSHOT_EXPIRED, "Snapshot has expired: snapshotId=" + snapshotId);
  }

  @Override
  public CatalogSnapshot openLatestSnapshot() {
    synchronizeActiveReplica();
    return openLocalSnapshot();
  }

  @Override
  public CatalogSnapshot openLocalSnapshot() {
    CatalogSnapshot snapshot;
    do {
      snapshot = openSnapshots.tryOpen(state.getLatestSnapshot());
    } while (snapshot == null);
    return snapshot;
  }

  @Override
  public CatalogSnapshot openSnapshot(long snapshotId) {
    if (snapshotId > state.getLatestSnapshot().snapshotId()) {
      awaitDelivery(snapshotId);
    }
    if (snapshotId > state.getLatestSnapshot().snapshotId()
        || state.getHeader().suspension() != null) {
      synchronizeActiveReplica();
      long latestId = state.getLatestSnapshot().snapshotId();
      if (snapshotId > latestId) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            "Snapshot does not exist: snapshotId=%d, latestSnapshotId=%d"
                .formatted(snapshotId, latestId));
      }
    }
    if (snapshotId < state.getHeader().firstRetainedSnapshotId()) {
      throw createExpiredError(snapshotId);
    }
    SnapshotState local = state.findSnapshot(snapshotId);
    CatalogSnapshot snapshot =
        openSnapshots.tryOpen(local == null ? fetchSnapshot(snapshotId) : local);
    if (snapshot == null) {
      throw createExpiredError(snapshotId);
    }
    return snapshot;
  }

  @Override
  public void addChangeListener(Consumer<TableChange> listener) {
    state.addChangeListener(listener);
  }

  @Override
  public void addMetadataListener(Runnable listener) {
    state.addMetadataListener(listener);
  }

  @Override
  public TableDefinition createTable(
      String name, List<ColumnDefinition> columns, Map<String, String> options) {
    return Objects.requireNonNull(
        submitCommand(new Command.CreateTable(name, columns, options)).createdTable());
  }

  @Override
  public void addColumn(String tableName, ColumnDefinition column) {
    submitCommand(new Command.AddColumn(tableName, column));
  }

  @Override
  public void alterColumnType(String tableName, String columnName, DataType type) {
    submitCommand(new Command.AlterColumnType(tableName, columnName, type));
  }

  @Override
  public void setTableOptions(String tableName, Map<String, String> options) {
    submitCommand(new Command.SetTableOptions(tableName, options));
  }

  @Override
  public void dropTable(String tableName) {
    submitCommand(new Command.DropTable(tableName));
  }

  @Override
  public String allocateFilePath(long tableId) {
    if (!state.getHeader().isInitialized()) {
      synchronizeReplica();
    }
    return ObjectPaths.createTablePath(state.getHeader(), tableId, "parquet", random);
  }

  @Override
  public CommitResult commitCheckpoint(Checkpoint checkpoint) {
    return submitCommand(new Command.CommitCheckpoint(checkpoint)).toCommitResult();
  }

  @Override
  public CommitResult replaceFiles(
      long tableId, Operation operation, List<DataFile> removedFiles, List<DataFile> addedFiles) {
    List<TableUpdate.RemovedFile> locations = locateFiles(tableId, removedFiles);
    while (true) {
      CommandResult result =
          submitCommand(
              new Command.ReplaceFiles(
                  new TableUpdate(
                      tableId,
                      operation,
                      null,
                      addedFiles,
                      locations,
                      List.of(),
                      List.of(),
                      Map.of())));
      // A file that moved to a manifest in the meantime is still live.
      List<TableUpdate.RemovedFile> newLocations =
          result.isApplied() ? locations : locateFiles(tableId, removedFiles);
      if (newLocations.equals(locations)) {
        return result.toCommitResult();
      }
      locations = newLocations;
    }
  }

  @Override
  public CommitResult replaceRejectedFiles(
      long tableId, Operation operation, List<DataFile> removedFiles, List<DataFile> addedFiles) {
    return submitCommand(
            new Command.ReplaceFiles(
                new TableUpdate(
                    tableId,
                    operation,
                    null,
                    List.of(),
                    List.of(),
                    addedFiles,
                    removedFiles,
                    Map.of())))
        .toCommitResult();
  }

  @Override
  public CommitResult resetSourcePositions(
      long tableId,
      Map<Integer, SourcePosition> expected,
      Map<Integer, SourcePosition> replacement) {
    return submitCommand(new Command.ResetPositions(tableId, expected, replacement))
        .toCommitResult();
  }

  @Override
  public long getBackupSnapshotId() {
    CatalogState.Header header = state.getHeader();
    return header.suspension() == null ? header.backupSnapshotId() : 0;
  }

  @Override
  public void setNodeDraining(String drainedNodeId, boolean isDraining) {
    submitCommand(new Command.SetNodeDraining(drainedNodeId, isDraining));
  }

  @Override
  public void removeNode(String removedNodeId) {
    submitCommand(new Command.RemoveNode(removedNodeId));
  }

  @Override
  public boolean tryAcquireLease(String name, Duration duration) {
    return submitRequest(
            new CatalogStateMachine.Request(
                "", new Command.AcquireLease(name, nodeId, duration.toMillis())))
        .isApplied();
  }

  @Override
  public void releaseLease(String name) {
    tryAcquireLease(name, Duration.ZERO);
  }

  @Override
  public Map<String, Property> getProperties(String keyPrefix) {
    return state.getProperties(keyPrefix);
  }

  @Override
  public boolean compareAndSetProperty(String key, long expectedVersion, @Nullable String value) {
    return submitCommand(new Command.SetProperty(key, expectedVersion, value)).isApplied();
  }

  @Override
  public List<NodeInfo> getNodes() {
    return state.getNodes();
  }

  CommandResult submitCommand(Command command) {
    return submitRequest(
            new CatalogStateMachine.Request(
                ObjectPaths.createRandomId(random) + ObjectPaths.createRandomId(random), command))
        .throwIfError();
  }

  private List<TableUpdate.RemovedFile> locateFiles(long tableId, List<DataFile> files) {
    try (CatalogSnapshot snapshot = openLocalSnapshot()) {
      return snapshot
          .findTable(tableId)
          .map(table -> ((TableState) table).locateFiles(files))
          .orElseGet(
              () ->
                  files.stream().map(file -> new TableUpdate.RemovedFile(file, null, 0)).toList());
    }
  }
}
