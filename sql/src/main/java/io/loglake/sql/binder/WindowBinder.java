package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.TimeZones;
import io.loglake.engine.value.ValueOrder;
import io.loglake.sql.plan.Ordering;
import io.loglake.sql.plan.Predicates;
import io.loglake.sql.plan.WindowDefinition;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/** Binds an OVER clause. */
final class WindowBinder {

  private final ExpressionBinder expressions;

  WindowBinder(ExpressionBinder expressions) {
    this.expressions = expressions;
  }

  WindowDefinition bindWindow(SqlNode over) {
    return expressions
        .binder()
        .bindNested(
            over,
            () ->
                over instanceof SqlWindow window
                    ? bindSpecification(window)
                    : bindWindow(findWindow((SqlIdentifier) over)));
  }

  private SqlWindow findWindow(SqlIdentifier name) {
    return Optional.ofNullable(expressions.windows().get(name.toString()))
        .orElseThrow(
            () ->
                BindErrors.createError(
                    ErrorCode.UNDEFINED_OBJECT,
                    name,
                    "window \"" + name.getSimple() + "\" does not exist"));
  }

  private WindowDefinition bindSpecification(SqlWindow window) {
    List<Expression> partitioning =
        expressions.bindExpressions(window.getPartitionList()).stream()
            .map(key -> JsonOperands.createGroupKey(expressions.getCoercion(), key))
            .toList();
    List<Ordering> ordering =
        expressions.bindOrdering(window.getOrderList(), expressions::bindExpression);
    if (window.getRefName() != null) {
      WindowDefinition base = bindWindow(window.getRefName());
      if (!partitioning.isEmpty()
          || !ordering.isEmpty() && !base.ordering().isEmpty()
          || !base.frame().equals(WindowDefinition.DEFAULT_FRAME)) {
        throw BindErrors.createError(
            ErrorCode.SYNTAX_ERROR,
            window,
            "cannot override the clauses of window \"" + window.getRefName() + "\"");
      }
      partitioning = base.partitioning();
      ordering = ordering.isEmpty() ? base.ordering() : ordering;
    }
    SqlNode start = window.getLowerBound();
    SqlNode end = window.getUpperBound();
    if (start == null) {
      return new WindowDefinition(partitioning, ordering, WindowDefinition.DEFAULT_FRAME);
    }
    if (SqlWindow.isUnboundedFollowing(start)
        || end != null && SqlWindow.isUnboundedPreceding(end)) {
      throw BindErrors.createError(
          ErrorCode.SYNTAX_ERROR,
          window,
          "a frame cannot start at UNBOUNDED FOLLOWING or end at UNBOUNDED PRECEDING");
    }
    Long startOffset = bindBound(start, window, ordering);
    Long endOffset = end == null ? Long.valueOf(0) : bindBound(end, window, ordering);
    boolean hasIntervals =
        isTemporalRange(window, ordering) && (start instanceof SqlCall || end instanceof SqlCall);
    return new WindowDefinition(
        partitioning,
        ordering,
        new PlanNode.Frame(
            window.isRows(),
            startOffset,
            endOffset,
            hasIntervals
                ? new PlanNode.FrameIntervals(
                    bindInterval(start),
                    bindInterval(end),
                    TimeZones.formatArgument(
                        ordering.getFirst().expression().type().withTimeZone()
                            ? expressions.binder().getEnvironment().getTimeZone()
                            : ZoneOffset.UTC))
                : null));
  }

  private static boolean isTemporalRange(SqlWindow window, List<Ordering> ordering) {
    return !window.isRows()
        && ordering.size() == 1
        && Set.of(TypeKind.TIMESTAMP, TypeKind.INTERVAL, TypeKind.DATE)
            .contains(ordering.getFirst().expression().type().kind());
  }

  /** Returns zero for a bound without an offset. */
  private Interval bindInterval(@Nullable SqlNode bound) {
    return bound instanceof SqlCall call
        ? (Interval)
            evaluateOffset(
                expressions.bindExpression(call.operand(0)), DataType.INTERVAL, Interval.ZERO)
        : Interval.ZERO;
  }

  private @Nullable Long bindBound(SqlNode bound, SqlWindow window, List<Ordering> ordering) {
    if (!(bound instanceof SqlCall call)) {
      return SqlWindow.isCurrentRow(bound) ? Long.valueOf(0) : null;
    }
    if (isTemporalRange(window, ordering)) {
      return call.getKind() == SqlKind.PRECEDING ? -1L : 1L;
    }
    Expression offset = expressions.bindExpression(call.operand(0));
    long distance =
        window.isRows()
            ? (Long) evaluateOffset(offset, DataType.BIGINT, 0L)
            : evaluateRangeOffset(offset, window, ordering);
    return call.getKind() == SqlKind.PRECEDING ? -distance : distance;
  }

  /** Returns a RANGE offset in the stored unit of the ordering column. */
  private long evaluateRangeOffset(Expression offset, SqlWindow window, List<Ordering> ordering) {
    if (ordering.size() != 1) {
      throw BindErrors.createError(
          ErrorCode.SYNTAX_ERROR,
          window,
          "RANGE with an offset requires exactly one ORDER BY column");
    }
    TypeCoercion coercion = expressions.getCoercion();
    DataType type = ordering.getFirst().expression().type();
    if (type.kind() == TypeKind.DOUBLE) {
      double distance = (Double) evaluateOffset(offset, DataType.DOUBLE, 0.0);
      if (Double.isNaN(distance)) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE, "a frame offset must not be NaN");
      }
      return Double.doubleToLongBits(Math.abs(distance));
    }
    DataType unitType =
        switch (type.kind()) {
          case INTEGER, BIGINT -> DataType.BIGINT;
          case DECIMAL -> DataType.createDecimal(DataType.MAX_DECIMAL_PRECISION, type.scale());
          case NUMERIC ->
              DataType.createDecimal(
                  DataType.MAX_DECIMAL_PRECISION, PlanNode.Frame.NUMERIC_OFFSET_SCALE);
          default ->
              throw BindErrors.createUnsupportedError(
                  window, "RANGE with an offset over type " + type);
        };
    Expression typedOffset = coercion.assignType(offset, unitType);
    long distance = (Long) evaluateOffset(typedOffset, unitType, 0L);
    if (ExpressionSimplifier.simplifyExpression(
            coercion.createCall("<>", typedOffset, new Literal(distance, unitType)))
        .equals(Predicates.TRUE)) {
      throw BindErrors.createUnsupportedError(
          window, "a RANGE offset finer than the ORDER BY column");
    }
    return distance;
  }

  private Object evaluateOffset(Expression offset, DataType type, Object zero) {
    Object value =
        expressions.getCoercion().requireConstant(offset, type, "a frame offset").value();
    if (value != null && ValueOrder.compareBoxed(value, zero) >= 0) {
      return value;
    }
    if (value == null && expressions.getCoercion().trySkipUnknownValue()) {
      return zero;
    }
    throw new LogLakeException(
        ErrorCode.INVALID_PARAMETER_VALUE, "a frame offset must not be NULL or negative");
  }
}
