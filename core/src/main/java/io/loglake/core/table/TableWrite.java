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
 * @param deletedRowIds batches of {@link RowIds}, of stored rows, rejected records and {@code
 *     insertedRows}
 */
public record TableWrite(
    TableDefinition table, boolean truncates, List<Batch> insertedRows, List<Batch> deletedRowIds) {

  public static final int MAX_INSERTED_ROW_COUNT = 5_000_000;
}
