package io.loglake.engine.operator;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.RowBuffer;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.window.WindowFunctions;
import io.loglake.engine.window.WindowRows;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Materializes its input, sorts each partition and outputs the rows in that order. */
final class WindowOperator extends Operator {
  private static final Batch NO_ROWS = new Batch(List.of(), 0);
  private final PlanNode.Window node;
  private Batch rows = NO_ROWS;
  private int @Nullable [] positions;

  /** The results, in sorted order. */
  private Batch results = NO_ROWS;

  private int nextIndex;
  private int outputRowLimit;

  WindowOperator(BatchStream input, PlanNode.Window node, QueryContext context) {
    super(input, context);
    this.node = node;
  }

  @Override
  @Nullable Batch computeBatch() {
    if (positions == null) {
      List<DataType> types = node.input().getOutputTypes();
      rows = RowBuffer.materialize(input, types, memory);
      WindowRows sortedRows = new WindowRows(rows, types, node, memory);
      positions = sortedRows.getPositions();
      results =
          new Batch(
              node.calls().stream()
                  .map(call -> WindowFunctions.evaluate(call, sortedRows))
                  .toList(),
              rows.rowCount());
      outputRowLimit = Math.min(Batches.computeRowLimit(rows), Batches.computeRowLimit(results));
    }
    int count = Math.min(outputRowLimit, rows.rowCount() - nextIndex);
    if (count == 0) {
      return null;
    }
    Batch batch =
        Batches.appendColumns(
            rows.gather(Arrays.copyOfRange(positions, nextIndex, nextIndex + count), count),
            Batches.slice(results, nextIndex, count).columns());
    nextIndex += count;
    return batch;
  }

  @Override
  void clearState() {
    rows = NO_ROWS;
    results = NO_ROWS;
    positions = null;
  }
}
