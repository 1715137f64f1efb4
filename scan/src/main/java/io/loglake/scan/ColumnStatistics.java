package io.loglake.scan;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.ShardView;
import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.core.table.Column;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.ObjectVector;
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
  private static final int STRIDE = 4;

  private final Column column;
  private long[] state = new long[0];
  private boolean needsSum;
  private boolean needsExtremes;

  ColumnStatistics(Column column) {
    this.column = column;
  }

  void addFunction(String function) {
    needsSum |= function.equals("sum");
    needsExtremes |= function.equals("min") || function.equals("max");
  }

  @Override
  public Stream<Column> getColumns() {
    return Stream.of(column);
  }

  @Override
  public void addBatch(ShardView view, SegmentReader reader, RangeGroups batch, int groupLimit) {
    state = Accumulator.ensureCapacity(state, Math.multiplyExact(STRIDE, groupLimit));
    CachedColumn values = reader.getColumn(column);
    if (values instanceof FixedColumn fixed && fixed.isSparse()) {
      addSparseValues(fixed, batch);
      return;
    }
    RowRanges ranges = batch.ranges;
    LongVector vector = (LongVector) values.readValues(ranges);
    for (int range = 0, position = 0; range < ranges.getCount(); range++) {
      int stride = batch.getEntryStride(range);
      for (int entry = batch.firstEntries[range], end = position + ranges.getLength(range);
          position < end;
          position++, entry += stride) {
        if (!vector.isNull(position)) {
          addValue(batch.entries[entry], vector.values()[position]);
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
    long[] values = new long[groups.length];
    boolean[] nulls = new boolean[groups.length];
    for (int index = 0; index < groups.length; index++) {
      boolean hasValue =
          STRIDE * (groups[index] + 1L) <= state.length
              && state[STRIDE * groups[index] + COUNT] != 0;
      values[index] = hasValue ? state[STRIDE * groups[index] + field] : 0;
      nulls[index] = !hasValue && field != COUNT;
    }
    if (call.type().kind() != TypeKind.NUMERIC) {
      return new LongVector(values, nulls, groups.length);
    }
    @Nullable Object[] decimals = new Object[groups.length];
    for (int index = 0; index < groups.length; index++) {
      decimals[index] =
          nulls[index] ? null : BigDecimal.valueOf(values[index], column.type().scale());
    }
    return new ObjectVector(decimals, groups.length);
  }

  @Override
  public long getSizeBytes() {
    return 8L * state.length;
  }

  private void addSparseValues(FixedColumn values, RangeGroups batch) {
    RowRanges ranges = batch.ranges;
    for (int range = 0; range < ranges.getCount(); range++) {
      int run = ranges.getRun(range);
      int entry = values.getFirstEntry(run);
      int end = values.getFirstEntry(run + 1);
      int stride = batch.getEntryStride(range);
      int firstGroupEntry = batch.firstEntries[range];
      if (entry == end && values.getRunValue(run) != 0) {
        for (int index = 0; index < ranges.getLength(range); index++) {
          addValue(
              batch.entries[firstGroupEntry + index * stride],
              values.getBase() + values.getRunValue(run));
        }
      }
      for (; entry < end; entry++) {
        int index = values.getEntryOffset(entry) - ranges.getOffset(range);
        if (index >= 0 && index < ranges.getLength(range)) {
          addValue(
              batch.entries[firstGroupEntry + index * stride],
              values.getBase() + values.getEntry(entry));
        }
      }
    }
  }

  /** A sum beyond 64 bits throws ArithmeticException, and the engine's wider sum takes over. */
  private void addValue(int group, long value) {
    int start = STRIDE * group;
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
