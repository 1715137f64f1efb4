package io.loglake.engine.operator;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.QueryContext;
import io.loglake.engine.aggregate.Accumulator;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.aggregate.CallInput;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hash aggregation. Groups are output in the order of their first rows. */
final class AggregateOperator extends Operator {

  private final PlanNode.Aggregate node;
  private final List<Accumulator> accumulators = new ArrayList<>();
  private @Nullable GroupTable table;
  private int nextGroup;
  private int outputRowLimit = Batches.MAX_ROW_COUNT;

  AggregateOperator(BatchStream input, PlanNode.Aggregate node, QueryContext context) {
    super(input, context);
    this.node = node;
  }

  @Override
  @Nullable Batch computeBatch() {
    if (table == null) {
      table = aggregateInput();
    }
    int count = Math.min(outputRowLimit, table.getGroupCount() - nextGroup);
    if (count == 0) {
      return null;
    }
    List<ColumnVector> columns = new ArrayList<>(table.getKeys(nextGroup, count));
    for (Accumulator accumulator : accumulators) {
      columns.add(accumulator.getResults(nextGroup, count));
    }
    nextGroup += count;
    return new Batch(columns, count);
  }

  private GroupTable aggregateInput() {
    List<DataType> types = node.input().getOutputTypes();
    GroupTable groups =
        new GroupTable(node.groupColumns().stream().map(types::get).toList(), memory);
    List<CallInput> callInputs = node.calls().stream().map(CallInput::new).toList();
    node.calls()
        .forEach(
            call ->
                accumulators.add(
                    AggregateRegistry.createAccumulator(
                        call, types, !node.groupColumns().isEmpty(), memory)));
    accumulators.forEach(accumulator -> accumulator.ensureGroups(groups.getGroupCount()));
    for (Batch batch = readInput(); batch != null; batch = readInput()) {
      int[] groupIds = groups.insertRows(Batches.selectColumns(batch, node.groupColumns()));
      for (int index = 0; index < accumulators.size(); index++) {
        accumulators.get(index).ensureGroups(groups.getGroupCount());
        callInputs.get(index).addRows(accumulators.get(index), groupIds, batch);
      }
    }
    input.close();
    outputRowLimit =
        Batches.computeRowLimit(memory.getUsedBytes() / Math.max(1, groups.getGroupCount()));
    return groups;
  }

  @Override
  void clearState() {
    table = null;
    accumulators.clear();
  }
}
