package io.loglake.sql.binder;

import io.loglake.engine.plan.Expression;

/**
 * How a statement computes a NUMERIC value, which the plan does not show once it is a constant.
 *
 * @param value a bound expression, or the result of an evaluated subquery
 * @param query has that expression, or that of the subquery, as its only column
 */
public record NumericSource(Expression value, BoundQuery query) {
  /** Returns {@code value} as it appears in a plan. */
  public Expression simplifyValue() {
    return ExpressionSimplifier.simplifyExpression(value);
  }
}
