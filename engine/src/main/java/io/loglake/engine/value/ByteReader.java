package io.loglake.engine.value;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads what {@link ByteWriter} wrote. */
public final class ByteReader {
  private final ByteBuffer buffer;

  /** Reads the remaining bytes of {@code source} without changing its position. */
  public ByteReader(ByteBuffer source) {
    buffer = source.slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  public int readByte() {
    return buffer.get() & 0xFF;
  }

  public byte[] readBytes(int length) {
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }

  public byte[] readByteArray() {
    return readBytes(readVarInt());
  }

  public long readLong() {
    return buffer.getLong();
  }

  public int readVarInt() {
    return Math.toIntExact(readVarLong());
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public long readSignedVarLong() {
    long value = readVarLong();
    return (value >>> 1) ^ -(value & 1);
  }

  public long[] readPackedLongs(int count) {
    long min = readSignedVarLong();
    int width = readByte();
    long mask = width == Long.BYTES ? -1 : (1L << (width * Byte.SIZE)) - 1;
    long[] values = new long[count];
    int offset = buffer.position();
    int index = 0;
    for (int lastOffset = buffer.limit() - Long.BYTES;
        index < count && offset <= lastOffset;
        index++, offset += width) {
      values[index] = min + (buffer.getLong(offset) & mask);
    }
    buffer.position(offset);
    for (; index < count; index++) {
      values[index] = min;
      for (int byteIndex = 0; byteIndex < width; byteIndex++) {
        values[index] += (long) readByte() << (byteIndex * Byte.SIZE);
      }
    }
    return values;
  }
}
