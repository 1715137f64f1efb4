package io.loglake.format.encoding;

import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** A growable little-endian output buffer. */
public final class ByteSink extends OutputStream {
  public static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  public static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** Spare bytes after the content, so that codecs can access whole words at its end. */
  public static final int PADDING_BYTES = 40;

  private byte[] bytes = new byte[256];
  private int size;
  private final List<Integer> sectionEnds = new ArrayList<>();

  /** Returns up to eight of the {@code length} bytes at {@code position}, padded with zeros. */
  public static long readPartialWord(byte[] bytes, int position, int length) {
    int byteCount = Math.min(length, Long.BYTES);
    if (position + Long.BYTES <= bytes.length) {
      // Two shifts, because one shift by 64 would not clear the word.
      return (long) LONGS.get(bytes, position) & ~(-1L << 4 * byteCount << 4 * byteCount);
    }
    long word = 0;
    for (int index = byteCount - 1; index >= 0; index--) {
      word = word << Byte.SIZE | (bytes[position + index] & 0xFF);
    }
    return word;
  }

  /** Ends a section: a part of the content whose bytes are distributed unlike the next part's. */
  public void endSection() {
    if (size > (sectionEnds.isEmpty() ? 0 : sectionEnds.getLast())) {
      sectionEnds.add(size);
    }
  }

  List<Integer> getSectionEnds() {
    return sectionEnds;
  }

  public void clear() {
    size = 0;
    sectionEnds.clear();
  }

  public int size() {
    return size;
  }

  public byte[] getArray() {
    return bytes;
  }

  public void setSize(int newSize) {
    size = newSize;
  }

  /**
   * Ensures capacity for {@code length} more bytes and the padding, and returns the backing array.
   */
  public byte[] reserve(int length) {
    int capacity = Math.addExact(size + PADDING_BYTES, length);
    if (capacity > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(capacity, 2 * bytes.length));
    }
    return bytes;
  }

  @Override
  public void write(int value) {
    reserve(1)[size++] = (byte) value;
  }

  @Override
  public void write(byte[] source) {
    write(source, 0, source.length);
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserve(length), size, length);
    size += length;
  }

  public void writeInt(int value) {
    INTS.set(reserve(Integer.BYTES), size, value);
    size += Integer.BYTES;
  }

  public void writeVarLong(long value) {
    byte[] target = reserve(10);
    while ((value & ~0x7FL) != 0) {
      target[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    target[size++] = (byte) value;
  }

  public void writeZigZag(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  public void writeLengthPrefixed(byte[] value) {
    writeVarLong(value.length);
    write(value);
  }

  public <T> void writeList(List<T> elements, Consumer<T> elementWriter) {
    writeVarLong(elements.size());
    elements.forEach(elementWriter);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }
}
