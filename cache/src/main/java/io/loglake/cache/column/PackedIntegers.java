package io.loglake.cache.column;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing array of unsigned little-endian integers of 1 to 8 bytes. */
final class PackedIntegers {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final int width;
  private byte[] bytes;
  private int size;

  PackedIntegers(int width, int expectedSize) {
    this.width = width;
    bytes = new byte[Math.multiplyExact(width, expectedSize) + Long.BYTES];
  }

  int size() {
    return size;
  }

  void addValues(long[] values, int count) {
    addDifferences(values, 0, count, 0);
  }

  /** Adds {@code values[start..end)}, each minus {@code base}. */
  void addDifferences(long[] values, int start, int end, long base) {
    int capacity = Math.multiplyExact(width, size + end - start) + Long.BYTES;
    if (capacity > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(capacity, 2 * bytes.length));
    }
    byte[] target = bytes;
    // Each store overwrites the unused bytes of the one before.
    for (int index = start, offset = width * size; index < end; index++, offset += width) {
      LONGS.set(target, offset, values[index] - base);
    }
    size += end - start;
  }

  MemorySegment toSegment() {
    return MemorySegment.ofArray(bytes).asSlice(0, (long) width * size);
  }
}
