package io.loglake.scan.aggregate;

import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.filter.Selection;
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

  /** Adds the rows in the time range of {@code runs}, which {@code selection} selects whole. */
  void addRuns(Selection selection, int[] runs, int[] groups) {
    for (int index = 0; index < runs.length; index++) {
      counts[groups[index]] += selection.getEnd(runs[index]) - selection.getStart(runs[index]);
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
