package io.loglake.engine.aggregate;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.function.Casts;
import io.loglake.engine.value.Interval;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@code percentile_cont}, {@code percentile_disc} or {@code mode} from sorted values with
 * counts.
 */
record OrderStatistic(
    String function, DataType inputType, @Nullable Object fractions, boolean isDescending) {
  /** {@code fractions} is a Double, a list of them, or null. */
  OrderStatistic {
    for (Object fraction :
        fractions instanceof List<?> list ? list : Collections.singletonList(fractions)) {
      if (fraction instanceof Double value && !(value >= 0 && value <= 1)) {
        throw new LogLakeException(
            ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
            "Percentile must be between 0 and 1: fraction=" + value);
      }
    }
  }

  /**
   * {@code values} returns the boxed value whose count is {@code counts[i]}, in ascending order.
   */
  @Nullable Object compute(IntFunction<Object> values, long[] counts, int valueCount) {
    if (valueCount == 0) {
      return null;
    }
    if (function.equals("mode")) {
      int best = 0;
      for (int index = 1; index < valueCount; index++) {
        best =
            counts[index] > counts[best] || (isDescending && counts[index] == counts[best])
                ? index
                : best;
      }
      return values.apply(best);
    }
    long total = Arrays.stream(counts, 0, valueCount).sum();
    java.util.function.LongFunction<Object> valueAtRank =
        rank -> {
          long remaining = isDescending ? total - 1 - rank : rank;
          int index = 0;
          while (remaining >= counts[index]) {
            remaining -= counts[index++];
          }
          return values.apply(index);
        };
    return fractions instanceof List<?> list
        ? list.stream().map(fraction -> computePercentile(fraction, total, valueAtRank)).toList()
        : computePercentile(fractions, total, valueAtRank);
  }

  private @Nullable Object computePercentile(
      @Nullable Object boxedFraction,
      long total,
      java.util.function.LongFunction<Object> valueAtRank) {
    if (!(boxedFraction instanceof Double fraction)) {
      return null;
    }
    if (function.equals("percentile_disc")) {
      return valueAtRank.apply(Math.max(0, (long) Math.ceil(fraction * (double) total) - 1));
    }
    double rank = fraction * (double) (total - 1);
    double share = rank - Math.floor(rank);
    Object low = valueAtRank.apply((long) Math.floor(rank));
    Object high = valueAtRank.apply((long) Math.ceil(rank));
    if (low instanceof Interval start && high instanceof Interval end) {
      return start.add(end.subtract(start).multiply(share));
    }
    double lowValue = (Double) Casts.convertValue(low, inputType, DataType.DOUBLE);
    return share == 0
        ? lowValue
        : lowValue
            + share * ((Double) Casts.convertValue(high, inputType, DataType.DOUBLE) - lowValue);
  }
}
