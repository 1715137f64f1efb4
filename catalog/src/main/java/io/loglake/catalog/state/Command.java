package io.loglake.catalog.state;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.Checkpoint;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.type.DataType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request to change the catalog. The state machine validates it and emits deltas. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Command {
  /** Gives a new catalog its identity. It has no effect afterwards. */
  /** A table's id is {@code tableIdOffset} plus the id of the snapshot that creates it. */
  record Initialize(String catalogId, long tableIdOffset) implements Command {
    public Initialize(String catalogId) {
      this(catalogId, 0);
    }
  }

  /**
   * Applies all changes as one snapshot, or none. It conflicts if any definition has changed after
   * {@code observedSequence}, so each name stands for the table or user that the sender saw.
   *
   * @param fileUpdates at most one for each table that exists after {@code tableCommands}
   */
  record CommitTransaction(
      long observedSequence,
      List<TableRead> reads,
      List<TableCommand> tableCommands,
      List<SetProperty> propertyCommands,
      List<TableUpdate> fileUpdates)
      implements Command {}

  /**
   * The precondition that no statement has changed a table after {@code snapshotId}.
   *
   * @param excludesAppends whether ingest must not have added files either; false in the entries of
   *     earlier versions
   */
  record TableRead(long tableId, long snapshotId, boolean excludesAppends) {}

  /**
   * Only in stored log entries: a {@link CommitTransaction} with a snapshot for each table command.
   */
  record ChangeDefinitions(
      long observedSequence, List<TableCommand> tableCommands, List<SetProperty> propertyCommands)
      implements Command {}

  /** A part of {@link CommitTransaction}. Stored log entries may hold it by itself. */
  sealed interface TableCommand extends Command {}

  record CreateTable(
      String name,
      List<ColumnDefinition> columns,
      Map<String, String> options,
      @Nullable Long reservedTableId)
      implements TableCommand {
    CreateTable(String name, List<ColumnDefinition> columns, Map<String, String> options) {
      this(name, columns, options, null);
    }
  }

  /**
   * Adds a column.
   *
   * @param assignsAliases false in the entries of earlier versions, which must replay to the same
   *     definition; likewise for {@link RenameColumn} and {@link DropColumn}
   */
  record AddColumn(String tableName, ColumnDefinition column, boolean assignsAliases)
      implements TableCommand {}

  record AlterColumnType(String tableName, String columnName, DataType columnType)
      implements TableCommand {}

  record DropNotNull(String tableName, String columnName) implements TableCommand {}

  record SetTableOptions(String tableName, Map<String, String> options) implements TableCommand {}

  record RenameTable(String tableName, String newName) implements TableCommand {}

  record RenameColumn(String tableName, String columnName, String newName, boolean assignsAliases)
      implements TableCommand {}

  record DropColumn(String tableName, String columnName, boolean assignsAliases)
      implements TableCommand {}

  record DropTable(String tableName) implements TableCommand {}

  /** Commits an empty snapshot. The result has its id, or the table id that derives from it. */
  record ReserveId(boolean isTableId) implements Command {}

  record CommitCheckpoint(Checkpoint checkpoint) implements Command {}

  /** With {@code observedSequence}, it conflicts if a definition has changed since then. */
  record ResetPositions(
      long tableId,
      Map<Integer, SourcePosition> expected,
      Map<Integer, SourcePosition> replacement,
      @Nullable Long observedSequence)
      implements Command {}

  /** With {@code expectedRetentionMillis}, it conflicts unless that is the table's retention. */
  record ReplaceFiles(TableUpdate update, @Nullable Long expectedRetentionMillis)
      implements Command {}

  record SettleFiles(Delta.Settlement settlement) implements Command {}

  /** Acquires or renews a lease; a duration of 0 releases it. */
  record AcquireLease(String name, String nodeId, long durationMillis) implements Command {}

  record SetProperty(String key, long expectedVersion, @Nullable String value) implements Command {}

  /** Registers nodes as UP or DOWN. A draining node that is UP becomes DRAINING. */
  record UpdateNodes(List<NodeInfo> nodes) implements Command {}

  /** With {@code keepsRequiredNodes}, it is refused unless enough other nodes are up. */
  record SetNodeDraining(String nodeId, boolean isDraining, boolean keepsRequiredNodes)
      implements Command {}

  record RemoveNode(String nodeId) implements Command {}

  /** Raises the cluster version. It conflicts unless every registered node supports it. */
  record ActivateVersion(int version) implements Command {}

  /** Raises each header field of the same name to at least the given value. */
  record AdvanceHeader(
      String catalogId,
      long firstRetainedSnapshotId,
      long firstStoredSnapshotId,
      long uploadEpoch,
      long backupSnapshotId)
      implements Command {}

  /** Allows expiry and topic trimming up to {@code snapshotId}, which {@code path} holds. */
  record RecordBackup(String catalogId, long snapshotId, String path) implements Command {}

  /** Suspends the history {@code catalogId}. {@code newCatalogId} makes every replica reload. */
  record Suspend(String catalogId, String newCatalogId, boolean needsRestore, String reason)
      implements Command {}

  /**
   * Compares the state with a listing of the object store, and suspends or resumes the catalog.
   *
   * @param position the leader's position before the listing
   * @param backupSequence the sequence of the newest stored backup, or 0
   * @param token a random id for the new claim, or for the suspended history
   */
  record CheckOwnership(
      Position position,
      List<Claim> storedClaims,
      long backupSequence,
      String token,
      boolean addsClaim)
      implements Command {}

  /** One part of the encoded backup for the {@link Restore} with the same {@code catalogId}. */
  @SuppressWarnings("ArrayRecordComponent") // Jackson encodes only arrays as binary.
  record StageRestorePart(String catalogId, int index, byte[] content) implements Command {}

  /**
   * Replaces an empty or suspended catalog with a backup, under a new catalog id.
   *
   * @param backup null selects the staged parts; stored log entries may hold the backup itself
   * @param claim its number is the first snapshot id, sequence and upload epoch; null in those
   *     entries
   */
  record Restore(String catalogId, CatalogState.@Nullable Image backup, @Nullable Claim claim)
      implements Command {}
}
