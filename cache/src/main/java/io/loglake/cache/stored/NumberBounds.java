package io.loglake.cache.stored;

import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Maps numbers to the unsigned integers from 1 to {@code maxInteger} by subtracting {@code base},
 * which wraps around. The integer 0 stands for NULL.
 */
record NumberBounds(long base, long maxInteger) {
  /** Returns null if both the least and the greatest long occur, which leaves no base. */
  static @Nullable NumberBounds tryCreate(LongSummaryStatistics numbers) {
    if (numbers.getCount() == 0) {
      return new NumberBounds(0, 0);
    }
    long base = numbers.getMin() - 1;
    return base == numbers.getMax() ? null : new NumberBounds(base, numbers.getMax() - base);
  }
}
