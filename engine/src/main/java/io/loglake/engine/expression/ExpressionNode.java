package io.loglake.engine.expression;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.Batches;

/**
 * A compiled expression that reads only the selected rows, so that other rows cannot raise errors.
 */
@FunctionalInterface
public interface ExpressionNode extends Evaluator {
  /** Returns one value per selected row. */
  ColumnVector evaluateRows(SelectionVector rows);

  /**
   * Writes the indexes, within {@code rows}, at which this predicate is true and returns their
   * count.
   */
  default int selectTrue(SelectionVector rows, int[] indexes) {
    return Batches.selectTrue((LongVector) evaluateRows(rows), rows.count(), indexes);
  }

  @Override
  default ColumnVector evaluate(Batch batch) {
    return evaluateRows(SelectionVector.selectAll(batch));
  }

  @Override
  default int selectRows(Batch batch, int[] positions) {
    return selectTrue(SelectionVector.selectAll(batch), positions);
  }
}
