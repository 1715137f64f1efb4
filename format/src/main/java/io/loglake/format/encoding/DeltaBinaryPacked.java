package io.loglake.format.encoding;

import java.util.Arrays;

/** Parquet's DELTA_BINARY_PACKED encoding with blocks of four miniblocks of 32 values. */
public final class DeltaBinaryPacked {
  private static final int MINIBLOCK_SIZE = 32;
  private static final int MINIBLOCK_COUNT = 4;
  private static final int BLOCK_SIZE = MINIBLOCK_SIZE * MINIBLOCK_COUNT;

  /** The widest value that one unaligned 64-bit load holds at any bit offset. */
  private static final int MAX_SINGLE_LOAD_BITS = 56;

  private DeltaBinaryPacked() {}

  /** Encodes integers of {@code valueBytes} bytes; deltas wrap around at that width. */
  public static void encode(
      long[] values, int count, int valueBytes, boolean isByteAligned, ByteSink sink) {
    sink.writeVarLong(BLOCK_SIZE);
    sink.writeVarLong(MINIBLOCK_COUNT);
    sink.writeVarLong(count);
    sink.writeZigZag(count == 0 ? 0 : values[0]);
    int unusedBits = Long.SIZE - Byte.SIZE * valueBytes;
    long[] deltas = new long[BLOCK_SIZE];
    for (int start = 1; start < count; start += BLOCK_SIZE) {
      int length = Math.min(BLOCK_SIZE, count - start);
      long minDelta = computeDeltas(values, start, length, unusedBits, deltas);
      minDelta = isByteAligned ? alignMinDelta(minDelta) : minDelta;
      Arrays.fill(deltas, length, BLOCK_SIZE, minDelta);
      sink.writeZigZag(minDelta);
      int widthsOffset = sink.size();
      sink.writeInt(0);
      for (int first = 0; first < length; first += MINIBLOCK_SIZE) {
        long usedBits = 0;
        for (int index = 0; index < MINIBLOCK_SIZE; index++) {
          usedBits |= deltas[first + index] - minDelta;
        }
        int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
        bitWidth = isByteAligned ? Math.ceilDiv(bitWidth, Byte.SIZE) * Byte.SIZE : bitWidth;
        bitWidth = bitWidth > MAX_SINGLE_LOAD_BITS ? Long.SIZE : bitWidth;
        sink.getArray()[widthsOffset + first / MINIBLOCK_SIZE] = (byte) bitWidth;
        pack(deltas, first, minDelta, bitWidth, sink);
      }
    }
  }

  /** Returns the minimum of the deltas. */
  private static long computeDeltas(
      long[] values, int start, int length, int unusedBits, long[] deltas) {
    long minDelta = Long.MAX_VALUE;
    long previous = values[start - 1];
    for (int index = 0; index < length; index++) {
      long value = values[start + index];
      long delta = (value - previous) << unusedBits >> unusedBits;
      previous = value;
      deltas[index] = delta;
      minDelta = Math.min(minDelta, delta);
    }
    return minDelta;
  }

  /**
   * Lowers a negative minimum to -2^7, -2^15 or the like, so that equal deltas have equal bytes in
   * all blocks.
   */
  private static long alignMinDelta(long minDelta) {
    return minDelta >= 0
        ? minDelta
        : -1L << ((Long.SIZE - Long.numberOfLeadingZeros(~minDelta)) | 7);
  }

