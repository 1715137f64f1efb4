package io.loglake.catalog;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.loglake.catalog.CatalogState.Header;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableDefinition;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies log entries deterministically. It reads no clock and performs no I/O. */
final class CatalogStateMachine {
  /** How long a result is remembered, so that a retry receives it again. */
  static final long RESULT_RETENTION_MILLIS = 600_000;

  private static final int MAX_PROPERTY_LENGTH = 1 << 20;
  private static final long MAX_DELTA_LOG_BYTES = 16 << 20;
  private static final int MAX_TABLE_COUNT = 10_000;

  /** A restore skips at least this many ids, so that none from the lost history is used again. */
  static final long RESTORE_ID_GAP = 1_000_000_000;

  private final CatalogState state;
  private final DeltaLog deltaLog = new DeltaLog(MAX_DELTA_LOG_BYTES);
  private final Map<String, Lease> leases = new TreeMap<>();
  private final Set<String> drainingNodeIds = new TreeSet<>();
  private final Map<String, RecentResult> recentResults = new LinkedHashMap<>();
  private final ClaimHistory claims = new ClaimHistory();
  private final List<Command.StageRestorePart> restoreParts = new ArrayList<>();
  private volatile long catalogTimeMillis;
  private long wallTimeMillis;

  /** A command with the id that its retries share. */
  record Request(String requestId, Command command) {}

  /**
   * One log entry.
   *
   * @param wallTimeMillis the leader's clock, for display only
   * @param catalogTimeMillis the time that leaders have run, by their monotonic clocks. It ages
   *     leases, snapshots and uploads, so a clock jump cannot expire any of them.
   */
  record Entry(long wallTimeMillis, long catalogTimeMillis, List<Request> requests) {}

  /** The serialized form. */
  record Image(
      CatalogState.Image state,
      long catalogTimeMillis,
      Map<String, Lease> leases,
      List<String> drainingNodeIds,
      List<RecentResult> recentResults,
      @Nullable List<Claim> claims,
      @Nullable List<Command.StageRestorePart> restoreParts) {}

  record Lease(String nodeId, long expiryMillis) {}

  record RecentResult(String key, long catalogTimeMillis, CommandResult result) {}

  CatalogStateMachine(ManifestStore manifestStore) {
    this.state = new CatalogState(manifestStore);
  }

  /** Returns the image of a catalog to which nothing has been applied. */
  Image createEmptyImage() {
    return new CatalogStateMachine(state.getManifestStore()).createImage();
  }

  CatalogState getState() {
    return state;
  }

  DeltaLog getDeltaLog() {
    return deltaLog;
  }

  long getCatalogTimeMillis() {
    return catalogTimeMillis;
  }

  synchronized Optional<Claim> findClaim(String token) {
    return claims.listClaims().stream().filter(claim -> claim.token().equals(token)).findFirst();
  }

