package io.loglake.sql.binder;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.function.TimestampSeries;
import io.loglake.engine.function.TypeRules;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.value.Interval;
import io.loglake.sql.parser.PostgresOperators;
import io.loglake.sql.plan.ColumnAllocator;
import io.loglake.sql.plan.DeclaredTypes;
import io.loglake.sql.plan.Relation;
import io.loglake.sql.plan.ScalarExpressions;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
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
  private static final Map<String, String> ARRAY_FUNCTIONS = listArrayFunctions();

  static final Set<String> NAMES =
      Sets.union(
          Set.of("generate_series", "unnest", "generate_subscripts", "pg_options_to_table"),
          ARRAY_FUNCTIONS.keySet());

  private final Binder binder;
  private final TypeCoercion coercion;

  TableFunctions(Binder binder) {
    this.binder = binder;
    coercion = binder.getCoercion();
  }

  private static Map<String, String> listArrayFunctions() {
    Map<String, String> functions =
        new HashMap<>(
            Map.of(
                "regexp_split_to_table",
                "regexp_split_to_array",
                "string_to_table",
                "string_to_array"));
    for (String type : List.of("json", "jsonb")) {
      functions.put(type + "_object_keys", type + "_list_keys");
      for (String suffix : List.of("", "_text")) {
        functions.put(type + "_each" + suffix, type + "_list_keys");
        functions.put(type + "_array_elements" + suffix, type + "_list_elements" + suffix);
      }
    }
    return functions;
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
          expressions.bindExpressions(call.getOperandList()).stream()
              .map(coercion::simplifyValue)
              .toList();
      if (!deferred.listDefinitions(DeferredColumns.Definition.class).isEmpty()
          && !coercion.trySkipUnknownValue()) {
        throw BindErrors.createUnsupportedError(call, "this subquery in the arguments of " + name);
      }
      BoundQuery rows = bindRows(call, arguments);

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
              List<Expression> value =
                  List.of(coercion.simplifyValue(expressions.bindExpression(call)));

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
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : expressions.bindExpressions(call.getOperandList())) {
      Expression simplified = coercion.simplifyValue(argument);
      if (isConstant(List.of(simplified))) {
        expressions.deferred().addConstantOperand(argument);
        arguments.add(simplified);
      } else {
        arguments.add(correlation.bindArgument(argument));
      }
    }
    BoundQuery rows = bindRows(call, arguments);
    if (rows.columns().size() > 2) {
      throw BindErrors.createUnsupportedError(
          call, "a function with several result columns outside FROM");
    }
    Expression value = rows.columns().getFirst();
    Expression result =
        expressions
            .deferred()
            .defineColumn(
                new DeferredColumns.SetFunction(
                    call,
                    correlation.createSubquery(rows.relation()),
                    value,
                    IndexedRows.describeCall(
                        coercion, FunctionBinder.getFunctionName(call), arguments)),
                value.type());
    return coercion.getDeclaredTypes().inheritType(result, value);
  }

  static SqlCall removeOrdinality(SqlCall node) {
    return node.getOperator().equals(PostgresOperators.WITH_ORDINALITY) ? node.operand(0) : node;
  }

  private static boolean isConstant(List<Expression> arguments) {
    return ScalarExpressions.findColumns(arguments).isEmpty();
  }

  /**
   * Returns {@code count} rows for the one row of {@code input}. {@code valueFactory} computes a
   * row's value from its number, which starts at 1.
   */
  private BoundQuery createCorrelatedRows(
      String name, Relation input, Expression count, UnaryOperator<Expression> valueFactory) {
    ColumnReference ordinality = binder.getAllocator().createColumn(DataType.BIGINT);
    Expression value =
        ExpressionSimplifier.simplifyExpression(
            valueFactory.apply(coercion.castExpression(ordinality, DataType.INTEGER)));
    ColumnReference output = binder.getAllocator().createColumn(value.type());
    return new BoundQuery(
        new Relation.Replicate(
                input,
                ExpressionSimplifier.simplifyExpression(
                    coercion.castExpression(count, DataType.BIGINT)),
                ordinality)
            .applyDefinitions(Map.of(output, value)),
        List.of(name, "ordinality"),
        List.of(output, ordinality));
  }

  private BoundQuery bindCorrelatedSeries(Expression start, Expression stop, long step) {
    Literal stepLiteral = new Literal(step, start.type());
    Expression span = coercion.createCall("-", stop, start);
    Literal stepUnits = new Literal(step, DataType.BIGINT);
    return createCorrelatedRows(
        "generate_series",
        Relation.SINGLE_ROW,
        coercion.createCall("/", coercion.createCall("+", span, stepUnits), stepUnits),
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
    if (name.equals("pg_options_to_table") && arguments.size() == 1) {
      BoundQuery entries =
          bindEntries(
              replaceInElements(arguments.getFirst(), "=[^\u0001]*", ""),
              replaceInElements(arguments.getFirst(), "(^|\u0001)[^=]*=", "\\1"));
      return new BoundQuery(
          entries.relation(),
          List.of("option_name", "option_value", "ordinality"),
          entries.columns());
    }
    if (!ARRAY_FUNCTIONS.containsKey(name)) {
      BoundQuery rows = bindRows(name, call, arguments);
      return name.equals("unnest")
          ? new BoundQuery(
              rows.relation(),
              rows.names(),
              List.of(
                  coercion
                      .getDeclaredTypes()
                      .inheritType(rows.columns().getFirst(), arguments.getFirst()),
                  rows.columns().getLast()))
          : rows;
    }
    boolean listsMap =
        ARRAY_FUNCTIONS.get(name).endsWith("_keys")
            && arguments.size() == 1
            && arguments.getFirst().type().equals(DataType.MAP)
            && !name.endsWith("_each");
    Expression array =
        coercion.createCall(listsMap ? "map_keys" : ARRAY_FUNCTIONS.get(name), arguments);
    if (name.contains("_each")) {
      arguments.forEach(PredicateBinder::requireStable);
      Expression values =
          coercion.createCall(
              listsMap ? "map_values" : name.replace("_each", "_list_values"), arguments);
      if (JsonOperands.hasJsonType(values)
          && JsonOperands.getOrigin(coercion, arguments.getFirst())
              == DeclaredTypes.Type.MAP_OBJECT) {
        values = coercion.getDeclaredTypes().declareType(values, DeclaredTypes.Type.MAP_VALUE);
      }
      return bindEntries(array, values);
    }
    BoundQuery elements = bindRows("unnest", call, List.of(array));
    return new BoundQuery(
        elements.relation(),
        List.of(name.contains("_array_elements") ? "value" : name, "ordinality"),
        elements.columns());
  }

  /** Returns a row for each index of two arrays of equal length. */
  private BoundQuery bindEntries(Expression keys, Expression values) {
    ColumnAllocator allocator = binder.getAllocator();
    Map<ColumnReference, Expression> arrays = new LinkedHashMap<>();
    Map<ColumnReference, Expression> elements = new LinkedHashMap<>();
    ColumnReference ordinality = allocator.createColumn(DataType.BIGINT);
    for (Expression array : List.of(keys, values)) {
      Expression element =
          coercion.createCall(
              "element_at",
              allocator.defineColumn(arrays, coercion.simplifyValue(array), array.type()),
              ordinality);
      allocator.defineColumn(elements, element, element.type());
    }
    Expression count =
        coercion.castExpression(
            coercion.createCall("cardinality", arrays.keySet().iterator().next()), DataType.BIGINT);
    return new BoundQuery(
        new Relation.Replicate(Relation.SINGLE_ROW.applyDefinitions(arrays), count, ordinality)
            .applyDefinitions(elements),
        List.of("key", "value", "ordinality"),
        Stream.concat(elements.keySet().stream(), Stream.of(ordinality)).toList());
  }

  /** {@code pattern} applies to the elements of {@code array}, with U+0001 between them. */
  private Expression replaceInElements(Expression array, String pattern, String replacement) {
    Function<String, Expression> text = value -> new Literal(value, DataType.VARCHAR);
    Expression separator = text.apply("\u0001");
    return coercion.createCall(
        "string_to_array",
        coercion.createCall(
            "regexp_replace",
            coercion.createCall("array_to_string", array, separator),
            text.apply(pattern),
            text.apply(replacement),
            text.apply("g")),
        separator);
  }

  private BoundQuery bindRows(String name, SqlCall call, List<Expression> arguments) {
    if (name.equals("generate_series") && (arguments.size() == 2 || arguments.size() == 3)) {
      return bindSeries(call, arguments);
    }
    if (name.equals("unnest") && arguments.size() > 1) {
      throw BindErrors.createUnsupportedError(call, "unnest of several arrays");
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
      ColumnReference array = binder.getAllocator().createColumn(arrayType);
      return createCorrelatedRows(
          name,
          Relation.SINGLE_ROW.applyDefinitions(
              Map.of(array, ExpressionSimplifier.simplifyExpression(arguments.getFirst()))),
          name.equals("unnest")
              ? coercion.createCall("cardinality", array)
              : coercion.createCall("array_length", array, arguments.getLast()),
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
    if (arguments.stream()
        .map(Expression::type)
        .anyMatch(type -> TypeRules.isDateOrTimestamp(type) || type.equals(DataType.INTERVAL))) {
      return bindTimestampSeries(call, arguments);
    }
    DataType type =
        FunctionCatalog.findCommonType(
            coercion.listTypes(List.of(arguments.get(0), arguments.get(1), step)));
    if (type.kind() == TypeKind.DECIMAL || type.kind() == TypeKind.NUMERIC) {
      return bindNumericSeries(arguments.get(0), arguments.get(1), step);
    }
    if (!TypeRules.isInteger(type)) {
      throw BindErrors.createUnsupportedError(call, "generate_series over type " + type);
    }
    if (!isConstant(arguments)
        && step instanceof Literal
        && evaluateArgument(step, type) instanceof Long fixedStep
        && fixedStep != 0) {
      return bindCorrelatedSeries(
          PredicateBinder.requireStable(coercion.castExpression(arguments.get(0), type)),
          coercion.castExpression(arguments.get(1), type),
          fixedStep);
    }
    Object start = evaluateArgument(arguments.get(0), type);
    Object stop = evaluateArgument(arguments.get(1), type);
    if (!(start instanceof Long first
        && stop instanceof Long last
        && evaluateArgument(step, type) instanceof Long units)) {
      return createRows("generate_series", type, Stream::empty);
    }
    if (units == 0) {
      throw createZeroStepError();
    }
    return createRows(
        "generate_series",
        type,
        () ->
            Stream.iterate(
                first,
                value -> value != null && Long.compare(value, last) != Long.signum(units),
                value -> advanceSeries(value, units)));
  }

  private BoundQuery bindNumericSeries(Expression start, Expression stop, Expression step) {
    if (!(evaluateArgument(start, DataType.NUMERIC) instanceof BigDecimal first
        && evaluateArgument(stop, DataType.NUMERIC) instanceof BigDecimal last
        && evaluateArgument(step, DataType.NUMERIC) instanceof BigDecimal increment)) {
      return createRows("generate_series", DataType.NUMERIC, Stream::empty);
    }
    if (increment.signum() == 0) {
      throw createZeroStepError();
    }
    return createRows(
        "generate_series",
        DataType.NUMERIC,
        () ->
            Stream.iterate(
                first, value -> value.compareTo(last) != increment.signum(), increment::add));
  }

  private static LogLakeException createZeroStepError() {
    return new LogLakeException(ErrorCode.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
  }

  private BoundQuery bindTimestampSeries(SqlCall call, List<Expression> arguments) {
    DataType type =
        FunctionCatalog.resolveScalar(TimestampSeries.ARRAY_FUNCTION, coercion.listTypes(arguments))
            .argumentTypes()
            .getFirst();
    if (!isConstant(arguments)) {
      BoundQuery elements =
          bindRows(
              "unnest",
              call,
              List.of(coercion.createCall(TimestampSeries.ARRAY_FUNCTION, arguments)));
      return new BoundQuery(
          elements.relation(), List.of("generate_series", "ordinality"), elements.columns());
    }
    Object start = evaluateArgument(arguments.get(0), type);
    Object stop = evaluateArgument(arguments.get(1), type);
    Object step = evaluateArgument(arguments.get(2), DataType.INTERVAL);
    ZoneId zone = type.withTimeZone() ? binder.getEnvironment().getTimeZone() : ZoneOffset.UTC;
    return createRows(
        "generate_series",
        type,
        () ->
            start instanceof Long first
                    && stop instanceof Long last
                    && step instanceof Interval interval
                ? TimestampSeries.generateValues(first, last, interval, zone).boxed()
                : Stream.empty());
  }

  /** Returns null on overflow, which ends the series. */
  private static @Nullable Long advanceSeries(long value, long units) {
    return value + units == LongMath.saturatedAdd(value, units)
        ? Long.valueOf(value + units)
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
            false,
            () ->
                Streams.mapWithIndex(
                        values.get(),
                        (value, index) -> Arrays.<@Nullable Object>asList(value, index + 1))
                    .iterator()),
        List.of(name, "ordinality"),
        outputs);
  }
}
