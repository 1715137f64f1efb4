package io.loglake.catalog.state;

import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.Incarnation;
import io.loglake.catalog.TableOptions;
import io.loglake.catalog.state.CatalogState.Header;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.StagedBatch;
import io.loglake.core.table.TableChange.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies log entries deterministically. It reads no clock and performs no I/O. Stored entries must
 * keep their outcomes, so a changed rule needs a new command, or a field that they lack.
 */
public final class CatalogStateMachine {
  /** How long a result is remembered, so that a retry receives it again. */
  public static final long RESULT_RETENTION_MILLIS = 600_000;

  private static final long MAX_DELTA_LOG_BYTES = 16 << 20;

  private final CatalogState state;
  private final TransactionApplier transactions;
  private final MembershipApplier membership;
  private final OwnershipApplier ownership;
  private final DeltaLog deltaLog = new DeltaLog(MAX_DELTA_LOG_BYTES);
  private final Map<String, RecentResult> recentResults = new LinkedHashMap<>();
  private volatile long catalogTimeMillis;
  private long wallTimeMillis;
  private long tableIdOffset;
  private volatile @Nullable Long logId;

  /**
   * A command with the id that its retries share.
   *
   * @param incarnation the one that the command was derived from, or null if it assumes none
   */
  public record Request(String requestId, Command command, @Nullable Incarnation incarnation) {
    public Request(String requestId, Command command) {
      this(requestId, command, null);
    }
  }

  /**
   * One log entry.
   *
   * @param wallTimeMillis the leader's clock, on which no outcome depends
   * @param catalogTimeMillis the time that leaders have run, by their monotonic clocks. It ages
   *     leases, snapshots and uploads, so a clock jump cannot expire any of them.
   */
  public record Entry(long wallTimeMillis, long catalogTimeMillis, List<Request> requests) {}

  /** The serialized form. */
  public record Image(
      CatalogState.Image state,
      long catalogTimeMillis,
      Map<String, Lease> leases,
      List<String> drainingNodeIds,
      List<RecentResult> recentResults,
      @Nullable List<Claim> claims,
      @Nullable List<Command.StageRestorePart> restoreParts,
      long tableIdOffset,
      long definitionSequence,
      long fileChangeSequence) {}

  record Lease(String nodeId, long expiryMillis) {}

  record RecentResult(String key, long catalogTimeMillis, CommandResult result) {}

  public CatalogStateMachine(ManifestStore manifestStore) {
    this.state = new CatalogState(manifestStore);
    this.transactions =
        new TransactionApplier(state, this::emitDelta, updates -> commitSnapshot(updates, null));
    this.membership = new MembershipApplier(state, this::emitDelta);
    this.ownership =
        new OwnershipApplier(state, transactions, deltaLog, this::emitDelta, recentResults::clear);
  }

  /** Returns the image of a catalog to which nothing has been applied. */
  public Image createEmptyImage() {
    return new CatalogStateMachine(state.getManifestStore()).createImage();
  }

  public CatalogState getState() {
    return state;
  }

  public DeltaLog getDeltaLog() {
    return deltaLog;
  }

  public long getCatalogTimeMillis() {
    return catalogTimeMillis;
  }

  /** Returns the random table id offset, which neither a suspension nor a restore changes. */
  public @Nullable Long findLogId() {
    return logId;
  }

  /** Returns the sequence of the last transaction or restore. */
  public long getTransactionSequence() {
    return Math.max(transactions.getDefinitionSequence(), transactions.getFileChangeSequence());
  }

  public synchronized Optional<Claim> findClaim(String token) {
    return ownership.listClaims().stream().filter(claim -> claim.token().equals(token)).findFirst();
  }

