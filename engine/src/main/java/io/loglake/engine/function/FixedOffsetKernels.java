package io.loglake.engine.function;

import io.loglake.core.table.TimeRange;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.Timestamps;
import java.time.ZoneOffset;
import java.util.function.BiConsumer;

/**
 * Loops without a call or a range check for each row, for the temporal functions that are a
 * multiplication, an addition or a rounding. They apply to batches of times from 1970 to at least
 * 2100, whose results cannot overflow.
 */
final class FixedOffsetKernels {
  private static final long MAX_MICROS = 1L << 53;

  private FixedOffsetKernels() {}

  /** Returns a kernel with the results of {@code general}, which is the kernel of {@code call}. */
  static Kernel specializeKernel(Call call, Kernel general) {
    if (TemporalCasts.isTemporalCast(call) && TemporalCasts.getZone(call).equals(ZoneOffset.UTC)) {
      long sourceUnit = Timestamps.getUnitMicros(Kernels.getArgumentType(call, 0));
      long targetUnit = Timestamps.getUnitMicros(call.type());
      return guardRange(
          call,
          0,
          general,
          sourceUnit >= targetUnit
              ? (values, results) -> multiplyAndAdd(values, sourceUnit / targetUnit, 0, results)
              : (values, results) -> addAndDivide(values, 0, targetUnit / sourceUnit, results));
    }
    if ((call.function().equals("+") || call.function().equals("-"))
        && call.type().kind() == TypeKind.TIMESTAMP
        && Kernels.findConstant(call, 1) instanceof Interval interval
        && interval.months() == 0
        && (interval.days() == 0 || !call.type().withTimeZone())
        && Math.abs((double) interval.days()) * Timestamps.DAY_MICROS
                + Math.abs((double) interval.micros())
            < MAX_MICROS) {
      long unit = Timestamps.getUnitMicros(Kernels.getArgumentType(call, 0));
      long addend = (call.function().equals("+") ? 1 : -1) * interval.computeLengthMicros();
      return guardRange(
          call, 0, general, (values, results) -> multiplyAndAdd(values, unit, addend, results));
    }
    if (call.function().equals("date_trunc")
        && FixedTimeBins.findBins(call, () -> TimeRange.ALL) instanceof FixedTimeBins bins
        && bins.widthMillis() > 2) {
      return guardRange(
          call,
          1,
          general,
          (values, results) -> {
            addAndDivide(
                values, bins.widthMillis() - bins.originMillis(), bins.widthMillis(), results);
            multiplyAndAdd(
                results, bins.widthMillis(), bins.originMillis() - bins.widthMillis(), results);
          });
    }
    return general;
  }

  /**
   * Applies {@code loop} to the argument at {@code index} if all its values are in range, and
   * {@code general} otherwise.
   */
  private static Kernel guardRange(
      Call call, int index, Kernel general, BiConsumer<long[], long[]> loop) {
    long invalidBits =
        -Long.highestOneBit(
            MAX_MICROS / Timestamps.getUnitMicros(Kernels.getArgumentType(call, index)));
    return (arguments, count) -> {
      LongVector input = (LongVector) arguments.get(index);
      long[] values = input.values();
      long bits = 0;
      for (int row = 0; row < count; row++) {
        bits |= values[row];
      }
      if ((bits & invalidBits) != 0) {
        return general.apply(arguments, count);
      }
      long[] results = new long[count];
      loop.accept(values, results);
      return new LongVector(results, input.nulls(), count);
    };
  }

  private static void multiplyAndAdd(long[] values, long factor, long addend, long[] results) {
    for (int row = 0; row < results.length; row++) {
      results[row] = values[row] * factor + addend;
    }
  }

  /** Requires non-negative sums, and a {@code divisor} above 2. */
  private static void addAndDivide(long[] values, long addend, long divisor, long[] results) {
    long reciprocal = Long.divideUnsigned(-1, divisor);
    for (int row = 0; row < results.length; row++) {
      long dividend = values[row] + addend;
      // The estimate is the quotient or one less.
      long estimate = Math.multiplyHigh(dividend, reciprocal);
      results[row] = estimate + ((divisor - 1 - (dividend - estimate * divisor)) >>> 63);
    }
  }
}
