package io.loglake.scan;

import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import java.util.Arrays;
import java.util.stream.Stream;

/** The state of one aggregate function for all groups. */
interface Accumulator {
  default Stream<Column> getColumns() {
    return Stream.empty();
  }

  /** Adds a batch whose group ids are below {@code groupLimit}. */
  void addBatch(KeyOrdinals ordinals, SegmentReader reader, RangeGroups batch, int groupLimit);

  default void finishShard() {}

  /** Returns the result of {@code call} for each of {@code groups}. */
  ColumnVector buildResult(AggregateCall call, int[] groups);

  /** Returns an estimate of the heap in use. */
  long getSizeBytes();

  /** Reserves any growth of {@code values} in {@code memory} before it allocates. */
  static long[] ensureCapacity(long[] values, int size, MemoryAccount memory) {
    if (values.length < size) {
      memory.reserve((long) Long.BYTES * (computeCapacity(values, size) - values.length));
    }
    return ensureCapacity(values, size);
  }

  static long[] ensureCapacity(long[] values, int size) {
    return values.length >= size ? values : Arrays.copyOf(values, computeCapacity(values, size));
  }

  private static int computeCapacity(long[] values, int size) {
    return Math.max(size, values.length + values.length / 2);
  }

  static ColumnVector gatherCounts(long[] counts, int[] groups) {
    long[] result = new long[groups.length];
    Arrays.setAll(result, index -> groups[index] < counts.length ? counts[groups[index]] : 0);
    return new LongVector(result, null, result.length);
  }

  /** {@code count(*)}. */
  final class RowCount implements Accumulator {
    private final MemoryAccount memory;
    private long[] counts = new long[0];

    RowCount(MemoryAccount memory) {
      this.memory = memory;
    }

    @Override
    public void addBatch(
        KeyOrdinals ordinals, SegmentReader reader, RangeGroups batch, int groupLimit) {
      counts = ensureCapacity(counts, groupLimit, memory);
      long[] target = counts;
      int[] groups = batch.groups;
      if (batch.hasEntryPerRow) {
        for (int entry = 0; entry < batch.entryCount; entry++) {
          target[groups[entry]]++;
        }
      } else {
        for (int entry = 0; entry < batch.entryCount; entry++) {
          target[groups[entry]] += batch.lengths[entry];
        }
      }
    }

    /** Returns the groups that have a row. */
    int[] findGroups() {
      int[] groups = new int[counts.length + 1];
      int groupCount = 0;
      for (int group = 0; group < counts.length; group++) {
        groups[groupCount] = group;
        groupCount += (int) (-counts[group] >>> 63);
      }
      return Arrays.copyOf(groups, groupCount);
    }

    @Override
    public ColumnVector buildResult(AggregateCall call, int[] groups) {
      return gatherCounts(counts, groups);
    }

    @Override
    public long getSizeBytes() {
      return 8L * counts.length;
    }
  }
}
