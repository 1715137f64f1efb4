package io.loglake.core.table;

import io.loglake.core.vector.Batch;
import java.util.List;
import java.util.Set;

/**
 * What a transaction changes in the rows of one table.
 *
 * @param table has its final id, also if the transaction creates it
 * @param truncates whether all stored rows are removed first
 * @param insertedRows batches with every column of {@code table}. Their source offsets are negative
 *     until the commit assigns them.
 * @param insertedFiles stored files with the rows of large statements, and their final offsets
 * @param deletedRowIds batches of {@link RowIds}, of committed rows, rejected records and inserted
 *     rows
 * @param selectionSnapshotIds the snapshots in which {@code deletedRowIds} were selected
 * @param baseSnapshotId the write conflicts with a later statement that has removed one of {@code
 *     deletedRowIds}; {@code Long.MAX_VALUE} without any
 */
public record TableWrite(
    TableDefinition table,
    boolean truncates,
    List<Batch> insertedRows,
    List<DataFile> insertedFiles,
    List<Batch> deletedRowIds,
    Set<Long> selectionSnapshotIds,
    long baseSnapshotId) {
  public static TableWrite createTruncation(TableDefinition table) {
    return new TableWrite(table, true, List.of(), List.of(), List.of(), Set.of(), Long.MAX_VALUE);
  }

  public static TableWrite createInsertion(
      TableDefinition table, List<Batch> rows, List<DataFile> files) {
    return new TableWrite(table, false, rows, files, List.of(), Set.of(), Long.MAX_VALUE);
  }

  public static TableWrite createDeletion(
      TableDefinition table, List<Batch> rowIds, long selectionSnapshotId, long baseSnapshotId) {
    return new TableWrite(
        table, false, List.of(), List.of(), rowIds, Set.of(selectionSnapshotId), baseSnapshotId);
  }

  /** Returns a write after which the table has only the rows that this one inserts. */
  public TableWrite selectInsertedRows() {
    return new TableWrite(
        table, true, insertedRows, insertedFiles, List.of(), Set.of(), Long.MAX_VALUE);
  }

  public long countInsertedRows() {
    return insertedRows.stream().mapToLong(Batch::rowCount).sum()
        + insertedFiles.stream().mapToLong(DataFile::rowCount).sum();
  }
}
