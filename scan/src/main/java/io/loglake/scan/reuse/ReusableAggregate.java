package io.loglake.scan.reuse;

import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.engine.AggregateSplit;
import io.loglake.engine.AggregateSplitter;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.filter.BlockName;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanPredicates;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An aggregate directly over {@code pipeline}, which scans a table of {@code schema}. */
record ReusableAggregate(PlanNode.Aggregate aggregate, ScanPipeline pipeline, TableSchema schema) {
  /** Returns whether a partial result has an element for each key, value or event. */
  boolean hasLargeState() {
    for (AggregateCall call : aggregate.calls()) {
      if (call.distinct() || AggregateRegistry.findStateFunction(call.function()) != null) {
        return true;
      }
    }
    return aggregate.calls().isEmpty() || aggregate.groupColumns().stream().anyMatch(this::isKey);
  }

  /**
   * Returns empty if the result may depend on how the rows are divided, or on when it is computed.
   */
  Optional<AggregateSplit> trySplit() {
    if (!PlanNode.isRepeatableScan(aggregate.input())
        || aggregate.calls().stream()
            .anyMatch(
                call ->
                    call.function().startsWith("approx_percentile")
                        || call.function().endsWith("_agg"))) {
      return Optional.empty();
    }
    Set<Integer> keyColumns =
        IntStream.range(0, pipeline.outputs().size())
            .filter(this::isKey)
            .boxed()
            .collect(Collectors.toSet());
    return AggregateSplitter.split(
        new PlanNode.Aggregate(aggregate.input(), aggregate.groupColumns(), listExactCalls()),
        Set.of(),
        keyColumns);
  }

  /**
   * Returns a name that is equal only for aggregates with equal partial results on files within
   * both time ranges. It has field ids and types, and the planner has made the session's time zone
   * and {@code now()} literals.
   */
  BlockName createName() {
    return BlockName.of(
        ReusableAggregate.class,
        pipeline.scan().columns(),
        BlockName.of(
            pipeline.conjuncts().stream().filter(conjunct -> !isTimeBound(conjunct)).toArray()),
        BlockName.of(pipeline.outputs().toArray()),
        aggregate.groupColumns(),
        listExactCalls());
  }

  /** Removes the constants that let a kernel return only bounds of a top list's counts and sums. */
  private List<AggregateCall> listExactCalls() {
    return aggregate.calls().stream()
        .map(
            call ->
                Stream.of("count", "sum").anyMatch(call.function()::equals)
                    ? new AggregateCall(
                        call.function(),
                        call.arguments(),
                        List.of(),
                        call.distinct(),
                        call.filterColumn(),
                        call.ordering(),
                        call.type())
                    : call)
        .toList();
  }

  private boolean isTimeBound(Expression conjunct) {
    ScanPredicates predicates = ScanPredicates.extract(schema, pipeline.scan().columns(), conjunct);
    return predicates.residual().isEmpty()
        && !predicates.times().equals(TimeRange.ALL)
        && Expressions.findColumns(conjunct).cardinality() == 1;
  }

  private boolean isKey(int column) {
    return pipeline.isColumn(pipeline.outputs().get(column), schema.bucketFieldId());
  }
}
