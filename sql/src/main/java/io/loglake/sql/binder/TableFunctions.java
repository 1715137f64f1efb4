package io.loglake.sql.binder;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.FunctionCatalog;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.parser.PostgresOperators;
import io.loglake.sql.plan.Relation;
import io.loglake.sql.plan.ScalarExpressions;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.jspecify.annotations.Nullable;

/** Binds the set-returning functions. */
final class TableFunctions {
  /**
   * For each function that lists the elements of an array, the scalar function that returns the
   * array.
   */
  private static final Map<String, String> ARRAY_FUNCTIONS =
      Map.of(
          "json_object_keys",
          "map_keys",
          "jsonb_object_keys",
          "map_keys",
          "json_each_text",
          "map_keys",
          "jsonb_each_text",
          "map_keys",
          "regexp_split_to_table",
          "regexp_split_to_array",
          "string_to_table",
          "string_to_array");

  static final Set<String> NAMES =
      Sets.union(
          Set.of("generate_series", "unnest", "generate_subscripts"), ARRAY_FUNCTIONS.keySet());

  /** The most rows that a function with column arguments returns for one input row. */
  private static final long MAX_CORRELATED_ROW_COUNT = 256;

  private final Binder binder;
  private final TypeCoercion coercion;

  TableFunctions(Binder binder) {
    this.binder = binder;
    coercion = binder.getCoercion();
  }

  /** Binds a function in FROM. A scalar function gives one row. */
  BoundQuery bindTableFunction(SqlCall node, Scope scope) {
    SqlCall call = removeOrdinality(node);
    boolean hasOrdinality = !call.equals(node);

    String name = FunctionBinder.getFunctionName(call);
    DeferredColumns deferred = new DeferredColumns(binder.getAllocator());
    ExpressionBinder expressions =
        new ExpressionBinder(binder, scope, deferred, Clause.FROM, Map.of());
    if (NAMES.contains(name)) {
      List<Expression> arguments =
          call.getOperandList().stream().map(expressions::bindOperand).toList();
      if (!deferred.listDefinitions(DeferredColumns.Definition.class).isEmpty()
          && !coercion.trySkipUnknownValue()) {
        throw BindErrors.createUnsupportedError(call, "this subquery in the arguments of " + name);
      }
      BoundQuery rows = bindRows(call, arguments);
      binder.finishQuery();
      int columnCount = rows.names().size() - (hasOrdinality ? 0 : 1);
      return new BoundQuery(
          rows.relation(),
          rows.names().subList(0, columnCount),
          rows.columns().subList(0, columnCount));
    }
    if (hasOrdinality) {
      throw BindErrors.createUnsupportedError(call, "WITH ORDINALITY after " + name);
    }
    return BuiltinDefinitions.bindView(binder, "pg_catalog." + name + "()")
        .orElseGet(
            () -> {
              List<Expression> value = List.of(expressions.bindExpression(call));
              binder.finishQuery();
              return new BoundQuery(
                      deferred.attachOperators(Relation.SINGLE_ROW, value), List.of(name), value)
                  .renameColumns(binder.getAllocator());
            });
  }

  /** Binds a set-returning function in a select list. */
  Expression bindSetFunction(SqlCall call, ExpressionBinder expressions) {
    if (expressions.clause() != Clause.SELECT_LIST) {
      throw BindErrors.createUnsupportedError(
          call, "a set-returning function in " + expressions.clause().description);
    }
    Scope.Correlation correlation = new Scope.Correlation(binder.getAllocator());
    BoundQuery rows =
        bindRows(
            call,
            call.getOperandList().stream()
                .map(expressions::bindOperand)
                .map(
                    argument ->
                        isConstant(List.of(argument))
                            ? argument
                            : correlation.bindArgument(argument))
                .toList());
    if (rows.columns().size() > 2) {
      throw BindErrors.createUnsupportedError(
          call, "a function with several result columns outside FROM");
    }
    Expression value = rows.columns().getFirst();
    return expressions
        .deferred()
        .defineColumn(
            new DeferredColumns.SetFunction(
                call, correlation.createSubquery(rows.relation()), value),
            value.type());
  }

  static SqlCall removeOrdinality(SqlCall node) {
    return node.getOperator().equals(PostgresOperators.WITH_ORDINALITY) ? node.operand(0) : node;
  }

  private static boolean isConstant(List<Expression> arguments) {
    return ScalarExpressions.findColumns(arguments).isEmpty();
  }

