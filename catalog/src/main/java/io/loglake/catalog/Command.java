package io.loglake.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.table.SourcePosition;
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

  /** Replaces a catalog that has no tables with a backup, under a new catalog id. */
  record Restore(String catalogId, CatalogState.Image backup) implements Command {}
}
