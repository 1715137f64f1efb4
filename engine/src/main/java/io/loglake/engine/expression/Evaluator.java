package io.loglake.engine.expression;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;

/** A compiled expression. It caches results per dictionary, so it is not thread-safe. */
public interface Evaluator {
  /** Returns one value per row of {@code batch}; the result may be one of its columns. */
  ColumnVector evaluate(Batch batch);

  /** Writes the ascending positions at which this predicate is true and returns their count. */
  int selectRows(Batch batch, int[] positions);
}
