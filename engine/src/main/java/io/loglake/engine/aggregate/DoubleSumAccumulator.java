package io.loglake.engine.aggregate;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.value.Numbers;
import java.util.Arrays;

/** The sum of DOUBLE values. */
final class DoubleSumAccumulator implements Accumulator {
  private final MemoryAccount memory;
  private double[] sums = new double[0];
  private boolean[] hasSums = new boolean[0];

  DoubleSumAccumulator(MemoryAccount memory) {
    this.memory = memory;
  }

  @Override
  public void ensureGroups(int groupCount) {
    sums = memory.grow(sums, groupCount);
    hasSums = memory.grow(hasSums, groupCount);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    DoubleVector input = (DoubleVector) arguments.getColumn(0);
    for (int row = 0; row < arguments.rowCount(); row++) {
      if (!input.isNull(row)) {
        // Adding the first value to 0 would lose the sign of -0.
        double sum =
            hasSums[groups[row]] ? sums[groups[row]] + input.values()[row] : input.values()[row];
        if (Double.isInfinite(sum)
            && Double.isFinite(sums[groups[row]])
            && Double.isFinite(input.values()[row])) {
          throw Numbers.createOverflowError(DataType.DOUBLE);
        }
        sums[groups[row]] = sum;
        hasSums[groups[row]] = true;
      }
    }
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    return new DoubleVector(
        Arrays.copyOfRange(sums, start, start + count),
        LongFoldAccumulator.negateFlags(hasSums, start, count),
        count);
  }
}
