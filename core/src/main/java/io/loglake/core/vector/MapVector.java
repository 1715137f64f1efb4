package io.loglake.core.vector;

import org.jspecify.annotations.Nullable;

/**
 * Maps: row {@code i} has the entries {@code offsets[i]..offsets[i + 1]} of two VARCHAR vectors.
 */
public record MapVector(
    int[] offsets, ColumnVector keys, ColumnVector values, boolean @Nullable [] nulls, int size)
    implements ColumnVector {
  @Override
  public boolean isNull(int position) {
    return nulls != null && nulls[position];
  }

  @Override
  public MapVector gather(int[] positions, int count) {
    int[] resultOffsets = new int[count + 1];
    for (int index = 0; index < count; index++) {
      int position = positions[index];
      resultOffsets[index + 1] =
          Math.addExact(
              resultOffsets[index], position < 0 ? 0 : offsets[position + 1] - offsets[position]);
    }
    int[] entries = new int[resultOffsets[count]];
    for (int index = 0; index < count; index++) {
      for (int entry = resultOffsets[index]; entry < resultOffsets[index + 1]; entry++) {
        entries[entry] = offsets[positions[index]] + entry - resultOffsets[index];
      }
    }
    return new MapVector(
        resultOffsets,
        keys.gather(entries, entries.length),
        values.gather(entries, entries.length),
        NullFlags.gather(nulls, positions, count),
        count);
  }

  @Override
  public long getSizeBytes() {
    return 5L * offsets.length + keys.getSizeBytes() + values.getSizeBytes();
  }
}
