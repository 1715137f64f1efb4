package io.loglake.scan.aggregate;

import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;

/** A measure that counts rows or keys. */
abstract sealed class CountMeasure implements Measure permits RowCount, DistinctKeyCount {
  final MemoryAccount memory;

  /** By group. Until a shard is finished they may be too high. */
  long[] counts = new long[0];

  CountMeasure(MemoryAccount memory) {
    this.memory = memory;
  }

  @Override
  public boolean hasWeights() {
    return true;
  }

  @Override
  public void ensureGroups(int groupLimit) {
    counts = memory.grow(counts, groupLimit);
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    return new LongVector(Arrays.copyOfRange(counts, start, start + count), null, count);
  }
}
