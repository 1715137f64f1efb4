package io.loglake.engine.aggregate;

import static java.util.Objects.requireNonNull;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.value.BatchCodec;
import io.loglake.engine.value.ByteReader;
import io.loglake.engine.value.ByteWriter;
import io.loglake.engine.value.ValueOrder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The exact distribution of values of any type, as boxed values with counts. */
final class ObjectCountsState implements GroupState.Mergeable {
  private static final int ENTRY_OVERHEAD_BYTES = 64;
  private final OrderStatistic statistic;
  private final MemoryAccount memory;
  private final Map<Object, Long> countByValue = new HashMap<>();

  ObjectCountsState(OrderStatistic statistic, MemoryAccount memory) {
    this.statistic = statistic;
    this.memory = memory;
  }

  @Override
  public void addRow(ColumnVector[] arguments, int row) {
    addValue(arguments[0], row, 1);
  }

  private void addValue(ColumnVector vector, int row, long count) {
    addValue(requireNonNull(Vectors.getValue(vector, statistic.inputType(), row)), count);
  }

  boolean isEmpty() {
    return countByValue.isEmpty();
  }

  void addValue(Object value, long count) {
    if (countByValue.merge(value, count, Long::sum) == count) {
      memory.reserve(ENTRY_OVERHEAD_BYTES + ObjectVector.estimateBytes(value));
    }
  }

  @Override
  public void writeState(ByteWriter writer) {
    writer.writeByteArray(
        BatchCodec.encode(
            List.of(
                Vectors.createBatch(
                    List.of(statistic.inputType(), DataType.BIGINT),
                    countByValue.entrySet().stream()
                        .map(entry -> List.of(entry.getKey(), entry.getValue()))
                        .toList()))));
  }

  @Override
  public void mergeState(ByteReader reader) {
    Batch entries = BatchCodec.decode(ByteBuffer.wrap(reader.readByteArray())).getFirst();
    for (int row = 0; row < entries.rowCount(); row++) {
      addValue(entries.getColumn(0), row, ((LongVector) entries.getColumn(1)).values()[row]);
    }
  }

  @Override
  public @Nullable Object computeResult() {
    // Values that Java tells apart, such as 1.0 and 1.00, may be equal in SQL.
    Map<Object, Long> sorted = new TreeMap<>(ValueOrder::compareBoxed);
    countByValue.forEach((value, count) -> sorted.merge(value, count, Long::sum));
    return statistic.compute(
        List.copyOf(sorted.keySet())::get,
        sorted.values().stream().mapToLong(Long::longValue).toArray(),
        sorted.size());
  }
}
