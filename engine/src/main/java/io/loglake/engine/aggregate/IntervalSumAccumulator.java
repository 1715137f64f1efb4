package io.loglake.engine.aggregate;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.Numbers;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The sum of intervals, field by field. */
final class IntervalSumAccumulator implements Accumulator {
  private final MemoryAccount memory;
  private @Nullable Object[] sums = new Object[0];

  IntervalSumAccumulator(MemoryAccount memory) {
    this.memory = memory;
  }

  @Override
  public void ensureGroups(int groupCount) {
    sums = memory.grow(sums, groupCount);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    @Nullable Object[] values = ((ObjectVector) arguments.getColumn(0)).values();
    try {
      for (int row = 0; row < arguments.rowCount(); row++) {
        if (!(values[row] instanceof Interval value)) {
          continue;
        }
        if (sums[groups[row]] instanceof Interval sum) {
          sums[groups[row]] = sum.add(value);
        } else {
          memory.reserve(ObjectVector.estimateBytes(value));
          sums[groups[row]] = value;
        }
      }
    } catch (ArithmeticException _) {
      throw Numbers.createOverflowError(DataType.INTERVAL);
    }
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    return new ObjectVector(Arrays.copyOfRange(sums, start, start + count), count);
  }
}
