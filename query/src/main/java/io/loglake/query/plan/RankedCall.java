package io.loglake.query.plan;

import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.engine.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/**
 * The output {@code column} of an aggregate that equals a sort key wherever it is not NULL. See
 * {@link Ranking} for the other components.
 */
record RankedCall(int column, boolean isNullGreatest, @Nullable Integer filteredCountColumn) {
  /**
   * Matches a column, {@code coalesce(column, 0)}, and what the planner makes of {@code sum(CASE
   * ... ELSE 0 END)}.
   */
  static @Nullable RankedCall tryMatch(
      Expression key, boolean nullsFirst, PlanNode.Aggregate aggregate) {
    if (key instanceof ColumnReference column) {
      return findCall(key, aggregate) instanceof AggregateCall call
          ? new RankedCall(column.index(), nullsFirst && call.function().equals("sum"), null)
          : null;
    }
    // Every group has more than 0 rows.
    if (isZero(findRowCountLimit(key, aggregate))) {
      return tryMatch(((Call) key).arguments().get(1), nullsFirst, aggregate);
    }
    if (!(key instanceof Call coalesce
        && coalesce.function().equals("coalesce")
        && coalesce.arguments().size() == 2
        && coalesce.arguments().getFirst() instanceof ColumnReference column
        && findCall(column, aggregate) instanceof AggregateCall sum)) {
      return null;
    }
    Expression fallback = coalesce.arguments().getLast();
    if (isZero(fallback)) {
      return new RankedCall(column.index(), false, null);
    }
    return findRowCountLimit(fallback, aggregate) instanceof ColumnReference count
            && countsRows(count, sum.filterColumn(), aggregate)
            && isZero(((Call) fallback).arguments().get(1))
        ? new RankedCall(column.index(), nullsFirst, count.index())
        : null;
  }

  /**
   * Returns x of {@code CASE WHEN count(*) > x THEN y END}, or null for any other {@code
   * expression}.
   */
  private static @Nullable Expression findRowCountLimit(
      Expression expression, PlanNode.Aggregate aggregate) {
    return expression instanceof Call guard
            && guard.arguments().size() == 3
            && guard.arguments().getFirst() instanceof Call test
            && test.function().equals(">")
            && guard.equals(Expressions.createGuardedValue(test, guard.arguments().get(1)))
            && countsRows(test.arguments().getFirst(), -1, aggregate)
        ? test.arguments().getLast()
        : null;
  }

  private static boolean countsRows(
      Expression expression, int filterColumn, PlanNode.Aggregate aggregate) {
    return findCall(expression, aggregate) instanceof AggregateCall call
        && call.function().equals("count")
        && call.arguments().isEmpty()
        && call.filterColumn() == filterColumn;
  }

  private static @Nullable AggregateCall findCall(
      Expression expression, PlanNode.Aggregate aggregate) {
    int groupColumnCount = aggregate.groupColumns().size();
    return expression instanceof ColumnReference column && column.index() >= groupColumnCount
        ? aggregate.calls().get(column.index() - groupColumnCount)
        : null;
  }

  private static boolean isZero(@Nullable Expression expression) {
    return expression instanceof Literal(Number number, _) && number.doubleValue() == 0;
  }
}
