package io.loglake.cache.stored;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Reads what {@link SliceOutput} wrote, one slice at a time. It needs no vector instructions, so
 * command-line tools can use it. Not thread-safe.
 */
class SliceInput {
  private final String path;
  private byte[] bytes = new byte[0];
  private ByteSource source = new ByteSource(bytes);

  /** {@code path} names the file in errors. */
  SliceInput(String path) {
    this.path = path;
  }

  /** Starts on the slice at {@code offset}. Throws {@code DATA_CORRUPTED} if it is corrupt. */
  void openSlice(byte[] content, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, offset, length - Integer.BYTES);
    int expectedCrc = (int) ByteSink.INTS.get(content, offset + length - Integer.BYTES);
    if ((int) checksum.getValue() != expectedCrc) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "A slice of a stored segment is corrupted: path=%s, expectedCrc=%08x, actualCrc=%08x"
              .formatted(path, expectedCrc, checksum.getValue()));
    }
    // A word is read at the last value.
    boolean isPadded = offset + length + Long.BYTES <= content.length;
    bytes = isPadded ? content : Arrays.copyOfRange(content, offset, offset + length + Long.BYTES);
    source = new ByteSource(bytes);
    source.advance(isPadded ? offset : 0);
  }

  final ByteSource getSource() {
    return source;
  }

  /** Reads {@code count} packed integers. */
  final void readPacked(int count, long[] target) {
    int bits = source.readByte();
    int start = skipPacked(count, bits);
    long mask = bits == Long.SIZE ? -1 : ~(-1L << bits);
    for (int index = 0, bit = 0; index < count; index++, bit += bits) {
      target[index] = (long) ByteSink.LONGS.get(bytes, start + (bit >>> 3)) >>> (bit & 7) & mask;
    }
  }

  /**
   * Reads {@code count} packed integers of up to 32 bits. May overwrite {@link IntRanges#PADDING}
   * more elements.
   */
  final void readInts(int count, int[] target, int targetIndex) {
    int bits = source.readByte();
    unpackInts(skipPacked(count, bits), bits, count, target, targetIndex);
  }

  /** As {@link #readInts}, or for a {@code width} of 2 the halves of integers of 0 or 64 bits. */
  final void readIntegers(int count, int width, int[] target) {
    int bits = source.readByte();
    unpackInts(skipPacked(count, bits), bits / width, width * count, target, 0);
  }

  /** Reads the result of {@link SliceOutput#writeNumbers}. */
  final void readNumbers(int count, long[] target) {
    long min = source.readZigZag();
    long divisor = source.readVarLong();
    readPacked(count, target);
    for (int index = 0; index < count; index++) {
      target[index] = min + divisor * target[index];
    }
  }

  /** {@code start} is a position of {@link #getSource}. */
  void unpackInts(int start, int bits, int count, int[] target, int targetIndex) {
    long mask = ~(-1L << bits);
    for (int index = 0, bit = 0; index < count; index++, bit += bits) {
      target[targetIndex + index] =
          (int) ((long) ByteSink.LONGS.get(bytes, start + (bit >>> 3)) >>> (bit & 7) & mask);
    }
  }

  private int skipPacked(int count, int bits) {
    return source.advance(Math.ceilDiv(bits * count, Byte.SIZE));
  }
}
