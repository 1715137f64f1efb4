package io.loglake.query.plan;

import io.loglake.core.vector.Batch;
import java.util.List;

/** The rows behind one {@code PlanNode.Input}. */
public sealed interface StageInput {
  /** Returns the stages whose concatenated outputs are the rows. */
  List<Stage> producers();

  /** Rows that the SQL layer supplied. */
  record Constant(List<Batch> batches) implements StageInput {
    @Override
    public List<Stage> producers() {
      return List.of();
    }
  }

  /** Every task reads all rows. */
  record Complete(List<Stage> producers) implements StageInput {}

  /** Each task reads one hash partition by {@code keyColumns}. */
  record Partitioned(List<Stage> producers, List<Integer> keyColumns) implements StageInput {}
}
