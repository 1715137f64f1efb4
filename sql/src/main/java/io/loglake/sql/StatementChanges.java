package io.loglake.sql;

import io.loglake.core.ErrorCode;
import io.loglake.core.table.Column;
import io.loglake.core.table.RowIdIndex;
import io.loglake.core.table.RowIds;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableWrite;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.sql.binder.BoundQuery;
import io.loglake.sql.binder.RowChangeBinder;
import io.loglake.sql.parser.Command.WritePrivilege;
import io.loglake.sql.parser.RowChange;
import io.loglake.sql.parser.SqlException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits the rows of a {@link RowChangeBinder} query into the ids of removed rows and new rows. An
 * update is both. How the ids are removed from the table is up to the {@link WriteCommitter}.
 */
final class StatementChanges implements AutoCloseable {
  private final TransactionChanges changes;
  private final RowChange change;
  private final int idColumnCount;
  private final long startTimeMillis;
  private final UnaryOperator<Batch> converter;
  private final @Nullable StatementInsertion insertion;
  private final WriteSize initialSize;
  private final List<Batch> removedIds = new ArrayList<>();

  /** Null if the query cannot repeat a target row. */
  private final @Nullable RowIdIndex removedIdIndex;

  private WriteSize sizeWithIds;
  private long insertionBytes;
  private long changedRowCount;

  /** For a statement that only removes rows. */
  StatementChanges(TransactionChanges changes, RowChange change, BoundQuery query) {
    this(changes, change, query, null, List.of(), 0);
  }

  /** {@code columns} are those of {@code table} that {@code query} has new values for. */
  StatementChanges(
      TransactionChanges changes,
      RowChange change,
      BoundQuery query,
      @Nullable TableDefinition table,
      List<Column> columns,
      long startTimeMillis) {
    this.changes = changes;
    this.change = change;
    this.startTimeMillis = startTimeMillis;
    idColumnCount = query.columns().size() - columns.size() - 1;
    converter =
        table == null
            ? UnaryOperator.identity()
            : ColumnValues.createConverter(
                table,
                query.columns().subList(idColumnCount, idColumnCount + columns.size()),
                columns);
    initialSize = changes.getWriteSize();
    sizeWithIds = initialSize;
    insertionBytes = initialSize.heapBytes();
    removedIdIndex =
        change.source() == null || change.kind() == RowChange.Kind.DELETE ? null : new RowIdIndex();
    insertion =
        table == null
            ? null
            : new StatementInsertion(
                changes,
                table,
                Stream.concat(columns.stream(), Stream.of(Column.ARRIVAL_TIME)).toList(),
                startTimeMillis,
                bytes -> {
                  insertionBytes = bytes;
                  reserveMemory();
                });
  }

  /** Throws at the first batch that takes the transaction past a limit. */
  void addRows(Batch rows) {
    long[] actionIndexes = ((LongVector) rows.columns().getLast()).values();
    BitSet removedRows = new BitSet();
    BitSet storedRows = new BitSet();
    for (int row = 0; row < rows.rowCount(); row++) {
      if (actionIndexes[row] == RowChangeBinder.REPEATED_ACTION_INDEX) {
        throw new SqlException(
            ErrorCode.CARDINALITY_VIOLATION,
            "ON CONFLICT DO UPDATE command cannot affect row a second time",
            0,
            "Ensure that no two inserted rows have the same primary key.");
      }
      if (actionIndexes[row] >= 0) {
        WritePrivilege operation = change.actions().get((int) actionIndexes[row]).operation();
        removedRows.set(row, operation != WritePrivilege.INSERT);
        storedRows.set(row, operation != WritePrivilege.DELETE);
        changedRowCount++;
      }
    }
    BitSet repeatedRows = removeRows(rows, removedRows);
    storedRows.andNot(repeatedRows);
    changedRowCount -= repeatedRows.cardinality();
    if (!storedRows.isEmpty()) {
      storeRows(selectRows(rows, storedRows));
    }
  }

  /** Returns those of {@code removedRows} whose target row an earlier one has removed. */
  private BitSet removeRows(Batch rows, BitSet removedRows) {
    BitSet repeatedRows = new BitSet();
    if (removedRows.isEmpty()) {
      return repeatedRows;
    }
    Batch idColumns = new Batch(rows.columns().subList(0, idColumnCount), rows.rowCount());
    Batch ids = RowIds.computeIds(selectRows(idColumns, removedRows));
    if (removedIdIndex != null) {
      RowIdIndex.Addition addition = removedIdIndex.addAbsentIds(ids);
      ids = addition.addedIds();
      if (!addition.repeatedRows().isEmpty()) {
        checkRepetitionAllowed();
        int[] positions = removedRows.stream().toArray();
        addition.repeatedRows().stream().forEach(index -> repeatedRows.set(positions[index]));
      }
    }
    if (ids.rowCount() > 0) {
      sizeWithIds = sizeWithIds.addRows(List.of(), List.of(ids));
      reserveMemory();
      removedIds.add(ids);
    }
    return repeatedRows;
  }

  /** UPDATE applies any one of the source rows that match a target row. */
  private void checkRepetitionAllowed() {
    if (change.kind() == RowChange.Kind.MERGE) {
      throw new SqlException(
          ErrorCode.CARDINALITY_VIOLATION,
          "MERGE command cannot affect row a second time",
          0,
          "Ensure that not more than one source row matches any one target row.");
    }
  }

  /** An updated row keeps its arrival time, so that an update does not extend its retention. */
  private void storeRows(Batch rows) {
    int rowCount = rows.rowCount();
    Batch values =
        new Batch(rows.columns().subList(idColumnCount, rows.columns().size() - 1), rowCount);
    LongVector oldArrivalTimes = (LongVector) rows.getColumn(RowIds.ARRIVAL_TIME_INDEX);
    long[] arrivalTimes = new long[rowCount];
    Arrays.setAll(
        arrivalTimes,
        row -> oldArrivalTimes.isNull(row) ? startTimeMillis : oldArrivalTimes.values()[row]);
    List<ColumnVector> vectors = new ArrayList<>(converter.apply(values).columns());
    vectors.add(new LongVector(arrivalTimes, null, rowCount));
    Objects.requireNonNull(insertion).addRows(new Batch(vectors, rowCount));
  }

  private static Batch selectRows(Batch rows, BitSet selection) {
    int rowCount = selection.cardinality();
    return rowCount == rows.rowCount() ? rows : rows.gather(selection.stream().toArray(), rowCount);
  }

  private void reserveMemory() {
    changes.reserveWriteBytes(
        insertionBytes
            + sizeWithIds.heapBytes()
            - initialSize.heapBytes()
            + (removedIdIndex == null ? 0 : removedIdIndex.getSlotBytes()));
  }

  long getChangedRowCount() {
    return changedRowCount;
  }

  /** Returns batches of {@link RowIds}, with any further id columns of the query. */
  List<Batch> getRemovedIds() {
    return removedIds;
  }

  TableWrite finishInsertion() {
    return Objects.requireNonNull(insertion).finishWrite();
  }

  @Override
  public void close() {
    if (insertion != null) {
      insertion.close();
    }
  }
}
