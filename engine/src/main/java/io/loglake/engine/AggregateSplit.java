package io.loglake.engine;

import io.loglake.engine.plan.PlanNode;
import java.util.List;
import java.util.Optional;

/** An aggregation as a partial plan per shard, a repeatable combine step and a finishing step. */
public final class AggregateSplit {
  public PlanNode getPartial() {
    throw new UnsupportedOperationException();
  }

  public List<Integer> getGroupColumns() {
    throw new UnsupportedOperationException();
  }

  public PlanNode createCombine(PlanNode partialRows) {
    throw new UnsupportedOperationException();
  }

  public PlanNode createFinish(PlanNode combinedRows) {
    throw new UnsupportedOperationException();
  }

  public boolean isFinishRowWise() {
    throw new UnsupportedOperationException();
  }

  public Optional<AggregateSplit> splitFinish(PlanNode combinedPartition) {
    throw new UnsupportedOperationException();
  }
}
