package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.expression.FunctionCatalog;
import io.loglake.engine.expression.TemporalRewrites;
import io.loglake.engine.function.TypeRules;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.IntervalText;
import io.loglake.engine.value.TimeZones;
import io.loglake.engine.value.Timestamps;
import io.loglake.sql.parser.TypeNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;

/** Binds the date, time and interval constructs that are more than a call of a scalar function. */
final class TemporalBinder {
  private static final List<String> INTERVAL_PARAMETERS =
      List.of("years", "months", "weeks", "days", "hours", "mins", "secs");
  private static final Set<String> TRUNCATING_UNITS =
      Set.of("year", "month", "day", "hour", "minute");

  private final ExpressionBinder expressions;
  private final TypeCoercion coercion;

  TemporalBinder(ExpressionBinder expressions) {
    this.expressions = expressions;
    coercion = expressions.getCoercion();
  }

  /** Binds a cast to a timestamp or interval type, with its precision and qualifier. */
  Expression bindCast(Expression value, String typeName) {
    DataType type = TypeNames.resolveType(typeName);
    Expression result =
        type.equals(DataType.INTERVAL)
            ? castToInterval(value, TypeNames.getIntervalQualifier(typeName))
            : coercion.castExpression(value, getTimestampType(value, type.withTimeZone()));
    List<Integer> modifiers = TypeNames.getModifiers(typeName);
    return modifiers.isEmpty() || (isMilliseconds(result) && modifiers.getFirst() >= 3)
        ? result
        : coercion.createCall(
            "round_seconds", result, new Literal((long) modifiers.getFirst(), DataType.INTEGER));
  }

  private Expression castToInterval(Expression value, String qualifier) {
    Expression interval =
        !qualifier.isEmpty() && value.type().equals(DataType.VARCHAR)
            ? coercion.createCall("parse_interval", value, new Literal(qualifier, DataType.VARCHAR))
            : coercion.castExpression(value, DataType.INTERVAL);
    String unit = IntervalText.getLastUnit(qualifier);
    return TRUNCATING_UNITS.contains(unit)
        ? coercion.createCall("date_trunc", new Literal(unit, DataType.VARCHAR), interval)
        : interval;
  }

  /** With a literal zone, AT TIME ZONE is a cast in that zone, which the planner can invert. */
  Expression bindTimeZone(Expression value, Expression zone) {
    return value.type().kind() == TypeKind.TIMESTAMP
            && ExpressionSimplifier.simplifyExpression(zone) instanceof Literal(String name, _)
        ? FunctionCatalog.resolveCast(
            value,
            getTimestampType(value, !value.type().withTimeZone()),
            TimeZones.parseArgument(name))
        : coercion.createCall("timezone", zone, value);
  }

  /** The unit of the result depends on the values of a constant stride and origin. */
  Expression bindDateBin(List<Expression> arguments) {
    Call call = (Call) coercion.createCall("date_bin", arguments);
    List<Expression> operands = new ArrayList<>(call.arguments());
    operands.set(0, ExpressionSimplifier.simplifyExpression(operands.get(0)));
    operands.set(2, ExpressionSimplifier.simplifyExpression(operands.get(2)));
    Call result = TemporalRewrites.rewriteBinning(new Call(call.function(), operands, call.type()));
    return result.type().equals(call.type()) ? call : result;
  }

  /** Keeps a value of milliseconds in that unit, in which scans group by time. */
  private static DataType getTimestampType(Expression value, boolean withTimeZone) {
    return DataType.getTimestamp(withTimeZone, !isMilliseconds(value));
  }

  private static boolean isMilliseconds(Expression value) {
    return value.type().kind() == TypeKind.TIMESTAMP && value.type().scale() == 0;
  }

  /** Binds {@code make_interval}, whose arguments are positional or named. */
  Expression bindIntervalConstructor(SqlCall call) {
    Map<Integer, Expression> argumentsByIndex = new HashMap<>();
    for (int position = 0; position < call.operandCount(); position++) {
      SqlNode argument = call.operand(position);
      int index = position;
      if (argument instanceof SqlCall named && named.getOperator().getName().equals("=>")) {
        index = INTERVAL_PARAMETERS.indexOf(ColumnNames.deriveName(named.operand(0)));
        argument = named.operand(1);
      }
      if (index < 0
          || index >= INTERVAL_PARAMETERS.size()
          || argumentsByIndex.put(index, expressions.bindExpression(argument)) != null) {
        throw BindErrors.createError(
            ErrorCode.UNDEFINED_FUNCTION,
            call,
            "the arguments of make_interval are " + INTERVAL_PARAMETERS);
      }
    }
    return coercion.createCall(
        "make_interval",
        IntStream.range(0, INTERVAL_PARAMETERS.size())
            .mapToObj(
                index -> argumentsByIndex.getOrDefault(index, new Literal(0L, DataType.INTEGER)))
            .toList());
  }

  /** The result is NUMERIC as in PostgreSQL, so that dividing it keeps the fraction. */
  Expression bindExtract(String field, Expression value) {
    String function = "extract_" + IntervalText.normalizeUnit(field);
    if (!FunctionCatalog.listScalarNames().contains(function)) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE, "unit \"" + field + "\" not recognized");
    }
    Expression result = coercion.createCall(function, value);
    return result.type().kind() == TypeKind.BIGINT
        ? coercion.castExpression(result, DataType.createDecimal(12, 0))
        : result;
  }

  /**
   * Returns the {@code window} of {@code window_funnel} as a count of the units of {@code time}.
   */
  Literal bindFunnelWindow(Expression window, Expression time) {
    Expression typed = coercion.assignType(window, DataType.INTERVAL);
    if (!typed.type().equals(DataType.INTERVAL)) {
      throw TypeRules.createUndefinedError(
          AggregateCall.FUNNEL_FUNCTION, List.of(typed.type(), time.type()));
    }
    long unitMicros = Timestamps.getUnitMicros(AggregateRegistry.getFunnelTimeType(time.type()));
    return new Literal(
        coercion.requireConstant(typed, DataType.INTERVAL, "argument 1 of window_funnel").value()
                instanceof Interval interval
            ? Long.valueOf(Math.floorDiv(interval.computeLengthMicros(), unitMicros))
            : null,
        DataType.BIGINT);
  }
}