  /** Returns one result per request. Consecutive checkpoints share a snapshot. */
  public synchronized List<CommandResult> applyEntry(Entry entry) {
    catalogTimeMillis = Math.max(catalogTimeMillis, entry.catalogTimeMillis());
    wallTimeMillis = entry.wallTimeMillis();
    Iterator<RecentResult> oldestResults = recentResults.values().iterator();
    while (oldestResults.hasNext()
        && oldestResults.next().catalogTimeMillis() < catalogTimeMillis - RESULT_RETENTION_MILLIS) {
      oldestResults.remove();
    }
    Map<Long, TableUpdate> pendingAppends = new TreeMap<>();
    List<CommandResult> results = new ArrayList<>();
    for (Request request : entry.requests()) {
      if (!(request.command() instanceof Command.CommitCheckpoint)) {
        commitAppends(pendingAppends);
      }
      results.add(applyRequest(request, pendingAppends));
    }
    commitAppends(pendingAppends);
    return results;
  }

  public synchronized Image createImage() {
    return new Image(
        state.createImage(true),
        catalogTimeMillis,
        membership.copyLeases(),
        membership.listDrainingNodeIds(),
        List.copyOf(recentResults.values()),
        ownership.listClaims(),
        ownership.listRestoreParts(),
        tableIdOffset,
        transactions.getDefinitionSequence(),
        transactions.getFileChangeSequence());
  }

  public synchronized void loadImage(Image image) {
    deltaLog.clear();
    state.loadImage(image.state());
    catalogTimeMillis = image.catalogTimeMillis();
    tableIdOffset = image.tableIdOffset();
    logId = image.state().header().isInitialized() ? tableIdOffset : null;
    transactions.loadSequences(image.definitionSequence(), image.fileChangeSequence());
    recentResults.clear();
    image.recentResults().forEach(result -> recentResults.put(result.key(), result));
    membership.loadImage(image);
    ownership.loadImage(image);
  }

  /**
   * A successful file commit is remembered by its content, so a later call with the same files
   * succeeds too. Every other outcome is remembered by request id, so a delayed duplicate of a
   * refused request is refused too.
   */
  private CommandResult applyRequest(Request request, Map<Long, TableUpdate> pendingAppends) {
    String contentKey = ContentKeys.computeContentKey(request.command());
    RecentResult earlier =
        recentResults.getOrDefault(request.requestId(), recentResults.get(contentKey));
    if (earlier != null) {
      return earlier.result();
    }
    Suspension suspension = state.getHeader().suspension();
    if (suspension != null && !isAllowedWhileSuspended(request.command())) {
      // The result is not remembered, so that a retry succeeds after the suspension.
      return CommandResult.createError(suspension.createError(state.getNodes()));
    }
    CommandResult result;
    try {
      if (request.incarnation() != null) {
        state.checkIncarnation(request.incarnation());
      }
      result = applyCommand(request.command(), pendingAppends);
    } catch (RuntimeException exception) {
      // A malformed command must not stop every member that applies it.
      result = CommandResult.createError(LogLakeException.from(exception));
    }
    if (!request.requestId().isEmpty()) {
      String key = result.isApplied() && !contentKey.isEmpty() ? contentKey : request.requestId();
      recentResults.put(key, new RecentResult(key, catalogTimeMillis, result));
    }
    return result;
  }

  private static boolean isAllowedWhileSuspended(Command command) {
    return switch (command) {
      case Command.UpdateNodes _,
          Command.RemoveNode _,
          Command.Suspend _,
          Command.CheckOwnership _,
          Command.StageRestorePart _,
          Command.Restore _ ->
          true;
      default -> false;
    };
  }

