package io.loglake.engine.value;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable little-endian byte sequence with variable-length integers. */
public final class ByteWriter {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private byte[] bytes = new byte[64];
  private int size;

  public void writeByte(int value) {
    ensureRemaining(1);
    bytes[size++] = (byte) value;
  }

  public void writeBytes(byte[] source, int offset, int length) {
    ensureRemaining(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
  }

  /** Writes the length, then the bytes. */
  public void writeByteArray(byte[] source) {
    writeVarLong(source.length);
    writeBytes(source, 0, source.length);
  }

  public void writeLong(long value) {
    ensureRemaining(Long.BYTES);
    LONG_VIEW.set(bytes, size, value);
    size += Long.BYTES;
  }

  /** Writes seven bits per byte; a negative value takes ten bytes. */
  public void writeVarLong(long value) {
    ensureRemaining(10);
    long remaining = value;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      bytes[size++] = (byte) (remaining | 0x80);
    }
    bytes[size++] = (byte) remaining;
  }

  public void writeSignedVarLong(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  /**
   * Writes {@code values[0..count)} as differences from their minimum, in as few whole bytes as the
   * largest needs.
   */
  public void writePackedLongs(long[] values, int count) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(max - min), Byte.SIZE);
    writeSignedVarLong(min);
    writeByte(width);
    ensureRemaining(Math.multiplyExact(width, count) + Long.BYTES);
    for (int index = 0; index < count; index++) {
      LONG_VIEW.set(bytes, size + index * width, values[index] - min);
    }
    size += width * count;
  }

  public int getSizeBytes() {
    return size;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  void ensureRemaining(int length) {
    if (length > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, length), 2 * bytes.length));
    }
  }
}
