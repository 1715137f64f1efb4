package io.loglake.scan.filter;

import io.loglake.cache.block.PackedArray;
import io.loglake.cache.block.PackedScan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tests stored integers for membership in an {@link IntegerSet}, 64 at a time. A stored 0 is NULL,
 * and any other integer is an offset from a base value. Not thread-safe.
 */
final class ArrayMatcher {
  /** This few candidates cost less one by one than with vectors. */
  private static final int MAX_SCALAR_CANDIDATES = 6;

  /**
   * With at most this many candidates a word, gathering them costs less than a {@link PackedScan}.
   */
  private static final int MAX_GATHERED_CANDIDATES = 3;

  /** The same, where a scan would have to look up each element in a large bitmap. */
  private static final int MAX_GATHERED_BITMAP_CANDIDATES = 16;

  private static final int MAX_HASHED_MEMBERS = 128;

  private final PackedArray array;
  private final IntegerSet set;
  private final long base;
  private final boolean usesBitmap;
  private final boolean isBitmapExact;
  private final int[] elements = new int[Long.SIZE];
  private final int[] scratch;

  /**
   * The stored integers that match, or that the bitmap decides, as pairs of the first and a span.
   */
  private final long[] ranges;

  /** The candidates that {@link #restrictElements} has yet to gather and test. */
  private int[] listedIndexes = new int[0];

  private int listedCount;

  /** One of the tests of a {@link PackedScan}. */
  private interface WordScan {
    void restrictWords(long[] candidates, int firstWord, long words);
  }

  ArrayMatcher(PackedArray array, long base, IntegerSet set) {
    this.array = array;
    this.set = set;
    this.base = base;
    usesBitmap = set.getRangeCount() > IntegerSet.MAX_COMPARED_RANGES;
    scratch = new int[usesBitmap ? Long.SIZE : 0];
    isBitmapExact = set.isBitmapExact();
    ranges = listStoredRanges(usesBitmap ? set.getRangeCount() : 1);
  }

  /** Returns pairs like {@link #ranges}, with each {@code mergedCount} ranges of the set as one. */
  private long[] listStoredRanges(int mergedCount) {
    long maxStored = array.bits() == Long.SIZE ? -1 : ~(-1L << array.bits());
    LongArrayList pairs = new LongArrayList();
    if (set.hasNull()) {
      addRange(pairs, 0, 0, maxStored);
    }

    for (int range = 0; range < set.getRangeCount(); range += mergedCount) {
      long low = set.getLow(range) - base;
      long high = set.getHigh(range + mergedCount - 1) - base;
      if (low == 0 || Long.compareUnsigned(low, high) > 0) {
        // The range has the base value, whose stored integer stands for NULL.
        addRange(pairs, 1, high, maxStored);
        high = -1;
      }
      if (low != 0) {
        addRange(pairs, low, high, maxStored);
      }
    }
    return pairs.toLongArray();
  }

