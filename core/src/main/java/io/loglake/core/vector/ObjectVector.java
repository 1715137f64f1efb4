package io.loglake.core.vector;

import org.jspecify.annotations.Nullable;

/** NUMERIC or ARRAY values as objects. A null element is NULL. */
public record ObjectVector(@Nullable Object[] values, int size) implements ColumnVector {
  private static final long ESTIMATED_OBJECT_BYTES = 48;

  @Override
  public boolean isNull(int position) {
    return values[position] == null;
  }

  @Override
  public ObjectVector gather(int[] positions, int count) {
    @Nullable Object[] result = new Object[count];
    for (int index = 0; index < count; index++) {
      result[index] = positions[index] < 0 ? null : values[positions[index]];
    }
    return new ObjectVector(result, count);
  }

  @Override
  public long getSizeBytes() {
    return ESTIMATED_OBJECT_BYTES * values.length;
  }
}
