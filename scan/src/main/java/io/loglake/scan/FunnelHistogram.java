package io.loglake.scan;

import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate that only counts the rows of a per-key funnel. It can run over one row per distinct
 * (group, level), weighted by its number of keys, instead of one row per key.
 *
 * @param conjuncts the filter between the two aggregates, over the funnel's output
 * @param outputs the input of {@code outer}, over the funnel's output
 */
record FunnelHistogram(
    PlanNode.Aggregate outer,
    List<Expression> conjuncts,
    List<Expression> outputs,
    PlanNode.Aggregate funnel) {
  static @Nullable FunnelHistogram tryMatch(PlanNode.Aggregate outer) {
    List<Expression> conjuncts = new ArrayList<>();
    List<Expression> outputs =
        new ArrayList<>(Expressions.createReferences(outer.input().getOutputTypes()));
    PlanNode node = outer.input();
    for (; !(node instanceof PlanNode.Aggregate); node = node.getChildren().getFirst()) {
      if (node instanceof PlanNode.Filter filter
          && Expressions.isDeterministic(filter.predicate())) {
        conjuncts.addFirst(filter.predicate());
      } else if (node instanceof PlanNode.Project project
          && project.expressions().stream().allMatch(Expressions::isDeterministic)) {
        List<Expression> inlinedConjuncts =
            Expressions.tryInlineColumns(conjuncts, project.expressions());
        List<Expression> inlinedOutputs =
            Expressions.tryInlineColumns(outputs, project.expressions());
        if (inlinedConjuncts == null || inlinedOutputs == null) {
          return null;
        }
        Collections.copy(conjuncts, inlinedConjuncts);
        Collections.copy(outputs, inlinedOutputs);
      } else {
        return null;
      }
    }
    PlanNode.Aggregate funnel = (PlanNode.Aggregate) node;
    boolean onlyCounts =
        outer.calls().stream()
            .allMatch(
                call ->
                    !call.distinct()
                        && (call.function().equals("count")
                            || (call.function().equals("sum")
                                && outputs
                                    .get(call.arguments().getFirst())
                                    .type()
                                    .equals(DataType.INTEGER))));
    return onlyCounts && FunnelKernel.isFunnel(funnel) && funnel.calls().size() == 1
        ? new FunnelHistogram(outer, conjuncts, outputs, funnel)
        : null;
  }

  /** Returns whether nothing above the funnel reads its bucket key. */
  boolean ignoresKey(ScanPipeline pipeline, TableSchema schema) {
    BitSet used = new BitSet();
    Stream<Integer> callColumns =
        outer.calls().stream()
            .flatMap(
                call -> Stream.concat(call.arguments().stream(), Stream.of(call.filterColumn())));
    Stream.concat(
            conjuncts.stream(),
            Stream.concat(outer.groupColumns().stream(), callColumns)
                .filter(index -> index >= 0)
                .map(outputs::get))
        .forEach(expression -> used.or(Expressions.findColumns(expression)));
    return used.stream()
        .noneMatch(
            index ->
                index < funnel.groupColumns().size()
                    && pipeline.isColumn(
                        pipeline.outputs().get(funnel.groupColumns().get(index)),
                        schema.bucketFieldId()));
  }

  /** Returns {@code outer} over an input of the funnel's columns followed by a weight. */
  PlanNode createWeightedPlan() {
    List<DataType> types = new ArrayList<>(funnel.getOutputTypes());
    Expression weight = new ColumnReference(types.size(), DataType.BIGINT);
    types.add(DataType.BIGINT);
    PlanNode input = new PlanNode.Input(0, types);
    for (Expression conjunct : conjuncts) {
      input = new PlanNode.Filter(input, conjunct);
    }
    List<Expression> columns =
        new ArrayList<>(outer.groupColumns().stream().map(outputs::get).toList());
    List<Integer> groupColumns = IntStream.range(0, columns.size()).boxed().toList();
    List<Expression> results =
        new ArrayList<>(Expressions.createReferences(outer.getOutputTypes()));
    List<AggregateCall> calls = new ArrayList<>();
    Expression zero = new Literal(0L, DataType.BIGINT);
    for (AggregateCall call : outer.calls()) {
      Expression argument =
          call.arguments().isEmpty() ? null : outputs.get(call.arguments().getFirst());
      boolean isCount = call.function().equals("count");
      columns.add(
          argument == null
              ? weight
              : isCount
                  ? new Call(
                      "case",
                      List.of(
                          new Call("is_null", List.of(argument), DataType.BOOLEAN), zero, weight),
                      DataType.BIGINT)
                  : new Call(
                      "*",
                      List.of(new Call("cast", List.of(argument), DataType.BIGINT), weight),
                      DataType.BIGINT));
      int argumentColumn = columns.size() - 1;
      if (call.filterColumn() >= 0) {
        columns.add(outputs.get(call.filterColumn()));
      }
      int resultColumn = groupColumns.size() + calls.size();
      if (isCount) {
        results.set(
            resultColumn,
            new Call("coalesce", List.of(results.get(resultColumn), zero), DataType.BIGINT));
      }
      calls.add(
          new AggregateCall(
              "sum",
              List.of(argumentColumn),
              List.of(),
              false,
              call.filterColumn() >= 0 ? argumentColumn + 1 : -1,
              List.of(),
              call.type()));
    }
    return new PlanNode.Project(
        new PlanNode.Aggregate(new PlanNode.Project(input, columns), groupColumns, calls), results);
  }
}
