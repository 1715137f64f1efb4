package io.loglake.engine.aggregate;

import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.sort.RadixSorter;
import io.loglake.engine.value.ByteReader;
import io.loglake.engine.value.ByteWriter;
import io.loglake.engine.value.Interval;
import org.jspecify.annotations.Nullable;

/**
 * The exact distribution of intervals. Those in the form of a difference of timestamps, which their
 * length determines, are kept as numbers, and only the others as objects.
 */
final class IntervalCountsState implements GroupState.Mergeable {
  private final NumberCountsState differences;
  private final ObjectCountsState others;

  IntervalCountsState(OrderStatistic statistic, RadixSorter sorter, MemoryAccount memory) {
    differences = new NumberCountsState(statistic, sorter, memory);
    others = new ObjectCountsState(statistic, memory);
  }

  @Override
  public void addRow(ColumnVector[] arguments, int row) {
    if (((ObjectVector) arguments[0]).values()[row] instanceof Interval interval
        && interval.equals(Interval.computeDifference(interval.computeLengthMicros(), 0))) {
      differences.addValue(interval.computeLengthMicros());
    } else {
      others.addRow(arguments, row);
    }
  }

  @Override
  public void writeState(ByteWriter writer) {
    differences.writeState(writer);
    writer.writeByte(others.isEmpty() ? 0 : 1);
    if (!others.isEmpty()) {
      others.writeState(writer);
    }
  }

  @Override
  public void mergeState(ByteReader reader) {
    differences.mergeState(reader);
    if (reader.readByte() != 0) {
      others.mergeState(reader);
    }
  }

  @Override
  public @Nullable Object computeResult() {
    if (others.isEmpty()) {
      return differences.computeResult();
    }
    differences.drainValues(others::addValue);
    return others.computeResult();
  }
}
