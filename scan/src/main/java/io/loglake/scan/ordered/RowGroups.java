package io.loglake.scan.ordered;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The division of rows by their key and some other columns.
 *
 * @param ids the group of each row, below {@code count}
 */
@SuppressWarnings("ArrayRecordComponent")
record RowGroups(int[] ids, int count, boolean isAscending) {
  /** Groups the non-empty {@code rows}, whose columns have {@code types}. NULL equals NULL. */
  static RowGroups create(
      KeyedRows rows, List<Integer> otherColumns, List<DataType> types, MemoryAccount memory) {
    if (tryGroupSortedRows(rows, otherColumns, memory) instanceof RowGroups groups) {
      return groups;
    }
    try (MemoryAccount tableMemory = new MemoryAccount(memory.getContext())) {
      GroupTable table = createTable(otherColumns, types, tableMemory);
      table.reserveSlots(rows.getKeyIdLimit());
      int[] ids = table.insertAllRows(selectTuples(rows, otherColumns, tableMemory), memory);
      return new RowGroups(ids, table.getGroupCount(), false);
    }
  }

  /** Returns an empty table for the results of {@link #selectTuples}. */
  static GroupTable createTable(
      List<Integer> otherColumns, List<DataType> types, MemoryAccount memory) {
    return new GroupTable(
        Stream.concat(otherColumns.stream().map(types::get), Stream.of(DataType.BIGINT)).toList(),
        memory);
  }

  /** Returns {@code otherColumns} of {@code rows}, followed by the key ids. */
  static Batch selectTuples(KeyedRows rows, List<Integer> otherColumns, MemoryAccount memory) {
    memory.reserve((long) Long.BYTES * rows.getRowCount());
    return Batches.appendColumns(
        Batches.selectColumns(rows.batch(), otherColumns),
        List.of(Batches.createLongVector(rows.keyIds(), rows.getRowCount())));
  }

  GroupIndex createIndex(MemoryAccount memory) {
    memory.reserve(Integer.BYTES * ((long) ids.length + count));
    if (!isAscending) {
      return GroupIndex.create(ids, ids.length, count);
    }
    int[] offsets = new int[count + 1];
    for (int row = 0; row < ids.length; row++) {
      offsets[ids[row] + 1] = row + 1;
    }
    return new GroupIndex(offsets, Batches.createRange(0, ids.length));
  }

  /** Returns the first row of each group. */
  int[] findFirstRows(MemoryAccount memory) {
    int[] firstRows = memory.grow(new int[0], count);
    for (int row = ids.length - 1; row >= 0; row--) {
      firstRows[ids[row]] = row;
    }
    return firstRows;
  }

  /**
   * Returns null unless each of {@code otherColumns} has non-NULL integers that never decrease
   * within a key, as days do.
   */
  private static @Nullable RowGroups tryGroupSortedRows(
      KeyedRows rows, List<Integer> otherColumns, MemoryAccount memory) {
    int[] ids = memory.grow(new int[0], rows.getRowCount());
    int[] keyIds = rows.keyIds();
    for (int column : otherColumns) {
      long[] values = Batches.findNonNullLongs(rows.batch().getColumn(column));
      if (values == null || !markIncreases(values, keyIds, ids)) {
        return null;
      }
    }
    int group = 0;
    for (int row = 1; row < ids.length; row++) {
      group += ids[row] | (keyIds[row - 1] - keyIds[row]) >>> 31;
      ids[row] = group;
    }
    return new RowGroups(ids, group + 1, true);
  }

  /**
   * Marks with 1 the rows whose value differs from the previous one. Returns false if one decreases
   * within its key.
   */
  private static boolean markIncreases(long[] values, int[] keyIds, int[] marks) {
    for (int row = 1; row < marks.length; row++) {
      int comparison = Long.compare(values[row], values[row - 1]);
      // The second operand is negative only within a key, so the one branch is predictable.
      if ((comparison & (keyIds[row] - keyIds[row - 1] - 1)) < 0) {
        return false;
      }
      marks[row] |= comparison & 1;
    }
    return true;
  }
}
