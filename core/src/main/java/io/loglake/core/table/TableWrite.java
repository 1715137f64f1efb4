package io.loglake.core.table;

import io.loglake.core.vector.Batch;
import java.util.List;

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
 */
public record TableWrite(
    TableDefinition table,
    boolean truncates,
    List<Batch> insertedRows,
    List<DataFile> insertedFiles,
    List<Batch> deletedRowIds) {
  public TableWrite(
      TableDefinition table,
      boolean truncates,
      List<Batch> insertedRows,
      List<Batch> deletedRowIds) {
    this(table, truncates, insertedRows, List.of(), deletedRowIds);
  }

  public long countInsertedRows() {
    return insertedRows.stream().mapToLong(Batch::rowCount).sum()
        + insertedFiles.stream().mapToLong(DataFile::rowCount).sum();
  }
}