  private static void pack(long[] deltas, int start, long minDelta, int bitWidth, ByteSink sink) {
    int length = bitWidth * MINIBLOCK_SIZE / Byte.SIZE;
    byte[] target = sink.reserve(length);
    int position = sink.size();
    long word = 0;
    int bitCount = 0;
    if (bitWidth % Byte.SIZE == 0) {
      // The upper bytes of a word are overwritten by the next value.
      for (int index = 0; bitWidth > 0 && index < MINIBLOCK_SIZE; index++) {
        ByteSink.LONGS.set(target, position, deltas[start + index] - minDelta);
        position += bitWidth >>> 3;
      }
    } else if (2 * bitWidth <= MAX_SINGLE_LOAD_BITS) {
      for (int index = 0; index < MINIBLOCK_SIZE; index += 2) {
        long pair =
            (deltas[start + index] - minDelta) | (deltas[start + index + 1] - minDelta) << bitWidth;
        word |= pair << bitCount;
        bitCount += 2 * bitWidth;
        ByteSink.LONGS.set(target, position, word);
        position += bitCount >>> 3;
        word >>>= bitCount & ~7;
        bitCount &= 7;
      }
    } else {
      for (int index = 0; index < MINIBLOCK_SIZE; index++) {
        word |= (deltas[start + index] - minDelta) << bitCount;
        bitCount += bitWidth;
        ByteSink.LONGS.set(target, position, word);
        position += bitCount >>> 3;
        word >>>= bitCount & ~7;
        bitCount &= 7;
      }
    }
    sink.setSize(sink.size() + length);
  }

  /** Decodes what {@link #encode} wrote into {@code values}, starting at {@code offset}. */
  public static void decode(ByteSource source, int valueBytes, long[] values, int offset) {
    source.readVarInt();
    source.readVarInt();
    int end = offset + source.readVarInt();
    long value = source.readZigZag();
    if (end == offset) {
      return;
    }
    byte[] bytes = source.getArray();
    values[offset] = value;
    int position = offset + 1;
    while (position < end) {
      long minDelta = source.readZigZag();
      int widthsOffset = source.advance(MINIBLOCK_COUNT);
      for (int miniblock = 0; miniblock < MINIBLOCK_COUNT && position < end; miniblock++) {
        int bitWidth = bytes[widthsOffset + miniblock];
        int start = source.advance(bitWidth * MINIBLOCK_SIZE / Byte.SIZE);
        int count = Math.min(MINIBLOCK_SIZE, end - position);
        value = unpack(bytes, start, bitWidth, minDelta, value, values, position, count);
        position += count;
      }
    }
    for (int index = offset; valueBytes == Integer.BYTES && index < end; index++) {
      values[index] = values[index] << Integer.SIZE >> Integer.SIZE;
    }
  }

  /** Decodes one miniblock that follows {@code previous}, and returns its last value. */
  private static long unpack(
      byte[] bytes,
      int start,
      int bitWidth,
      long minDelta,
      long previous,
      long[] values,
      int offset,
      int count) {
    long mask = bitWidth == Long.SIZE ? -1 : (1L << bitWidth) - 1;
    long value = previous;
    int index = 0;
    if (bitWidth <= MAX_SINGLE_LOAD_BITS / 4) {
      for (int bit = 0; index + 4 <= count; index += 4, bit += 4 * bitWidth) {
        long word = (long) ByteSink.LONGS.get(bytes, start + (bit >>> 3)) >>> (bit & 7);
        for (int member = 0; member < 4; member++, word >>>= bitWidth) {
          value += minDelta + (word & mask);
          values[offset + index + member] = value;
        }
      }
    } else if (bitWidth <= MAX_SINGLE_LOAD_BITS / 2) {
      for (int bit = 0; index + 2 <= count; index += 2, bit += 2 * bitWidth) {
        long word = (long) ByteSink.LONGS.get(bytes, start + (bit >>> 3)) >>> (bit & 7);
        value += minDelta + (word & mask);
        values[offset + index] = value;
        value += minDelta + (word >>> bitWidth & mask);
        values[offset + index + 1] = value;
      }
    }
    for (int bit = index * bitWidth; index < count; index++, bit += bitWidth) {
      value +=
          minDelta + (((long) ByteSink.LONGS.get(bytes, start + (bit >>> 3)) >>> (bit & 7)) & mask);
      values[offset + index] = value;
    }
    return value;
  }
}
