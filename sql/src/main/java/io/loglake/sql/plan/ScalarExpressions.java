package io.loglake.sql.plan;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Construction and analysis of scalar expressions. */
public final class ScalarExpressions {
  public static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");

  private static final int MAX_NODE_COUNT = 300_000;

  private ScalarExpressions() {}

  public static Expression createCall(String function, Expression... arguments) {
    return FunctionCatalog.createCall(function, List.of(arguments));
  }

  public static boolean isCall(Expression expression, String function) {
    return expression instanceof Call call && call.function().equals(function);
  }

  public static BitSet findColumns(Collection<? extends Expression> expressions) {
    BitSet ids = new BitSet();
    expressions.forEach(expression -> collectColumns(expression, ids));
    return ids;
  }

  private static void collectColumns(Expression expression, BitSet ids) {
    if (expression instanceof ColumnReference column) {
      ids.set(column.index());
    } else if (expression instanceof Call call) {
      for (Expression argument : call.arguments()) {
        collectColumns(argument, ids);
      }
    }
  }

  public static boolean readsAny(Expression expression, BitSet ids) {
    return findColumns(List.of(expression)).intersects(ids);
  }

  public static boolean readsOnly(Expression expression, BitSet ids) {
    BitSet columns = findColumns(List.of(expression));
    columns.andNot(ids);
    return columns.isEmpty();
  }

  public static boolean isVolatile(Expression expression) {
    return expression instanceof Call call
        && (Expressions.isVolatileFunction(call.function())
            || call.arguments().stream().anyMatch(ScalarExpressions::isVolatile));
  }

  /** Refuses an expression that rewrites, which repeat operands, have grown past the limit. */
  public static Expression checkSize(Expression expression) {
    if (Expressions.countNodes(expression, MAX_NODE_COUNT) > MAX_NODE_COUNT) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "expression has more than " + MAX_NODE_COUNT + " nodes after expansion");
    }
    return expression;
  }

  /** Replaces the columns that are keys of {@code replacements}. */
  public static Expression replaceColumns(
      Expression expression, Map<ColumnReference, ? extends Expression> replacements) {
    return replaceSubexpressions(
        expression,
        node -> node instanceof ColumnReference column ? replacements.get(column) : null);
  }

  /**
   * Replaces the outermost subexpressions for which {@code replacement} is not null, and keeps the
   * result canonical.
   */
  public static Expression replaceSubexpressions(
      Expression expression, Function<Expression, @Nullable Expression> replacement) {
    Expression replaced = replacement.apply(expression);
    if (replaced != null || !(expression instanceof Call call)) {
      return replaced == null ? expression : replaced;
    }
    List<Expression> arguments = new ArrayList<>(call.arguments().size());
    boolean hasNewLiteral = false;
    for (Expression argument : call.arguments()) {
      arguments.add(replaceSubexpressions(argument, replacement));
      hasNewLiteral |= arguments.getLast() instanceof Literal && !(argument instanceof Literal);
    }
    Call result = new Call(call.function(), arguments, call.type());
    if (!hasNewLiteral) {
      return result;
    }
    return COMPARISONS.contains(call.function()) || call.function().equals("is_distinct_from")
        ? FunctionCatalog.createCall(call.function(), arguments)
        : ExpressionCompiler.foldConstants(result);
  }

  /** Pairs each column with the expression at the same index. */
  public static Map<ColumnReference, Expression> zipColumns(
      List<ColumnReference> columns, List<? extends Expression> expressions) {
    Map<ColumnReference, Expression> pairs = new LinkedHashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      pairs.put(columns.get(index), expressions.get(index));
    }
    return pairs;
  }
}
