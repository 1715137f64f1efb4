package io.loglake.cache.column;

import io.loglake.cache.block.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Dictionary codes of up to {@link #MAX_BITS} bits each, without gaps, from the lowest bit. */
final class PackedCodes {
  /** Four codes of this size fit a word that starts at any bit of a byte. */
  static final int MAX_BITS = 14;

  private static final long SHORT_LANES = 0x0001_0001_0001_0001L;

  private PackedCodes() {}

  /** Returns at least 57 bits from the start of the code at {@code index}. */
  static long readWord(long codes, int bits, long index) {
    long bit = bits * index;
    return NativeMemory.getLong(codes + (bit >>> 3), 0) >>> (bit & 7);
  }

  /** Copies {@code count} codes, rounded up to a multiple of four. */
  static void copyCodes(long codes, int bits, int first, int count, char[] target, int position) {
    long mask = SHORT_LANES * ((1 << bits) - 1);
    MemorySegment segment = MemorySegment.ofArray(target);
    for (int index = 0; index < count; index += 4) {
      // Long.expand moves four adjacent codes to one 16-bit lane each.
      segment.set(
          ValueLayout.JAVA_LONG_UNALIGNED,
          2L * (position + index),
          Long.expand(readWord(codes, bits, first + index), mask));
    }
  }
}