  private CommandResult applyCommand(Command command, Map<Long, TableUpdate> pendingAppends) {
    return switch (command) {
      case Command.Initialize initialize -> initializeCatalog(initialize);
      case Command.ChangeDefinitions change ->
          transactions.changeDefinitions(change, tableIdOffset);
      case Command.TableCommand single -> {
        UnbatchedCommands.validateOptions(single);
        yield transactions.replayDefinitions(List.of(single), List.of(), tableIdOffset, 0);
      }
      case Command.CommitTransaction transaction ->
          transactions.commitTransaction(transaction, tableIdOffset);
      case Command.ReserveId(boolean isTableId) ->
          CommandResult.createApplied(
              (isTableId ? tableIdOffset : 0) + commitSnapshot(List.of(), null).snapshotId());
      case Command.CommitCheckpoint(Checkpoint checkpoint) ->
          appendCheckpoint(checkpoint, pendingAppends);
      case Command.ReplaceFiles replace ->
          findConflict(
                  replace.update().tableId(),
                  table ->
                      findRetentionConflict(table, replace.expectedRetentionMillis())
                          .or(
                              () ->
                                  CommitValidator.findConflict(
                                      state.getHeader(), table, replace.update())))
              .orElseGet(() -> commitSnapshot(List.of(replace.update()), null));
      case Command.SettleFiles(Delta.Settlement settlement) ->
          findConflict(
                  settlement.tableId(),
                  table -> CommitValidator.findConflict(state.getHeader(), table, settlement))
              .orElseGet(() -> commitSnapshot(List.of(), settlement));
      case Command.ResetPositions reset -> resetPositions(reset);
      case Command.AcquireLease acquire -> membership.acquireLease(acquire, catalogTimeMillis);
      case Command.SetProperty set -> transactions.setProperty(set);
      case Command.UpdateNodes update -> membership.updateNodes(update.nodes());
      case Command.SetNodeDraining set -> membership.setNodeDraining(set);
      case Command.RemoveNode remove -> membership.removeNode(remove.nodeId());
      case Command.ActivateVersion activate -> membership.activateVersion(activate.version());
      case Command.AdvanceHeader advance -> advanceHeader(advance);
      case Command.RecordBackup backup -> ownership.recordBackup(backup);
      case Command.Suspend suspend -> ownership.suspendCatalog(suspend);
      case Command.CheckOwnership check -> ownership.checkOwnership(check);
      case Command.StageRestorePart part -> ownership.stageRestorePart(part);
      case Command.Restore restore -> ownership.restoreBackup(restore);
    };
  }

  private CommandResult initializeCatalog(Command.Initialize initialize) {
    if (state.getHeader().isInitialized()) {
      return CommandResult.APPLIED;
    }
    tableIdOffset = initialize.tableIdOffset();
    logId = tableIdOffset;
    String catalogId = initialize.catalogId();
    return emitDelta(
        new Delta.HeaderChange(new Header(catalogId, catalogId, 0, 0, 0, 0, null, null)));
  }

  private static Optional<String> findRetentionConflict(
      TableState table, @Nullable Long expectedMillis) {
    if (expectedMillis == null) {
      return Optional.empty();
    }
    Duration expected = Duration.ofMillis(expectedMillis);
    Duration actual = TableOptions.parse(table.getDefinition()).retention();
    return expected.equals(actual)
        ? Optional.empty()
        : Optional.of(
            "The retention option changed: expected=%s, actual=%s".formatted(expected, actual));
  }

  private Optional<CommandResult> findConflict(
      long tableId, Function<TableState, Optional<String>> validator) {
    TableState table = state.getLatestSnapshot().tables().get(tableId);
    return (table == null
            ? Optional.of("Table does not exist: tableId=" + tableId)
            : validator.apply(table))
        .map(CommandResult::createConflict);
  }

  private CommandResult appendCheckpoint(
      Checkpoint checkpoint, Map<Long, TableUpdate> pendingAppends) {
    TableUpdate pending =
        pendingAppends.getOrDefault(
            checkpoint.tableId(),
            isStaged(checkpoint)
                ? TableUpdate.createForStaging(
                    checkpoint.tableId(),
                    new StagedBatch(
                        0,
                        new ArrayList<>(),
                        new ArrayList<>(),
                        new ArrayList<>(),
                        new TreeMap<>()),
                    new TreeMap<>())
                : new TableUpdate(
                    checkpoint.tableId(),
                    Operation.APPEND,
                    null,
                    new ArrayList<>(),
                    List.of(),
                    new ArrayList<>(),
                    List.of(),
                    new TreeMap<>()));
    return findConflict(
            checkpoint.tableId(),
            table ->
                CommitValidator.findConflict(
                    state.getHeader(), table, pending.positions(), checkpoint))
        .orElseGet(
            () -> {
              if (pending.stagedBatch() instanceof StagedBatch staged) {
                staged.dataFiles().addAll(checkpoint.dataFiles());
                staged.tombstoneFiles().addAll(checkpoint.tombstoneFiles());
                staged.rejectedFiles().addAll(checkpoint.rejectedFiles());
                checkpoint
                    .ranges()
                    .forEach(
                        range ->
                            staged
                                .startOffsets()
                                .putIfAbsent(range.partition(), range.startOffset()));
              } else {
                pending.addedFiles().addAll(checkpoint.dataFiles());
                pending.addedRejectedFiles().addAll(checkpoint.rejectedFiles());
              }
              checkpoint
                  .ranges()
                  .forEach(range -> pending.positions().put(range.partition(), range.end()));
              pendingAppends.put(checkpoint.tableId(), pending);
              return CommandResult.createApplied(state.getNextSnapshotId());
            });
  }

