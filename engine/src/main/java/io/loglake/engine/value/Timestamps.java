package io.loglake.engine.value;

import com.google.common.math.LongMath;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import java.math.RoundingMode;
import java.time.LocalDate;

/** Calendar arithmetic on microseconds since 1970-01-01 00:00, without a time zone. */
public final class Timestamps {
  public static final long MILLISECOND_MICROS = 1000;
  public static final long SECOND_MICROS = 1000 * MILLISECOND_MICROS;
  public static final long MINUTE_MICROS = 60 * SECOND_MICROS;
  public static final long HOUR_MICROS = 60 * MINUTE_MICROS;
  public static final long DAY_MICROS = 24 * HOUR_MICROS;

  /** 2000-01-01, from which PostgreSQL counts. */
  public static final long POSTGRES_EPOCH_DAY = 10_957;

  public static final long POSTGRES_EPOCH_MICROS = POSTGRES_EPOCH_DAY * DAY_MICROS;
  public static final int MAX_FRACTION_DIGITS = 6;

  static final long MIN_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();

  /** The end of the last year whose microseconds fit in a long. */
  static final long MAX_DAY = LocalDate.of(294_246, 12, 31).toEpochDay();

  private Timestamps() {}

  /** Returns the length of one unit of a DATE or TIMESTAMP {@code type}. */
  public static long getUnitMicros(DataType type) {
    return type.kind() == TypeKind.DATE ? DAY_MICROS : type.scale() == 0 ? MILLISECOND_MICROS : 1;
  }

  public static long toEpochDay(long micros) {
    return Math.floorDiv(micros, DAY_MICROS);
  }

  public static LocalDate toDate(long micros) {
    return LocalDate.ofEpochDay(toEpochDay(micros));
  }

  public static long toMicros(LocalDate date) {
    return Numbers.checkRange(date.toEpochDay(), DataType.DATE) * DAY_MICROS;
  }

  /** Returns the sum, or throws DATETIME_OVERFLOW. */
  public static long addMicros(long micros, long addedMicros) {
    return Numbers.checkRange(
        LongMath.saturatedAdd(micros, addedMicros), DataType.TIMESTAMP_MICROS);
  }

  public static long addDays(long micros, long days) {
    return addMicros(micros, LongMath.saturatedMultiply(days, DAY_MICROS));
  }

  /** Clamps the day to the end of the resulting month. */
  public static long addMonths(long micros, long months) {
    return toMicros(toDate(micros).plusMonths(months)) + Math.floorMod(micros, DAY_MICROS);
  }

  /** Rounds a duration half away from zero to {@code digitCount} fractional digits of a second. */
  public static long roundDuration(long micros, long digitCount) {
    long unit =
        Numbers.getPowerOfTen(MAX_FRACTION_DIGITS - Math.clamp(digitCount, 0, MAX_FRACTION_DIGITS));
    return Math.multiplyExact(LongMath.divide(micros, unit, RoundingMode.HALF_UP), unit);
  }

  /** Rounds half away from 2000-01-01, as PostgreSQL does. */
  public static long roundTimestamp(long micros, long digitCount) {
    return roundDuration(micros - POSTGRES_EPOCH_MICROS, digitCount) + POSTGRES_EPOCH_MICROS;
  }

  /** Subtracts field by field; a borrowed month has the length of the earlier value's month. */
  public static Interval computeAge(long endMicros, long startMicros) {
    LocalDate end = toDate(endMicros);
    LocalDate start = toDate(startMicros);
    long micros = Math.floorMod(endMicros, DAY_MICROS) - Math.floorMod(startMicros, DAY_MICROS);
    int days = end.getDayOfMonth() - start.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months =
        12 * (end.getYear() - start.getYear()) + end.getMonthValue() - start.getMonthValue();
    return new Interval(
        days < 0 ? months - 1 : months,
        days < 0 ? days + start.lengthOfMonth() : days,
        Math.floorMod(micros, DAY_MICROS));
  }
}
