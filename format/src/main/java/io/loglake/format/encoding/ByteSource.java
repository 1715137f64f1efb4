package io.loglake.format.encoding;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * A little-endian input cursor. The array must end with {@link ByteSink#PADDING_BYTES} spare bytes.
 */
public final class ByteSource {
  private final byte[] bytes;
  private int position;

  public ByteSource(byte[] bytes) {
    this.bytes = bytes;
  }

  public byte[] getArray() {
    return bytes;
  }

  public int getPosition() {
    return position;
  }

  /** Skips {@code length} bytes and returns the position of the first. */
  public int advance(int length) {
    position += length;
    return position - length;
  }

  public int readByte() {
    return bytes[position++] & 0xFF;
  }

  public int readInt() {
    return (int) ByteSink.INTS.get(bytes, advance(Integer.BYTES));
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public int readVarInt() {
    return Math.toIntExact(readVarLong());
  }

  public long readZigZag() {
    long value = readVarLong();
    return (value >>> 1) ^ -(value & 1);
  }

  public <T> List<T> readList(Function<ByteSource, T> elementReader) {
    List<T> elements = new ArrayList<>();
    for (int remaining = readVarInt(); remaining > 0; remaining--) {
      elements.add(elementReader.apply(this));
    }
    return elements;
  }

  public byte[] readLengthPrefixed() {
    int start = advance(readVarInt());
    return Arrays.copyOfRange(bytes, start, position);
  }
}
