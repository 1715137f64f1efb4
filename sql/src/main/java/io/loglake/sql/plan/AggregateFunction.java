package io.loglake.sql.plan;

import com.google.common.collect.Maps;
import io.loglake.core.type.DataType;
import io.loglake.engine.AggregateCatalog;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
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
        AggregateCatalog.resolveAggregate(name, Stream.of(arguments).map(Expression::type).toList())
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

  /**
   * Returns whether the result is known to be the same for every order of the rows. Floating-point
   * sums round by order, and sketches compact by order.
   */
  boolean ignoresRowOrder() {
    return switch (name) {
      case "sum", "avg" -> !type.equals(DataType.DOUBLE);
      case "string_agg", "array_agg" ->
          ordering.stream().map(Ordering::expression).toList().containsAll(arguments);
      default -> AggregateRegistry.ignoresRowOrder(name);
    };
  }

  /**
   * Moves volatile operands to {@code definitions}, so that each has one value per row, for all
   * grouping sets. An ORDER BY term shares the value of an equal argument.
   */
  public AggregateFunction defineVolatileOperands(
      ColumnAllocator allocator, Map<ColumnReference, Expression> definitions) {
    Map<Expression, Expression> columns =
        ordering.isEmpty() ? Maps.newIdentityHashMap() : new HashMap<>();
    return guardOperands(ScalarExpressions::isVolatile)
        .transformExpressions(
            operand ->
                ScalarExpressions.isVolatile(operand)
                    ? columns.computeIfAbsent(
                        operand, _ -> allocator.defineColumn(definitions, operand, operand.type()))
                    : operand);
  }

  public boolean isVolatile() {
    return getExpressions().stream().anyMatch(ScalarExpressions::isVolatile);
  }

  /** Evaluates the operands that satisfy {@code canFail} only for the rows that FILTER accepts. */
  AggregateFunction guardOperands(Predicate<Expression> canFail) {
    Expression condition = filter;
    if (condition == null || ScalarExpressions.isVolatile(condition)) {
      return this;
    }
    UnaryOperator<Expression> guard =
        operand ->
            canFail.test(operand) ? Expressions.createGuardedValue(condition, operand) : operand;
    return new AggregateFunction(
        name,
        arguments.stream().map(guard).toList(),
        constants,
        distinct,
        condition,
        Ordering.transformAll(ordering, guard),
        type);
  }

  /** Returns whether the result over no rows is 0; otherwise it is NULL. */
  boolean isZeroOnEmptyInput() {
    return name.contains("count") || name.equals(AggregateCall.FUNNEL_FUNCTION);
  }
}
