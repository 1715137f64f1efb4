package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.FunctionCatalog;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.SqlException;
import io.loglake.sql.parser.TypeNames;
import io.loglake.sql.plan.AggregateFunction;
import io.loglake.sql.plan.Ordering;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlUnresolvedFunction;

/** Binds calls of scalar, aggregate and window functions. */
final class FunctionBinder {
  /** The functions that are written without parentheses. */
  static final Set<String> NILADIC_FUNCTIONS =
      Set.of(
          "current_timestamp",
          "localtimestamp",
          "current_date",
          "current_user",
          "session_user",
          "current_role",
          "user",
          "current_schema",
          "current_catalog",
          "current_time",
          "localtime");

  private static final Set<String> ORDERED_SET_AGGREGATES =
      Set.of("percentile_cont", "percentile_disc", "mode");

  /** PostgreSQL's functions for types and features that LogLake lacks. */
  private static final Pattern UNSUPPORTED_FUNCTIONS =
      Pattern.compile(
          "(jsonb?_|pg_|xml|ts_|txid_|to_json|row_to_json|to_ts).*|current_time|localtime|clock_timestamp|set_config|regexp_matches|to_number|nextval");

  private final ExpressionBinder expressions;
  private final TypeCoercion coercion;

  FunctionBinder(ExpressionBinder expressions) {
    this.expressions = expressions;
    coercion = expressions.getCoercion();
  }

  /** Returns the name of a function without its schema. */
  static String getFunctionName(SqlCall call) {
    return call.getOperator().getNameAsId().names.getLast();
  }

  /** Binds a call with its optional WITHIN GROUP, FILTER and OVER clauses. */
  Expression bindFunction(SqlCall node) {
    Map<SqlKind, SqlNode> clauses = new java.util.EnumMap<>(SqlKind.class);
    SqlCall call = node;
    for (; !(call.getOperator() instanceof SqlUnresolvedFunction); call = call.operand(0)) {
      clauses.put(call.getKind(), call.operand(1));
    }
    String name = getFunctionName(call);
    boolean isAggregate = FunctionCatalog.listAggregateNames().contains(name);
    SqlNode over = clauses.get(SqlKind.OVER);
    if (over != null && (isAggregate || FunctionCatalog.listWindowNames().contains(name))) {
      return bindWindowCall(call, clauses, over);
    }
    if (isAggregate) {
      return bindGroupAggregate(call, clauses);
    }
    if (FunctionCatalog.listWindowNames().contains(name)) {
      throw clauses.containsKey(SqlKind.WITHIN_GROUP)
          ? BindErrors.createUnsupportedError(call, name + " WITHIN GROUP")
          : BindErrors.createError(
              ErrorCode.SYNTAX_ERROR, call, "window function " + name + " requires an OVER clause");
    }
    if (!clauses.isEmpty() || call.getFunctionQuantifier() != null) {
      throw createUndefinedFunctionError(name, "aggregate or window function", call);
    }
    if (TableFunctions.NAMES.contains(name)) {
      return new TableFunctions(expressions.binder()).bindSetFunction(call, expressions);
    }

    // SQLAlchemy builds JSON from catalog tables that are empty here, so the call is never
    // evaluated.
    if (name.equals("json_build_object") && expressions.deferred().isInputEmpty()) {
      return new Literal(null, DataType.MAP);
    }
    if (name.equals("make_interval")) {
      return new TemporalBinder(expressions).bindIntervalConstructor(call);
    }
    if (name.equals("grouping")) {
      checkClause(expressions.clause().allowsAggregates, "grouping operations", call);
      return expressions
          .deferred()
          .defineColumn(
              new DeferredColumns.GroupingMask(
                  expressions.withClause(Clause.AGGREGATE).bindExpressions(call.getOperandList())),
              DataType.INTEGER);
    }
    return bindScalarFunction(name, expressions.bindExpressions(call.getOperandList()), call);
  }

