package io.loglake.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.type.DataType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request to change the catalog. The state machine validates it and emits deltas. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
sealed interface Command {
  /** Gives a new catalog its identity. It has no effect afterwards. */
  record Initialize(String catalogId) implements Command {}

  record CreateTable(String name, List<ColumnDefinition> columns, Map<String, String> options)
      implements Command {}

  record AddColumn(String tableName, ColumnDefinition column) implements Command {}

  record AlterColumnType(String tableName, String columnName, DataType columnType)
      implements Command {}

  record SetTableOptions(String tableName, Map<String, String> options) implements Command {}

  record DropTable(String tableName) implements Command {}

  record CommitCheckpoint(Checkpoint checkpoint) implements Command {}

  record ResetPositions(
      long tableId, Map<Integer, SourcePosition> expected, Map<Integer, SourcePosition> replacement)
      implements Command {}

  record ReplaceFiles(TableUpdate update) implements Command {}

  record SettleFiles(Delta.Settlement settlement) implements Command {}

  /** Acquires or renews a lease; a duration of 0 releases it. */
  record AcquireLease(String name, String nodeId, long durationMillis) implements Command {}

  record SetProperty(String key, long expectedVersion, @Nullable String value) implements Command {}

  /** Registers nodes as UP or DOWN. A draining node that is UP becomes DRAINING. */
  record UpdateNodes(List<NodeInfo> nodes) implements Command {}

  record SetNodeDraining(String nodeId, boolean isDraining) implements Command {}

  record RemoveNode(String nodeId) implements Command {}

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
      CatalogProtocol.Position position,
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
