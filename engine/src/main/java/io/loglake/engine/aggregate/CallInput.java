package io.loglake.engine.aggregate;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.plan.AggregateCall;
import java.util.BitSet;
import java.util.List;

/**
 * Feeds the rows of an operator's input to the accumulator of one call, applying its FILTER clause.
 */
public final class CallInput {
  private final AggregateCall call;
  private final List<Integer> columns;

  public CallInput(AggregateCall call) {
    this.call = call;
    columns = AggregateRegistry.listInputColumns(call);
  }

  /** Returns the input columns that {@code calls} read. */
  public static BitSet findColumns(List<AggregateCall> calls) {
    BitSet columns = new BitSet();
    for (AggregateCall call : calls) {
      AggregateRegistry.listInputColumns(call).forEach(columns::set);
      if (call.filterColumn() >= 0) {
        columns.set(call.filterColumn());
      }
    }
    return columns;
  }

  /** Adds row {@code i} of {@code batch} to group {@code groups[i]}. */
  public void addRows(Accumulator accumulator, int[] groups, Batch batch) {
    Batch arguments = Batches.selectColumns(batch, columns);
    if (call.filterColumn() < 0) {
      accumulator.addRows(groups, arguments);
      return;
    }
    int[] positions = new int[batch.rowCount()];
    int count =
        Batches.selectTrue(
            (LongVector) batch.getColumn(call.filterColumn()), batch.rowCount(), positions);
    int[] selectedGroups = new int[count];
    for (int index = 0; index < count; index++) {
      selectedGroups[index] = groups[positions[index]];
    }
    if (count > 0) {
      accumulator.addRows(selectedGroups, arguments.gather(positions, count));
    }
  }
}
