package io.loglake.scan.group;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.value.ValueOrder;
import io.loglake.scan.filter.KernelDeclinedException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link GroupTable} that is created at its first use, and whose memory can be released. */
final class HashedValues {
  private final List<DataType> types;
  private final MemoryAccount memory;
  private @Nullable GroupTable table;
  private long sizeBytes;

  HashedValues(List<DataType> types, MemoryAccount memory) {
    this.types = types;
    this.memory = memory;
  }

  int getCount() {
    return table == null ? 0 : table.getGroupCount();
  }

  /** Returns the id of each of the {@code count} rows. The next call overwrites the array. */
  int[] insertRows(List<ColumnVector> columns, int count) {
    GroupTable target = getTable();
    long usedBytes = memory.getUsedBytes();
    int[] ids = target.insertRows(new Batch(columns, count));
    sizeBytes += memory.getUsedBytes() - usedBytes;
    if (ValueOrder.hasEqualVariants(types.getFirst())) {
      checkIdenticalValues(columns.getFirst(), Arrays.copyOf(ids, count));
    }
    return ids;
  }

  /**
   * An id decodes to one value for all groups, so the engine must group values that are equal but
   * not identical, such as 0 and -0, or 1 month and 30 days.
   */
  private void checkIdenticalValues(ColumnVector values, int[] ids) {
    DataType type = types.getFirst();
    ColumnVector decoded = getRows(ids).getFirst();
    for (int row = 0; row < ids.length; row++) {
      if (!Objects.equals(
          Vectors.getValue(values, type, row), Vectors.getValue(decoded, type, row))) {
        throw new KernelDeclinedException(
            Counter.DECLINED_GROUPS, "equal group values are not identical: type=" + type);
      }
    }
  }

  List<ColumnVector> getRows(int[] ids) {
    return getTable().getKeys(ids);
  }

  void clear() {
    memory.release(sizeBytes);
    sizeBytes = 0;
    table = null;
  }

  private GroupTable getTable() {
    if (table == null) {
      long usedBytes = memory.getUsedBytes();
      table = new GroupTable(types, memory);
      sizeBytes = memory.getUsedBytes() - usedBytes;
    }
    return table;
  }
}
