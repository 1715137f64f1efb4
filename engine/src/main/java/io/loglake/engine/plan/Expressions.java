package io.loglake.engine.plan;

import static io.loglake.core.ShortLists.allMatch;
import static io.loglake.core.ShortLists.concatLists;
import static io.loglake.core.ShortLists.mapList;
import static io.loglake.core.ShortLists.sumLongs;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Structural operations on expressions. */
public final class Expressions {
  /**
   * An internal function. Its arguments are n keys, then n literal arrays with the distinct,
   * non-NULL keys of some rows, then a literal array with a value for each row. It returns the
   * value of the matching row, or NULL.
   */
  public static final String LOOKUP_FUNCTION = "lookup";

  private static final int MAX_ADDED_NODE_COUNT = 1000;
  private static final int MIN_NODE_LIMIT = 20_000;
  private static final Set<String> VOLATILE_FUNCTIONS =
      Set.of(
          "random", "gen_random_uuid", "set_config", "pg_cancel_backend", "pg_terminate_backend");

  private Expressions() {}

  /** Returns whether two calls of {@code function} with equal arguments may differ. */
  public static boolean isVolatileFunction(String function) {
    return VOLATILE_FUNCTIONS.contains(function);
  }

  /** Returns a call of {@link #LOOKUP_FUNCTION} with one key. */
  public static Expression createLookup(
      Expression key, List<?> keys, List<? extends @Nullable Object> values, DataType valueType) {
    return createLookup(List.of(key), List.of(keys), values, valueType);
  }

  /**
   * Returns a call of {@link #LOOKUP_FUNCTION}; {@code keyColumns} has a list for each of {@code
   * keys}.
   */
  static Expression createLookup(
      List<Expression> keys,
      List<? extends List<?>> keyColumns,
      List<? extends @Nullable Object> values,
      DataType valueType) {
    List<Expression> arguments = new ArrayList<>(keys);
    for (int index = 0; index < keys.size(); index++) {
      arguments.add(
          new Literal(keyColumns.get(index), DataType.createArray(keys.get(index).type())));
    }
    arguments.add(new Literal(values, DataType.createArray(valueType)));
    return new Call(LOOKUP_FUNCTION, arguments, valueType);
  }

  /** Returns the indexes of the input columns that {@code expression} reads. */
  public static BitSet findColumns(Expression expression) {
    BitSet columns = new BitSet();
    addColumns(expression, columns);
    return columns;
  }

  private static void addColumns(Expression expression, BitSet columns) {
    if (expression instanceof ColumnReference reference) {
      columns.set(reference.index());
    } else if (expression instanceof Call call) {
      for (Expression argument : call.arguments()) {
        addColumns(argument, columns);
      }
    }
  }

  /** Substitutes an expression for each column reference. */
  public static Expression replaceColumns(
      Expression expression, Function<ColumnReference, Expression> replacement) {
    return switch (expression) {
      case ColumnReference reference -> replacement.apply(reference);
      case Call call ->
          new Call(
              call.function(),
              mapList(call.arguments(), argument -> replaceColumns(argument, replacement)),
              call.type());
      case Literal _ -> expression;
    };
  }

  /**
   * Replaces the columns of {@code expressions} by their {@code definitions}. Returns null if the
   * repeated definitions add over {@link #MAX_ADDED_NODE_COUNT} nodes and the results have over
   * {@link #MIN_NODE_LIMIT}, because a chain of such replacements grows exponentially.
   */
  public static @Nullable List<Expression> tryInlineColumns(
      List<Expression> expressions, List<Expression> definitions) {
    int sourceNodeCount =
        (int)
            sumLongs(
                concatLists(expressions, definitions),
                expression -> countNodes(expression, Integer.MAX_VALUE - 1));
    int remainingNodeCount = Math.max(MIN_NODE_LIMIT, sourceNodeCount + MAX_ADDED_NODE_COUNT);
    List<Expression> results =
        mapList(
            expressions,
            expression -> replaceColumns(expression, column -> definitions.get(column.index())));
    for (Expression result : results) {
      remainingNodeCount -= countNodes(result, remainingNodeCount);
      if (remainingNodeCount < 0) {
        return null;
      }
    }
    return results;
  }

  /**
   * Returns the node count of {@code expression}, or a number over {@code limit} as soon as it has
   * more nodes.
   */
  public static int countNodes(Expression expression, int limit) {
    int count = 1;
    if (expression instanceof Call call) {
      for (int index = 0; index < call.arguments().size() && count <= limit; index++) {
        count += countNodes(call.arguments().get(index), limit - count);
      }
    }
    return count;
  }

  /** Returns whether {@code expression} has the same value whenever its columns have. */
  public static boolean isDeterministic(Expression expression) {
    return !(expression instanceof Call call)
        || (!isVolatileFunction(call.function())
            && allMatch(call.arguments(), Expressions::isDeterministic));
  }

  /** Returns {@code CASE WHEN condition THEN value END}. */
  public static Expression createGuardedValue(Expression condition, Expression value) {
    return new Call(
        "case", List.of(condition, value, new Literal(null, value.type())), value.type());
  }

  /** Returns the operands of a top-level AND, or the predicate itself. */
  public static List<Expression> splitConjuncts(Expression predicate) {
    if (!(predicate instanceof Call call && call.function().equals("and"))) {
      return List.of(predicate);
    }
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      conjuncts.addAll(splitConjuncts(argument));
    }
    return List.copyOf(conjuncts);
  }

  /** Returns one reference per column of {@code types}. */
  public static List<Expression> createReferences(List<DataType> types) {
    Expression[] references = new Expression[types.size()];
    Arrays.setAll(references, index -> new ColumnReference(index, types.get(index)));
    return List.of(references);
  }
}
