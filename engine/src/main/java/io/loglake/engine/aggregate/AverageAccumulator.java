package io.loglake.engine.aggregate;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.Expression.ColumnReference;
import java.util.List;

/** {@code avg}, as the quotient of a sum and a count. */
final class AverageAccumulator implements Accumulator {
  private final Accumulator sums;
  private final Accumulator counts;
  private final Evaluator quotient;

  AverageAccumulator(DataType inputType, MemoryAccount memory) {
    DataType sumType = AggregateRegistry.getSumType(inputType);
    sums = AggregateRegistry.createSum(inputType, sumType, memory);
    counts = new CountAccumulator(memory);
    quotient =
        ExpressionCompiler.compile(
            AggregateRegistry.createAverage(
                new ColumnReference(0, sumType), new ColumnReference(1, DataType.BIGINT)));
  }

  @Override
  public void ensureGroups(int groupCount) {
    sums.ensureGroups(groupCount);
    counts.ensureGroups(groupCount);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    sums.addRows(groups, arguments);
    counts.addRows(groups, arguments);
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    return quotient.evaluate(
        new Batch(List.of(sums.getResults(start, count), counts.getResults(start, count)), count));
  }
}
