package io.loglake.core.vector;

import org.jspecify.annotations.Nullable;

/** Values of a long-backed type. {@code nulls} may be null when no value is NULL. */
public record LongVector(long[] values, boolean @Nullable [] nulls, int size)
    implements ColumnVector {
  @Override
  public boolean isNull(int position) {
    return nulls != null && nulls[position];
  }

  @Override
  public LongVector gather(int[] positions, int count) {
    long[] result = new long[count];
    for (int index = 0; index < count && size > 0; index++) {
      int position = positions[index];
      result[index] = values[position & ~(position >> 31)] & ~(position >> 31);
    }
    return new LongVector(result, NullFlags.gather(nulls, positions, count), count);
  }

  @Override
  public long getSizeBytes() {
    return 9L * values.length;
  }
}
