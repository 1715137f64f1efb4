package io.loglake.scan.ordered;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.window.WindowFunctions;
import io.loglake.engine.window.WindowRows;
import java.util.BitSet;
import java.util.List;

/**
 * A window whose partition columns include the key. It sorts only the partitions that are out of
 * order.
 */
final class KeyedWindow extends KeyedOperator.Unary {
  private final PlanNode.Window node;
  private final List<Integer> otherPartitionColumns;
  private final List<DataType> inputTypes;

  /** The input columns that the consumer reads. */
  private final BitSet copiedColumns;

  KeyedWindow(
      KeyedOperator input,
      PlanNode.Window node,
      List<Integer> otherPartitionColumns,
      BitSet copiedColumns) {
    super(input);
    this.node = node;
    this.otherPartitionColumns = otherPartitionColumns;
    this.copiedColumns = copiedColumns;
    inputTypes = node.input().getOutputTypes();
  }

  @Override
  KeyedRows transformRows(KeyedRows rows, MemoryAccount memory) {
    RowGroups partitions = RowGroups.create(rows, otherPartitionColumns, inputTypes, memory);
    WindowRows window =
        new WindowRows(rows.batch(), inputTypes, node, partitions.createIndex(memory), memory);
    List<ColumnVector> results =
        node.calls().stream().map(call -> WindowFunctions.evaluate(call, window)).toList();
    KeyedRows sorted =
        isIdentity(window.getPositions())
            ? rows
            : rows.gather(copiedColumns, window.getPositions(), rows.getRowCount(), memory);
    return KeyedRows.groupByKey(
        Batches.appendColumns(sorted.batch(), results), sorted.keyIds(), memory);
  }

  private static boolean isIdentity(int[] positions) {
    for (int index = 0; index < positions.length; index++) {
      if (positions[index] != index) {
        return false;
      }
    }
    return true;
  }
}
