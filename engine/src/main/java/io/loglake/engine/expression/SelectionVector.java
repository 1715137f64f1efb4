package io.loglake.engine.expression;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows {@code positions[0..count)} of a batch, or all its rows if {@code positions} is null.
 */
public record SelectionVector(Batch batch, int @Nullable [] positions, int count) {
  public static SelectionVector selectAll(Batch batch) {
    return new SelectionVector(batch, null, batch.rowCount());
  }

  ColumnVector getColumn(int index) {
    return positions == null
        ? batch.getColumn(index)
        : batch.getColumn(index).gather(positions, count);
  }

  /** Selects the rows at the ascending {@code indexes[0..indexCount)} of this selection. */
  SelectionVector narrow(int[] indexes, int indexCount) {
    if (indexCount == count) {
      return this;
    }
    int[] narrowed = Arrays.copyOf(indexes, indexCount);
    for (int index = 0; positions != null && index < indexCount; index++) {
      narrowed[index] = positions[narrowed[index]];
    }
    return new SelectionVector(batch, narrowed, indexCount);
  }
}
