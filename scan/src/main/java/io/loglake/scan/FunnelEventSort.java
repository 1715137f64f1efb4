package io.loglake.scan;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Computes the exact levels of some entities from all of their rows, given in any order. */
final class FunnelEventSort {
  private static final int BYTES_PER_EVENT = 32;

  private final LongArrayList entities = new LongArrayList();

  /** A time, and in its low bits a step. A row is one event for each step that it satisfies. */
  private final LongArrayList events = new LongArrayList();

  void addRow(int entity, long time, int steps) {
    for (int bits = steps; bits != 0; bits &= bits - 1) {
      entities.add(entity);
      events.add(time << 5 | Integer.numberOfTrailingZeros(bits));
    }
  }

  /** Rows of equal time may be chained in any order, which the order by step covers. */
  void raiseLevels(FunnelQuery query, FunnelState state) {
    LongArrays.radixSort(entities.elements(), events.elements(), 0, events.size());
    long[] chainStarts = new long[query.stepCount()];
    for (int index = 0; index < events.size(); index++) {
      int entity = (int) entities.getLong(index);
      if (index == 0 || entity != entities.getLong(index - 1)) {
        Arrays.fill(chainStarts, FunnelQuery.NULL_TIME);
      }
      long event = events.getLong(index);
      state.states[entity] |= query.extendChain(chainStarts, 0, (int) event & 31, event >> 5);
    }
  }

  long getSizeBytes() {
    return (long) BYTES_PER_EVENT * events.size();
  }
}
