package io.loglake.engine.function;

import static io.loglake.engine.value.Timestamps.DAY_MICROS;
import static io.loglake.engine.value.Timestamps.MILLISECOND_MICROS;

import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.value.Numbers;
import io.loglake.engine.value.TimeZones;
import io.loglake.engine.value.Timestamps;
import io.loglake.engine.value.ZoneConverter;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.function.LongUnaryOperator;

/** Conversions among dates and the timestamp types. */
public final class TemporalCasts {
  private TemporalCasts() {}

  /** Returns whether the cast takes the name of a time zone as its second argument. */
  public static boolean needsZone(DataType source, DataType target) {
    return hasTimeZone(source) != hasTimeZone(target);
  }

  /** Returns whether {@code type} is a timestamp with time zone, or an array of them. */
  public static boolean hasTimeZone(DataType type) {
    return Objects.requireNonNullElse(type.elementType(), type).withTimeZone();
  }

  /** Returns the zone argument of {@code cast}, or UTC if it needs none. */
  public static ZoneId getZone(Call cast) {
    return cast.arguments().size() > 1 && Kernels.findConstant(cast, 1) instanceof String name
        ? TimeZones.parseArgument(name)
        : ZoneOffset.UTC;
  }

  public static boolean isTemporalCast(Call call) {
    return call.function().equals("cast")
        && TypeRules.isDateOrTimestamp(call.type())
        && TypeRules.isDateOrTimestamp(Kernels.getArgumentType(call, 0));
  }

  /** A conversion to a coarser unit rounds down. The result is not thread-safe. */
  static LongUnaryOperator createConversion(DataType source, DataType target, ZoneId zone) {
    long sourceUnit = Timestamps.getUnitMicros(source);
    long targetUnit = Timestamps.getUnitMicros(target);
    boolean convertsZone = needsZone(source, target);
    ZoneConverter converter = new ZoneConverter(zone);
    return value -> {
      long micros = Math.multiplyExact(value, sourceUnit);
      if (convertsZone) {
        micros = target.withTimeZone() ? converter.toInstant(micros) : converter.toLocal(micros);
      }
      // The JIT compiler turns a division by a constant into a multiplication.
      return Numbers.checkRange(
          targetUnit == 1
              ? micros
              : targetUnit == DAY_MICROS
                  ? Timestamps.toEpochDay(micros)
                  : Math.floorDiv(micros, MILLISECOND_MICROS),
          target);
    };
  }
}
