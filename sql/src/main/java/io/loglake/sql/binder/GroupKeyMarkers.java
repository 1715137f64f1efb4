package io.loglake.sql.binder;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;

/**
 * Keeps a group key recognizable inside a larger expression. Binding normalizes {@code NOT (y > 0)}
 * to {@code y <= 0} and removes casts from comparisons, so each key is wrapped in a COALESCE of one
 * argument until the whole expression is bound.
 */
final class GroupKeyMarkers {
  private static final String MARKER = "coalesce";
  private static final Set<SqlKind> KEY_LISTS =
      Set.of(
          SqlKind.GROUPING_SETS,
          SqlKind.GROUP_BY_DISTINCT,
          SqlKind.ROLLUP,
          SqlKind.CUBE,
          SqlKind.ROW);

  private final Set<Expression> keys = new HashSet<>();
  private final Map<SqlNode, Map<List<?>, Expression>> subqueries = new LinkedHashMap<>();
  private final Map<Expression, List<Object>> syntaxByCondition = new HashMap<>();
  private boolean hasRewrittenCondition;
  private boolean isBindingKey;

  /** Adds the computed keys among the GROUP BY {@code elements}. */
  void addKeys(List<SqlNode> elements, List<SqlNode> selectItems, ExpressionBinder expressions) {
    for (SqlNode element : elements) {
      if (element.isA(KEY_LISTS)) {
        addKeys(((SqlCall) element).getOperandList(), selectItems, expressions);
      } else if (resolveOutputReference(element, selectItems, expressions.scope())
          instanceof SqlCall key) {
        Expression bound = bindKey(key, expressions);
        keys.add(bound);
        recordSyntax(key, bound);
      }
    }
  }

  private Expression bindKey(SqlCall key, ExpressionBinder expressions) {
    if (!SyntaxTrees.containsQuery(key)) {
      return new ExpressionBinder(
              expressions.binder(),
              expressions.scope(),
              new DeferredColumns(expressions.binder().getAllocator()),
              expressions.clause(),
              expressions.windows())
          .bindExpression(key);
    }
    isBindingKey = true;
    Expression bound = removeMarkers(expressions.bindExpression(key));
    isBindingKey = false;
    return bound;
  }

  /**
   * Gives a subquery of a key the same placeholders wherever the statement repeats it. {@code
   * usage} holds the construct around {@code query} and its other operands.
   */
  Expression bindSubquery(
      SqlNode query, List<?> usage, Clause clause, Supplier<Expression> binding) {
    if (clause == Clause.AGGREGATE) {
      return binding.get();
    }
    Map<List<?>, Expression> byUsage = SyntaxTrees.findEqualKey(subqueries, query);
    Expression bound = byUsage == null ? null : byUsage.get(usage);
    if (bound == null) {
      bound = binding.get();
      if (isBindingKey) {
        (byUsage == null ? subqueries.computeIfAbsent(query, _ -> new HashMap<>()) : byUsage)
            .put(usage, bound);
      }
    }
    return markKey(bound, clause);
  }

  /** Returns whether a boolean key is written in two ways, as {@code 1 = x} and {@code x = 1}. */
  boolean hasRewrittenCondition() {
    return hasRewrittenCondition;
  }

  Expression markCall(SqlCall call, Expression expression, Clause clause) {
    if (clause != Clause.AGGREGATE && !keys.isEmpty() && keys.contains(expression)) {
      recordSyntax(call, expression);
    }
    return markKey(expression, clause);
  }

  private void recordSyntax(SqlCall call, Expression key) {
    if (key instanceof Call && key.type().equals(DataType.BOOLEAN)) {
      List<Object> syntax =
          SyntaxTrees.streamNodes(call)
              .<Object>map(
                  node ->
                      node instanceof SqlIdentifier name ? name.names.getLast() : node.getKind())
              .toList();
      hasRewrittenCondition |= !syntaxByCondition.computeIfAbsent(key, _ -> syntax).equals(syntax);
    }
  }

  private Expression markKey(Expression expression, Clause clause) {
    return clause != Clause.AGGREGATE
            && !keys.isEmpty()
            && expression instanceof Call
            && keys.contains(expression)
        ? new Call(MARKER, List.of(expression), expression.type())
        : expression;
  }

  static Expression removeMarkers(Expression expression) {
    return ScalarExpressions.replaceSubexpressions(
        expression,
        node ->
            node instanceof Call call
                    && call.function().equals(MARKER)
                    && call.arguments().size() == 1
                ? removeMarkers(call.arguments().getFirst())
                : null);
  }

  static SqlNode resolveOutputReference(SqlNode key, List<SqlNode> selectItems, Scope scope) {
    for (int index = 0; index < selectItems.size(); index++) {
      SqlNode item = selectItems.get(index);
      boolean isReferenced =
          key instanceof SqlNumericLiteral number
              ? String.valueOf(index + 1).equals(number.toValue())
              : key instanceof SqlIdentifier name
                  && name.isSimple()
                  && !scope.hasLocalColumn(name.getSimple())
                  && name.getSimple().equals(ColumnNames.deriveName(item))
                  && (item.getKind() == SqlKind.AS || !FunctionBinder.isNiladicFunction(name));
      if (isReferenced) {
        return item.getKind() == SqlKind.AS ? ((SqlCall) item).operand(0) : item;
      }
    }
    return key;
  }
}
