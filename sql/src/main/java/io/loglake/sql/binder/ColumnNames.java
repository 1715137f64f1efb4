package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.sql.parser.PostgresOperators;
import io.loglake.sql.parser.TypeNames;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.fun.SqlCase;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's rules for the names of result columns. */
final class ColumnNames {
  private static final String ANONYMOUS = "?column?";

  private ColumnNames() {}

  static String deriveName(SqlNode item) {
    String name = findName(item);
    if (name != null) {
      return name;
    }
    if (item instanceof SqlCall call && call.getOperator().equals(PostgresOperators.CAST)) {
      return TypeNames.getBaseName(CastBinder.getTypeName(call).replace(TypeNames.TRY_PREFIX, ""));
    }
    return item instanceof SqlCase ? "case" : ANONYMOUS;
  }

  /** Replaces the first names with {@code aliases}. */
  static List<String> applyAliases(List<String> names, List<SqlNode> aliases) {
    if (aliases.size() > names.size()) {
      throw BindErrors.createError(
          ErrorCode.SYNTAX_ERROR,
          aliases.get(names.size()),
          "table has %d columns available but %d columns specified"
              .formatted(names.size(), aliases.size()));
    }
    return Stream.concat(
            aliases.stream().map(alias -> ((SqlIdentifier) alias).getSimple()),
            names.stream().skip(aliases.size()))
        .toList();
  }

  /** Returns the name that an enclosing cast or CASE keeps, or null. */
  private static @Nullable String findName(@Nullable SqlNode node) {
    return switch (node) {
      case SqlIdentifier identifier -> identifier.isStar() ? null : identifier.names.getLast();
      case SqlCase caseNode -> findName(caseNode.getElseOperand());
      case SqlSelect select -> deriveName(select.getSelectList().get(0));
      case SqlWith with -> findName(with.body);
      case SqlCall call when call.getOperator() instanceof SqlUnresolvedFunction ->
          FunctionBinder.getFunctionName(call);
      case SqlCall call when call.getOperator().equals(PostgresOperators.CAST) ->
          findName(call.operand(0));
      case SqlCall call ->
          switch (call.getKind()) {
            case AS, DOT -> findName(call.operand(1));
            case OVER, FILTER, WITHIN_GROUP, ITEM, ORDER_BY, UNION, INTERSECT, EXCEPT ->
                findName(call.operand(0));
            case EXISTS -> "exists";
            case ARRAY_VALUE_CONSTRUCTOR, ARRAY_QUERY_CONSTRUCTOR -> "array";
            default ->
                call.getOperator().getName().equals(PostgresOperators.AT_TIME_ZONE)
                    ? "timezone"
                    : null;
          };
      case null, default -> null;
    };
  }
}