  /**
   * Returns the members among {@code candidates}, a mask of the elements from {@code firstIndex}.
   */
  long matchElements(int firstIndex, long candidates) {
    int count = Long.SIZE - Long.numberOfLeadingZeros(candidates);
    if (!usesBitmap) {
      return count == 0 ? 0 : candidates & matchRanges(firstIndex, count);
    }
    if (array.bits() < Long.SIZE && Long.bitCount(candidates) > MAX_SCALAR_CANDIDATES) {
      array.unpackElements(firstIndex, count, elements);
      return matchUnpackedElements(candidates);
    }
    long matches = 0;
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int index = Long.numberOfTrailingZeros(bits);
      matches |= getMemberBit(array.getElement(firstIndex + index)) << index;
    }
    return matches;
  }

  /**
   * Clears the bits of {@code candidates} whose element does not match. It has at most one spare
   * word.
   */
  void restrictElements(long[] candidates) {

    if (ranges.length == 0) {
      Arrays.fill(candidates, 0);
      return;
    }
    // The last two words may extend past the array.
    int scannedWordCount =
        array.bits() == Long.SIZE ? 0 : Math.max(0, candidates.length - 2) & -Long.SIZE;
    if (scannedWordCount > 0) {
      restrictWords(candidates, scannedWordCount, tryCreateScan());
    }
    for (int first = scannedWordCount; first < candidates.length; first += Long.SIZE) {
      restrictEachWord(candidates, first, Bitmaps.matchNonzeroWords(candidates, first));
    }
  }

  /** Chooses a method for each 64 words, by the density of their candidates. */
  private void restrictWords(long[] candidates, int wordCount, @Nullable WordScan scan) {
    int maxGatheredCount =
        scan == null
            ? MAX_GATHERED_BITMAP_CANDIDATES
            : PackedScan.isNarrow(array) ? 0 : MAX_GATHERED_CANDIDATES;

    listedIndexes = new int[Long.SIZE * (Long.SIZE + 2)];
    for (int first = 0; first < wordCount; first += Long.SIZE) {
      long words = Bitmaps.matchNonzeroWords(candidates, first);
      if (words == 0) {
        continue;
      }
      if (maxGatheredCount > 0
          && Bitmaps.countBits(candidates, first, first + Long.SIZE)
              <= maxGatheredCount * Long.bitCount(words)) {
        listedCount =
            Bitmaps.listBits(candidates, first, words, first << 6, listedIndexes, listedCount);
      } else if (scan == null) {
        restrictEachWord(candidates, first, words);
      } else {
        scan.restrictWords(candidates, first, words);
      }
      while (listedCount >= Long.SIZE) {
        restrictListedElements(candidates, Long.SIZE);
      }
    }
    restrictListedElements(candidates, listedCount);
  }

  private void restrictEachWord(long[] candidates, int firstWord, long words) {
    for (; words != 0; words &= words - 1) {
      int word = firstWord + Long.numberOfTrailingZeros(words);
      candidates[word] = matchElements(word << 6, candidates[word]);
    }
  }

  /**
   * Tests and removes the last {@code count} of {@link #listedIndexes}. Their cache misses overlap.
   */
  private void restrictListedElements(long[] candidates, int count) {
    listedCount -= count;
    array.gatherElements(listedIndexes, listedCount, count, elements);
    long listed = count == 0 ? 0 : Bitmaps.getLowBits(count);
    for (long misses = listed & ~matchUnpackedElements(listed); misses != 0; misses &= misses - 1) {
      int index = listedIndexes[listedCount + Long.numberOfTrailingZeros(misses)];
      candidates[index >>> 6] &= ~(1L << index);
    }
  }

  /** Returns null if the set or the array is unsuitable for a {@link PackedScan}. */
  private @Nullable WordScan tryCreateScan() {
    if (!PackedScan.canScan(array)) {
      return null;
    }
    PackedScan scan = new PackedScan(array);
    if (PackedScan.isNarrow(array)) {
      short[] members = PackedScan.createNarrowSet(listStoredMembers(Integer.MAX_VALUE));
      return (candidates, first, words) ->
          scan.restrictNarrowElements(candidates, first, words, members);
    }
    if (!usesBitmap && ranges.length <= 4) {
      return (candidates, first, words) -> scan.restrictToRanges(candidates, first, words, ranges);
    }
    int[] listed = listStoredMembers(MAX_HASHED_MEMBERS + 1);
    return listed.length <= MAX_HASHED_MEMBERS
            && PackedScan.Members.tryCreate(listed) instanceof PackedScan.Members members
        ? (candidates, first, words) -> scan.restrictToMembers(candidates, first, words, members)
        : null;
  }

  /** Returns up to {@code limit} of the stored integers that match. */
  private int[] listStoredMembers(int limit) {
    IntArrayList members = new IntArrayList();
    long[] pairs = listStoredRanges(1);
    for (int index = 0; index < pairs.length; index += 2) {
      for (long offset = 0; offset <= pairs[index + 1] && members.size() < limit; offset++) {
        members.add((int) (pairs[index] + offset));
      }
    }
    return members.toIntArray();
  }

  /** Returns the members among {@code candidates}, a mask of {@link #elements}. */
  private long matchUnpackedElements(long candidates) {
    if (usesBitmap) {
      candidates &=
          set.matchBitmap(elements, base, scratch)
              | (set.hasNull() ? PackedArray.matchIntRange(elements, 0, 0) : 0);
    }
    if (!usesBitmap || isBitmapExact) {
      return candidates & matchUnpackedRanges();
    }
    long matches = 0;
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int index = Long.numberOfTrailingZeros(bits);
      matches |= getMemberBit(Integer.toUnsignedLong(elements[index])) << index;
    }
    return matches;
  }

  private long matchRanges(int firstIndex, int count) {
    long matches = 0;
    if (array.bits() == Byte.SIZE) {
      for (int index = 0; index < ranges.length; index += 2) {
        matches |=
            array.matchByteRange(firstIndex, count, (byte) ranges[index], (byte) ranges[index + 1]);
      }
    } else if (array.bits() == Long.SIZE) {
      for (int index = 0; index < ranges.length; index += 2) {
        matches |= array.matchLongRange(firstIndex, count, ranges[index], ranges[index + 1]);
      }
    } else if (ranges.length > 0) {
      array.unpackElements(firstIndex, count, elements);
      matches = matchUnpackedRanges();
    }
    return matches;
  }

  private long matchUnpackedRanges() {
    long matches = 0;
    for (int index = 0; index < ranges.length; index += 2) {
      matches |= PackedArray.matchIntRange(elements, (int) ranges[index], (int) ranges[index + 1]);
    }
    return matches;
  }

  private long getMemberBit(long stored) {
    return stored != 0 ? set.getMemberBit(stored + base) : set.hasNull() ? 1 : 0;
  }

  /**
   * Adds the unsigned integers from {@code low} to {@code high} that are up to {@code maxStored}.
   */
  private static void addRange(LongArrayList pairs, long low, long high, long maxStored) {
    long last = Long.compareUnsigned(high, maxStored) < 0 ? high : maxStored;
    if (Long.compareUnsigned(low, last) <= 0) {
      pairs.add(low);
      pairs.add(last - low);
    }
  }
}