  /**
   * Returns {@code count} rows for each outer row, as an equi-join with all pairs of a count and a
   * number up to it. {@code valueFactory} computes a row's value from its number, which starts at
   * 1.
   */
  private BoundQuery createCorrelatedRows(
      String name, Expression count, UnaryOperator<Expression> valueFactory) {
    ColumnReference total = binder.getAllocator().createColumn(DataType.BIGINT);
    ColumnReference number = binder.getAllocator().createColumn(DataType.INTEGER);
    Relation pairs =
        Relation.createSource(
            List.of(total, number),
            MAX_CORRELATED_ROW_COUNT,
            () ->
                LongStream.rangeClosed(1, MAX_CORRELATED_ROW_COUNT)
                    .boxed()
                    .flatMap(
                        size ->
                            LongStream.rangeClosed(1, size).mapToObj(index -> List.of(size, index)))
                    .iterator());
    Expression checkedCount =
        coercion.createCall(
            "check_set_size", count, new Literal(MAX_CORRELATED_ROW_COUNT, DataType.BIGINT));
    Expression value = valueFactory.apply(number);
    ColumnReference ordinality = binder.getAllocator().createColumn(DataType.BIGINT);
    ColumnReference output = binder.getAllocator().createColumn(value.type());
    return new BoundQuery(
        pairs
            .applyFilter(List.of(coercion.createCall("=", total, checkedCount)))
            .applyDefinitions(
                Map.of(
                    output, value, ordinality, coercion.castExpression(number, DataType.BIGINT))),
        List.of(name, "ordinality"),
        List.of(output, ordinality));
  }

  private BoundQuery bindCorrelatedSeries(Expression start, Expression stop, long step) {
    Literal stepLiteral =
        new Literal(
            step, start.type().equals(DataType.TIMESTAMP) ? DataType.INTERVAL : start.type());
    Expression span = coercion.createCall("-", stop, start);
    Expression spanUnits =
        start.type().equals(DataType.TIMESTAMP)
            ? coercion.castExpression(
                coercion.createCall(
                    "*",
                    coercion.createCall("extract_epoch", span),
                    new Literal(1000L, DataType.INTEGER)),
                DataType.BIGINT)
            : span;
    Literal stepUnits = new Literal(step, DataType.BIGINT);
    return createCorrelatedRows(
        "generate_series",
        coercion.createCall("/", coercion.createCall("+", spanUnits, stepUnits), stepUnits),
        number ->
            coercion.createCall(
                "+",
                start,
                coercion.createCall(
                    "*",
                    stepLiteral,
                    coercion.createCall("-", number, new Literal(1L, DataType.INTEGER)))));
  }

  /** Returns the function's columns, followed by the number of each row. */
  private BoundQuery bindRows(SqlCall call, List<Expression> arguments) {
    String name = FunctionBinder.getFunctionName(call);
    if (!ARRAY_FUNCTIONS.containsKey(name)) {
      return bindRows(name, call, arguments);
    }
    BoundQuery elements =
        bindRows(
            "unnest", call, List.of(coercion.createCall(ARRAY_FUNCTIONS.get(name), arguments)));
    if (!name.endsWith("_each_text")) {
      return new BoundQuery(elements.relation(), List.of(name, "ordinality"), elements.columns());
    }
    Expression key = elements.columns().getFirst();
    Relation.Extend keys =
        elements.relation() instanceof Relation.Extend extend
            ? extend
            : new Relation.Extend(elements.relation(), Map.of());
    Map<ColumnReference, Expression> definitions = new LinkedHashMap<>(keys.definitions());
    ColumnReference value =
        binder
            .getAllocator()
            .defineColumn(
                definitions,
                coercion.createCall(
                    "element_at",
                    arguments.getFirst(),
                    ScalarExpressions.replaceColumns(key, keys.definitions())),
                DataType.VARCHAR);
    return new BoundQuery(
        keys.input().applyDefinitions(definitions),
        List.of("key", "value", "ordinality"),
        List.of(key, value, elements.columns().getLast()));
  }

  private BoundQuery bindRows(String name, SqlCall call, List<Expression> arguments) {
    if (name.equals("generate_series") && (arguments.size() == 2 || arguments.size() == 3)) {
      return bindSeries(call, arguments);
    }
    if (name.equals("generate_series")
        || arguments.size() != (name.equals("unnest") ? 1 : 2)
        || arguments.getFirst().type().kind() != TypeKind.ARRAY) {
      throw BindErrors.createError(
          ErrorCode.UNDEFINED_FUNCTION,
          call,
          "function %s%s does not exist"
              .formatted(name, arguments.stream().map(Expression::type).toList()));
    }
    DataType arrayType = arguments.getFirst().type();
    if (!isConstant(arguments)) {
      Expression array = arguments.getFirst();
      return createCorrelatedRows(
          name,
          name.equals("unnest")
              ? coercion.createCall("cardinality", array)
              : coercion.createCall("array_length", arguments),
          number ->
              name.equals("unnest") ? coercion.createCall("element_at", array, number) : number);
    }
    List<?> elements =
        evaluateArgument(arguments.getFirst(), arrayType) instanceof List<?> values
            ? values
            : List.of();
    if (name.equals("unnest")) {
      return createRows(name, Objects.requireNonNull(arrayType.elementType()), elements::stream);
    }
    long count =
        Objects.equals(evaluateArgument(arguments.getLast(), DataType.INTEGER), 1L)
            ? elements.size()
            : 0;
    return createRows(name, DataType.INTEGER, () -> LongStream.rangeClosed(1, count).boxed());
  }

