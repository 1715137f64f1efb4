package io.loglake.engine.operator;

import static io.loglake.core.ShortLists.mapList;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.aggregate.Accumulator;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.aggregate.CallInput;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A group table with the accumulators of all calls. */
final class HashAggregation {
  private final PlanNode.Aggregate node;
  private final MemoryAccount memory;
  private final GroupTable table;
  private final List<CallInput> callInputs;
  private final List<Accumulator> accumulators;
  private final long arrayBytesPerGroup;
  private int nextGroup;

  HashAggregation(PlanNode.Aggregate node, List<DataType> inputTypes, MemoryAccount memory) {
    this.node = node;
    this.memory = memory;
    table = new GroupTable(mapList(node.groupColumns(), inputTypes::get), memory);
    callInputs = mapList(node.calls(), CallInput::new);
    accumulators =
        mapList(
            node.calls(),
            call ->
                AggregateRegistry.createAccumulator(
                    call, inputTypes, !node.groupColumns().isEmpty(), memory));
    accumulators.forEach(accumulator -> accumulator.ensureGroups(table.getGroupCount()));
    arrayBytesPerGroup = estimateArrayBytes(node);
  }

  /**
   * Estimates the results of one group that its state does not bound: a percentile returns one
   * element for each of its constant fractions.
   */
  static long estimateArrayBytes(PlanNode.Aggregate node) {
    return node.calls().stream()
        .flatMap(call -> call.constants().stream())
        .filter(constant -> constant.value() instanceof List)
        .mapToLong(constant -> ObjectVector.estimateBytes(constant.value()))
        .sum();
  }

  GroupTable getTable() {
    return table;
  }

  void addBatch(Batch batch) {
    addRows(table.insertRows(Batches.selectColumns(batch, node.groupColumns())), batch);
  }

  /** Adds row {@code i} of {@code batch} to the existing group {@code groups[i]}. */
  void addRows(int[] groups, Batch batch) {
    for (int index = 0; index < accumulators.size(); index++) {
      accumulators.get(index).ensureGroups(table.getGroupCount());
      callInputs.get(index).addRows(accumulators.get(index), groups, batch);
    }
  }

  /**
   * Calls {@link Accumulator#finishInterval} where the first argument is in {@code timeColumns}.
   */
  void finishInterval(Set<Integer> timeColumns) {
    for (int index = 0; index < accumulators.size(); index++) {
      List<Integer> arguments = node.calls().get(index).arguments();
      if (!arguments.isEmpty() && timeColumns.contains(arguments.getFirst())) {
        accumulators.get(index).finishInterval();
      }
    }
  }

  /** Returns the next groups with their results, or null after the last. */
  @Nullable Batch readResults() {
    if (nextGroup == table.getGroupCount()) {
      return null;
    }
    int count =
        Math.min(
            Batches.computeRowLimit(
                memory.getUsedBytes() / table.getGroupCount() + arrayBytesPerGroup),
            table.getGroupCount() - nextGroup);
    List<ColumnVector> columns = new ArrayList<>(table.getKeys(nextGroup, count));
    for (Accumulator accumulator : accumulators) {
      columns.add(accumulator.getResults(nextGroup, count));
    }
    nextGroup += count;
    return new Batch(columns, count);
  }
}
