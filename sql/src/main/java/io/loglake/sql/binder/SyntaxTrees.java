package io.loglake.sql.binder;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.util.Litmus;
import org.jspecify.annotations.Nullable;

/** Searches and comparisons of parsed SQL. */
final class SyntaxTrees {
  private SyntaxTrees() {}

  static Stream<SqlNode> streamNodes(SqlNode root) {
    return Streams.stream(
        Traverser.forTree(SyntaxTrees::listChildren).depthFirstPreOrder(List.of(root)));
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
  private static boolean hasEqualSyntax(SqlNode first, SqlNode second) {
    return first.equalsDeep(second, Litmus.IGNORE)
        && listIntegerFlags(first).equals(listIntegerFlags(second));
  }

  private static List<Boolean> listIntegerFlags(SqlNode root) {
    return streamNodes(root)
        .filter(SqlNumericLiteral.class::isInstance)
        .map(number -> ((SqlNumericLiteral) number).isExact())
        .toList();
  }

  private static List<SqlNode> listChildren(SqlNode node) {
    List<SqlNode> children =
        node instanceof SqlCall call
            ? call.getOperandList()
            : node instanceof SqlNodeList list ? list : List.of();
    return children.stream().filter(Objects::nonNull).toList();
  }
}