  private BoundQuery bindSeries(SqlCall call, List<Expression> arguments) {
    Expression step =
        arguments.size() == 3 ? arguments.getLast() : new Literal(1L, DataType.INTEGER);
    boolean isTemporal =
        arguments.stream()
            .anyMatch(
                argument ->
                    Set.of(TypeKind.TIMESTAMP, TypeKind.DATE, TypeKind.INTERVAL)
                        .contains(argument.type().kind()));
    if (arguments.stream()
        .anyMatch(
            argument ->
                argument.type().equals(DataType.DATE)
                    || coercion.isUntyped(argument) && isTemporal)) {
      binder.noteInstant();
    }
    DataType type =
        isTemporal
            ? DataType.TIMESTAMP
            : FunctionCatalog.findCommonType(
                coercion.listTypes(List.of(arguments.get(0), arguments.get(1), step)));
    if (!type.isLongBacked() || type.kind() == TypeKind.BOOLEAN) {
      throw BindErrors.createUnsupportedError(call, "generate_series over type " + type);
    }
    Expression typedStep =
        isTemporal && step instanceof Literal literal && literal.value() instanceof String text
            ? CalendarIntervals.parseInterval(text)
            : step;
    if (!isConstant(arguments)
        && type.kind() != TypeKind.DECIMAL
        && typedStep instanceof Literal
        && evaluateArgument(typedStep, isTemporal ? DataType.INTERVAL : type)
            instanceof Long fixedStep
        && fixedStep != 0) {
      return bindCorrelatedSeries(
          coercion.castExpression(arguments.get(0), type),
          coercion.castExpression(arguments.get(1), type),
          fixedStep);
    }
    Object start = evaluateArgument(arguments.get(0), type);
    Object stop = evaluateArgument(arguments.get(1), type);
    Object increment =
        evaluateArgument(
            CalendarIntervals.getMillis(typedStep), isTemporal ? DataType.INTERVAL : type);
    if (!(start instanceof Long first
        && stop instanceof Long last
        && increment instanceof Long units
        && evaluateArgument(CalendarIntervals.getMonths(typedStep), DataType.INTEGER)
            instanceof Long months)) {
      return createRows("generate_series", type, Stream::empty);
    }
    if (months == 0 && units == 0 || Long.signum(months) * Long.signum(units) < 0) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE, "step size cannot equal zero or mix signs");
    }
    int direction = Long.signum(months == 0 ? units : months);
    return createRows(
        "generate_series",
        type,
        () ->
            Stream.iterate(
                first,
                value -> value != null && Long.compare(value, last) != direction,
                value -> advanceSeries(value, months, units)));
  }

  /** Returns null on overflow, which ends the series. */
  private static @Nullable Long advanceSeries(long value, long months, long units) {
    long base =
        months == 0
            ? value
            : Instant.ofEpochMilli(value)
                .atOffset(ZoneOffset.UTC)
                .plusMonths(months)
                .toInstant()
                .toEpochMilli();
    return base + units == com.google.common.math.LongMath.saturatedAdd(base, units)
        ? Long.valueOf(base + units)
        : null;
  }

  private @Nullable Object evaluateArgument(Expression argument, DataType type) {
    return coercion
        .requireConstant(argument, type, "an argument of a set-returning function")
        .value();
  }

  private BoundQuery createRows(String name, DataType type, Supplier<Stream<?>> values) {
    List<ColumnReference> outputs =
        List.of(
            binder.getAllocator().createColumn(type),
            binder.getAllocator().createColumn(DataType.BIGINT));
    return new BoundQuery(
        Relation.createSource(
            outputs,
            1000,
            () ->
                Streams.mapWithIndex(
                        values.get(),
                        (value, index) -> Arrays.<@Nullable Object>asList(value, index + 1))
                    .iterator()),
        List.of(name, "ordinality"),
        outputs);
  }
}
