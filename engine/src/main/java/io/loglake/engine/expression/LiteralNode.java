package io.loglake.engine.expression;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.BatchTooLargeException;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.plan.Expression.Literal;
import java.lang.ref.WeakReference;
import java.util.Collections;

/** Repeats a constant, reusing one vector's arrays for all batches. */
final class LiteralNode implements ExpressionNode {
  private final ColumnVector value;

  /** Is weak because no query reserves it, and a statement may have thousands of constants. */
  private WeakReference<ColumnVector> cachedVector;

  LiteralNode(Literal literal) {
    ColumnVector single =
        Vectors.createVector(literal.type(), Collections.singletonList(literal.value()));
    value =
        literal.value() instanceof String
            ? new DictionaryVector(new int[1], (BytesVector) single, 1)
            : single;
    cachedVector = new WeakReference<>(value);
  }

  @Override
  public ColumnVector evaluateRows(SelectionVector rows) {
    int count = rows.count();
    ColumnVector repeated = cachedVector.get();
    if (repeated == null || repeated.size() < count || repeated.size() > 2 * count) {
      if (value instanceof BytesVector || value instanceof MapVector) {
        BatchTooLargeException.checkSize(value.getSizeBytes() * count);
      }
      repeated = value.gather(new int[count], count);
      cachedVector = new WeakReference<>(repeated);
    }
    return switch (repeated) {
      case LongVector longs -> new LongVector(longs.values(), longs.nulls(), count);
      case DoubleVector doubles -> new DoubleVector(doubles.values(), doubles.nulls(), count);
      case DictionaryVector encoded ->
          new DictionaryVector(encoded.codes(), encoded.dictionary(), count);
      default -> Batches.slice(repeated, 0, count);
    };
  }
}
