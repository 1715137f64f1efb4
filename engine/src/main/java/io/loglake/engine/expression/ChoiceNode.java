package io.loglake.engine.expression;

import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.plan.Expression.Call;
import java.util.Arrays;

/**
 * A CASE with one condition and long-backed branches that cannot fail. It evaluates both for all
 * rows.
 */
record ChoiceNode(ExpressionNode condition, ExpressionNode result, ExpressionNode defaultResult)
    implements ExpressionNode {
  static boolean canEvaluate(Call call) {
    return call.function().equals("case")
        && call.arguments().size() == 3
        && call.type().isLongBacked()
        && call.arguments().stream().skip(1).noneMatch(Call.class::isInstance);
  }

  @Override
  public ColumnVector evaluateRows(SelectionVector rows) {
    int count = rows.count();
    if (count == 0) {
      return new LongVector(new long[0], null, 0);
    }
    int[] matches = new int[count];
    int matchCount = condition.selectTrue(rows, matches);
    LongVector chosen = (LongVector) result.evaluateRows(rows);
    LongVector other = (LongVector) defaultResult.evaluateRows(rows);
    long[] values = Arrays.copyOf(other.values(), count);
    for (int index = 0; index < matchCount; index++) {
      values[matches[index]] = chosen.values()[matches[index]];
    }
    boolean[] otherNulls = other.nulls();
    if (otherNulls == null && chosen.nulls() == null) {
      return new LongVector(values, null, count);
    }
    boolean[] nulls = otherNulls == null ? new boolean[count] : Arrays.copyOf(otherNulls, count);
    for (int index = 0; index < matchCount; index++) {
      nulls[matches[index]] = chosen.isNull(matches[index]);
    }
    return new LongVector(values, nulls, count);
  }
}
