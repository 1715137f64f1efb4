package io.loglake.engine.expression;

import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.Batches;
import java.util.List;

/** AND or OR in three-valued logic. Each operand sees only the rows that are still undecided. */
final class LogicalNode implements ExpressionNode {
  private final List<ExpressionNode> operands;

  /** The operand value that decides a row: 0 for AND and 1 for OR. */
  private final long decidingValue;

  LogicalNode(List<ExpressionNode> operands, boolean isDisjunction) {
    this.operands = operands;
    decidingValue = isDisjunction ? 1 : 0;
  }

  @Override
  public ColumnVector evaluateRows(SelectionVector rows) {
    long[] results = new long[rows.count()];
    boolean[] resultNulls = null;
    int[] undecided = Batches.createRange(0, rows.count());
    int undecidedCount = rows.count();
    for (int operandIndex = 0;
        operandIndex < operands.size() && undecidedCount > 0;
        operandIndex++) {
      LongVector operand =
          (LongVector)
              operands.get(operandIndex).evaluateRows(rows.narrow(undecided, undecidedCount));
      long[] values = operand.values();
      boolean[] nulls = operand.nulls();
      resultNulls = resultNulls == null && nulls != null ? new boolean[rows.count()] : resultNulls;
      int remainingCount = 0;
      for (int index = 0; index < undecidedCount; index++) {
        int row = undecided[index];
        boolean isNull = nulls != null && nulls[index];
        int remains = (int) ((values[index] ^ decidingValue) & 1) | (isNull ? 1 : 0);
        results[row] = decidingValue ^ remains;
        if (resultNulls != null) {
          resultNulls[row] = (resultNulls[row] | isNull) & remains != 0;
        }
        undecided[remainingCount] = row;
        remainingCount += remains;
      }
      undecidedCount = remainingCount;
    }
    return new LongVector(results, resultNulls, rows.count());
  }

  @Override
  public int selectTrue(SelectionVector rows, int[] indexes) {
    if (decidingValue == 1) {
      return ExpressionNode.super.selectTrue(rows, indexes);
    }
    int count = operands.getFirst().selectTrue(rows, indexes);
    int[] kept = new int[count];
    for (int operandIndex = 1; operandIndex < operands.size() && count > 0; operandIndex++) {
      count = operands.get(operandIndex).selectTrue(rows.narrow(indexes, count), kept);
      for (int index = 0; index < count; index++) {
        indexes[index] = indexes[kept[index]];
      }
    }
    return count;
  }
}
