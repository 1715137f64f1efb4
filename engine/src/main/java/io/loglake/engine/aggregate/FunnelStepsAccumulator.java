package io.loglake.engine.aggregate;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;

/**
 * The internal {@code window_funnel_steps(time, conditions...)}: a bit mask of the conditions that
 * some row with a time satisfies. It bounds the level of a funnel from above.
 */
final class FunnelStepsAccumulator implements Accumulator {
  private final MemoryAccount memory;
  private long[] masks = new long[0];

  FunnelStepsAccumulator(MemoryAccount memory) {
    this.memory = memory;
  }

  @Override
  public void ensureGroups(int groupCount) {
    masks = memory.grow(masks, groupCount);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    ColumnVector times = arguments.getColumn(0);
    for (int step = 0; step < arguments.columns().size() - 1; step++) {
      LongVector condition = (LongVector) arguments.getColumn(step + 1);
      for (int row = 0; row < arguments.rowCount(); row++) {
        if (condition.values()[row] != 0 && !condition.isNull(row) && !times.isNull(row)) {
          masks[groups[row]] |= 1L << step;
        }
      }
    }
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    return new LongVector(Arrays.copyOfRange(masks, start, start + count), null, count);
  }
}
