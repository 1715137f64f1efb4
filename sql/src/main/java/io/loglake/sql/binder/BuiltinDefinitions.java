package io.loglake.sql.binder;

import com.google.common.io.Resources;
import io.loglake.core.LogLakeException;
import io.loglake.engine.plan.Expression;
import io.loglake.sql.parser.Command;
import io.loglake.sql.parser.SqlException;
import io.loglake.sql.parser.StatementParser;
import io.loglake.sql.plan.ScalarExpressions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;

/** The views and functions that are defined in SQL, in the resource files of this package. */
final class BuiltinDefinitions {
  private static final Pattern DEFINITION =
      Pattern.compile(
          "^CREATE (?:VIEW (\\S+)|FUNCTION (\\w+)\\(([^)]*)\\)) AS\\s(.*?);$",
          Pattern.DOTALL | Pattern.MULTILINE);
  private static final Pattern EMPTY_TABLE =
      Pattern.compile("^CREATE TABLE (\\S+) \\((.*?)\\);$", Pattern.DOTALL | Pattern.MULTILINE);
  private static final Map<String, Definition> DEFINITIONS = new HashMap<>();

  private record Definition(List<String> parameterNames, Supplier<SqlNode> query) {}

  static {
    for (String resource : List.of("functions.sql", "pg_catalog.sql", "information_schema.sql")) {
      Matcher matcher = DEFINITION.matcher(expandEmptyTables(readResource(resource)));
      while (matcher.find()) {
        boolean isView = matcher.group(1) != null;
        List<String> parameterNames =
            isView || matcher.group(3).isEmpty()
                ? List.of()
                : List.of(matcher.group(3).split(", "));
        String sql = isView ? matcher.group(4) : "SELECT " + matcher.group(4);
        DEFINITIONS.put(
            isView ? matcher.group(1) : matcher.group(2) + "/" + parameterNames.size(),
            new Definition(
                parameterNames,
                com.google.common.base.Suppliers.memoize(
                    () -> ((Command.Query) StatementParser.parseStatement(sql)).tree())));
      }
    }
  }

  private BuiltinDefinitions() {}

  /**
   * Rewrites each CREATE TABLE, which stands for a kind of object that LogLake lacks, as a view
   * without rows.
   */
  private static String expandEmptyTables(String definitions) {
    return EMPTY_TABLE
        .matcher(definitions)
        .replaceAll(
            table ->
                "CREATE VIEW %s AS SELECT %s WHERE false;"
                    .formatted(
                        table.group(1),
                        table.group(2).replaceAll("(\\w+) ([\\w\\[\\]]+)", "NULL::$2 AS $1")));
  }

  /** Returns the qualified names of the views, sorted. */
  static List<String> listViewNames() {
    return DEFINITIONS.keySet().stream()
        .filter(name -> name.matches("\\w+\\.\\w+"))
        .sorted()
        .toList();
  }

  static Optional<BoundQuery> bindView(Binder binder, String qualifiedName) {
    return Optional.ofNullable(DEFINITIONS.get(qualifiedName))
        .map(
            view ->
                hidePosition(
                    () ->
                        new QueryBinder(binder)
                            .bindQuery(view.query().get(), Scope.ROOT)
                            .renameColumns(binder.getAllocator())));
  }

  /** Expands a function's body, with its parameters as columns that stand for {@code arguments}. */
  static Optional<Expression> bindFunction(
      ExpressionBinder expressions, String name, List<Expression> arguments) {
    return Optional.ofNullable(DEFINITIONS.get(name + "/" + arguments.size()))
        .map(
            function -> hidePosition(() -> expandFunction(expressions, name, function, arguments)));
  }

  private static Expression expandFunction(
      ExpressionBinder expressions, String name, Definition function, List<Expression> arguments) {
    List<Field> fields =
        IntStream.range(0, arguments.size())
            .mapToObj(
                index ->
                    new Field(
                        null,
                        function.parameterNames().get(index),
                        PredicateBinder.requireStable(arguments.get(index)),
                        Field.Visibility.VISIBLE))
            .toList();
    Expression body =
        expressions
            .withScope(Scope.ROOT.withFields(fields))
            .bindExpression(((SqlSelect) function.query().get()).getSelectList().get(0));
    ScalarExpressions.checkSize(body);
    // A group key can be an argument, but not another part of the body.
    return BoundExpressions.createStatementValue(
        expressions.getCoercion(),
        name,
        arguments.stream().allMatch(Expression.Literal.class::isInstance)
            ? expressions.getCoercion().simplifyValue(body)
            : body);
  }

  /**
   * Drops an error's position in a definition's text, so that the caller gives it a position in the
   * statement.
   */
  static <T> T hidePosition(Supplier<T> action) {
    try {
      return action.get();
    } catch (SqlException exception) {
      throw new LogLakeException(
          exception.getErrorCode(), String.valueOf(exception.getMessage()), exception);
    }
  }

  private static String readResource(String name) {
    try {
      return Resources.toString(
          Resources.getResource(BuiltinDefinitions.class, name), StandardCharsets.UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
