package io.loglake.cache.block;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Reads native memory by address. Every access goes through one constant segment, so the compiler
 * removes the type, bounds and liveness checks. The caller must hold a reference to the {@link
 * Block} that contains the address.
 */
public final class NativeMemory {
  static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private NativeMemory() {}

  public static int getUnsignedByte(long array, long index) {
    return ALL.get(ValueLayout.JAVA_BYTE, array + index) & 0xff;
  }

  public static int getUnsignedShort(long array, long index) {
    return ALL.get(ValueLayout.JAVA_CHAR_UNALIGNED, array + 2 * index);
  }

  public static int getInt(long array, long index) {
    return ALL.get(ValueLayout.JAVA_INT_UNALIGNED, array + 4 * index);
  }

  public static long getLong(long array, long index) {
    return ALL.get(ValueLayout.JAVA_LONG_UNALIGNED, array + 8 * index);
  }

  /** Returns an element of an array of unsigned integers of 1, 2, 4 or 8 bytes. */
  public static long getUnsigned(long array, int width, long index) {
    return ALL.get(ValueLayout.JAVA_LONG_UNALIGNED, array + width * index)
        & (-1L >>> (64 - 8 * width));
  }

  /** Returns the 64 bits of a bitmap that start at {@code bitIndex}. */
  public static long getBits(long bitmap, int bitIndex) {
    int word = bitIndex >>> 6;
    return getLong(bitmap, word) >>> bitIndex | getLong(bitmap, word + 1) << 1 << ~bitIndex;
  }

  public static boolean areEqual(long left, long right, int length) {
    return MemorySegment.mismatch(ALL, left, left + length, ALL, right, right + length) < 0;
  }

  public static void setByte(long array, long index, int value) {
    ALL.set(ValueLayout.JAVA_BYTE, array + index, (byte) value);
  }

  public static void setShort(long array, long index, int value) {
    ALL.set(ValueLayout.JAVA_SHORT_UNALIGNED, array + 2 * index, (short) value);
  }

  public static void setInt(long array, long index, int value) {
    ALL.set(ValueLayout.JAVA_INT_UNALIGNED, array + 4 * index, value);
  }

  public static void setLong(long array, long index, long value) {
    ALL.set(ValueLayout.JAVA_LONG_UNALIGNED, array + 8 * index, value);
  }

  public static void setBytes(long address, byte[] source, int sourceOffset, int length) {
    MemorySegment.copy(source, sourceOffset, ALL, ValueLayout.JAVA_BYTE, address, length);
  }

  public static void copyInts(long address, int[] target, int targetOffset, int count) {
    MemorySegment.copy(ALL, ValueLayout.JAVA_INT_UNALIGNED, address, target, targetOffset, count);
  }

  public static void copyBytes(long address, byte[] target, int targetOffset, int length) {
    MemorySegment.copy(ALL, ValueLayout.JAVA_BYTE, address, target, targetOffset, length);
  }
}
