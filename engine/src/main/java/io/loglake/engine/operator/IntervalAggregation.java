package io.loglake.engine.operator;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.plan.PlanNode;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Aggregates rows that arrive in ascending time intervals, and compacts the states after each. */
public final class IntervalAggregation extends Operator {
  private final PlanNode.Aggregate node;
  private final Set<Integer> timeColumns;
  private final List<Supplier<BatchStream>> intervals;
  private @Nullable HashAggregation aggregation;

  /**
   * In {@code timeColumns}, each of {@code intervals} must have only values above those of the
   * earlier ones.
   */
  public IntervalAggregation(
      PlanNode.Aggregate node,
      Set<Integer> timeColumns,
      List<Supplier<BatchStream>> intervals,
      QueryContext context) {
    super(BatchStream.of(List.of()), context);
    this.node = node;
    this.timeColumns = timeColumns;
    this.intervals = intervals;
  }

  @Override
  @Nullable Batch computeBatch() {
    if (aggregation == null) {
      aggregation = new HashAggregation(node, node.input().getOutputTypes(), memory);
      for (Supplier<BatchStream> interval : intervals) {
        try (BatchStream rows = interval.get()) {
          while (rows.readBatch() instanceof Batch batch) {
            aggregation.addBatch(batch);
          }
        }
        aggregation.finishInterval(timeColumns);
      }
    }
    return aggregation.readResults();
  }

  @Override
  void clearState() {
    aggregation = null;
  }
}
