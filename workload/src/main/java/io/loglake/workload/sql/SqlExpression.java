package io.loglake.workload.sql;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scalar or aggregate expression. */
public sealed interface SqlExpression {
  /** Returns whether the expression reads a value that is NULL in some generated rows. */
  default boolean isNullable() {
    return false;
  }

  /** Returns whether the expression is a text column or a map value. */
  default boolean isText() {
    return false;
  }

  record ColumnValue(String name, boolean isText, boolean isNullable) implements SqlExpression {}

  record MapValue(String column, String key) implements SqlExpression {
    @Override
    public boolean isText() {
      return true;
    }

    @Override
    public boolean isNullable() {
      return true;
    }
  }

  /** {@code value} is a String, Long, BigDecimal or Instant. */
  record Literal(Object value) implements SqlExpression {}

  record Call(SqlOperator operator, List<SqlExpression> operands) implements SqlExpression {}

  /** {@code values} are of the types of a {@link Literal}. */
  record InList(SqlExpression operand, List<?> values) implements SqlExpression {}

  record InSubquery(SqlExpression operand, Select subquery) implements SqlExpression {}

  /**
   * An aggregate over the rows that satisfy {@code filter}.
   *
   * @param argument null for {@code count(*)}
   * @param usesCase whether the filter is written as {@code CASE} instead of {@code FILTER}
   */
  record Aggregate(
      AggregateFunction function,
      @Nullable SqlExpression argument,
      @Nullable SqlExpression filter,
      boolean usesCase)
      implements SqlExpression {}

  record WindowFunnel(Duration window, SqlExpression time, List<SqlExpression> steps)
      implements SqlExpression {}

  enum AggregateFunction {
    COUNT,
    COUNT_DISTINCT,
    SUM,
    AVG,
    MAX
  }
}
