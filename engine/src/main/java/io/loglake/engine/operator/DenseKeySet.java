package io.loglake.engine.operator;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The distinct values of an integer column within a bounded range, as one bit per value. */
final class DenseKeySet {
  private static final long MAX_RANGE = 1 << 26;
  private final long base;
  private final long[] words;
  private int nextWord;

  private DenseKeySet(long base, long range, MemoryAccount memory) {
    this.base = base;
    words = memory.grow(new long[0], Math.ceilDiv(range, Long.SIZE));
  }

  /**
   * Returns an empty set whose range covers {@code sample} with a margin, or null if that range is
   * too large.
   */
  static @Nullable DenseKeySet tryCreate(LongVector sample, MemoryAccount memory) {
    java.util.LongSummaryStatistics statistics =
        IntStream.range(0, sample.size())
            .filter(row -> !sample.isNull(row))
            .mapToLong(row -> sample.values()[row])
            .summaryStatistics();
    long range = statistics.getMax() - statistics.getMin();
    return range <= 0 || range > MAX_RANGE
        ? null
        : new DenseKeySet(statistics.getMin() - range / 8, range + range / 4, memory);
  }

  /** Adds the keys that are within the range, and returns the rows of the others and of NULL. */
  Batch addKeys(LongVector keys, int count) {
    long[] values = keys.values();
    long[] bits = words;
    IntArrayList otherRows = new IntArrayList();
    for (int row = 0; row < count; row++) {
      long wordIndex = (values[row] - base) >>> 6;
      if (wordIndex >= bits.length || keys.isNull(row)) {
        otherRows.add(row);
      } else {
        bits[(int) wordIndex] |= 1L << (values[row] - base);
      }
    }
    return new Batch(
        List.of(keys.gather(otherRows.elements(), otherRows.size())), otherRows.size());
  }

  void removeKeys(LongVector keys) {
    for (int row = 0; row < keys.size(); row++) {
      long offset = keys.values()[row] - base;
      if (offset >>> 6 < words.length && !keys.isNull(row)) {
        words[(int) (offset >>> 6)] &= ~(1L << offset);
      }
    }
  }

  /** Returns the next keys in ascending order, or null after the last. */
  @Nullable Batch readKeys() {
    long[] keys = new long[Batches.MAX_ROW_COUNT];
    int count = 0;
    for (; nextWord < words.length && count + Long.SIZE <= keys.length; nextWord++) {
      for (long word = words[nextWord]; word != 0; word &= word - 1) {
        keys[count++] = base + (long) Long.SIZE * nextWord + Long.numberOfTrailingZeros(word);
      }
    }
    return count == 0 ? null : new Batch(List.of(new LongVector(keys, null, count)), count);
  }
}
