package io.loglake.sql;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableWrite;
import io.loglake.engine.QueryContext;
import java.util.List;
import java.util.stream.Collectors;

/** Hands the writes of a transaction to the {@link WriteCommitter}. */
final class WriteCommit {
  /** The hash index over the row ids, and the positions of the rows in their files. */
  private static final int BYTES_PER_DELETED_ROW = 16;

  /** Inserted rows are copied, sorted and encoded one file at a time. */
  private static final int ENCODING_FACTOR = 4;

  private static final long MAX_ENCODING_BYTES = 64 << 20;

  private WriteCommit() {}

  /** No DDL lies between the {@code writes}, so each name refers to one table. */
  static void commitWrites(SqlService service, List<TableWrite> writes, QueryContext context) {
    List<TableWrite> merged =
        writes.stream()
            .collect(Collectors.groupingBy(write -> write.table().name()))
            .values()
            .stream()
            .map(PendingChanges::mergeWrites)
            .map(write -> resolveTable(service.getCatalog(), write))
            .toList();
    for (TableWrite write : merged) {
      context.reserveMemory(
          BYTES_PER_DELETED_ROW * PendingChanges.countRows(write.deletedRowIds())
              + Math.min(
                  MAX_ENCODING_BYTES,
                  ENCODING_FACTOR * PendingChanges.measureBytes(write.insertedRows())));
    }
    service.getWriteCommitter().commitWrites(merged, context::checkCanceled);
  }

  /** Finds the id of a table that the transaction's DDL has just created. */
  private static TableWrite resolveTable(Catalog catalog, TableWrite write) {
    if (write.createsTable() || write.table().tableId() != 0) {
      return write;
    }
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      TableDefinition table = snapshot.getTable(write.table().name()).getDefinition();
      if (!table.schema().equals(write.table().schema())) {
        throw PendingChanges.createConcurrentDdlError(table);
      }
      return new TableWrite(
          table, false, write.truncates(), write.insertedRows(), write.deletedRowIds());
    }
  }
}
