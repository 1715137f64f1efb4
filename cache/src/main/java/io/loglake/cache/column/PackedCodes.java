package io.loglake.cache.column;

import io.loglake.cache.block.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.stream.IntStream;

/** Dictionary codes of 9 to {@link #MAX_BITS} bits each, without gaps, from the lowest bit. */
final class PackedCodes {
  /** Four codes of this size fit a word that starts at any bit of a byte. */
  static final int MAX_BITS = 14;

  private static final int MIN_WORD_BITS = Long.SIZE - Byte.SIZE + 1;
  private static final long SHORT_LANES = 0x0001_0001_0001_0001L;

  /** By code size: a word with the lowest bit of each code that one load has in full. */
  private static final long[] LANES_BY_BITS =
      IntStream.rangeClosed(0, MAX_BITS)
          .mapToLong(
              bits ->
                  IntStream.range(0, bits == 0 ? 0 : MIN_WORD_BITS / bits)
                      .mapToLong(lane -> 1L << lane * bits)
                      .sum())
          .toArray();

  private PackedCodes() {}

  static MemorySegment packCodes(char[] codes, int bits) {
    long[] words = new long[(int) ((long) bits * codes.length / Long.SIZE) + 2];
    long word = 0;
    for (int index = 0, wordIndex = 0, shift = 0; index < codes.length; index++) {
      word |= (long) codes[index] << shift;
      words[wordIndex] = word;
      shift += bits;
      if (shift >= Long.SIZE) {
        shift -= Long.SIZE;
        word = codes[index] >>> (bits - shift);
        words[++wordIndex] = word;
      }
    }
    return MemorySegment.ofArray(words);
  }

  /** Returns at least 57 bits from the start of the code at {@code index}. */
  static long readWord(long codes, int bits, long index) {
    long bit = bits * index;
    return NativeMemory.getLong(codes + (bit >>> 3), 0) >>> (bit & 7);
  }

  /** Returns a bit for each of up to 64 codes that equals {@code code}; more bits may be set. */
  static long matchCodes(long codes, int bits, int first, int count, int code) {
    if (code >>> bits != 0) {
      return 0;
    }
    long lanes = LANES_BY_BITS[bits];
    int laneCount = Long.bitCount(lanes);
    long highBits = lanes << (bits - 1);
    long lowBits = highBits - lanes;
    long pattern = lanes * code;
    long matches = 0;
    for (int index = 0; index < count; index += laneCount) {
      long differences = readWord(codes, bits, first + index) ^ pattern;
      matches |=
          Long.compress(~(((differences & lowBits) + lowBits) | differences), highBits) << index;
    }
    return matches;
  }

  /** Copies {@code count} codes, rounded up to a multiple of four. */
  static void copyCodes(long codes, int bits, int first, int count, char[] target, int position) {
    long mask = SHORT_LANES * ((1 << bits) - 1);
    MemorySegment segment = MemorySegment.ofArray(target);
    for (int index = 0; index < count; index += 4) {
      segment.set(
          ValueLayout.JAVA_LONG_UNALIGNED,
          2L * (position + index),
          Long.expand(readWord(codes, bits, first + index), mask));
    }
  }
}
