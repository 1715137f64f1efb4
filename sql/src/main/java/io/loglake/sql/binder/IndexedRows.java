package io.loglake.sql.binder;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.binder.DeferredColumns.SetFunction;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.Relation;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code unnest} or {@code generate_subscripts}, which are a function of their number.
 *
 * @param array the argument of {@code unnest}, or null for the numbers themselves
 */
record IndexedRows(TypeCoercion coercion, Expression count, @Nullable Expression array) {
  /** Returns null for another function. {@code arguments} are valid for {@code name}. */
  static @Nullable IndexedRows describeCall(
      TypeCoercion coercion, String name, List<Expression> arguments) {
    return switch (name) {
      case "unnest" ->
          new IndexedRows(
              coercion, coercion.createCall("cardinality", arguments), arguments.getFirst());
      case "generate_subscripts" ->
          new IndexedRows(coercion, coercion.createCall("array_length", arguments), null);
      default -> null;
    };
  }

  /** Repeats each row of {@code input} for the longest result, and pads the others with NULL. */
  static Relation zipFunctions(
      ColumnAllocator allocator, Relation input, Map<ColumnReference, SetFunction> functions) {
    ColumnReference number = allocator.createColumn(DataType.BIGINT);
    Map<ColumnReference, Expression> arguments = new LinkedHashMap<>();
    Map<ColumnReference, Expression> values = new LinkedHashMap<>();
    List<Expression> counts = new ArrayList<>();
    functions.forEach(
        (column, function) -> {
          IndexedRows rows = Objects.requireNonNull(function.indexedRows());
          arguments.putAll(
              function
                  .rows()
                  .transformArguments(ExpressionSimplifier::simplifyExpression)
                  .arguments());
          counts.add(rows.coercion.castExpression(rows.count, DataType.BIGINT));
          values.put(column, ExpressionSimplifier.simplifyExpression(rows.selectValue(number)));
        });
    Expression maxCount =
        ExpressionSimplifier.simplifyExpression(
            ScalarExpressions.createCall("greatest", counts.toArray(Expression[]::new)));
    return new Relation.Replicate(input.applyDefinitions(arguments), maxCount, number)
        .applyDefinitions(values);
  }

  private Expression selectValue(Expression number) {
    Expression index = coercion.castExpression(number, DataType.INTEGER);
    return array != null
        ? coercion.createCall("element_at", array, index)
        : new Expression.Call(
            "case",
            List.of(
                coercion.createCall("<=", index, count),
                index,
                new Literal(null, DataType.INTEGER)),
            DataType.INTEGER);
  }
}
