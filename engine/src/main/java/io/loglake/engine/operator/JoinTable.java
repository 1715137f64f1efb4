package io.loglake.engine.operator;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.RowBuffer;
import io.loglake.engine.plan.PlanNode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The rows of a join's right side, indexed by key. Immutable, so several threads may probe it. */
public final class JoinTable {

  final Batch rows;
  final GroupTable keys;

  /** The rows of each key; rows with a NULL key are in no group. */
  final GroupIndex index;

  final int outputRowLimit;
  final boolean hasUniqueKeys;

  /** If keys are unique, the row of group {@code g} at index {@code g + 1}, or -1. */
  final int[] uniqueRows;

  /** Reads and closes {@code input}. */
  public JoinTable(BatchStream input, PlanNode.Join join, MemoryAccount memory) {
    List<DataType> types = join.right().getOutputTypes();
    Batch allRows = RowBuffer.materialize(input, types, memory);
    Batch keyColumns = Batches.selectColumns(allRows, join.rightKeys());
    keys = new GroupTable(join.rightKeys().stream().map(types::get).toList(), memory);
    int[] groups = keys.insertAllRows(keyColumns, memory);
    boolean[] nulls = Batches.combineNulls(keyColumns.columns(), groups.length);
    for (int row = 0; nulls != null && row < groups.length; row++) {
      groups[row] = nulls[row] ? -1 : groups[row];
    }
    memory.reserve((long) Integer.BYTES * keys.getGroupCount());
    index = GroupIndex.create(groups, groups.length, keys.getGroupCount());
    int[] offsets = index.offsets();
    hasUniqueKeys =
        IntStream.range(1, offsets.length)
            .allMatch(group -> offsets[group] - offsets[group - 1] <= 1);
    uniqueRows = memory.grow(new int[0], hasUniqueKeys ? offsets.length : 0);
    Arrays.setAll(
        uniqueRows,
        end ->
            end == 0 || offsets[end - 1] == offsets[end]
                ? -1
                : index.positions()[offsets[end - 1]]);
    rows =
        new Batch(
            IntStream.range(0, types.size())
                .mapToObj(
                    column ->
                        Batches.encodeSmallText(
                            allRows.getColumn(column), types.get(column), memory))
                .toList(),
            allRows.rowCount());
    outputRowLimit = Batches.computeRowLimit(rows);
  }
}
