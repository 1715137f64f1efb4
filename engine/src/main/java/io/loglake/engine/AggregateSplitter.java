package io.loglake.engine;

import io.loglake.engine.plan.PlanNode;
import java.util.Optional;
import java.util.Set;

/** Rewrites an aggregation for distribution. */
public final class AggregateSplitter {
  private AggregateSplitter() {}

  public static Optional<AggregateSplit> split(
      PlanNode.Aggregate aggregate, Set<Integer> disjointColumns) {
    throw new UnsupportedOperationException();
  }
}
