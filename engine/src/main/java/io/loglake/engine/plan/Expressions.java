package io.loglake.engine.plan;

import io.loglake.core.type.DataType;
import io.loglake.engine.function.ScalarRegistry;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Structural operations on expressions. */
public final class Expressions {
  private Expressions() {}

  /** Returns the indexes of the input columns that {@code expression} reads. */
  public static BitSet findColumns(Expression expression) {
    BitSet columns = new BitSet();
    switch (expression) {
      case ColumnReference reference -> columns.set(reference.index());
      case Call call -> call.arguments().forEach(argument -> columns.or(findColumns(argument)));
      case Literal _ -> {}
    }
    return columns;
  }

  /** Substitutes an expression for each column reference. */
  public static Expression replaceColumns(
      Expression expression, Function<ColumnReference, Expression> replacement) {
    return switch (expression) {
      case ColumnReference reference -> replacement.apply(reference);
      case Call call ->
          new Call(
              call.function(),
              call.arguments().stream()
                  .map(argument -> replaceColumns(argument, replacement))
                  .toList(),
              call.type());
      case Literal _ -> expression;
    };
  }

  /** Returns whether {@code expression} has the same value whenever its columns have. */
  public static boolean isDeterministic(Expression expression) {
    return !(expression instanceof Call call)
        || (!ScalarRegistry.isVolatile(call.function())
            && call.arguments().stream().allMatch(Expressions::isDeterministic));
  }

  /** Returns {@code CASE WHEN condition THEN value END}. */
  public static Expression createGuardedValue(Expression condition, Expression value) {
    return new Call(
        "case", List.of(condition, value, new Literal(null, value.type())), value.type());
  }

  /** Returns the operands of a top-level AND, or the predicate itself. */
  public static List<Expression> splitConjuncts(Expression predicate) {
    return predicate instanceof Call call && call.function().equals("and")
        ? call.arguments().stream().flatMap(argument -> splitConjuncts(argument).stream()).toList()
        : List.of(predicate);
  }

  /** Returns one reference per column of {@code types}. */
  public static List<Expression> createReferences(List<DataType> types) {
    return IntStream.range(0, types.size())
        .<Expression>mapToObj(index -> new ColumnReference(index, types.get(index)))
        .toList();
  }
}
