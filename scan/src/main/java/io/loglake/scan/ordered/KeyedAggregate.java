package io.loglake.scan.ordered;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.aggregate.Accumulator;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.aggregate.CallInput;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** An aggregation whose group columns include the key. */
final class KeyedAggregate extends KeyedOperator.Unary {
  private final PlanNode.Aggregate node;
  private final List<Integer> otherGroupColumns;
  private final List<DataType> inputTypes;

  /** The group columns that the consumer reads, as input columns. */
  private final BitSet copiedColumns;

  KeyedAggregate(
      KeyedOperator input,
      PlanNode.Aggregate node,
      List<Integer> otherGroupColumns,
      BitSet copiedColumns) {
    super(input);
    this.node = node;
    this.otherGroupColumns = otherGroupColumns;
    this.copiedColumns = copiedColumns;
    inputTypes = node.input().getOutputTypes();
  }

  @Override
  KeyedRows transformRows(KeyedRows rows, MemoryAccount memory) {
    RowGroups groups = RowGroups.create(rows, otherGroupColumns, inputTypes, memory);
    KeyedRows firstRows =
        rows.gather(copiedColumns, groups.findFirstRows(memory), groups.count(), memory);
    List<ColumnVector> results = new ArrayList<>();
    for (AggregateCall call : node.calls()) {
      results.add(computeCall(call, rows, groups, memory));
    }
    return KeyedRows.groupByKey(
        Batches.appendColumns(
            Batches.selectColumns(firstRows.batch(), node.groupColumns()), results),
        firstRows.keyIds(),
        memory);
  }

  private ColumnVector computeCall(
      AggregateCall call, KeyedRows rows, RowGroups groups, MemoryAccount memory) {
    long initialBytes = memory.getUsedBytes();
    Accumulator accumulator = AggregateRegistry.createAccumulator(call, inputTypes, true, memory);
    accumulator.ensureGroups(groups.count());
    CallInput callInput = new CallInput(call);
    int firstRow = 0;
    for (Batch chunk : rows.splitRows(CallInput.findColumns(List.of(call)), MAX_CHUNK_ROWS)) {
      memory.getContext().checkCanceled();
      int endRow = firstRow + chunk.rowCount();
      callInput.addRows(
          accumulator,
          chunk.rowCount() == rows.getRowCount()
              ? groups.ids()
              : Arrays.copyOfRange(groups.ids(), firstRow, endRow),
          chunk);
      firstRow = endRow;
    }
    // The results are about as large as the states.
    memory.reserve(memory.getUsedBytes() - initialBytes);
    return accumulator.getResults(0, groups.count());
  }
}
