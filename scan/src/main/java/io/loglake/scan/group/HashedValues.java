package io.loglake.scan.group;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.MemoryAccount;
import java.util.List;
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
    return ids;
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
