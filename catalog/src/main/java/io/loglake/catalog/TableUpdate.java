package io.loglake.catalog;

import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableDefinition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one snapshot changes in one table.
 *
 * @param definition the new definition, with CREATE and ALTER
 * @param positions the source positions that advance; with ALTER and no definition, all positions
 * @param restoredState with RESTORE, the earlier state, which a replica may not have
 */
record TableUpdate(
    long tableId,
    Operation operation,
    @Nullable TableDefinition definition,
    List<DataFile> addedFiles,
    List<RemovedFile> removedFiles,
    List<DataFile> addedRejectedFiles,
    List<DataFile> removedRejectedFiles,
    Map<Integer, SourcePosition> positions,
    TableState.@Nullable Image restoredState) {

  TableUpdate(
      long tableId,
      Operation operation,
      @Nullable TableDefinition definition,
      List<DataFile> addedFiles,
      List<RemovedFile> removedFiles,
      List<DataFile> addedRejectedFiles,
      List<DataFile> removedRejectedFiles,
      Map<Integer, SourcePosition> positions) {
    this(
        tableId,
        operation,
        definition,
        addedFiles,
        removedFiles,
        addedRejectedFiles,
        removedRejectedFiles,
        positions,
        null);
  }

  /** A file to remove, and its manifest entry if it is settled. */
  record RemovedFile(DataFile file, @Nullable String manifestPath, int manifestIndex) {}

  static TableUpdate createForDdl(Operation operation, TableDefinition definition) {
    return new TableUpdate(
        definition.tableId(),
        operation,
        operation == Operation.DROP ? null : definition,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        Map.of());
  }

  static TableUpdate createForRestore(TableState earlier) {
    return new TableUpdate(
        earlier.getDefinition().tableId(),
        Operation.RESTORE,
        null,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        Map.of(),
        earlier.toImage());
  }

  TableChange toChange(long snapshotId) {
    return new TableChange(
        tableId,
        snapshotId,
        operation,
        addedFiles,
        removedFiles.stream().map(RemovedFile::file).toList());
  }
}
