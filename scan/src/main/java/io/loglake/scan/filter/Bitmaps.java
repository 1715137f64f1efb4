package io.loglake.scan.filter;

import java.util.Arrays;

/** Bitmaps as arrays of words. */
public final class Bitmaps {
  private Bitmaps() {}

  public static long[] createEmpty(int bitCount) {
    return new long[(bitCount + 63) >>> 6];
  }

  public static long[] createFull(int bitCount) {
    long[] bitmap = createEmpty(bitCount);
    Arrays.fill(bitmap, -1);
    if (bitCount > 0) {
      bitmap[bitmap.length - 1] = -1L >>> -bitCount;
    }
    return bitmap;
  }

  public static boolean isSet(long[] bitmap, int index) {
    return (bitmap[index >>> 6] >>> index & 1) != 0;
  }

  public static void setBit(long[] bitmap, int index) {
    bitmap[index >>> 6] |= 1L << index;
  }

  /** Returns a word with its lowest {@code count} bits set, for a positive count of any size. */
  public static long getLowBits(int count) {
    return -1L >>> -Math.min(count, Long.SIZE);
  }

  /** Sets the bits of {@code bits} from {@code index} on. The bitmap needs one spare word. */
  static void writeBits(long[] bitmap, int index, long bits) {
    bitmap[index >>> 6] |= bits << index;
    bitmap[(index >>> 6) + 1] |= bits >>> 1 >>> ~index;
  }

  public static void intersect(long[] target, long[] other) {
    for (int word = 0; word < target.length; word++) {
      target[word] &= other[word];
    }
  }

  /** Returns the 64 bits from {@code index} on. The bitmap needs one spare word. */
  public static long readBits(long[] bitmap, int index) {
    return bitmap[index >>> 6] >>> index | bitmap[(index >>> 6) + 1] << 1 << ~index;
  }

  public static int countBits(long[] bitmap) {
    int count = 0;
    for (long word : bitmap) {
      count += Long.bitCount(word);
    }
    return count;
  }

  /** Returns the indexes of the {@code count} set bits. */
  public static int[] listBits(long[] bitmap, int count) {
    int[] indexes = new int[count];
    for (int word = 0, position = 0; position < count; word++) {
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1) {
        indexes[position++] = word << 6 | Long.numberOfTrailingZeros(bits);
      }
    }
    return indexes;
  }
}
