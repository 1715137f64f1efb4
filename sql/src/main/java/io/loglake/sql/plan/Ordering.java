package io.loglake.sql.plan;

import io.loglake.engine.plan.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

/** One term of ORDER BY. */
public record Ordering(Expression expression, boolean descending, boolean nullsFirst) {
  public static List<Ordering> transformAll(
      List<Ordering> terms, UnaryOperator<Expression> transform) {
    return terms.stream()
        .map(
            term ->
                new Ordering(transform.apply(term.expression), term.descending, term.nullsFirst))
        .toList();
  }
}
