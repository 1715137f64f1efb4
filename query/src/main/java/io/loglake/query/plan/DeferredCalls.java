package io.loglake.query.plan;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.engine.AggregateSplitter;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.SortKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a top-N of groups into two scans. The first finds the winning groups. The second computes,
 * for those alone, the calls that do not decide the order and have large partial results, such as
 * distinct counts and percentiles.
 */
final class DeferredCalls {
  private final PlanNode.Sort sort;
  private final PlanNode.Aggregate aggregate;
  private final List<AggregateCall> deferredCalls;
  private final List<AggregateCall> otherCalls;
  private final int groupColumnCount;

  /**
   * The sort keys and the filters between the aggregate and the sort, over the output of the
   * aggregate.
   */
  private final List<Expression> sortKeys;

  private final List<Expression> filters = new ArrayList<>();

  private DeferredCalls(
      PlanNode.Sort sort, PlanNode.Aggregate aggregate, Set<Integer> disjointColumns) {
    this.sort = sort;
    this.aggregate = aggregate;
    groupColumnCount = aggregate.groupColumns().size();
    List<Expression> outputs = inlineOutputs(sort.input());
    sortKeys = sort.keys().stream().map(key -> outputs.get(key.column())).toList();
    BitSet usedColumns = new BitSet();
    Stream.concat(sortKeys.stream(), filters.stream())
        .map(Expressions::findColumns)
        .forEach(usedColumns::or);
    List<AggregateCall> usedCalls =
        usedColumns.stream()
            .filter(column -> column >= groupColumnCount)
            .mapToObj(column -> aggregate.calls().get(column - groupColumnCount))
            .toList();
    deferredCalls =
        aggregate.calls().stream()
            .filter(
                call ->
                    !usedCalls.contains(call)
                        && AggregateSplitter.split(selectCalls(List.of(call)), disjointColumns)
                            .filter(TopGroupsMatcher::hasSmallPartialRows)
                            .isEmpty())
            .toList();
    otherCalls = aggregate.calls().stream().filter(call -> !deferredCalls.contains(call)).toList();
  }

  /**
   * Returns null unless {@code sort} is such a top-N with a call to defer.
   *
   * @param distributor gives the builder of the aggregate's input
   */
  static @Nullable DeferredCalls tryMatch(
      PlanNode.Sort sort, Function<PlanNode, StageBuilder> distributor) {
    PlanNode node = sort.input();
    while (node instanceof PlanNode.Filter || node instanceof PlanNode.Project) {
      node = node.getChildren().getFirst();
    }
    if (!TopGroupsMatcher.keepsFewRows(sort)
        || !(node instanceof PlanNode.Aggregate aggregate)
        || !readsTableRows(aggregate.input())) {
      return null;
    }
    StageBuilder input = distributor.apply(aggregate.input());
    if (input.isPartitionedBy(aggregate.groupColumns())
        || !GroupRestriction.canRestrict(
            (PlanNode.Aggregate) aggregate.withChildren(List.of(input.plan())))) {
      return null;
    }
    DeferredCalls calls = new DeferredCalls(sort, aggregate, input.getDisjointColumns());
    return !calls.deferredCalls.isEmpty()
            && Stream.concat(calls.sortKeys.stream(), calls.filters.stream())
                .allMatch(Expressions::isDeterministic)
        ? calls
        : null;
  }

  /**
   * Returns the outputs of {@code node} over those of the aggregate, and collects the {@link
   * #filters}.
   */
  private List<Expression> inlineOutputs(PlanNode node) {
    if (node instanceof PlanNode.Aggregate) {
      return Expressions.createReferences(node.getOutputTypes());
    }
    List<Expression> inputs = inlineOutputs(node.getChildren().getFirst());
    if (node instanceof PlanNode.Filter filter) {
      filters.add(substituteColumns(filter.predicate(), inputs));
      return inputs;
    }
    return ((PlanNode.Project) node)
        .expressions().stream().map(output -> substituteColumns(output, inputs)).toList();
  }

  private static boolean readsTableRows(PlanNode node) {
    return node instanceof PlanNode.Filter
            || node instanceof PlanNode.Project
            || node instanceof PlanNode.Join
        ? readsTableRows(node.getChildren().getFirst())
        : node instanceof PlanNode.TableScan;
  }

  private static Expression substituteColumns(Expression expression, List<Expression> columns) {
    return Expressions.replaceColumns(expression, reference -> columns.get(reference.index()));
  }

