package io.loglake.sql;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.Vectors;
import io.loglake.format.RowTextLimit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Gives the rows of one statement all columns of their table, as a {@code TableWrite} needs. */
final class InsertedRows {
  /** A value or an offset, and a NULL flag, in arrays with spare capacity. */
  private static final int DEFAULT_VALUE_BYTES = 18;

  private final TableDefinition table;

  /** For each column of the table, its index among the targets, or -1. */
  private final int[] targetIndexes;

  private final int defaultColumnCount;
  private final int maxTextBytes;
  private final long arrivalMillis;
  private long rowCount;

  /** {@code earlierRowCount} is the number of rows that the transaction has already inserted. */
  InsertedRows(
      TableDefinition table, List<Column> targets, long earlierRowCount, long arrivalMillis) {
    this.table = table;
    targetIndexes = table.schema().columns().stream().mapToInt(targets::indexOf).toArray();
    defaultColumnCount = targetIndexes.length - targets.size();
    maxTextBytes = RowTextLimit.computeMaxTextBytes(table.schema());
    this.arrivalMillis = arrivalMillis;
    rowCount = earlierRowCount;
  }

  /** Returns the most bytes that {@link #expandRows} adds to one row. */
  long getAddedBytesPerRow() {
    return (long) DEFAULT_VALUE_BYTES * defaultColumnCount;
  }

  /** {@code values} has the target columns. Throws if a row violates NOT NULL. */
  Batch expandRows(Batch values) {
    for (long textBytes : RowTextLimit.measureRows(values)) {
      if (textBytes > maxTextBytes) {
        throw new LogLakeException(
            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
            RowTextLimit.describeViolation(textBytes, maxTextBytes));
      }
    }
    List<ColumnVector> vectors = new ArrayList<>();
    Map<DataType, ColumnVector> nullsByType = new HashMap<>();
    for (Column column : table.schema().columns()) {
      int index = targetIndexes[vectors.size()];
      ColumnVector vector =
          index >= 0
              ? values.getColumn(index)
              : createDefaults(column, values.rowCount(), nullsByType);
      if (!column.nullable() && IntStream.range(0, values.rowCount()).anyMatch(vector::isNull)) {
        throw new LogLakeException(
            ErrorCode.NOT_NULL_VIOLATION,
            "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                .formatted(column.name(), table.name()));
      }
      vectors.add(vector);
    }
    rowCount += values.rowCount();
    return new Batch(vectors, values.rowCount());
  }

  private ColumnVector createDefaults(
      Column column, int count, Map<DataType, ColumnVector> nullsByType) {
    if (!Column.HIDDEN_COLUMNS.contains(column)) {
      return nullsByType.computeIfAbsent(
          column.type(), type -> Vectors.createVector(type, Collections.nCopies(count, null)));
    }
    long[] values = new long[count];
    if (column.equals(Column.SOURCE_OFFSET)) {
      Arrays.setAll(values, row -> -1 - rowCount - row);
    } else {
      Arrays.fill(
          values, column.equals(Column.ARRIVAL_TIME) ? arrivalMillis : Column.INSERTED_PARTITION);
    }
    return new LongVector(values, null, count);
  }
}
