package io.loglake.core.vector;

import org.jspecify.annotations.Nullable;

/** DOUBLE values. {@code nulls} may be null when no value is NULL. */
public record DoubleVector(double[] values, boolean @Nullable [] nulls, int size)
    implements ColumnVector {
  @Override
  public boolean isNull(int position) {
    return nulls != null && nulls[position];
  }

  @Override
  public DoubleVector gather(int[] positions, int count) {
    double[] result = new double[count];
    for (int index = 0; index < count; index++) {
      int position = positions[index];
      result[index] = position < 0 ? 0 : values[position];
    }
    return new DoubleVector(result, NullFlags.gather(nulls, positions, count), count);
  }

  @Override
  public long getSizeBytes() {
    return 9L * values.length;
  }
}