  /**
   * Returns the first scan: the aggregate's rows that the sort keeps or skips, with NULL for the
   * deferred calls, and then the sort keys.
   */
  PlanNode createWinnerPlan() {
    PlanNode rows = restoreColumns(selectCalls(otherCalls), otherCalls);
    List<Expression> columns =
        new ArrayList<>(Expressions.createReferences(aggregate.getOutputTypes()));
    for (Expression filter : filters) {
      rows = new PlanNode.Filter(rows, filter);
    }
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : sort.keys()) {
      columns.add(sortKeys.get(keys.size()));
      keys.add(new SortKey(columns.size() - 1, key.descending(), key.nullsFirst()));
    }
    return new PlanNode.Sort(
        new PlanNode.Project(rows, columns), keys, 0, sort.offset() + sort.limit());
  }

  /**
   * Returns the replacement of the sort. {@code winners} reads {@code winnerRows}, the result of
   * {@link #createWinnerPlan}.
   */
  PlanNode createResultPlan(PlanNode winners, List<Batch> winnerRows) {
    PlanNode.Aggregate deferred = createDeferredAggregate();
    boolean hasAllGroups =
        filters.isEmpty()
            && winnerRows.stream().mapToLong(Batch::rowCount).sum() < sort.offset() + sort.limit();
    PlanNode deferredRows =
        hasAllGroups
            ? deferred
            : GroupRestriction.restrictOutput(
                GroupRestriction.restrictInput(deferred, groupColumnCount, winnerRows),
                groupColumnCount,
                winnerRows);
    // Unlike a join, this matches NULL groups. Each call is NULL in one of a group's two rows.
    PlanNode union =
        new PlanNode.UnionAll(
            List.of(
                appendFlag(winners, 1L),
                appendFlag(restoreColumns(deferredRows, deferredCalls), null)));
    List<DataType> types = union.getOutputTypes();
    PlanNode merged =
        new PlanNode.Aggregate(
            union,
            IntStream.range(0, groupColumnCount).boxed().toList(),
            IntStream.range(groupColumnCount, types.size())
                .mapToObj(
                    column ->
                        new AggregateCall(
                            "any_value",
                            List.of(column),
                            List.of(),
                            false,
                            -1,
                            List.of(),
                            types.get(column)))
                .toList());
    return replaceAggregate(
        sort,
        new PlanNode.Project(
            new PlanNode.Filter(merged, new ColumnReference(types.size() - 1, DataType.BOOLEAN)),
            listResults()));
  }

  /**
   * A FILTER clause that all calls share filters the scan, if they are counts, whose result without
   * rows is known.
   */
  private PlanNode.Aggregate createDeferredAggregate() {
    int filterColumn = deferredCalls.getFirst().filterColumn();
    if (filterColumn < 0
        || !deferredCalls.stream()
            .allMatch(
                call -> call.filterColumn() == filterColumn && call.function().equals("count"))) {
      return selectCalls(deferredCalls);
    }
    return new PlanNode.Aggregate(
        new PlanNode.Filter(aggregate.input(), new ColumnReference(filterColumn, DataType.BOOLEAN)),
        aggregate.groupColumns(),
        deferredCalls.stream()
            .map(
                call ->
                    new AggregateCall(
                        call.function(),
                        call.arguments(),
                        call.constants(),
                        call.distinct(),
                        -1,
                        call.ordering(),
                        call.type()))
            .toList());
  }

  /**
   * Returns the columns of the aggregate, with 0 for a count that the second scan had no row for.
   */
  private List<Expression> listResults() {
    List<Expression> columns =
        new ArrayList<>(Expressions.createReferences(aggregate.getOutputTypes()));
    for (int column = groupColumnCount; column < columns.size(); column++) {
      if (aggregate.calls().get(column - groupColumnCount).function().equals("count")) {
        columns.set(
            column,
            new Expression.Call(
                "coalesce",
                List.of(columns.get(column), new Literal(0L, DataType.BIGINT)),
                DataType.BIGINT));
      }
    }
    return columns;
  }

  private PlanNode.Aggregate selectCalls(List<AggregateCall> calls) {
    return new PlanNode.Aggregate(aggregate.input(), aggregate.groupColumns(), calls);
  }

  /**
   * Gives {@code rows}, which have the results of {@code calls}, the columns of the whole
   * aggregate.
   */
  private PlanNode restoreColumns(PlanNode rows, List<AggregateCall> calls) {
    List<Expression> inputs = Expressions.createReferences(rows.getOutputTypes());
    List<Expression> columns = new ArrayList<>(inputs.subList(0, groupColumnCount));
    for (AggregateCall call : aggregate.calls()) {
      columns.add(
          calls.contains(call)
              ? inputs.get(groupColumnCount + calls.indexOf(call))
              : new Literal(null, call.type()));
    }
    return new PlanNode.Project(rows, columns);
  }

  private PlanNode appendFlag(PlanNode rows, @Nullable Long isWinner) {
    List<Expression> columns =
        new ArrayList<>(Expressions.createReferences(aggregate.getOutputTypes()));
    columns.add(new Literal(isWinner, DataType.BOOLEAN));
    return new PlanNode.Project(rows, columns);
  }

  private static PlanNode replaceAggregate(PlanNode node, PlanNode replacement) {
    return node instanceof PlanNode.Aggregate
        ? replacement
        : node.withChildren(List.of(replaceAggregate(node.getChildren().getFirst(), replacement)));
  }
}
