package io.loglake.sql.binder;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.loglake.engine.FunctionCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.util.Litmus;
import org.jspecify.annotations.Nullable;

/** Searches and comparisons of parsed SQL. */
final class SyntaxTrees {
  private SyntaxTrees() {}

  static Stream<SqlNode> streamNodes(SqlNode root) {
    return Streams.stream(
        Traverser.forTree(SyntaxTrees::listChildren).depthFirstPreOrder(List.of(root)));
  }

  /** Omits the operands of group aggregates and of GROUPING, but not those of window calls. */
  static Stream<SqlNode> streamNodesOutsideAggregates(SqlNode root) {
    return Streams.stream(
        Traverser.forTree(SyntaxTrees::listChildrenOutsideAggregates)
            .depthFirstPreOrder(List.of(root)));
  }

  static boolean containsQuery(SqlNode root) {
    return streamNodes(root).anyMatch(node -> node.isA(SqlKind.QUERY));
  }

  /** Returns the first value whose key has the same syntax as {@code node}. */
  static <T> @Nullable T findEqualKey(Map<SqlNode, T> values, SqlNode node) {
    return values.entrySet().stream()
        .filter(entry -> hasEqualSyntax(entry.getKey(), node))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  /** Calcite compares numbers by value, but {@code 10} and {@code 10.} have different types. */
  static boolean hasEqualSyntax(SqlNode first, SqlNode second) {
    return first.equalsDeep(second, Litmus.IGNORE)
        && listIntegerFlags(first).equals(listIntegerFlags(second));
  }

  private static List<Boolean> listIntegerFlags(SqlNode root) {
    return streamNodes(root)
        .filter(SqlNumericLiteral.class::isInstance)
        .map(number -> ((SqlNumericLiteral) number).isExact())
        .toList();
  }

  private static List<SqlNode> listChildrenOutsideAggregates(SqlNode node) {
    List<SqlNode> children = new ArrayList<>();
    SqlNode function = node;
    boolean isOrderedSet = false;
    while (function instanceof SqlCall clause
        && clause.isA(Set.of(SqlKind.OVER, SqlKind.FILTER, SqlKind.WITHIN_GROUP))) {
      isOrderedSet |= clause.getKind() == SqlKind.WITHIN_GROUP;
      children.add(clause.operand(1));
      function = clause.operand(0);
    }
    if (node.getKind() != SqlKind.OVER
        && function instanceof SqlCall call
        && call.getOperator() instanceof SqlUnresolvedFunction) {
      String name = FunctionBinder.getFunctionName(call);
      if (name.equals("grouping") || FunctionCatalog.listAggregateNames().contains(name)) {
        // The direct arguments of an ordered-set aggregate read the grouped row.
        return isOrderedSet ? listChildren(function) : List.of();
      }
    }
    children.addAll(listChildren(function));
    return children;
  }

  private static List<SqlNode> listChildren(SqlNode node) {
    List<SqlNode> children =
        node instanceof SqlCall call
            ? call.getOperandList()
            : node instanceof SqlNodeList list ? list : List.of();
    return children.stream().filter(Objects::nonNull).toList();
  }
}
