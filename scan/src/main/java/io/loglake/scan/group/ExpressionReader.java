package io.loglake.scan.group;

import com.google.common.primitives.Ints;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expressions;
import io.loglake.scan.filter.KernelDeclinedException;
import io.loglake.scan.task.ExpressionDerivation;
import io.loglake.scan.task.ScanPipeline;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression over a scan's columns at the first row of each range of a batch. Not
 * thread-safe.
 */
public final class ExpressionReader {
  /** A kernel reserves the batch of only one column. The engine divides batches by all of them. */
  private static final long MAX_HELD_INPUT_BYTES = 8 << 20;

  private final List<Column> columns;
  private final Expression expression;
  private final Function<Batch, ColumnVector> evaluator;
  private final List<ColumnReader> inputs = new ArrayList<>();

  /**
   * Throws {@link KernelDeclinedException} for a volatile function, since kernels do not evaluate
   * each row exactly once.
   */
  public ExpressionReader(ScanPipeline pipeline, Expression scanExpression) {
    if (!Expressions.isDeterministic(scanExpression)) {
      throw new KernelDeclinedException(
          Counter.DECLINED_FUNCTION, "the expression calls a volatile function");
    }
    ExpressionDerivation derivation =
        ExpressionDerivation.create(pipeline.scan().columns(), scanExpression);
    columns = derivation.inputs();
    expression = derivation.expression();
    evaluator = derivation.createFunction();
  }

  public List<Column> getColumns() {
    return columns;
  }

  DataType getType() {
    return expression.type();
  }

  boolean isColumn() {
    return expression instanceof ColumnReference;
  }

  /** Makes the following calls refer to the segment of {@code reader}. */
  public void bind(SegmentReader reader) {
    inputs.clear();
    for (Column column : columns) {
      inputs.add(new ColumnReader(reader, column));
    }
  }

  ColumnReader getFirstInput() {
    return inputs.getFirst();
  }

  boolean hasConstantRuns() {
    return inputs.stream().allMatch(ColumnReader::hasConstantRuns);
  }

  boolean hasMixedRuns() {
    return inputs.stream().anyMatch(ColumnReader::hasMixedRuns);
  }

  void markMixedRuns(int[] runs, int count, int[] marks) {
    for (ColumnReader input : inputs) {
      input.markMixedRuns(runs, count, marks);
    }
  }

  /**
   * Returns the sum of the selected rows of each range, or null if the rows must be added one by
   * one.
   */
  public @Nullable ColumnVector trySumRanges(RangeBatch batch) {
    return isColumn() && getType().isLongBacked() && !batch.isPerRow
        ? getFirstInput().trySumRanges(batch)
        : null;
  }

  public boolean isConstantInRanges(RangeBatch batch) {
    int[] marks = new int[batch.count];
    markMixedRuns(batch.runs, batch.count, marks);
    return !Ints.contains(marks, Grouping.MIXED);
  }

  public ColumnVector readValues(RangeBatch batch) {
    List<ColumnVector> vectors = new ArrayList<>();
    long sizeBytes = 0;
    for (ColumnReader input : inputs) {
      if (sizeBytes > MAX_HELD_INPUT_BYTES) {
        throw new KernelDeclinedException(
            Counter.DECLINED_MEMORY,
            "the inputs of an expression exceed one batch: sizeBytes=" + sizeBytes);
      }
      vectors.add(input.readValues(batch));
      sizeBytes += vectors.getLast().getSizeBytes();
    }
    return isColumn() ? vectors.getFirst() : evaluator.apply(new Batch(vectors, batch.count));
  }

  /** Evaluates an expression of one column on {@code values}. */
  ColumnVector evaluateValues(ColumnVector values) {
    return evaluator.apply(new Batch(List.of(values), values.size()));
  }

  /** Returns whether the expression has one column, and is NULL where that is NULL. */
  public boolean propagatesNull() {
    if (columns.size() != 1 || isColumn()) {
      return isColumn();
    }
    ColumnVector nullValue =
        Vectors.createVector(columns.getFirst().type(), Collections.singletonList(null));
    try {
      return evaluator.apply(new Batch(List.of(nullValue), 1)).isNull(0);
    } catch (LogLakeException _) {
      // A selected NULL raises the error again.
      return false;
    }
  }

  /**
   * Returns the values at those selected rows of {@code batch} where the only column is not NULL,
   * and writes their groups to the start of {@code groups}. Returns null unless the column is
   * mostly NULL.
   */
  public @Nullable ColumnVector tryReadNonNullRows(RangeBatch batch, IntArrayList groups) {
    ColumnVector values = getFirstInput().tryReadNonNullRows(batch, groups);
    if (values == null) {
      return null;
    }
    return values.size() == 0 ? values : evaluateValues(values);
  }
}
