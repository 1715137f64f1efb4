package io.loglake.catalog.state;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.Incarnation;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.StagedBatch;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Implements {@link Catalog} on a local replica and a way to submit commands. */
public abstract class AbstractCatalog implements Catalog {
  protected final String nodeId;
  protected final CatalogState state;
  protected final OpenSnapshots openSnapshots;
  private final RandomGenerator random;

  /** {@code random} must be thread-safe. */
  protected AbstractCatalog(String nodeId, CatalogState state, RandomGenerator random) {
    this.nodeId = nodeId;
    this.state = state;
    this.random = random;
    this.openSnapshots = new OpenSnapshots(state);
  }

  /** Returns the local replica. */
  public CatalogState getState() {
    return state;
  }

  /** Returns once the local replica reflects the outcome of {@code request}. */
  public abstract CommandResult submitRequest(CatalogStateMachine.Request request);

  /** Runs {@code cancellationCheck} before each attempt to send {@code request}. */
  protected CommandResult submitRequest(
      CatalogStateMachine.Request request, Runnable cancellationCheck) {
    cancellationCheck.run();
    return submitRequest(request);
  }

  /** Returns once the local replica holds every commit acknowledged before this call. */
  public abstract void synchronizeReplica();

  /** As {@link #synchronizeReplica}; throws {@code UNAVAILABLE} if the catalog is suspended. */
  protected void synchronizeActiveReplica() {
    synchronizeReplica();
    state.checkNotSuspended();
  }

  /** Throws {@code UNAVAILABLE} if the catalog lost its definitions and awaits their restore. */
  protected void checkNotEmptied() {}

  /** Returns once a backup holds every transaction of {@code incarnation} committed so far. */
  protected void awaitDefinitionBackup(Incarnation incarnation) {}

  /** Throws if a statement that began at {@code startNanos} is too old to be tried again. */
  protected void checkRetryDeadline(long startNanos) {}

  /** Waits briefly for a snapshot that is on its way to the local replica. */
  protected void awaitDelivery(long snapshotId) {}

  /** Returns a retained snapshot that is older than the local replica's history. */
  protected abstract SnapshotState fetchSnapshot(long snapshotId);

  public static LogLakeException createExpiredError(long snapshotId) {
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
      snapshot = openSnapshots.tryOpen(state.getView());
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
        checkNotEmptied();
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
        openSnapshots.tryOpen(
            new CatalogView(
                local == null ? fetchSnapshot(snapshotId) : local, state.getView().properties()));
    if (snapshot == null) {
      throw createExpiredError(snapshotId);
    }
    return snapshot;
  }