  /** Returns one result per request. Consecutive checkpoints share a snapshot. */
  synchronized List<CommandResult> applyEntry(Entry entry) {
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

  synchronized Image createImage() {
    return new Image(
        state.createImage(true),
        catalogTimeMillis,
        new TreeMap<>(leases),
        List.copyOf(drainingNodeIds),
        List.copyOf(recentResults.values()),
        claims.listClaims(),
        List.copyOf(restoreParts));
  }

  synchronized void loadImage(Image image) {
    deltaLog.clear();
    state.loadImage(image.state());
    catalogTimeMillis = image.catalogTimeMillis();
    leases.clear();
    leases.putAll(image.leases());
    drainingNodeIds.clear();
    drainingNodeIds.addAll(image.drainingNodeIds());
    recentResults.clear();
    image.recentResults().forEach(result -> recentResults.put(result.key(), result));
    claims.replaceClaims(Objects.requireNonNullElse(image.claims(), List.of()));
    restoreParts.clear();
    restoreParts.addAll(Objects.requireNonNullElse(image.restoreParts(), List.of()));
  }

  /**
   * A successful file commit is remembered by its content, so a later call with the same files
   * succeeds too. Every other outcome is remembered by request id, so a delayed duplicate of a
   * refused request is refused too.
   */
  private CommandResult applyRequest(Request request, Map<Long, TableUpdate> pendingAppends) {
    String contentKey = computeContentKey(request.command());
    RecentResult earlier =
        recentResults.getOrDefault(request.requestId(), recentResults.get(contentKey));
    if (earlier != null) {
      return earlier.result();
    }
    Suspension suspension = state.getHeader().suspension();
    if (suspension != null && !isAllowedWhileSuspended(request.command())) {
      // The result is not remembered, so that a retry succeeds after the suspension.
      return CommandResult.createError(suspension.createError());
    }
    CommandResult result;
    try {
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

  private static String computeContentKey(Command command) {
    var hasher = Hashing.murmur3_128().newHasher();
    Stream<DataFile> files;
    switch (command) {
      case Command.CommitCheckpoint(Checkpoint checkpoint) -> {
        hasher.putLong(checkpoint.tableId());
        checkpoint
            .ranges()
            .forEach(
                range ->
                    hasher
                        .putInt(range.partition())
                        .putLong(range.startOffset())
                        .putLong(range.end().nextOffset())
                        .putUnencodedChars(range.end().topicId()));
        files = Stream.concat(checkpoint.dataFiles().stream(), checkpoint.rejectedFiles().stream());
      }
      case Command.ReplaceFiles(TableUpdate update) -> {
        hasher.putLong(-update.tableId());
        files =
            Stream.of(
                    update.removedFiles().stream().map(TableUpdate.RemovedFile::file).toList(),
                    update.addedFiles(),
                    update.removedRejectedFiles(),
                    update.addedRejectedFiles())
                .flatMap(List::stream);
      }
      default -> {
        return "";
      }
    }
    files.forEach(file -> hasher.putUnencodedChars(file.path()));
    return hasher.hash().toString();
  }

  private CommandResult applyCommand(Command command, Map<Long, TableUpdate> pendingAppends) {
    return switch (command) {
      case Command.Initialize(String catalogId) ->
          state.getHeader().isInitialized()
              ? CommandResult.APPLIED
              : emitDelta(
                  new Delta.HeaderChange(new Header(catalogId, catalogId, 0, 0, 0, 0, null, null)));
      case Command.CreateTable create -> createTable(create);
      case Command.AddColumn add ->
          commitDdl(
              Operation.ALTER,
              TableDefinitions.addColumn(getDefinition(add.tableName()), add.column()));
      case Command.AlterColumnType alter ->
          commitDdl(
              Operation.ALTER,
              TableDefinitions.alterColumnType(
                  getDefinition(alter.tableName()), alter.columnName(), alter.columnType()));
      case Command.SetTableOptions set ->
          commitDdl(
              Operation.ALTER,
              TableDefinitions.setOptions(getDefinition(set.tableName()), set.options()));
      case Command.DropTable drop -> commitDdl(Operation.DROP, getDefinition(drop.tableName()));
      case Command.CommitCheckpoint(Checkpoint checkpoint) ->
          appendCheckpoint(checkpoint, pendingAppends);
      case Command.ReplaceFiles(TableUpdate update) ->
          findConflict(
                  update.tableId(),
                  table -> CommitValidator.findConflict(state.getHeader(), table, update))
              .orElseGet(() -> commitSnapshot(List.of(update), null));
      case Command.SettleFiles(Delta.Settlement settlement) ->
          findConflict(
                  settlement.tableId(),
                  table -> CommitValidator.findConflict(state.getHeader(), table, settlement))
              .orElseGet(() -> commitSnapshot(List.of(), settlement));
      case Command.ResetPositions reset -> resetPositions(reset);
      case Command.AcquireLease acquire -> acquireLease(acquire);
      case Command.SetProperty set -> setProperty(set);
      case Command.UpdateNodes update -> updateNodes(update.nodes());
      case Command.SetNodeDraining set -> setNodeDraining(set);
      case Command.RemoveNode remove -> removeNode(remove.nodeId());
      case Command.AdvanceHeader advance -> advanceHeader(advance);
      case Command.RecordBackup backup -> recordBackup(backup);
      case Command.Suspend suspend -> suspendCatalog(suspend);
      case Command.CheckOwnership check -> checkOwnership(check);
      case Command.StageRestorePart part -> stageRestorePart(part);
      case Command.Restore restore -> restoreBackup(restore);
    };
  }

  /** A table's id is the id of the snapshot that creates it. */
  private CommandResult createTable(Command.CreateTable create) {
    if (state.getLatestSnapshot().findTable(create.name()).isPresent()) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_TABLE, "Table \"%s\" already exists".formatted(create.name()));
    }
    if (state.getLatestSnapshot().tables().size() == MAX_TABLE_COUNT) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "A catalog can have at most %d tables".formatted(MAX_TABLE_COUNT));
    }
    TableDefinition definition =
        TableDefinitions.createTable(
            getNextSnapshotId(), create.name(), create.columns(), create.options());
    return new CommandResult(
        true, commitDdl(Operation.CREATE, definition).snapshotId(), "", null, definition);
  }

  private TableDefinition getDefinition(String tableName) {
    return state
        .getLatestSnapshot()
        .findTable(tableName)
        .orElseThrow(
            () ->
                new LogLakeException(
                    ErrorCode.UNDEFINED_TABLE, "Table \"%s\" does not exist".formatted(tableName)))
        .getDefinition();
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
            new TableUpdate(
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
              pending.addedFiles().addAll(checkpoint.dataFiles());
              pending.addedRejectedFiles().addAll(checkpoint.rejectedFiles());
              checkpoint
                  .ranges()
                  .forEach(range -> pending.positions().put(range.partition(), range.end()));
              pendingAppends.put(checkpoint.tableId(), pending);
              return CommandResult.createApplied(getNextSnapshotId());
            });
  }

  private CommandResult resetPositions(Command.ResetPositions reset) {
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
                          Operation.ALTER,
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

  private CommandResult commitDdl(Operation operation, TableDefinition definition) {
    return commitSnapshot(List.of(TableUpdate.createForDdl(operation, definition)), null);
  }

  private CommandResult commitSnapshot(
      List<TableUpdate> updates, Delta.@Nullable Settlement settlement) {
    long snapshotId = getNextSnapshotId();
    emitDelta(new Delta.Commit(snapshotId, wallTimeMillis, catalogTimeMillis, updates, settlement));
    return CommandResult.createApplied(snapshotId);
  }

  private long getNextSnapshotId() {
    return state.getLatestSnapshot().snapshotId() + 1;
  }

  private CommandResult acquireLease(Command.AcquireLease acquire) {
    Lease lease = leases.get(acquire.name());
    if (lease != null
        && lease.expiryMillis() > catalogTimeMillis
        && !lease.nodeId().equals(acquire.nodeId())) {
      return CommandResult.createConflict(
          "Lease is held: name=%s, nodeId=%s".formatted(acquire.name(), lease.nodeId()));
    }
    leases.put(
        acquire.name(), new Lease(acquire.nodeId(), catalogTimeMillis + acquire.durationMillis()));
    return CommandResult.APPLIED;
  }

  private CommandResult setProperty(Command.SetProperty set) {
    if (set.value() != null && set.value().length() > MAX_PROPERTY_LENGTH) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "Property is too long: key=%s, length=%d, maxLength=%d"
              .formatted(set.key(), set.value().length(), MAX_PROPERTY_LENGTH));
    }
    Catalog.Property property = state.findProperty(set.key());
    long version = property == null ? 0 : property.version();
    return version == set.expectedVersion()
        ? emitDelta(new Delta.PropertyChange(set.key(), set.value()))
        : CommandResult.createConflict(
            "Property changed: key=%s, version=%d, expectedVersion=%d"
                .formatted(set.key(), version, set.expectedVersion()));
  }

  private CommandResult updateNodes(List<NodeInfo> nodes) {
    List<NodeInfo> changedNodes = new ArrayList<>();
    for (NodeInfo node : nodes) {
      NodeInfo updated = node;
      if (node.state() == NodeInfo.State.DOWN) {
        leases.values().removeIf(lease -> lease.nodeId().equals(node.nodeId()));
      } else {
        updated =
            Nodes.withState(
                node,
                drainingNodeIds.contains(node.nodeId())
                    ? NodeInfo.State.DRAINING
                    : NodeInfo.State.UP);
      }
      if (!updated.equals(state.findNode(node.nodeId()))) {
        changedNodes.add(updated);
      }
    }
    return changedNodes.isEmpty()
        ? CommandResult.APPLIED
        : emitDelta(new Delta.MembershipChange(changedNodes, List.of()));
  }

  private CommandResult setNodeDraining(Command.SetNodeDraining set) {
    NodeInfo node = getNode(set.nodeId());
    if (set.isDraining()) {
      drainingNodeIds.add(set.nodeId());
    } else {
      drainingNodeIds.remove(set.nodeId());
    }
    return updateNodes(List.of(node));
  }

  private CommandResult removeNode(String nodeId) {
    NodeInfo node = getNode(nodeId);
    if (node.state() != NodeInfo.State.DOWN) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Stop the node before removing it: nodeId=%s, state=%s".formatted(nodeId, node.state()));
    }
    drainingNodeIds.remove(nodeId);
    return emitDelta(new Delta.MembershipChange(List.of(), List.of(nodeId)));
  }

  private NodeInfo getNode(String nodeId) {
    NodeInfo node = state.findNode(nodeId);
    if (node == null) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_OBJECT, "Node is not registered: nodeId=" + nodeId);
    }
    return node;
  }

  private CommandResult advanceHeader(Command.AdvanceHeader advance) {
    Header header = state.getHeader();
    if (!header.catalogId().equals(advance.catalogId())) {
      return createHistoryConflict();
    }
    leases.values().removeIf(lease -> lease.expiryMillis() <= catalogTimeMillis);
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

  private CommandResult recordBackup(Command.RecordBackup backup) {
    Header header = state.getHeader();
    return header.catalogId().equals(backup.catalogId())
            && backup.snapshotId() >= header.backupSnapshotId()
        ? emitDelta(new Delta.HeaderChange(header.withBackup(backup.snapshotId(), backup.path())))
        : createHistoryConflict();
  }

  private CommandResult createHistoryConflict() {
    return CommandResult.createConflict(
        "The catalog was suspended or restored: position=" + state.getPosition());
  }

  private CommandResult suspendCatalog(Command.Suspend suspend) {
    Header header = state.getHeader();
    if (header.needsRestore()) {
      return CommandResult.APPLIED;
    }
    if (!header.catalogId().equals(suspend.catalogId())) {
      return createHistoryConflict();
    }
    var suspension = new Suspension(suspend.needsRestore(), suspend.reason(), getActiveSequence());
    return emitDelta(
        new Delta.HeaderChange(header.withSuspension(suspend.newCatalogId(), suspension)));
  }

  /** Excludes the deltas of a suspension, which could otherwise hide that the state is behind. */
  private long getActiveSequence() {
    Suspension suspension = state.getHeader().suspension();
    return suspension == null ? state.getSequence() : suspension.sequence();
  }

  private CommandResult checkOwnership(Command.CheckOwnership check) {
    if (!state.getPosition().includes(check.position())) {
      return createHistoryConflict();
    }
    findOwnershipViolation(check)
        .ifPresent(
            reason ->
                suspendCatalog(
                    new Command.Suspend(
                        check.position().catalogId(), check.token(), true, reason)));
    Header header = state.getHeader();
    if (header.suspension() != null) {
      if (header.needsRestore()) {
        return CommandResult.createError(header.suspension().createError());
      }
      emitDelta(new Delta.HeaderChange(header.withSuspension(header.catalogId(), null)));
    }
    if (check.addsClaim()) {
      claims.addClaim(check.token());
    }
    return CommandResult.APPLIED;
  }

  private Optional<String> findOwnershipViolation(Command.CheckOwnership check) {
    String reason = "its disks were rolled back, or another cluster has taken over its files: ";
    return check.backupSequence() > getActiveSequence()
        ? Optional.of(
            reason
                + "sequence=%d, backupSequence=%d"
                    .formatted(getActiveSequence(), check.backupSequence()))
        : check.storedClaims().stream()
            .filter(claims::isForeign)
            .findFirst()
            .map(
                claim ->
                    reason + "unknownClaim=" + claim.formatPath(state.getHeader().storageId()));
  }

  private CommandResult stageRestorePart(Command.StageRestorePart part) {
    CatalogRestorer.checkRestorable(state);
    if (part.index() == 0) {
      restoreParts.clear();
    } else {
      checkStagedRestore(part.catalogId());
    }
    restoreParts.add(part);
    return CommandResult.APPLIED;
  }

  private void checkStagedRestore(String catalogId) {
    if (restoreParts.isEmpty() || !restoreParts.getFirst().catalogId().equals(catalogId)) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_OBJECT,
          "Another restore has replaced this one: catalogId=" + catalogId);
    }
  }

  private CommandResult restoreBackup(Command.Restore restore) {
    CatalogRestorer.checkRestorable(state);
    CatalogState.Image backup = restore.backup();
    if (backup == null) {
      checkStagedRestore(restore.catalogId());
      backup =
          CatalogCodec.decode(
              Bytes.concat(
                  restoreParts.stream()
                      .map(Command.StageRestorePart::content)
                      .toArray(byte[][]::new)),
              CatalogState.Image.class);
    }
    restoreParts.clear();
    Claim claim = restore.claim();
    if (claim != null) {
      claims.replaceClaims(List.of(claim));
      // A remembered commit may not be part of the backup.
      recentResults.clear();
    }
    LongUnaryOperator computeFirstId =
        usedId -> claim == null ? usedId + RESTORE_ID_GAP : claim.number();
    long snapshotId =
        computeFirstId.applyAsLong(
            Math.max(getNextSnapshotId(), backup.baseSnapshot().snapshotId()));
    deltaLog.clear();
    state.loadImage(
        new CatalogState.Image(
            new Header(
                restore.catalogId(),
                backup.header().storageId(),
                snapshotId,
                snapshotId,
                computeFirstId.applyAsLong(backup.header().uploadEpoch()),
                // The restored state may be newer than every stored backup.
                claim == null ? snapshotId : 0,
                null,
                null),
            computeFirstId.applyAsLong(Math.max(state.getSequence(), backup.sequence())),
            new SnapshotState.Image(snapshotId, backup.baseSnapshot().tables(), null),
            List.of(),
            state.getNodes(),
            backup.properties()));
    return CommandResult.createApplied(snapshotId);
  }

  private CommandResult emitDelta(Delta delta) {
    byte[] encoded = CatalogCodec.encode(delta);
    deltaLog.appendDelta(state.getSequence() + 1, encoded);
    state.applyDelta(delta, encoded.length);
    return CommandResult.APPLIED;
  }
}
