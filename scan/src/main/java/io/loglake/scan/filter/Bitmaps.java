package io.loglake.scan.filter;

import io.loglake.cache.column.Runs;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Bitmaps as arrays of words. */
public final class Bitmaps {
  /** {@link #listBits} writes this many indexes at a time, whether or not a word has them. */
  private static final int UNROLLED_BIT_COUNT = 4;

  private static final VectorSpecies<Long> WORDS = LongVector.SPECIES_PREFERRED;

  private Bitmaps() {}

  /** Returns a bit for each of the 64 words from {@code firstWord} on that exists and is not 0. */
  public static long matchNonzeroWords(long[] bitmap, int firstWord) {
    long words = 0;
    if (firstWord + Long.SIZE > bitmap.length) {
      for (int word = firstWord; word < bitmap.length; word++) {
        words |= (Long.signum(bitmap[word]) & 1L) << (word - firstWord);
      }
      return words;
    }
    for (int index = 0; index < Long.SIZE; index += WORDS.length()) {
      words |=
          LongVector.fromArray(WORDS, bitmap, firstWord + index)
                  .compare(VectorOperators.NE, 0)
                  .toLong()
              << index;
    }
    return words;
  }

  /**
   * Appends the set bits of the words {@code firstWord + n}, for each bit n of {@code words}, to
   * {@code target[0..count)} and returns the new count. The first bit of {@code firstWord} is
   * listed as {@code firstIndex}. May overwrite four more elements, which keeps the branches
   * predictable.
   */
  public static int listBits(
      long[] bitmap, int firstWord, long words, int firstIndex, int[] target, int count) {
    for (; words != 0; words &= words - 1) {
      int word = Long.numberOfTrailingZeros(words);
      count = appendBits(bitmap[firstWord + word], firstIndex + (word << 6), target, count);
    }
    return count;
  }

  /** Like {@link #listBits} for one word. */
  public static int appendBits(long bits, int firstIndex, int[] target, int count) {
    int newCount = count + Long.bitCount(bits);
    do {
      for (int step = 0; step < UNROLLED_BIT_COUNT; step++, bits &= bits - 1) {
        target[count++] = firstIndex + Long.numberOfTrailingZeros(bits);
      }
    } while (bits != 0);
    return newCount;
  }

  public static long[] createEmpty(int bitCount) {
    return new long[(bitCount + 63) >>> 6];
  }

  /** Returns an empty bitmap of the rows of {@code runs}, with one spare word. */
  static long[] createRows(Runs runs) {
    return createEmpty(runs.getRowCount() + Long.SIZE);
  }

  public static boolean isEmpty(long[] bitmap) {
    for (long word : bitmap) {
      if (word != 0) {
        return false;
      }
    }
    return true;
  }

  static int countNonzeroWords(long[] bitmap) {
    int count = 0;
    for (long word : bitmap) {
      // Unless word is 0, it or its negation has the sign bit.
      count += (int) ((word | -word) >>> 63);
    }
    return count;
  }

  public static void unite(long[] target, long[] other) {
    for (int word = 0; word < target.length; word++) {
      target[word] |= other[word];
    }
  }

  public static void subtract(long[] target, long[] other) {
    for (int word = 0; word < target.length; word++) {
      target[word] &= ~other[word];
    }
  }

  public static long[] createFull(int bitCount) {
    long[] bitmap = createEmpty(bitCount);
    Arrays.fill(bitmap, -1);
    if (bitCount > 0) {
      // Keeps the lowest bitCount % 64 bits, or all 64.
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

  /** Returns how many set bits of {@code word} are below bit {@code index} modulo 64. */
  public static int countBitsBelow(long word, int index) {
    return Long.bitCount(word & ~(-1L << index));
  }

  /** Returns the bits up to and including the lowest set bit of {@code word}, or all for 0. */
  static long maskThroughLowestBit(long word) {
    return word ^ (word - 1);
  }

  /** Sets the bits of {@code bits} from {@code index} on. The bitmap needs one spare word. */
  public static void writeBits(long[] bitmap, int index, long bits) {
    bitmap[index >>> 6] |= bits << index;
    // Two shifts by 64 - index % 64 in all: a single shift by 64 would shift by 0.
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
    return countBits(bitmap, 0, bitmap.length);
  }

  /** Returns the number of set bits in {@code bitmap[from..to)}. */
  public static int countBits(long[] bitmap, int from, int to) {
    int count = 0;
    for (int word = from; word < to; word++) {
      count += Long.bitCount(bitmap[word]);
    }
    return count;
  }

  public static int countCommonBits(long[] left, long[] right) {
    int count = 0;
    for (int word = 0; word < left.length; word++) {
      count += Long.bitCount(left[word] & right[word]);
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