  @Override
  public long getFirstRetainedSnapshotId() {
    return state.getHeader().firstRetainedSnapshotId();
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
  public CommitResult commitTransaction(Consumer<DefinitionBatch> builder) {
    return commitBatch(builder).toCommitResult();
  }

  @Override
  public DefinitionBatch createValidationBatch() {
    synchronizeActiveReplica();
    checkNotEmptied();
    return buildBatch(_ -> {});
  }

  @Override
  public TableDefinition createTable(
      String name, List<ColumnDefinition> columns, Map<String, String> options) {
    return Objects.requireNonNull(
        commitBatch(batch -> batch.createTable(name, columns, options)).createdTable());
  }

  @Override
  public void addColumn(String tableName, ColumnDefinition column) {
    commitBatch(batch -> batch.addColumn(tableName, column));
  }

  @Override
  public void alterColumnType(String tableName, String columnName, DataType type) {
    commitBatch(batch -> batch.alterColumnType(tableName, columnName, type));
  }

  @Override
  public void setTableOptions(String tableName, Map<String, String> options) {
    commitBatch(batch -> batch.setTableOptions(tableName, options));
  }

  @Override
  public void dropTable(String tableName) {
    commitBatch(batch -> batch.dropTable(tableName));
  }

  @Override
  public Map<Integer, SourcePosition> getFinalPositions(
      long tableId, String tableName, String topicId) {
    FinalPositions dropped = state.findFinalPositions(tableName, topicId);
    return dropped != null && dropped.tableId() == tableId ? dropped.positions() : Map.of();
  }

  @Override
  public long reserveId() {
    return submitCommand(new Command.ReserveId(false)).snapshotId();
  }

  @Override
  public long reserveTableId() {
    return submitCommand(new Command.ReserveId(true)).snapshotId();
  }

  private List<TableUpdate> createFileUpdates(TransactionBuilder batch) {
    return batch.getFileChanges().stream().map(this::createUpdate).toList();
  }

  private TableUpdate createUpdate(FileChange change) {
    long tableId = change.table().tableId();
    if (change.operation() == Operation.APPEND
        && change.keyChange() == null
        && change.table().options().containsKey(TableOptions.PRIMARY_KEY)) {
      return TableUpdate.createForStaging(
          tableId,
          new StagedBatch(0, change.addedFiles(), List.of(), change.addedRejectedFiles(), Map.of()),
          Map.of());
    }
    return new TableUpdate(
        tableId,
        change.operation(),
        null,
        change.addedFiles(),
        locateFiles(tableId, change.removedFiles()),
        change.addedRejectedFiles(),
        change.removedRejectedFiles(),
        Map.of(),
        change.minInsertedMillis(),
        null,
        change.keyChange());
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
      long tableId,
      Operation operation,
      List<DataFile> removedFiles,
      List<DataFile> addedFiles,
      @Nullable Duration expectedRetention) {
    return submitReplacement(
        () ->
            new TableUpdate(
                tableId,
                operation,
                null,
                addedFiles,
                locateFiles(tableId, removedFiles),
                List.of(),
                List.of(),
                Map.of()),
        expectedRetention);
  }

  @Override
  public CommitResult replaceFiles(FileChange change, @Nullable Duration expectedRetention) {
    return submitReplacement(() -> createUpdate(change), expectedRetention);
  }

  private CommitResult submitReplacement(
      Supplier<TableUpdate> updateFactory, @Nullable Duration expectedRetention) {
    TableUpdate update = updateFactory.get();
    while (true) {
      CommandResult result =
          submitCommand(new Command.ReplaceFiles(update, convertToMillis(expectedRetention)));
      // A file that moved to a manifest in the meantime is still live.
      TableUpdate newUpdate = result.isApplied() ? update : updateFactory.get();
      if (newUpdate.equals(update)) {
        return result.toCommitResult();
      }
      update = newUpdate;
    }
  }

  @Override
  public CommitResult replaceRejectedFiles(
      long tableId,
      Operation operation,
      List<DataFile> removedFiles,
      List<DataFile> addedFiles,
      @Nullable Duration expectedRetention) {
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
                    Map.of()),
                convertToMillis(expectedRetention)))
        .toCommitResult();
  }

  @Override
  public CommitResult resetSourcePositions(
      long tableId,
      Map<Integer, SourcePosition> expected,
      Map<Integer, SourcePosition> replacement) {
    return submitCommand(new Command.ResetPositions(tableId, expected, replacement, null))
        .toCommitResult();
  }

  @Override
  public CommitResult resetSourcePositions(
      long tableId,
      Map<Integer, SourcePosition> expected,
      Map<Integer, SourcePosition> replacement,
      Consumer<DefinitionBatch> precondition) {
    synchronizeActiveReplica();
    long sequence = state.getSequence();
    buildBatch(precondition);
    CommandResult result =
        submitCommand(new Command.ResetPositions(tableId, expected, replacement, sequence));
    if (!result.isApplied()) {
      buildBatch(precondition);
    }
    return result.toCommitResult();
  }

  @Override
  public long getBackupSnapshotId() {
    CatalogState.Header header = state.getHeader();
    return header.suspension() == null ? header.backupSnapshotId() : 0;
  }

  @Override
  public String getIncarnationId() {
    Incarnation incarnation = state.getIncarnation();
    return incarnation.storageId() + "/" + incarnation.number();
  }

  @Override
  public boolean isRestored() {
    return state.getIncarnation().number() > 0;
  }

  @Override
  public Optional<String> findBackupPath() {
    return Optional.ofNullable(state.getHeader().backupPath());
  }

  @Override
  public void setNodeDraining(String drainedNodeId, boolean isDraining) {
    submitCommand(new Command.SetNodeDraining(drainedNodeId, isDraining, false));
  }

  @Override
  public void startDecommission(String drainedNodeId) {
    submitCommand(new Command.SetNodeDraining(drainedNodeId, true, true));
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

  public CommandResult submitCommand(Command command) {
    return submitCommand(
        command, state.getHeader().isInitialized() ? state.getIncarnation() : null, () -> {});
  }

  private CommandResult submitCommand(
      Command command, @Nullable Incarnation incarnation, Runnable cancellationCheck) {
    String requestId = ObjectPaths.createRandomId(random) + ObjectPaths.createRandomId(random);
    return submitRequest(
            new CatalogStateMachine.Request(requestId, command, incarnation), cancellationCheck)
        .throwIfError();
  }

  private CommandResult commitBatch(Consumer<DefinitionBatch> builder) {
    long startNanos = System.nanoTime();
    synchronizeActiveReplica();
    Incarnation incarnation = state.getIncarnation();
    checkNotEmptied();
    // The sequence is read before the definitions, so it never covers a change that they lack.
    long firstSequence = state.getSequence();
    TransactionBuilder firstBatch = buildBatch(builder);
    long buildEndNanos = System.nanoTime();
    long sequence = firstSequence;
    TransactionBuilder batch = firstBatch;
    while (true) {
      List<TableUpdate> fileUpdates = createFileUpdates(batch);
      CommandResult result =
          batch.isEmpty()
              ? CommandResult.APPLIED
              : submitCommand(
                  batch.createCommand(sequence, fileUpdates),
                  incarnation,
                  batch.getCancellationCheck());
      if (result.isApplied()) {
        // An empty batch waits too, because it may repeat a statement whose backup failed.
        confirmDurability(incarnation, batch.getSkippedDropNames());
        return result;
      }
      // A file that moved to a manifest in the meantime is still live.
      Optional<String> fileConflict = batch.findFileConflict(createFileUpdates(batch));
      if (fileConflict.isPresent()) {
        return CommandResult.createConflict(fileConflict.get());
      }
      sequence = state.getSequence();
      // A builder that creates many topics is slow. So is a paused one, but its client, if it has
      // given up and tried elsewhere, has changed something that the batch has read.
      checkRetryDeadline(
          firstBatch.mayHaveConcurrentChange(firstSequence) ? startNanos : buildEndNanos);
      if (batch.isStale()) {
        batch = buildBatch(builder);
        batch.checkSameTables(firstBatch);
      }
    }
  }

  private TransactionBuilder buildBatch(Consumer<DefinitionBatch> builder) {
    var batch = new TransactionBuilder(state, 0);
    builder.accept(batch);
    return batch;
  }

  /** Throws only {@code UNAVAILABLE}: any other code would mean that nothing was committed. */
  protected void confirmDurability(Incarnation incarnation, Set<String> skippedDropNames) {
    try {
      // This is no transaction, so an unused catalog still looks for a backup of its cluster.
      SkippedDrops.createCommand(state, skippedDropNames)
          .ifPresent(command -> submitCommand(command, incarnation, () -> {}));
      awaitDefinitionBackup(incarnation);
    } catch (RuntimeException exception) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "The change is in effect, but the object store has no catalog backup of it yet: "
              + exception.getMessage(),
          exception);
    }
  }

  private static @Nullable Long convertToMillis(@Nullable Duration duration) {
    return duration == null ? null : duration.toMillis();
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
