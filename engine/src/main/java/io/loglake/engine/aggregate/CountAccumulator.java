package io.loglake.engine.aggregate;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;

/** {@code count(*)} and {@code count(x)}. */
final class CountAccumulator implements Accumulator {
  private final MemoryAccount memory;
  private long[] counts = new long[0];
  private int groupCount;

  CountAccumulator(MemoryAccount memory) {
    this.memory = memory;
  }

  @Override
  public void ensureGroups(int groupCount) {
    this.groupCount = groupCount;
    counts = memory.grow(counts, groupCount);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    int rowCount = arguments.rowCount();
    boolean[] nulls = Batches.combineNulls(arguments.columns(), rowCount);
    long[] totals = counts;
    if (nulls != null) {
      for (int row = 0; row < rowCount; row++) {
        totals[groups[row]] += nulls[row] ? 0 : 1;
      }
    } else if (groupCount == 1) {
      totals[0] += rowCount;
    } else {
      for (int row = 0; row < rowCount; row++) {
        totals[groups[row]]++;
      }
    }
  }

  @Override
  public LongVector getResults(int start, int count) {
    return new LongVector(Arrays.copyOfRange(counts, start, start + count), null, count);
  }
}
