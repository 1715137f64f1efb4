package io.loglake.engine;

import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanNode.Aggregate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** An aggregation as a partial plan per shard, a repeatable combine step and a finishing step. */
public final class AggregateSplit {
  private final PlanNode partial;
  private final int groupColumnCount;
  private final List<AggregateCall> combineCalls;
  private final UnaryOperator<PlanNode> regrouping;
  private final boolean isFinishRowWise;
  private final UnaryOperator<PlanNode> projection;
  private final Map<Integer, Measure> measureByOutputColumn;

  /**
   * A column of the partial rows whose sum over a group's rows is a result of the aggregation. If
   * {@code countsValues}, the number of its non-NULL values is instead an upper bound of the
   * result.
   */
  public record Measure(int column, boolean countsValues) {}

  AggregateSplit(
      PlanNode partial,
      int groupColumnCount,
      List<AggregateCall> combineCalls,
      UnaryOperator<PlanNode> regrouping,
      boolean isFinishRowWise,
      UnaryOperator<PlanNode> projection,
      Map<Integer, Measure> measureByOutputColumn) {
    this.measureByOutputColumn = measureByOutputColumn;
    this.partial = partial;
    this.groupColumnCount = groupColumnCount;
    this.combineCalls = combineCalls;
    this.regrouping = regrouping;
    this.isFinishRowWise = isFinishRowWise;
    this.projection = projection;
  }

  /**
   * Returns the plan for one shard. With DISTINCT calls it may read a repeatable scan several
   * times.
   */
  public PlanNode getPartial() {
    return partial;
  }

  /** Returns the leading columns of the partial output, by which it may be hash-partitioned. */
  public List<Integer> getGroupColumns() {
    return IntStream.range(0, groupColumnCount).boxed().toList();
  }

  /** Merges partial or combined rows into one row per group, with the same column types. */
  public PlanNode createCombine(PlanNode partialRows) {
    return new Aggregate(partialRows, getGroupColumns(), combineCalls);
  }

  /**
   * Computes the aggregation's output from the output of one last combine step. If a call has
   * states, the finishing step regroups, and accepts partial rows too.
   */
  public PlanNode createFinish(PlanNode combinedRows) {
    return projection.apply(regrouping.apply(combinedRows));
  }

  /** Returns the measure behind an output column of the aggregation, if it is a count or a sum. */
  public Optional<Measure> findMeasure(int outputColumn) {
    return Optional.ofNullable(measureByOutputColumn.get(outputColumn));
  }

  /** Returns whether the finishing step may run separately on each hash partition. */
  public boolean isFinishRowWise() {
    return isFinishRowWise;
  }

  /**
   * Splits a finishing step that is not row-wise; the new partial plan runs on each hash partition.
   */
  public Optional<AggregateSplit> splitFinish(PlanNode combinedPartition) {
    if (isFinishRowWise || !(regrouping.apply(combinedPartition) instanceof Aggregate aggregate)) {
      return Optional.empty();
    }
    return AggregateSplitter.split(aggregate, Set.of())
        .map(
            inner ->
                new AggregateSplit(
                    inner.partial,
                    inner.groupColumnCount,
                    inner.combineCalls,
                    inner.regrouping,
                    inner.isFinishRowWise,
                    rows -> projection.apply(inner.projection.apply(rows)),
                    Map.of()));
  }
}
