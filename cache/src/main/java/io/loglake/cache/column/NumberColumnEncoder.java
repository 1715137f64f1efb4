package io.loglake.cache.column;

import com.google.common.math.LongMath;
import io.loglake.cache.block.Block;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DensePage;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Lays out numbers without codes as a {@link FixedColumn}. Their minimum is known only at the end
 * of the input, so it first holds their differences from an <i>origin</i>, a number that must not
 * occur.
 */
final class NumberColumnEncoder {

  private final boolean isNarrow;
  private long origin;
  private int valueCount;
  private long minValue = Long.MAX_VALUE;
  private long maxValue = Long.MIN_VALUE;

  /**
   * If {@code isNarrow}, the differences have 32 bits, and the first value replaces {@code origin}.
   */
  private NumberColumnEncoder(boolean isNarrow, long origin) {
    this.isNarrow = isNarrow;
    this.origin = origin;
  }

  /** Encodes the integers or doubles at the positions of {@code rows}. */
  static Block encodeNumbers(Iterable<DensePage> parts, int inputRowCount, RowMapping rows) {
    Block block = new NumberColumnEncoder(true, 0).tryEncode(parts, inputRowCount, rows);
    for (long origin = Long.MAX_VALUE;
        block == null;
        origin = new SplittableRandom(origin).nextLong()) {
      block = new NumberColumnEncoder(false, origin).tryEncode(parts, inputRowCount, rows);
    }
    return block;
  }

  /** Returns null at the first part in which a difference from the origin is 0 or does not fit. */
  private @Nullable Block tryEncode(Iterable<DensePage> parts, int inputRowCount, RowMapping rows) {
    try (InputIntegers input = new InputIntegers(isNarrow ? 1 : 2, inputRowCount)) {
      for (DensePage part : parts) {
        if (!tryAddBounds((LongVector) part.values())) {
          return null;
        }
        input.addNumbers(part, origin);
      }
      // The base stands for NULL, so it must not occur either. Subtraction wraps around.
      long base = minValue == Long.MIN_VALUE ? origin : minValue - 1;
      long maxStored = valueCount == 0 ? 0 : minValue == Long.MIN_VALUE ? -1 : maxValue - base;
      boolean isSparse =
          FixedColumnSections.prefersSparseLayout(
              valueCount, inputRowCount, rows.runCount == rows.getRowCount());
      return new FixedColumnBuilder(
              input, base - origin, PackedIntegers.computeBits(maxStored), rows)
          .buildNumbers(base, isSparse);
    }
  }

  private boolean tryAddBounds(LongVector part) {
    long[] values = part.values();
    int count = part.size();
    if (count == 0) {
      return true;
    }
    if (isNarrow && valueCount == 0) {
      origin = LongMath.saturatedAdd(values[0], Integer.MIN_VALUE);
    }
    valueCount += count;
    long min = minValue;
    long max = maxValue;
    for (int index = 0; index < count; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    minValue = min;
    maxValue = max;
    return isNarrow
        ? min > origin && (max - origin) >>> Integer.SIZE == 0
        : max < origin || Arrays.stream(values, 0, count).noneMatch(value -> value == origin);
  }
}
