package io.loglake.scan.ordered;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.VectorConcatenation;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.engine.plan.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Computes those of some expressions that its consumer reads. */
final class KeyedProject extends KeyedOperator.Unary {
  private final List<Expression> expressions;
  private final BitSet outputColumns;
  private final Map<Integer, Evaluator> evaluators = new HashMap<>();

  KeyedProject(KeyedOperator input, List<Expression> expressions, BitSet outputColumns) {
    super(input);
    this.expressions = expressions;
    this.outputColumns = outputColumns;
  }

  static BitSet findInputColumns(List<Expression> expressions, BitSet outputColumns) {
    BitSet columns = new BitSet();
    outputColumns.stream()
        .forEach(index -> columns.or(Expressions.findColumns(expressions.get(index))));
    return columns;
  }

  @Override
  KeyedRows transformRows(KeyedRows rows, MemoryAccount memory) {
    List<ColumnVector> columns = new ArrayList<>(expressions.size());
    for (int index = 0; index < expressions.size(); index++) {
      columns.add(
          outputColumns.get(index) ? computeColumn(index, rows, memory) : KeyedRows.PLACEHOLDER);
    }
    return new KeyedRows(new Batch(columns, rows.getRowCount()), rows.keyIds());
  }

  private ColumnVector computeColumn(int index, KeyedRows rows, MemoryAccount memory) {
    Expression expression = expressions.get(index);
    if (expression instanceof ColumnReference reference) {
      return rows.batch().getColumn(reference.index());
    }
    Evaluator evaluator =
        evaluators.computeIfAbsent(index, _ -> ExpressionCompiler.compile(expression));
    List<ColumnVector> parts = new ArrayList<>();
    for (Batch chunk : rows.splitRows(Expressions.findColumns(expression), MAX_CHUNK_ROWS)) {
      memory.getContext().checkCanceled();
      parts.add(evaluator.evaluate(chunk));
      memory.reserve(parts.getLast().getSizeBytes());
    }
    return parts.size() == 1
        ? parts.getFirst()
        : VectorConcatenation.concatenate(expression.type(), parts, memory);
  }
}
