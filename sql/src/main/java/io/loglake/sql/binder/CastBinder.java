package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.parser.PostgresOperators;
import io.loglake.sql.parser.TypeNames;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/** Binds casts, typed literals and AT TIME ZONE. */
final class CastBinder {
  private static final Set<String> ZONED_FUNCTIONS =
      Set.of(
          "now",
          "current_timestamp",
          "transaction_timestamp",
          "statement_timestamp",
          "to_timestamp");
  private static final Set<String> UTC_NAMES =
      Set.of("utc", "etc/utc", "gmt", "etc/gmt", "z", "zulu", "uct");

  private final ExpressionBinder expressions;
  private final TypeCoercion coercion;

  CastBinder(ExpressionBinder expressions) {
    this.expressions = expressions;
    coercion = expressions.getCoercion();
  }

  Expression bindCast(SqlCall call) {
    String typeName = getTypeName(call);
    DataType type = TypeNames.resolveType(typeName);
    if (type.equals(DataType.VARCHAR) && getTypeName(call.operand(0)).startsWith("reg")) {
      return bindObjectName(
          getTypeName(call.operand(0)), expressions.bindExpression(call.operand(0)));
    }
    Expression value =
        type.equals(DataType.INTERVAL)
            ? expressions.bindOperand(call.operand(0))
            : expressions.bindExpression(call.operand(0));
    if (type.equals(DataType.INTERVAL)) {
      if (value instanceof Literal literal && literal.value() instanceof String text) {
        return CalendarIntervals.parseInterval(text);
      }
      if (value instanceof Call concatenation
          && concatenation.function().equals("||")
          && concatenation.arguments().getLast() instanceof Literal literal
          && literal.value() instanceof String unit
          && unit.matches("(?i) *(month|year)s?")) {
        return CalendarIntervals.bindArithmetic(
            coercion,
            "*",
            CalendarIntervals.parseInterval("1 " + unit),
            coercion.castExpression(concatenation.arguments().getFirst(), DataType.INTEGER),
            call);
      }
      if (value.type().equals(type)) {
        return value;
      }
    }
    if (typeName.startsWith("reg") && !typeName.endsWith("[]")) {
      // As a result, an object identifier shows as its name; a name is cast in order to compare it
      // with identifiers.
      return value.type().equals(DataType.VARCHAR)
          ? BuiltinDefinitions.bindFunction(expressions, "to_" + typeName, List.of(value))
              .orElseThrow(() -> BindErrors.createUnsupportedError(call, "a cast to " + typeName))
          : bindObjectName(typeName, value);
    }
    return applyModifiers(coercion.castExpression(value, type), TypeNames.getModifiers(typeName));
  }

  private Expression bindObjectName(String typeName, Expression identifier) {
    return identifier.type().equals(DataType.VARCHAR)
        ? identifier
        : BuiltinDefinitions.bindFunction(expressions, typeName + "out", List.of(identifier))
            .orElseThrow(
                () ->
                    new LogLakeException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "a cast to " + typeName + " is not supported"));
  }

  private Expression applyModifiers(Expression value, List<Integer> modifiers) {
    if (modifiers.isEmpty()) {
      return value;
    }
    return switch (value.type().kind()) {
      case VARCHAR ->
          coercion.createCall(
              "left", value, new Literal((long) modifiers.getFirst(), DataType.INTEGER));
      case NUMERIC ->
          coercion.createCall(
              "round",
              value,
              new Literal(
                  modifiers.size() > 1 ? (long) modifiers.getLast() : 0L, DataType.INTEGER));
      case TIMESTAMP -> {
        long unitMillis = (long) Math.pow(10, Math.max(0, 3 - modifiers.getFirst()));
        yield unitMillis == 1
            ? value
            : coercion.createCall(
                "date_bin",
                new Literal(unitMillis, DataType.INTERVAL),
                coercion.createCall("+", value, new Literal(unitMillis / 2, DataType.INTERVAL)),
                new Literal(0L, DataType.TIMESTAMP));
      }
      default -> value;
    };
  }

  /**
   * PostgreSQL converts an instant to the zone's wall clock, and a plain timestamp the other way.
   * Both are TIMESTAMP here, so the direction follows from the operand's syntax, and is refused
   * where that does not decide it.
   */
  Expression bindTimeZone(SqlNode valueNode, SqlNode zoneNode) {
    Expression value =
        coercion.castExpression(expressions.bindExpression(valueNode), DataType.TIMESTAMP);
    Expression zone = coercion.assignType(expressions.bindExpression(zoneNode), DataType.VARCHAR);
    if (zone instanceof Literal literal
        && literal.value() instanceof String name
        && UTC_NAMES.contains(name.toLowerCase(Locale.ROOT))) {
      return value;
    }
    return coercion.createCall(isInstant(valueNode) ? "to_local_time" : "timezone", zone, value);
  }

  /**
   * Returns whether {@code node}, which has a TIMESTAMP value, may itself turn values of other
   * types into an instant.
   */
  static boolean mayCreateInstant(SqlNode node, Expression value) {
    String name =
        node instanceof SqlCall call
            ? FunctionBinder.getFunctionName(call)
            : node instanceof SqlIdentifier identifier ? identifier.names.getLast() : "";
    boolean truncatesDate =
        name.equals("date_trunc")
            && (!(value instanceof Call truncation)
                || truncation.arguments().stream()
                    .anyMatch(argument -> ScalarExpressions.isCall(argument, "cast")));
    return node instanceof SqlDynamicParam
        || truncatesDate
        || ZONED_FUNCTIONS.contains(name)
        || name.equals("timezone")
        || name.equals(PostgresOperators.AT_TIME_ZONE)
        || getTypeName(node).startsWith("timestamptz");
  }

  private boolean isInstant(SqlNode node) {
    String typeName = TypeNames.getBaseName(getTypeName(node));
    if (typeName.startsWith("timestamp") || typeName.equals("date")) {
      return !typeName.equals("timestamp");
    }
    if (node instanceof SqlIdentifier identifier) {
      if (identifier.isSimple() && ZONED_FUNCTIONS.contains(identifier.getSimple())) {
        return true;
      }
      if (expressions.bindExpression(node) instanceof ColumnReference column
          && expressions.binder().isLocalTimestamp(column)) {
        return false;
      }
    } else if (node instanceof SqlCall call) {
      String name = FunctionBinder.getFunctionName(call);
      if (ZONED_FUNCTIONS.contains(name)) {
        return true;
      }
      if (name.equals(PostgresOperators.AT_TIME_ZONE) || name.equals("timezone")) {
        return !isInstant(call.operand(name.equals("timezone") ? 1 : 0));
      }
      if (Set.of("+", "-", "min", "max", "date_trunc").contains(name)) {
        return isInstant(call.operand(name.equals("date_trunc") ? 1 : 0));
      }
    }
    throw BindErrors.createError(
        ErrorCode.FEATURE_NOT_SUPPORTED,
        node,
        "AT TIME ZONE cannot tell whether this value is an instant or a local time",
        "Cast it to timestamptz if it is an instant, or to timestamp if it is a local time.");
  }

  /** Returns the target of a cast, or an empty string for any other node. */
  private static String getTypeName(SqlNode node) {
    return node instanceof SqlCall call && call.getOperator().equals(PostgresOperators.CAST)
        ? call.<SqlIdentifier>operand(1).getSimple()
        : "";
  }
}
