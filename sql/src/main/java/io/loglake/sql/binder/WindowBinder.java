package io.loglake.sql.binder;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.PlanNode;
import io.loglake.sql.plan.Ordering;
import io.loglake.sql.plan.Predicates;
import io.loglake.sql.plan.WindowDefinition;
import java.time.Duration;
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
  private static final long MILLIS_PER_DAY = Duration.ofDays(1).toMillis();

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
    List<Expression> partitioning = expressions.bindExpressions(window.getPartitionList());
    List<Ordering> ordering =
        ExpressionBinder.bindOrdering(window.getOrderList(), expressions::bindExpression);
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
    return new WindowDefinition(
        partitioning,
        ordering,
        new PlanNode.Frame(
            window.isRows(),
            bindBound(start, window, ordering),
            end == null ? Long.valueOf(0) : bindBound(end, window, ordering)));
  }

  private @Nullable Long bindBound(SqlNode bound, SqlWindow window, List<Ordering> ordering) {
    if (!(bound instanceof SqlCall call)) {
      return SqlWindow.isCurrentRow(bound) ? Long.valueOf(0) : null;
    }
    Expression offset = expressions.bindExpression(call.operand(0));
    long distance =
        window.isRows()
            ? evaluateOffset(offset, DataType.BIGINT)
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
    boolean isTemporal =
        Set.of(TypeKind.TIMESTAMP, TypeKind.INTERVAL, TypeKind.DATE).contains(type.kind());
    DataType unitType =
        isTemporal
            ? DataType.INTERVAL
            : type.kind() == TypeKind.DECIMAL
                ? DataType.createDecimal(DataType.MAX_DECIMAL_PRECISION, type.scale())
                : DataType.BIGINT;
    if (!type.isLongBacked() || type.kind() == TypeKind.BOOLEAN) {
      throw BindErrors.createUnsupportedError(window, "RANGE with an offset over type " + type);
    }
    Expression typedOffset = coercion.assignType(offset, unitType);
    long distance = evaluateOffset(typedOffset, unitType);
    if (coercion
            .createCall("<>", typedOffset, new Literal(distance, unitType))
            .equals(Predicates.TRUE)
        || type.kind() == TypeKind.DATE && distance % MILLIS_PER_DAY != 0) {
      throw BindErrors.createUnsupportedError(
          window, "a RANGE offset finer than the ORDER BY column");
    }
    return type.kind() == TypeKind.DATE ? distance / MILLIS_PER_DAY : distance;
  }

  private long evaluateOffset(Expression offset, DataType type) {
    Object value =
        expressions.getCoercion().requireConstant(offset, type, "a frame offset").value();
    if (value instanceof Long distance && distance >= 0) {
      return distance;
    }
    if (value == null && expressions.getCoercion().trySkipUnknownValue()) {
      return 0;
    }
    throw new LogLakeException(
        ErrorCode.INVALID_PARAMETER_VALUE, "a frame offset must not be NULL or negative");
  }
}
