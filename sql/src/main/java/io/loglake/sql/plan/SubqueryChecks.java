package io.loglake.sql.plan;

import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.sql.plan.Relation.Extend;
import io.loglake.sql.plan.Relation.Sort;
import io.loglake.sql.plan.Relation.Union;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves the row count checks of scalar subqueries above a limit, because PostgreSQL evaluates no
 * subquery for a row past it.
 */
final class SubqueryChecks {
  private SubqueryChecks() {}

  /** Returns the rows of {@code sort}, or null if no check can move above it. */
  static @Nullable Relation postponeChecks(Sort sort) {
    Relation rows =
        sort.limit() <= 0
            ? null
            : limitBelowChecks(sort.input(), sort.ordering(), sort.offset() + sort.limit());
    return rows == null || sort.offset() == 0 ? rows : new Sort(rows, List.of(), sort.offset(), -1);
  }

  /** Returns the first {@code limit} rows, or null unless fewer rows reach a check that way. */
  private static @Nullable Relation limitBelowChecks(
      Relation relation, List<Ordering> ordering, long limit) {
    return switch (relation) {
      case Extend extend ->
          splitDefinitions(extend, ordering, limit) instanceof Relation rows
              ? rows
              : limitInput(extend, extend.definitions(), ordering, limit);
      case Union union when union.inputs().size() == 1 ->
          limitInput(
              union,
              ScalarExpressions.zipColumns(union.outputs(), union.projections().getFirst()),
              ordering,
              limit);
      case Sort inner
          when inner.ordering().stream().limit(ordering.size()).toList().equals(ordering) ->
          postponeChecks(
              new Sort(
                  inner.input(),
                  inner.ordering(),
                  inner.offset(),
                  // The bound keeps offset + limit within a long.
                  Math.min(limit, inner.limit() < 0 ? Long.MAX_VALUE / 2 : inner.limit())));
      default -> null;
    };
  }

  /** Puts the limit between the definitions that have checks and the others, such as sort keys. */
  private static @Nullable Relation splitDefinitions(
      Extend extend, List<Ordering> ordering, long limit) {
    BitSet keyIds =
        ScalarExpressions.findColumns(ordering.stream().map(Ordering::expression).toList());
    Map<ColumnReference, Expression> retained = new LinkedHashMap<>();
    Map<ColumnReference, Expression> postponed = new LinkedHashMap<>();
    extend
        .definitions()
        .forEach(
            (column, definition) ->
                (!keyIds.get(column.index()) && EvaluationErrors.checksRowCount(definition)
                        ? postponed
                        : retained)
                    .put(column, definition));
    return postponed.isEmpty()
        ? null
        : new Sort(extend.input().applyDefinitions(retained), ordering, 0, limit)
            .applyDefinitions(postponed);
  }

  /**
   * Applies the limit below {@code operator}, which keeps the rows of its input and their order.
   */
  private static @Nullable Relation limitInput(
      Relation operator,
      Map<ColumnReference, Expression> definitions,
      List<Ordering> ordering,
      long limit) {
    List<Ordering> inputOrdering = new ArrayList<>();
    for (Ordering term : ordering) {
      Expression key = PredicatePushdown.inlineDefinitions(term.expression(), definitions);
      if (key == null) {
        return null;
      }
      inputOrdering.add(new Ordering(key, term.descending(), term.nullsFirst()));
    }
    Relation input = limitBelowChecks(operator.getInputs().getFirst(), inputOrdering, limit);
    return input == null ? null : operator.transformInputs(_ -> input);
  }
}
