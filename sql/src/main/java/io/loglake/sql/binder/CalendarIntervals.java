package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.ValueText;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.sql.plan.ScalarExpressions;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;

/**
 * Intervals with months or years. An INTERVAL value holds only milliseconds, so these exist only
 * while binding, as a pair of months and milliseconds, until they are added to a date or a
 * timestamp.
 */
final class CalendarIntervals {
  private static final String MARKER = "calendar_interval";

  private static final List<String> CONSTRUCTOR_UNITS =
      List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

  private CalendarIntervals() {}

  static Expression parseInterval(String text) {
    ValueText.Interval interval = ValueText.parseInterval(text);
    Literal millis = new Literal(interval.millis(), DataType.INTERVAL);
    return interval.months() == 0
        ? millis
        : createInterval(new Literal((long) interval.months(), DataType.INTEGER), millis);
  }

  /** Binds {@code make_interval}, whose arguments are positional or named. */
  static Expression bindConstructor(ExpressionBinder expressions, SqlCall call) {
    Expression sum = new Literal(0L, DataType.INTERVAL);
    for (int index = 0; index < call.operandCount(); index++) {
      SqlCall namedArgument =
          call.operand(index) instanceof SqlCall argument
                  && argument.getOperator().getName().equals("=>")
              ? argument
              : null;
      String unit =
          namedArgument != null
              ? ColumnNames.deriveName(namedArgument.operand(0))
              : index < CONSTRUCTOR_UNITS.size() ? CONSTRUCTOR_UNITS.get(index) : "";
      if (!CONSTRUCTOR_UNITS.contains(unit)) {
        throw BindErrors.createError(
            ErrorCode.UNDEFINED_FUNCTION,
            call,
            "the arguments of make_interval are " + CONSTRUCTOR_UNITS);
      }
      Expression count =
          expressions.bindExpression(
              namedArgument == null ? call.operand(index) : namedArgument.operand(1));
      if (!(count instanceof Literal literal && Long.valueOf(0).equals(literal.value()))) {
        sum =
            bindArithmetic(
                expressions.getCoercion(),
                "+",
                sum,
                bindArithmetic(
                    expressions.getCoercion(), "*", parseInterval("1 " + unit), count, call),
                call);
      }
    }
    return sum;
  }

  static Expression rejectMonths(Expression expression, SqlNode node) {
    if (hasMonths(expression)) {
      throw BindErrors.createError(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          node,
          "an interval of months or years can only be added to or subtracted from a date or timestamp");
    }
    return expression;
  }

  static Expression bindNegation(TypeCoercion coercion, Expression operand) {
    return hasMonths(operand)
        ? createInterval(
            coercion.createCall("negate", getMonths(operand)),
            coercion.createCall("negate", getMillis(operand)))
        : coercion.createCall("negate", operand);
  }

  /** Binds {@code +}, {@code -} or {@code *}. */
  static Expression bindArithmetic(
      TypeCoercion coercion, String operator, Expression left, Expression right, SqlNode node) {
    if (!hasMonths(left) && !hasMonths(right)) {
      return coercion.createCall(operator, left, right);
    }
    if (operator.equals("-")) {
      return bindArithmetic(
          coercion,
          "+",
          left,
          right.type().equals(DataType.INTERVAL)
              ? bindNegation(coercion, right)
              : rejectMonths(left, node),
          node);
    }
    Expression interval = hasMonths(right) ? right : left;
    Expression other = hasMonths(right) ? left : right;
    if (operator.equals("*")) {
      Expression factor = coercion.assignType(other, DataType.INTEGER);
      if (!Set.of(TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.DECIMAL)
              .contains(factor.type().kind())
          || factor.type().scale() > 0) {
        return rejectMonths(interval, node);
      }
      return ScalarExpressions.checkSize(
          createInterval(
              coercion.castExpression(
                  coercion.createCall("*", getMonths(interval), factor), DataType.INTEGER),
              coercion.createCall("*", getMillis(interval), factor)));
    }
    if (other.type().equals(DataType.INTERVAL)) {
      return createInterval(
          coercion.createCall("+", getMonths(interval), getMonths(other)),
          coercion.createCall("+", getMillis(interval), getMillis(other)));
    }
    Expression timestamp =
        other.type().equals(DataType.DATE)
            ? coercion.castExpression(other, DataType.TIMESTAMP)
            : coercion.assignType(other, DataType.TIMESTAMP);
    return coercion.createCall(
        "+",
        coercion.createCall("add_months", timestamp, getMonths(interval)),
        getMillis(interval));
  }

  static Expression getMonths(Expression interval) {
    return hasMonths(interval)
        ? ((Call) interval).arguments().getFirst()
        : new Literal(0L, DataType.INTEGER);
  }

  static Expression getMillis(Expression interval) {
    return hasMonths(interval) ? ((Call) interval).arguments().getLast() : interval;
  }

  private static boolean hasMonths(Expression expression) {
    return ScalarExpressions.isCall(expression, MARKER);
  }

  private static Expression createInterval(Expression months, Expression millis) {
    return new Call(MARKER, List.of(months, millis), DataType.INTERVAL);
  }
}
