package io.loglake.engine.operator;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.QueryContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Outputs the numbered copies of each row, in batches of bounded size. */
final class ReplicateOperator extends Operator {
  private final int countColumn;
  private @Nullable Batch batch;
  private int position;
  private int outputRowLimit;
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
      outputRowLimit = batch == null ? 0 : Batches.computeRowLimit(batch);
    }
    if (batch == null) {
      return null;
    }
    LongVector counts = (LongVector) batch.getColumn(countColumn);
    int[] positions = new int[outputRowLimit];
    long[] numbers = new long[outputRowLimit];
    int rowCount = 0;
    while (rowCount < outputRowLimit && position < batch.rowCount()) {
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
      outputMemory.setSize(
          outputMemory.getSizeBytes() + Batches.measureCopiedBytes(column, positions, rowCount));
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
