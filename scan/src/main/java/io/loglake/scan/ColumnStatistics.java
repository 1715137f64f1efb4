package io.loglake.scan;

import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.core.table.Column;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import java.math.BigDecimal;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code count}, {@code sum}, {@code min} and {@code max} of one long-backed column. */
final class ColumnStatistics implements Accumulator {
  private static final int COUNT = 0;
  private static final int SUM = 1;
  private static final int MIN = 2;
  private static final int MAX = 3;

  private final Column column;
  private final MemoryAccount memory;
  private long[] state = new long[0];
  private int stride = SUM + 1;
  private boolean needsSum;
  private boolean needsExtremes;

  ColumnStatistics(Column column, MemoryAccount memory) {
    this.column = column;
    this.memory = memory;
  }

  void addFunction(String function) {
    needsSum |= function.equals("sum");
    needsExtremes |= function.equals("min") || function.equals("max");
    stride = needsExtremes ? MAX + 1 : stride;
  }

  void reserveGroups(int groupLimit) {
    state = Accumulator.ensureCapacity(state, Math.multiplyExact(stride, groupLimit), memory);
  }

  /** Adds {@code values[0..count)}, whose {@code groups} must have been reserved. */
  void addValues(int[] groups, long[] values, int count) {
    for (int index = 0; index < count; index++) {
      addValue(groups[index], values[index]);
    }
  }

  @Override
  public Stream<Column> getColumns() {
    return Stream.of(column);
  }

  @Override
  public void addBatch(
      KeyOrdinals ordinals, SegmentReader reader, RangeGroups batch, int groupLimit) {
    reserveGroups(groupLimit);
    CachedColumn values = reader.getColumn(column);
    if (values instanceof FixedColumn fixed && fixed.isSparse()) {
      addSparseValues(fixed, batch);
      return;
    }
    if (values instanceof FixedColumn fixed) {
      fixed.prefetchRanges(batch.ranges, batch.prefetcher);
    }
    LongVector vector = (LongVector) values.readValues(batch.ranges);
    if (batch.isMasked) {
      addMaskedValues(vector, batch);
      return;
    }
    for (int entry = 0, position = 0; entry < batch.entryCount; entry++) {
      for (int end = position + (batch.hasEntryPerRow ? 1 : batch.lengths[entry]);
          position < end;
          position++) {
        if (!vector.isNull(position)) {
          addValue(batch.groups[entry], vector.values()[position]);
        }
      }
    }
  }

  private void addMaskedValues(LongVector vector, RangeGroups batch) {
    for (int range = 0, start = 0, entry = 0;
        range < batch.ranges.getCount();
        start += batch.ranges.getLength(range++)) {
      for (long rows = batch.masks[range]; rows != 0; rows &= rows - 1, entry++) {
        int position = start + Long.numberOfTrailingZeros(rows);
        if (!vector.isNull(position)) {
          addValue(batch.groups[entry], vector.values()[position]);
        }
      }
    }
  }

  @Override
  public ColumnVector buildResult(AggregateCall call, int[] groups) {
    int field =
        switch (call.function()) {
          case "count" -> COUNT;
          case "sum" -> SUM;
          case "min" -> MIN;
          default -> MAX;
        };
    if (call.type().kind() == TypeKind.NUMERIC) {
      @Nullable Object[] decimals = new Object[groups.length];
      for (int index = 0; index < groups.length; index++) {
        if (hasValue(groups[index])) {
          decimals[index] =
              BigDecimal.valueOf(state[stride * groups[index] + field], column.type().scale());
        }
      }
      return new ObjectVector(decimals, groups.length);
    }
    long[] values = new long[groups.length];
    boolean[] nulls = new boolean[groups.length];
    for (int index = 0; index < groups.length; index++) {
      boolean hasValue = hasValue(groups[index]);
      values[index] = hasValue ? state[stride * groups[index] + field] : 0;
      nulls[index] = !hasValue && field != COUNT;
    }
    return new LongVector(values, nulls, groups.length);
  }

  private boolean hasValue(int group) {
    return stride * (group + 1L) <= state.length && state[stride * group + COUNT] != 0;
  }

  @Override
  public long getSizeBytes() {
    return 8L * state.length;
  }

  private void addSparseValues(FixedColumn values, RangeGroups batch) {
    RowRanges ranges = batch.ranges;
    values.prefetchRunValues(ranges, batch.prefetcher);
    int[] candidates = new int[ranges.getCount()];
    int candidateCount = 0;
    for (int range = 0; range < ranges.getCount(); range++) {
      int run = ranges.getRun(range);
      candidates[candidateCount] = range;
      candidateCount +=
          Long.signum(
                  values.getRunValue(run)
                      | (values.getFirstEntry(run + 1) - values.getFirstEntry(run)))
              & 1;
    }
    for (int index = 0; index < candidateCount; index++) {
      int run = ranges.getRun(candidates[index]);
      if (index == 0 || run != ranges.getRun(candidates[index - 1])) {
        values.prefetchRun(run, batch.prefetcher);
      }
    }
    batch.prefetcher.loadLines();
    // The ranges of one run are in order, so its entries are visited once.
    for (int candidate = 0, previousRun = -1, entry = 0; candidate < candidateCount; candidate++) {
      int range = candidates[candidate];
      int run = ranges.getRun(range);
      int offset = ranges.getOffset(range);
      int length = ranges.getLength(range);
      for (int index = 0; index < length && values.isConstant(run); index++) {
        if (batch.isSelected(range, index)) {
          addValue(batch.findGroup(range, index), values.getBase() + values.getRunValue(run));
        }
      }
      entry = run == previousRun ? entry : values.getFirstEntry(run);
      previousRun = run;
      for (int end = values.getFirstEntry(run + 1), index;
          entry < end && (index = values.getEntryOffset(entry) - offset) < length;
          entry++) {
        if (batch.isSelected(range, index)) {
          addValue(batch.findGroup(range, index), values.getBase() + values.getEntry(entry));
        }
      }
    }
  }

  /** A sum beyond 64 bits throws ArithmeticException, and the engine's wider sum takes over. */
  private void addValue(int group, long value) {
    int start = stride * group;
    boolean isFirst = state[start + COUNT]++ == 0;
    if (needsSum) {
      state[start + SUM] = Math.addExact(state[start + SUM], value);
    }
    if (needsExtremes) {
      state[start + MIN] = isFirst ? value : Math.min(state[start + MIN], value);
      state[start + MAX] = isFirst ? value : Math.max(state[start + MAX], value);
    }
  }
}