  private boolean isStaged(Checkpoint checkpoint) {
    return state.getLatestSnapshot().tables().get(checkpoint.tableId()) instanceof TableState table
        && table.getDefinition().options().containsKey(TableOptions.PRIMARY_KEY);
  }

  private CommandResult resetPositions(Command.ResetPositions reset) {
    if (reset.observedSequence() instanceof Long sequence
        && sequence < transactions.getDefinitionSequence()) {
      return transactions.createDefinitionConflict(sequence);
    }
    return findConflict(reset.tableId(), table -> CommitValidator.findConflict(table, reset))
        .orElseGet(
            () -> {
              Map<Integer, SourcePosition> positions =
                  new TreeMap<>(
                      state.getLatestSnapshot().getTable(reset.tableId()).getSourcePositions());
              positions.keySet().removeAll(reset.expected().keySet());
              positions.putAll(reset.replacement());
              if (positions.values().stream().map(SourcePosition::topicId).distinct().count() > 1) {
                throw new LogLakeException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "All positions must be in one topic: positions=" + positions);
              }
              return commitSnapshot(
                  List.of(
                      new TableUpdate(
                          reset.tableId(),
                          // Start offsets of new partitions are a part of ingest, not of a
                          // statement.
                          reset.expected().isEmpty() ? Operation.APPEND : Operation.ALTER,
                          null,
                          List.of(),
                          List.of(),
                          List.of(),
                          List.of(),
                          positions)),
                  null);
            });
  }

  private void commitAppends(Map<Long, TableUpdate> pendingAppends) {
    if (!pendingAppends.isEmpty()) {
      commitSnapshot(List.copyOf(pendingAppends.values()), null);
      pendingAppends.clear();
    }
  }

  private CommandResult commitSnapshot(
      List<TableUpdate> updates, Delta.@Nullable Settlement settlement) {
    long snapshotId = state.getNextSnapshotId();
    emitDelta(new Delta.Commit(snapshotId, wallTimeMillis, catalogTimeMillis, updates, settlement));
    return CommandResult.createApplied(snapshotId);
  }

  private CommandResult advanceHeader(Command.AdvanceHeader advance) {
    Header header = state.getHeader();
    if (!header.catalogId().equals(advance.catalogId())) {
      return ownership.createHistoryConflict();
    }
    membership.removeExpiredLeases(catalogTimeMillis);
    long firstRetainedId =
        Math.clamp(
            advance.firstRetainedSnapshotId(),
            header.firstRetainedSnapshotId(),
            state.getLatestSnapshot().snapshotId());
    var advanced =
        new Header(
            header.catalogId(),
            header.storageId(),
            firstRetainedId,
            Math.clamp(
                advance.firstStoredSnapshotId(), header.firstStoredSnapshotId(), firstRetainedId),
            Math.max(header.uploadEpoch(), advance.uploadEpoch()),
            Math.max(header.backupSnapshotId(), advance.backupSnapshotId()),
            header.backupPath(),
            null);
    return advanced.equals(header)
        ? CommandResult.APPLIED
        : emitDelta(new Delta.HeaderChange(advanced));
  }

  private CommandResult emitDelta(Delta delta) {
    byte[] encoded = CatalogCodec.encode(delta);
    deltaLog.appendDelta(state.getSequence() + 1, encoded);
    state.applyDelta(delta, encoded.length);
    return CommandResult.APPLIED;
  }
}
