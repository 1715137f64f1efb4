package io.loglake.sql.binder;

import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.jspecify.annotations.Nullable;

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

  /** Adds the computed keys among the GROUP BY {@code elements}. */
  void addKeys(List<SqlNode> elements, List<SqlNode> selectItems, ExpressionBinder expressions) {
    for (SqlNode element : elements) {
      if (element.isA(KEY_LISTS)) {
        addKeys(((SqlCall) element).getOperandList(), selectItems, expressions);
      } else if (resolveOutputReference(element, selectItems, expressions.scope())
              instanceof SqlCall key
          && !containsQuery(key)) {
        keys.add(expressions.bindExpression(key));
      }
    }
  }

  Expression markKey(Expression expression, Clause clause) {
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

  private static SqlNode resolveOutputReference(
      SqlNode key, List<SqlNode> selectItems, Scope scope) {
    for (int index = 0; index < selectItems.size(); index++) {
      SqlNode item = selectItems.get(index);
      boolean isReferenced =
          key instanceof SqlNumericLiteral number
              ? String.valueOf(index + 1).equals(number.toValue())
              : key instanceof SqlIdentifier name
                  && name.isSimple()
                  && !scope.hasLocalColumn(name.getSimple())
                  && name.getSimple().equals(ColumnNames.deriveName(item));
      if (isReferenced) {
        return item.getKind() == SqlKind.AS ? ((SqlCall) item).operand(0) : item;
      }
    }
    return key;
  }

  /** Binding a subquery may run it. */
  private static boolean containsQuery(@Nullable SqlNode node) {
    return node instanceof SqlCall call
        ? call.isA(SqlKind.QUERY)
            || call.getOperandList().stream().anyMatch(GroupKeyMarkers::containsQuery)
        : node instanceof SqlNodeList list
            && list.stream().anyMatch(GroupKeyMarkers::containsQuery);
  }
}
