package io.loglake.scan.ordered;

import io.loglake.core.vector.Batch;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expressions;
import java.util.BitSet;

/** Keeps the rows for which a predicate is true. */
final class KeyedFilter extends KeyedOperator.Unary {
  private final Evaluator predicate;
  private final BitSet predicateColumns;
  private final BitSet outputColumns;

  KeyedFilter(KeyedOperator input, Expression predicate, BitSet outputColumns) {
    super(input);
    this.predicate = ExpressionCompiler.compile(predicate);
    predicateColumns = Expressions.findColumns(predicate);
    this.outputColumns = outputColumns;
  }

  @Override
  KeyedRows transformRows(KeyedRows rows, MemoryAccount memory) {
    int[] positions = memory.grow(new int[0], rows.getRowCount());
    int[] matches = new int[Math.min(MAX_CHUNK_ROWS, positions.length)];
    int count = 0;
    int firstRow = 0;
    for (Batch chunk : rows.splitRows(predicateColumns, MAX_CHUNK_ROWS)) {
      memory.getContext().checkCanceled();
      int matchCount = predicate.selectRows(chunk, matches);
      for (int index = 0; index < matchCount; index++) {
        positions[count + index] = firstRow + matches[index];
      }
      count += matchCount;
      firstRow += chunk.rowCount();
    }
    return count == rows.getRowCount()
        ? rows
        : rows.gather(outputColumns, positions, count, memory);
  }
}
