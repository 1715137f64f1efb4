package io.loglake.engine.operator;

import static io.loglake.core.ShortLists.mapList;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.memory.BatchTooLargeException;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expressions;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Filters rows and computes expressions. Columns that only the predicate reads are not copied. */
final class ProjectOperator extends Operator {
  private final @Nullable Evaluator predicate;
  private final List<Evaluator> evaluators;
  private final BitSet usedColumns = new BitSet();
  private final List<Expression> expressions;
  private final BitSet readColumns;

  /** The halves of batches whose values were too large to compute at once. */
  private final Deque<Batch> pendingBatches = new ArrayDeque<>();

  private int[] positions = new int[0];
  private long outputBytes;

  ProjectOperator(
      BatchStream input,
      @Nullable Expression predicate,
      List<Expression> expressions,
      QueryContext context) {
    super(input, context);
    this.predicate = predicate == null ? null : ExpressionCompiler.compile(predicate);
    this.expressions = expressions;
    evaluators = mapList(expressions, ExpressionCompiler::compile);
    expressions.forEach(expression -> usedColumns.or(Expressions.findColumns(expression)));
    readColumns = predicate == null ? new BitSet() : Expressions.findColumns(predicate);
    readColumns.or(usedColumns);
  }

  @Override
  @Nullable Batch computeBatch() {
    Batch batch = pendingBatches.isEmpty() ? input.readBatch() : pendingBatches.pop();
    if (batch == null) {
      return null;
    }
    try {
      return projectBatch(batch);
    } catch (BatchTooLargeException exception) {
      int half = batch.rowCount() / 2;
      if (half == 0) {
        throw exception;
      }
      pendingBatches.push(
          Batches.gatherColumns(
              batch,
              readColumns,
              Batches.createRange(half, batch.rowCount() - half),
              batch.rowCount() - half));
      pendingBatches.push(
          Batches.gatherColumns(batch, readColumns, Batches.createRange(0, half), half));
      return new Batch(List.of(), 0);
    }
  }

  private Batch projectBatch(Batch inputBatch) {
    Batch batch = inputBatch;
    if (predicate != null && batch.rowCount() > 0) {
      positions = memory.grow(positions, batch.rowCount());
      int count = predicate.selectRows(batch, positions);
      batch =
          count == batch.rowCount()
              ? batch
              : Batches.gatherColumns(batch, usedColumns, positions, count);
    }
    if (batch.rowCount() == 0) {
      return batch;
    }
    ColumnVector[] columns = new ColumnVector[evaluators.size()];
    long bytes = 0;
    for (int index = 0; index < columns.length; index++) {
      ColumnVector column = evaluators.get(index).evaluate(batch);
      columns[index] = column;
      bytes +=
          switch (expressions.get(index)) {
            case Expression.ColumnReference _ -> 0;
            // All rows refer to the one object in the plan.
            case Expression.Literal _ when column instanceof ObjectVector ->
                (long) Long.BYTES * batch.rowCount();
            default -> column.getSizeBytes();
          };
      if (bytes > outputBytes) {
        if (batch.rowCount() > 1) {
          BatchTooLargeException.checkSize(bytes);
        }
        memory.reserve(bytes - outputBytes);
        outputBytes = bytes;
      }
    }
    return new Batch(Arrays.asList(columns), batch.rowCount());
  }
}
