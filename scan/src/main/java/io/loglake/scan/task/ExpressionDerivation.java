package io.loglake.scan.task;

import io.loglake.cache.derived.Derivation;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expression.Literal;
import io.loglake.engine.plan.Expressions;
import io.loglake.scan.filter.ExpressionSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An expression as a cached column. Its column references index {@code inputs}. */
public record ExpressionDerivation(List<Column> inputs, Expression expression)
    implements Derivation {

  /** The column references of {@code expression} index {@code scanColumns}. */
  public static ExpressionDerivation create(List<Column> scanColumns, Expression expression) {
    // Inputs in the order of their first use make the result independent of the scan's columns.
    List<Column> inputs = new ArrayList<>();
    Expression normalized =
        Expressions.replaceColumns(
            expression, reference -> addReference(inputs, scanColumns.get(reference.index())));
    return new ExpressionDerivation(inputs, normalized);
  }

  /** Returns a reference to {@code column}, which it appends unless {@code columns} has it. */
  static Expression addReference(List<Column> columns, Column column) {
    if (!columns.contains(column)) {
      columns.add(column);
    }
    return new ColumnReference(columns.indexOf(column), column.type());
  }

  @Override
  public DataType type() {
    return expression.type();
  }

  @Override
  public long estimateHeapBytes() {
    return ExpressionSizes.estimateHeapBytes(expression);
  }

  @Override
  public boolean isPartOfInput() {
    return isMapKey(expression);
  }

  @Override
  public @Nullable String findMapKey() {
    return isMapKey(expression)
            && ((Literal) ((Call) expression).arguments().getLast()).value() instanceof String key
        ? key
        : null;
  }

  public static boolean isMapKey(Expression expression) {
    return expression instanceof Call call
        && call.function().equals("element_at")
        && call.arguments().getFirst() instanceof ColumnReference
        && call.arguments().getLast() instanceof Literal;
  }

  @Override
  public Function<Batch, ColumnVector> createFunction() {
    return ExpressionCompiler.compile(expression)::evaluate;
  }
}
