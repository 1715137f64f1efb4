package io.loglake.catalog.state;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.Incarnation;
import io.loglake.catalog.state.CatalogState.Header;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/**
 * The part of {@link CatalogStateMachine} that applies backups, claims, suspensions and restores.
 */
final class OwnershipApplier {
  private final CatalogState state;
  private final TransactionApplier transactions;
  private final DeltaLog deltaLog;
  private final Function<Delta, CommandResult> deltaEmitter;
  private final Runnable recentResultsClearer;
  private final ClaimHistory claims = new ClaimHistory();
  private final List<Command.StageRestorePart> restoreParts = new ArrayList<>();

  OwnershipApplier(
      CatalogState state,
      TransactionApplier transactions,
      DeltaLog deltaLog,
      Function<Delta, CommandResult> deltaEmitter,
      Runnable recentResultsClearer) {
    this.state = state;
    this.transactions = transactions;
    this.deltaLog = deltaLog;
    this.deltaEmitter = deltaEmitter;
    this.recentResultsClearer = recentResultsClearer;
  }

  List<Claim> listClaims() {
    return claims.listClaims();
  }

  List<Command.StageRestorePart> listRestoreParts() {
    return List.copyOf(restoreParts);
  }

  void loadImage(CatalogStateMachine.Image image) {
    claims.replaceClaims(Objects.requireNonNullElse(image.claims(), List.of()));
    restoreParts.clear();
    restoreParts.addAll(Objects.requireNonNullElse(image.restoreParts(), List.of()));
  }

  CommandResult recordBackup(Command.RecordBackup backup) {
    Header header = state.getHeader();
    return header.catalogId().equals(backup.catalogId())
            && backup.snapshotId() >= header.backupSnapshotId()
        ? deltaEmitter.apply(
            new Delta.HeaderChange(header.withBackup(backup.snapshotId(), backup.path())))
        : createHistoryConflict();
  }

  CommandResult createHistoryConflict() {
    return CommandResult.createConflict(
        "The catalog was suspended or restored: position=" + state.getPosition());
  }

  CommandResult suspendCatalog(Command.Suspend suspend) {
    Header header = state.getHeader();
    if (header.needsRestore()) {
      return CommandResult.APPLIED;
    }
    if (!header.catalogId().equals(suspend.catalogId())) {
      return createHistoryConflict();
    }
    Suspension previous = header.suspension();
    var suspension =
        new Suspension(
            suspend.needsRestore(),
            suspend.reason(),
            getActiveSequence(),
            // A disk that registered during a suspension has acknowledged nothing.
            previous == null
                ? Suspension.collectDiskIds(state.getNodes())
                : previous.diskIdsByNodeId());
    return deltaEmitter.apply(
        new Delta.HeaderChange(header.withSuspension(suspend.newCatalogId(), suspension)));
  }

  /** Excludes the deltas of a suspension, which could otherwise hide that the state is behind. */
  private long getActiveSequence() {
    Suspension suspension = state.getHeader().suspension();
    return suspension == null ? state.getSequence() : suspension.sequence();
  }

  CommandResult checkOwnership(Command.CheckOwnership check) {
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
        return CommandResult.createError(header.suspension().createError(state.getNodes()));
      }
      var _ =
          deltaEmitter.apply(
              new Delta.HeaderChange(header.withSuspension(header.catalogId(), null)));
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

  CommandResult stageRestorePart(Command.StageRestorePart part) {
    state.checkRestorable();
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

  CommandResult restoreBackup(Command.Restore restore) {
    state.checkRestorable();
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
    state.checkBackupVersion(backup);
    Map<String, Catalog.Property> properties =
        new TreeMap<>(SkippedDrops.applyDrops(state, backup));
    // Running nodes keep writing the forms of the version that they have activated.
    if (state.getClusterVersion() > backup.getClusterVersion()) {
      properties.put(
          ClusterVersion.PROPERTY_KEY,
          Objects.requireNonNull(state.findProperty(ClusterVersion.PROPERTY_KEY)));
    }
    Claim claim = restore.claim();
    if (claim != null) {
      claims.replaceClaims(List.of(claim));
      // A remembered commit may not be part of the backup.
      recentResultsClearer.run();
    }
    LongUnaryOperator computeFirstId =
        usedId -> claim == null ? usedId + Incarnation.RESTORE_ID_GAP : claim.number();
    long snapshotId =
        computeFirstId.applyAsLong(
            Math.max(state.getNextSnapshotId(), backup.baseSnapshot().snapshotId()));
    List<TableState.Image> tables = backup.baseSnapshot().tables();
    if (claim != null) {
      // Caches of running nodes compare versions, and may hold later ones than the backup.
      tables = tables.stream().map(table -> table.withVersion(snapshotId)).toList();
      properties =
          Maps.transformValues(
              properties, property -> new Catalog.Property(claim.number(), property.value()));
      transactions.loadSequences(claim.number(), 0);
    }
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
            new SnapshotState.Image(snapshotId, tables, null),
            List.of(),
            state.getNodes(),
            properties,
            backup.finalPositions()));
    return CommandResult.createApplied(snapshotId);
  }
}
