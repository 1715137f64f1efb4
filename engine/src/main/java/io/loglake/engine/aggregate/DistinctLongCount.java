package io.loglake.engine.aggregate;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.hash.DistinctPairs;
import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;

/** {@code count(DISTINCT x)} of a long-backed type. */
final class DistinctLongCount implements Accumulator {
  private static final int RECENT_PAIR_COUNT = 64;

  /** Input that is sorted by the argument repeats pairs, which need not be hashed again. */
  private final int[] recentGroups = new int[RECENT_PAIR_COUNT];

  private final long[] recentValues = new long[RECENT_PAIR_COUNT];
  private final MemoryAccount memory;
  private final DistinctPairs pairs;
  private long[] counts = new long[0];
  private boolean hasUncountedPairs;

  DistinctLongCount(MemoryAccount memory) {
    this.memory = memory;
    Arrays.fill(recentGroups, -1);
    pairs = new DistinctPairs(memory);
  }

  @Override
  public void ensureGroups(int groupCount) {
    counts = memory.grow(counts, groupCount);
  }

  @Override
  public void addRows(int[] groups, Batch arguments) {
    LongVector input = (LongVector) arguments.getColumn(0);
    for (int row = 0; row < arguments.rowCount(); row++) {
      int group = groups[row];
      long value = input.values()[row];
      int slot = group & (RECENT_PAIR_COUNT - 1);
      if (!input.isNull(row) && (recentValues[slot] != value || recentGroups[slot] != group)) {
        recentGroups[slot] = group;
        recentValues[slot] = value;
        pairs.addPair(group, value);
      }
    }
    hasUncountedPairs = true;
  }

  @Override
  public LongVector getResults(int start, int count) {
    if (hasUncountedPairs) {
      hasUncountedPairs = false;
      countPairs();
    }
    return new LongVector(Arrays.copyOfRange(counts, start, start + count), null, count);
  }

  private void countPairs() {
    Arrays.fill(counts, 0);
    for (int partition = 0; partition < DistinctPairs.PARTITION_COUNT; partition++) {
      int size = pairs.compactPartition(partition);
      int[] groups = pairs.getGroups(partition);
      for (int index = 0; index < size; index++) {
        counts[groups[index]]++;
      }
    }
  }
}
