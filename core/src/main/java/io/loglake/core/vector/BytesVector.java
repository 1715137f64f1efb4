package io.loglake.core.vector;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Variable-length values: value {@code i} is {@code bytes[offsets[i]..offsets[i + 1])}. */
public record BytesVector(byte[] bytes, int[] offsets, boolean @Nullable [] nulls, int size)
    implements ColumnVector {
  @Override
  public boolean isNull(int position) {
    return nulls != null && nulls[position];
  }

  public int getLength(int position) {
    return offsets[position + 1] - offsets[position];
  }

  public String getString(int position) {
    return new String(bytes, offsets[position], getLength(position), StandardCharsets.UTF_8);
  }

  @Override
  public BytesVector gather(int[] positions, int count) {
    int[] resultOffsets = new int[count + 1];
    for (int index = 0; index < count; index++) {
      int position = positions[index];
      resultOffsets[index + 1] =
          Math.addExact(resultOffsets[index], position < 0 ? 0 : getLength(position));
    }
    byte[] result = new byte[resultOffsets[count]];
    for (int index = 0; index < count; index++) {
      int position = positions[index];
      if (position >= 0) {
        System.arraycopy(
            bytes, offsets[position], result, resultOffsets[index], getLength(position));
      }
    }
    return new BytesVector(result, resultOffsets, NullFlags.gather(nulls, positions, count), count);
  }

  @Override
  public long getSizeBytes() {
    return bytes.length + 5L * offsets.length;
  }
}
