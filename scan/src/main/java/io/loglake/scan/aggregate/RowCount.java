package io.loglake.scan.aggregate;

import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.group.RangeBatch;

/** {@code count(*)}. */
final class RowCount extends CountMeasure {
  RowCount(MemoryAccount memory) {
    super(memory);
  }

  @Override
  public void writeWeights(RangeBatch batch, double[] weights) {
    for (int index = 0; index < batch.count; index++) {
      weights[batch.groups[index]] = batch.isPerRow ? 1 : Long.bitCount(batch.masks[index]);
    }
  }

  @Override
  public void addBatch(RangeBatch batch) {
    long[] target = counts;
    for (int index = 0; index < batch.count; index++) {
      target[batch.groups[index]] += batch.isPerRow ? 1 : Long.bitCount(batch.masks[index]);
    }
  }
}
