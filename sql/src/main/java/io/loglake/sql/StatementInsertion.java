package io.loglake.sql;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableWrite;
import io.loglake.core.vector.Batch;
import io.loglake.format.RowInsertion;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows that one statement inserts. Few rows stay in memory, so that all small
 * statements of a transaction share a file. More are stored as files while the statement runs.
 */
final class StatementInsertion implements AutoCloseable {
  /** The most bytes of rows that one statement keeps in memory. */
  static final long MAX_RETAINED_BYTES = 2 << 20;

  private final TransactionChanges changes;
  private final TableDefinition table;
  private final InsertedRows expander;
  private final WriteSize initialSize;
  private final List<Batch> retainedRows = new ArrayList<>();
  private WriteSize size;
  private @Nullable RowInsertion insertion;

  StatementInsertion(
      TransactionChanges changes, TableDefinition table, List<Column> targets, long arrivalMillis) {
    this.changes = changes;
    this.table = table;
    initialSize = changes.getWriteSize();
    size = initialSize;
    expander = new InsertedRows(table, targets, initialSize.insertedRowCount(), arrivalMillis);
  }

  /** {@code values} has the target columns. */
  void addRows(Batch values) {
    Batch rows = expander.expandRows(values);
    if (insertion != null) {
      insertion.addRows(rows);
      return;
    }
    retainedRows.add(rows);
    size = size.addRows(List.of(rows), List.of());
    if (size.insertedBytes() - initialSize.insertedBytes() <= MAX_RETAINED_BYTES) {
      changes.reserveWriteBytes(size.heapBytes());
      return;
    }
    RowInsertion.Resources resources = changes.getWriteMemory().planInsertion();
    changes.reserveWriteBytes(
        initialSize.heapBytes() + resources.estimateHeapBytes(Long.MAX_VALUE));
    insertion = changes.createInsertion(table, resources);
    retainedRows.forEach(insertion::addRows);
    retainedRows.clear();
  }

  TableWrite finishWrite() {
    return TableWrite.createInsertion(
        table, retainedRows, insertion == null ? List.of() : insertion.finishFiles().dataFiles());
  }

  @Override
  public void close() {
    if (insertion != null) {
      insertion.close();
    }
  }
}
