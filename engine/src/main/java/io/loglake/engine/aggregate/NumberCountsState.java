package io.loglake.engine.aggregate;

import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.sort.RadixSorter;
import io.loglake.engine.value.ByteReader;
import io.loglake.engine.value.ByteWriter;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.ValueOrder;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The exact distribution of long-backed or DOUBLE values, as sorted values with counts. New values
 * collect in a buffer that is sorted and merged once it is as large as the distribution.
 */
final class NumberCountsState implements GroupState.Mergeable {
  private static final int MIN_BUFFER_LIMIT = 4096;
  private static final long[] EMPTY = new long[0];
  private final OrderStatistic statistic;
  private final RadixSorter sorter;
  private final MemoryAccount memory;
  private long[] values = EMPTY;
  private long[] counts = EMPTY;
  private int valueCount;
  private long[] buffer = EMPTY;
  private int bufferedCount;

  NumberCountsState(OrderStatistic statistic, RadixSorter sorter, MemoryAccount memory) {
    this.statistic = statistic;
    this.sorter = sorter;
    this.memory = memory;
  }

  @Override
  public void addRow(ColumnVector[] arguments, int row) {
    addValue(
        arguments[0] instanceof LongVector longs
            ? longs.values()[row]
            : ValueOrder.toSortableLong(((DoubleVector) arguments[0]).values()[row]));
  }

  /** Adds a stored value, a sortable DOUBLE or the microseconds of a difference of timestamps. */
  void addValue(long value) {
    if (bufferedCount == buffer.length) {
      if (bufferedCount >= Math.max(MIN_BUFFER_LIMIT, 4L * valueCount)) {
        flushBuffer();
      } else {
        buffer = memory.grow(buffer, bufferedCount + 4L);
      }
    }
    buffer[bufferedCount++] = value;
  }

  private void flushBuffer() {
    if (bufferedCount == 0) {
      return;
    }
    sorter.sort(buffer, null, 0, bufferedCount);
    long[] runCounts = memory.grow(EMPTY, bufferedCount);
    int lastRun = 0;
    long previous = buffer[0];
    for (int index = 0; index < bufferedCount; index++) {
      long value = buffer[index];
      long difference = value ^ previous;
      lastRun += (int) ((difference | -difference) >>> 63);
      buffer[lastRun] = value;
      runCounts[lastRun]++;
      previous = value;
    }
    mergeRuns(buffer, runCounts, lastRun + 1);
    memory.release((long) Long.BYTES * runCounts.length);
    bufferedCount = 0;
  }

  private void mergeRuns(long[] otherValues, long[] otherCounts, int otherCount) {
    long[] mergedValues = memory.grow(EMPTY, (long) valueCount + otherCount);
    long[] mergedCounts = memory.grow(EMPTY, mergedValues.length);
    int mergedCount = 0;
    for (int left = 0, right = 0; left < valueCount || right < otherCount; mergedCount++) {
      int comparison =
          left == valueCount
              ? 1
              : right == otherCount ? -1 : Long.compare(values[left], otherValues[right]);
      mergedValues[mergedCount] = comparison <= 0 ? values[left] : otherValues[right];
      mergedCounts[mergedCount] =
          (comparison <= 0 ? counts[left++] : 0) + (comparison >= 0 ? otherCounts[right++] : 0);
    }
    memory.release(2L * Long.BYTES * values.length);
    values = mergedValues;
    counts = mergedCounts;
    valueCount = mergedCount;
  }

  @Override
  public void writeState(ByteWriter writer) {
    flushBuffer();
    writer.writeVarLong(valueCount);
    for (int index = 0; index < valueCount; index++) {
      writer.writeVarLong(values[index] - (index == 0 ? 0 : values[index - 1]));
      writer.writeVarLong(counts[index]);
    }
  }

  @Override
  public void mergeState(ByteReader reader) {
    long[] otherValues = memory.grow(EMPTY, reader.readVarInt());
    long[] otherCounts = memory.grow(EMPTY, otherValues.length);
    for (int index = 0; index < otherValues.length; index++) {
      otherValues[index] = reader.readVarLong() + (index == 0 ? 0 : otherValues[index - 1]);
      otherCounts[index] = reader.readVarLong();
    }
    mergeRuns(otherValues, otherCounts, otherValues.length);
    memory.release(2L * Long.BYTES * otherValues.length);
  }

  @Override
  public @Nullable Object computeResult() {
    flushBuffer();
    return statistic.compute(this::getBoxedValue, counts, valueCount);
  }

  /** Moves each boxed value, with its count, to {@code consumer}. */
  void drainValues(ObjLongConsumer<Object> consumer) {
    flushBuffer();
    for (int index = 0; index < valueCount; index++) {
      consumer.accept(getBoxedValue(index), counts[index]);
    }
    valueCount = 0;
  }

  private Object getBoxedValue(int index) {
    return switch (statistic.inputType().kind()) {
      case DOUBLE -> ValueOrder.fromSortableLong(values[index]);
      case INTERVAL -> Interval.computeDifference(values[index], 0);
      default -> values[index];
    };
  }
}
