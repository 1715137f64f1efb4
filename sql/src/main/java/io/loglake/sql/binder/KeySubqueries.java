package io.loglake.sql.binder;

import io.loglake.engine.plan.Expression;
import java.util.HashMap;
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
 * Binds each subquery of a group key once. Each binding has new placeholders, so a repetition in
 * another clause would not equal the key otherwise.
 */
final class KeySubqueries {
  private static final Set<SqlKind> KEY_LISTS =
      Set.of(
          SqlKind.GROUPING_SETS,
          SqlKind.GROUP_BY_DISTINCT,
          SqlKind.ROLLUP,
          SqlKind.CUBE,
          SqlKind.ROW);

  private final Map<SqlNode, Map<List<?>, Expression>> bindingsByQuery = new LinkedHashMap<>();

  /**
   * Adds the subqueries in the GROUP BY {@code elements} and in the select items that they name.
   */
  void addKeys(List<SqlNode> elements, List<SqlNode> selectItems, Scope scope) {
    for (SqlNode element : elements) {
      if (element.isA(KEY_LISTS)) {
        addKeys(((SqlCall) element).getOperandList(), selectItems, scope);
      } else {
        SyntaxTrees.streamNodes(resolveOutputReference(element, selectItems, scope))
            .filter(node -> node.isA(SqlKind.QUERY))
            .forEach(query -> bindingsByQuery.put(query, new HashMap<>()));
      }
    }
  }

  /** {@code usage} holds the construct around {@code query} and its other operands. */
  Expression bindSubquery(SqlNode query, List<?> usage, Supplier<Expression> binding) {
    Map<List<?>, Expression> bindings = SyntaxTrees.findEqualKey(bindingsByQuery, query);
    return bindings == null ? binding.get() : bindings.computeIfAbsent(usage, _ -> binding.get());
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
        return item;
      }
    }
    return key;
  }
}
