package io.loglake.engine.operator;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.QueryContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Outputs the numbered copies of each row, in batches of bounded size. */
final class ReplicateOperator extends Operator {
  private static final int MAX_BATCH_ROW_COUNT = 4096;

  private final int countColumn;
  private @Nullable Batch batch;
  private int position;
  private long copyCount;

  ReplicateOperator(BatchStream input, int countColumn, QueryContext context) {
    super(input, context);
    this.countColumn = countColumn;
  }

  @Override
  @Nullable Batch computeBatch() {
    if (batch == null || position == batch.rowCount()) {
      batch = readInput();
      position = 0;
    }
    if (batch == null) {
      return null;
    }
    LongVector counts = (LongVector) batch.getColumn(countColumn);
    int[] positions = new int[MAX_BATCH_ROW_COUNT];
    long[] numbers = new long[MAX_BATCH_ROW_COUNT];
    int rowCount = 0;
    while (rowCount < MAX_BATCH_ROW_COUNT && position < batch.rowCount()) {
      if (counts.isNull(position) || copyCount >= counts.values()[position]) {
        position++;
        copyCount = 0;
      } else {
        positions[rowCount] = position;
        numbers[rowCount++] = ++copyCount;
      }
    }
    List<ColumnVector> columns = new ArrayList<>();
    for (ColumnVector column : batch.columns()) {
      columns.add(column.gather(positions, rowCount));
    }
    columns.add(new LongVector(numbers, null, rowCount));
    return new Batch(columns, rowCount);
  }

  @Override
  void clearState() {
    batch = null;
  }
}
