package io.loglake.engine.function;

import static io.loglake.engine.value.Timestamps.DAY_MICROS;
import static io.loglake.engine.value.Timestamps.MILLISECOND_MICROS;

import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.IntervalText;
import io.loglake.engine.value.TimeZones;
import io.loglake.engine.value.Timestamps;
import io.loglake.engine.value.ZoneConverter;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An expression that rounds {@code time} down to {@code originMillis} plus a multiple of {@code
 * widthMillis}. Both {@code time} and the result are timestamps in milliseconds.
 */
public record FixedTimeBins(Expression time, long widthMillis, long originMillis) {
  /** The form of {@code date_bin} whose timestamps are in milliseconds. */
  public static final String MILLISECOND_FUNCTION = "date_bin_millis";

  /** About 280 years, which limits the number of transitions to examine. */
  private static final long MAX_ABSOLUTE_MILLIS = 1L << 43;

  /**
   * Returns the bins that equal {@code expression} for all times in {@code timeRange}, or null. The
   * range is requested only for a zone whose offset changes.
   */
  public static @Nullable FixedTimeBins findBins(
      Expression expression, Supplier<TimeRange> timeRange) {
    if (!(expression instanceof Call call) || !isMilliseconds(call.type())) {
      return null;
    }
    if (call.function().equals(MILLISECOND_FUNCTION)
        && Kernels.findConstant(call, 0) instanceof Interval stride
        && stride.months() == 0
        && Kernels.findConstant(call, 2) instanceof Long originMillis) {
      return createBins(call, stride.computeLengthMicros(), originMillis * MILLISECOND_MICROS);
    }
    if (!call.function().equals("date_trunc")
        || !(Kernels.findConstant(call, 0) instanceof String unit)) {
      return null;
    }
    long widthMicros = IntervalText.getUnitMicros(IntervalText.normalizeUnit(unit));
    if (!call.type().withTimeZone()) {
      return createBins(call, widthMicros, TemporalFields.FIRST_MONDAY_MICROS);
    }
    return widthMicros > 0
            && Kernels.findConstant(call, 2) instanceof String zone
            && findUniformOffset(TimeZones.parseArgument(zone), widthMicros, timeRange)
                instanceof Long offsetMicros
        ? createBins(call, widthMicros, TemporalFields.FIRST_MONDAY_MICROS - offsetMicros)
        : null;
  }

  /**
   * Returns an offset of {@code zone}, or null if a transition in the range moves the bin bounds.
   */
  private static @Nullable Long findUniformOffset(
      ZoneId zone, long widthMicros, Supplier<TimeRange> timeRange) {
    ZoneConverter converter = new ZoneConverter(zone);
    if (zone instanceof ZoneOffset) {
      return converter.getOffsetMicros(0);
    }
    TimeRange range = timeRange.get();
    if (range.minMillis() > range.maxMillis()
        || range.minMillis() < -MAX_ABSOLUTE_MILLIS
        || range.maxMillis() > MAX_ABSOLUTE_MILLIS) {
      return null;
    }
    ZoneConverter.OffsetPeriod period =
        converter.getPeriod(range.minMillis() * MILLISECOND_MICROS - widthMicros);
    long offsetMicros = period.offsetMicros();
    // A transition up to a day after the range can repeat the local midnight of its last bin.
    while (period.endMicros() <= range.maxMillis() * MILLISECOND_MICROS + DAY_MICROS) {
      period = converter.getPeriod(period.endMicros());
      if (widthMicros >= DAY_MICROS || (period.offsetMicros() - offsetMicros) % widthMicros != 0) {
        return null;
      }
    }
    return offsetMicros;
  }

  private static @Nullable FixedTimeBins createBins(
      Call call, long widthMicros, long originMicros) {
    Expression time = call.arguments().get(1);
    while (time instanceof Call cast
        && cast.function().equals("cast")
        && isMilliseconds(Kernels.getArgumentType(cast, 0))
        && TemporalCasts.getZone(cast).equals(ZoneOffset.UTC)) {
      time = cast.arguments().getFirst();
    }
    return widthMicros < MILLISECOND_MICROS
        ? null
        : new FixedTimeBins(
            time,
            widthMicros / MILLISECOND_MICROS,
            Math.floorMod(originMicros, widthMicros) / MILLISECOND_MICROS);
  }

  private static boolean isMilliseconds(DataType type) {
    return type.kind() == TypeKind.TIMESTAMP
        && Timestamps.getUnitMicros(type) == MILLISECOND_MICROS;
  }
}