  Expression bindScalarFunction(String name, List<Expression> arguments, SqlNode node) {
    BindEnvironment environment = expressions.binder().getEnvironment();
    return switch (name + "/" + arguments.size()) {
      case "now/0" -> coercion.getCurrentTime();
      case "statement_timestamp/0" ->
          new Literal(environment.getStartTimeMillis(), DataType.TIMESTAMPTZ);
      case "timezone/2" ->
          new TemporalBinder(expressions).bindTimeZone(arguments.getLast(), arguments.getFirst());
      case "age/1" ->
          coercion.createCall(
              name,
              coercion.castExpression(coercion.getCurrentTime(), DataType.DATE),
              arguments.getFirst());
      case "current_setting/1" ->
          new Literal(
              requireText(arguments.getFirst(), name).map(environment::getParameter).orElse(null),
              DataType.VARCHAR);
      case "pg_backend_pid/0" -> new Literal((long) environment.getProcessId(), DataType.INTEGER);
      case "current_snapshot_id/0" ->
          new Literal(environment.getSnapshot().getSnapshotId(), DataType.BIGINT);
      case "current_snapshot_id/1" ->
          new Literal(
              requireText(arguments.getFirst(), name)
                  .map(
                      table ->
                          environment
                              .getSnapshot()
                              .findTable(table)
                              .map(_ -> environment.getSnapshot().getSnapshotId())
                              .orElseThrow(
                                  () ->
                                      new LogLakeException(
                                          ErrorCode.UNDEFINED_TABLE,
                                          "relation \"" + table + "\" does not exist")))
                  .orElse(null),
              DataType.BIGINT);
      case "pg_typeof/1" ->
          new Literal(
              coercion.isUntyped(arguments.getFirst())
                  ? "unknown"
                  : TypeNames.formatPostgresName(arguments.getFirst().type()),
              DataType.VARCHAR);
      case "extract/2" ->
          new TemporalBinder(expressions)
              .bindExtract(requireText(arguments.getFirst(), name).orElse(""), arguments.getLast());
      case "position/2" -> coercion.createCall("strpos", arguments);
      case "date/1" -> coercion.castExpression(arguments.getFirst(), DataType.DATE);
      default ->
          FunctionCatalog.listScalarNames().contains(name)
              ? coercion.createCall(name, arguments)
              : BuiltinDefinitions.bindFunction(expressions, name, arguments)
                  .orElseThrow(() -> createUndefinedFunctionError(name, "function", node));
    };
  }

  }

  private Optional<String> requireText(Expression argument, String function) {
    return Optional.ofNullable(
        (String)
            coercion
                .requireConstant(argument, DataType.VARCHAR, "the argument of " + function)
                .value());
  }

  private Expression bindGroupAggregate(SqlCall call, Map<SqlKind, SqlNode> clauses) {
    checkClause(expressions.clause().allowsAggregates, "aggregate functions", call);
    AggregateFunction function =
        bindAggregateFunction(call, clauses, expressions.withClause(Clause.AGGREGATE));
    BitSet ids = expressions.deferred().findColumnsTransitively(function.getExpressions());
    if (expressions.scope().hasOnlyOuterColumns(ids)) {
      throw BindErrors.createUnsupportedError(
          call, "an aggregate over the columns of an outer query");
    }
    return expressions
        .deferred()
        .defineColumn(new DeferredColumns.GroupAggregate(function), function.type());
  }

  private Expression bindWindowCall(SqlCall call, Map<SqlKind, SqlNode> clauses, SqlNode over) {
    checkClause(expressions.clause().allowsWindows, "window functions", call);
    ExpressionBinder operands = expressions.withClause(Clause.WINDOW);
    AggregateFunction function = bindAggregateFunction(call, clauses, operands);
    if (function.distinct() || !function.ordering().isEmpty()) {
      throw BindErrors.createUnsupportedError(
          call, "DISTINCT or ORDER BY in the arguments of a window function");
    }
    return expressions
        .deferred()
        .defineColumn(
            new DeferredColumns.WindowCall(function, new WindowBinder(operands).bindWindow(over)),
            function.type());
  }

  private AggregateFunction bindAggregateFunction(
      SqlCall call, Map<SqlKind, SqlNode> clauses, ExpressionBinder operands) {
    String name = getFunctionName(call);
    List<SqlNode> nodes = new ArrayList<>(call.getOperandList());
    if (name.equals("count")
        && nodes.size() == 1
        && nodes.getFirst() instanceof SqlIdentifier star
        && star.isStar()) {
      // A stored table's source offset is NULL only where an outer join found no row.
      SqlIdentifier offset = star.setName(star.names.size() - 1, Column.SOURCE_OFFSET.name());
      if (star.names.size() > 1
          && operands.scope().fields().stream()
              .noneMatch(
                  field ->
                      field.matchesName(
                          star.names.get(star.names.size() - 2), Column.SOURCE_OFFSET.name()))) {
        throw BindErrors.createUnsupportedError(
            star, "counting the rows of a subquery with name.*");
      }
      nodes = new ArrayList<>(star.names.size() == 1 ? List.of() : List.of(offset));
    }
    List<SqlNode> orderNodes =
        !nodes.isEmpty() && nodes.getLast() instanceof SqlNodeList
            ? (SqlNodeList) nodes.removeLast()
            : List.of();
    List<Expression> values =
        new ArrayList<>(
            name.equals("count") && nodes.size() == 1 && nodes.getFirst().getKind() == SqlKind.ROW
                ? List.of(
                    encodeRow(
                        operands.bindExpressions(((SqlCall) nodes.getFirst()).getOperandList())))
                : operands.bindExpressions(nodes));
    if (ORDERED_SET_AGGREGATES.contains(name) != clauses.containsKey(SqlKind.WITHIN_GROUP)) {
      throw BindErrors.createError(
          ErrorCode.SYNTAX_ERROR,
          call,
          name
              + (ORDERED_SET_AGGREGATES.contains(name) ? " requires" : " cannot have")
              + " WITHIN GROUP");
    }
    List<Ordering> ordering =
        ExpressionBinder.bindOrdering(
            clauses.get(SqlKind.WITHIN_GROUP) instanceof SqlNodeList terms ? terms : orderNodes,
            operands::bindExpression);
    if (ORDERED_SET_AGGREGATES.contains(name)) {
      ordering.forEach(term -> values.add(term.expression()));
    }
    if ((name.equals("lag") || name.equals("lead")) && values.size() == 3) {
      List<Expression> valueAndDefault =
          coercion.unifyTypes(List.of(values.getFirst(), values.getLast()));
      values.set(0, valueAndDefault.getFirst());
      values.set(2, valueAndDefault.getLast());
    }
    FunctionCatalog.Signature signature =
        FunctionCatalog.resolveAggregate(name, coercion.listTypes(values));
    List<Expression> arguments = new ArrayList<>();
    List<Literal> constants = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      DataType type = signature.argumentTypes().get(index);
      if (FunctionCatalog.isConstantArgument(name, index)) {
        constants.add(
            coercion.requireConstant(
                values.get(index), type, "argument " + (index + 1) + " of " + name));
      } else {
        arguments.add(coercion.castExpression(values.get(index), type));
      }
    }
    if (ORDERED_SET_AGGREGATES.contains(name)) {
      ordering = Ordering.transformAll(ordering, _ -> arguments.getLast());
    }
    boolean distinct =
        call.getFunctionQuantifier() != null
            && call.getFunctionQuantifier().getValue()
                == org.apache.calcite.sql.SqlSelectKeyword.DISTINCT;
    if (name.equals("count")
        && !distinct
        && arguments.size() == 1
        && arguments.getFirst() instanceof Literal literal
        && literal.value() != null) {
      arguments.clear();
    }
    SqlNode filter = clauses.get(SqlKind.FILTER);
    return new AggregateFunction(
        signature.name(),
        arguments,
        constants,
        distinct,
        filter == null ? null : operands.bindCondition(filter, "FILTER"),
        ordering,
        signature.resultType());
  }

  /** Returns text that is equal for equal rows, for {@code count(DISTINCT (a, b))}. */
  private Expression encodeRow(List<Expression> fields) {
    if (fields.stream().anyMatch(field -> field.type().kind() == TypeKind.NUMERIC)) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED, "a NUMERIC field in a row value is not supported");
    }
    return coercion.castExpression(
        coercion.createCall(
            "array",
            fields.stream()
                .map(field -> coercion.castExpression(field, DataType.VARCHAR))
                .toList()),
        DataType.VARCHAR);
  }

  private void checkClause(boolean isAllowed, String construct, SqlNode node) {
    if (!isAllowed) {
      throw BindErrors.createError(
          ErrorCode.GROUPING_ERROR,
          node,
          construct + " are not allowed in " + expressions.clause().description);
    }
  }

  private static SqlException createUndefinedFunctionError(String name, String kind, SqlNode node) {
    if (UNSUPPORTED_FUNCTIONS.matcher(name).matches()) {
      return BindErrors.createUnsupportedError(node, "function " + name);
    }
    List<String> candidates =
        Stream.of(
                FunctionCatalog.listScalarNames(),
                FunctionCatalog.listAggregateNames(),
                FunctionCatalog.listWindowNames())
            .flatMap(Set::stream)
            .filter(candidate -> !candidate.equals(name))
            .sorted()
            .toList();
    return BindErrors.createError(
        ErrorCode.UNDEFINED_FUNCTION,
        node,
        kind + " " + name + " does not exist",
        BindErrors.suggestName(name, candidates, "function"));
  }
}
