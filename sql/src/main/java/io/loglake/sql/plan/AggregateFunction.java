package io.loglake.sql.plan;

import io.loglake.core.type.DataType;
import io.loglake.engine.FunctionCatalog;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A call of an aggregate or window function; an {@link AggregateCall} with expressions in place of
 * column indexes.
 */
public record AggregateFunction(
    String name,
    List<Expression> arguments,
    List<Literal> constants,
    boolean distinct,
    @Nullable Expression filter,
    List<Ordering> ordering,
    DataType type) {
  /** Resolves a call without modifiers or constant arguments. */
  public static AggregateFunction create(String name, Expression... arguments) {
    DataType type =
        FunctionCatalog.resolveAggregate(name, Stream.of(arguments).map(Expression::type).toList())
            .resultType();
    return new AggregateFunction(name, List.of(arguments), List.of(), false, null, List.of(), type);
  }

  public List<Expression> getExpressions() {
    List<Expression> expressions = new ArrayList<>(arguments);
    if (filter != null) {
      expressions.add(filter);
    }
    ordering.forEach(term -> expressions.add(term.expression()));
    return expressions;
  }

  public AggregateFunction transformExpressions(UnaryOperator<Expression> transform) {
    return new AggregateFunction(
        name,
        arguments.stream().map(transform).toList(),
        constants,
        distinct,
        filter == null ? null : transform.apply(filter),
        Ordering.transformAll(ordering, transform),
        type);
  }

  /** Returns whether the result over no rows is 0; otherwise it is NULL. */
  boolean isZeroOnEmptyInput() {
    return name.contains("count") || name.equals(AggregateCall.FUNNEL_FUNCTION);
  }
}
