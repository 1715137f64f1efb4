package io.loglake.engine.function;

import static io.loglake.engine.value.Timestamps.DAY_MICROS;
import static io.loglake.engine.value.Timestamps.HOUR_MICROS;
import static io.loglake.engine.value.Timestamps.MILLISECOND_MICROS;
import static io.loglake.engine.value.Timestamps.MINUTE_MICROS;
import static io.loglake.engine.value.Timestamps.SECOND_MICROS;
import static io.loglake.engine.value.Timestamps.toDate;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.IntervalText;
import io.loglake.engine.value.Timestamps;
import io.loglake.engine.value.ZoneConverter;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;

/**
 * Extraction and truncation of the fields of timestamps and intervals. Field names are normalized.
 */
final class TemporalFields {
  static final List<String> FIELDS =
      List.of(
          "epoch",
          "microsecond",
          "millisecond",
          "second",
          "minute",
          "hour",
          "day",
          "dow",
          "isodow",
          "doy",
          "week",
          "month",
          "quarter",
          "year",
          "isoyear",
          "decade",
          "century",
          "millennium",
          "timezone",
          "timezone_hour",
          "timezone_minute");

  /** 1970-01-05, the first Monday after the epoch. */
  static final long FIRST_MONDAY_MICROS = 4 * DAY_MICROS;

  /** 365.25 days. */
  private static final long YEAR_MICROS = 8766 * HOUR_MICROS;

  private TemporalFields() {}

  /** Returns the number of fractional digits in the extracted value of {@code field}. */
  static int getScale(String field) {
    return switch (field) {
      case "epoch", "second" -> 6;
      case "millisecond" -> 3;
      default -> 0;
    };
  }

  static LongUnaryOperator createExtraction(String field, ZoneConverter zone) {
    return switch (field) {
      case "epoch" -> micros -> micros;
      case "timezone" -> micros -> zone.getOffsetMicros(micros) / SECOND_MICROS;
      case "timezone_hour" -> micros -> zone.getOffsetMicros(micros) / HOUR_MICROS;
      case "timezone_minute" -> micros -> zone.getOffsetMicros(micros) / MINUTE_MICROS % 60;
      default -> {
        LongUnaryOperator extraction = createExtraction(field);
        yield micros -> extraction.applyAsLong(zone.toLocal(micros));
      }
    };
  }

  static LongUnaryOperator createExtraction(String field) {
    return switch (field) {
      case "epoch" -> micros -> micros;
      case "microsecond", "millisecond", "second" -> micros -> Math.floorMod(micros, MINUTE_MICROS);
      case "minute" -> micros -> Math.floorMod(micros, HOUR_MICROS) / MINUTE_MICROS;
      case "hour" -> micros -> Math.floorMod(micros, DAY_MICROS) / HOUR_MICROS;
      case "day" -> micros -> toDate(micros).getDayOfMonth();
      case "dow" -> micros -> Math.floorMod(Timestamps.toEpochDay(micros) + 4, 7);
      case "isodow" -> micros -> Math.floorMod(Timestamps.toEpochDay(micros) + 3, 7) + 1L;
      case "doy" -> micros -> toDate(micros).getDayOfYear();
      case "week" -> micros -> toDate(micros).get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "month" -> micros -> toDate(micros).getMonthValue();
      case "quarter" -> micros -> (toDate(micros).getMonthValue() + 2) / 3;
      case "year" -> micros -> skipYearZero(toDate(micros).getYear());
      case "isoyear" -> micros -> skipYearZero(toDate(micros).get(IsoFields.WEEK_BASED_YEAR));
      case "decade" -> micros -> Math.floorDiv(toDate(micros).getYear(), 10);
      case "century" -> micros -> skipYearZero(Math.ceilDiv(toDate(micros).getYear(), 100));
      case "millennium" -> micros -> skipYearZero(Math.ceilDiv(toDate(micros).getYear(), 1000));
      default -> throw createUnitError(field, DataType.TIMESTAMP_MICROS);
    };
  }

  static LongUnaryOperator createDateExtraction(String field) {
    LongUnaryOperator extraction = createExtraction(field);
    return field.equals("epoch")
        ? day -> day * (DAY_MICROS / SECOND_MICROS)
        : day -> extraction.applyAsLong(day * DAY_MICROS);
  }

  static ToLongFunction<Interval> createIntervalExtraction(String field) {
    int unitMonths = IntervalText.getUnitMonths(field);
    return switch (field) {
      case "epoch" ->
          interval ->
              Math.addExact(
                  Math.multiplyExact(YEAR_MICROS, interval.months() / 12),
                  new Interval(interval.months() % 12, interval.days(), interval.micros())
                      .computeLengthMicros());
      case "microsecond", "millisecond", "second" -> interval -> interval.micros() % MINUTE_MICROS;
      case "minute" -> interval -> interval.micros() % HOUR_MICROS / MINUTE_MICROS;
      case "hour" -> interval -> interval.micros() / HOUR_MICROS;
      case "day" -> Interval::days;
      case "month" -> interval -> interval.months() % 12;
      case "quarter" -> interval -> interval.months() % 12 / 3 + 1L;
      case "year", "decade", "century", "millennium" -> interval -> interval.months() / unitMonths;
      default -> throw createUnitError(field, DataType.INTERVAL);
    };
  }

  static Interval truncateInterval(String field, Interval interval) {
    int unitMonths = IntervalText.getUnitMonths(field);
    long unitMicros = IntervalText.getUnitMicros(field);
    if (unitMonths > 0) {
      return new Interval(interval.months() - interval.months() % unitMonths, 0, 0);
    }
    if (unitMicros == 0 || unitMicros > DAY_MICROS) {
      throw createUnitError(field, DataType.INTERVAL);
    }
    return new Interval(
        interval.months(),
        interval.days(),
        unitMicros == DAY_MICROS ? 0 : interval.micros() - interval.micros() % unitMicros);
  }

  /** A unit shorter than a day keeps the instant's offset, so a repeated hour is two groups. */
  static LongUnaryOperator createTruncation(String field, ZoneConverter zone) {
    LongUnaryOperator truncation = createTruncation(field);
    long unitMicros = IntervalText.getUnitMicros(field);
    if (unitMicros == 0 || unitMicros >= DAY_MICROS) {
      return micros -> zone.toInstant(truncation.applyAsLong(zone.toLocal(micros)));
    }
    return micros -> {
      long offsetMicros = zone.getOffsetMicros(micros);
      return truncation.applyAsLong(micros + offsetMicros) - offsetMicros;
    };
  }

  static LongUnaryOperator createTruncation(String field) {
    // Each lambda has a constant divisor, which the JIT compiler turns into a multiplication.
    return switch (field) {
      case "microsecond" -> micros -> micros;
      case "millisecond" -> micros -> micros - Math.floorMod(micros, MILLISECOND_MICROS);
      case "second" -> micros -> micros - Math.floorMod(micros, SECOND_MICROS);
      case "minute" -> micros -> micros - Math.floorMod(micros, MINUTE_MICROS);
      case "hour" -> micros -> micros - Math.floorMod(micros, HOUR_MICROS);
      case "day" -> micros -> micros - Math.floorMod(micros, DAY_MICROS);
      case "week" -> micros -> micros - Math.floorMod(micros - FIRST_MONDAY_MICROS, 7 * DAY_MICROS);
      case "month" -> micros -> Timestamps.toMicros(toDate(micros).withDayOfMonth(1));
      case "quarter" ->
          micros -> Timestamps.toMicros(toDate(micros).with(IsoFields.DAY_OF_QUARTER, 1));
      case "year" -> micros -> truncateYears(micros, 1, 0);
      case "decade" -> micros -> truncateYears(micros, 10, 0);
      case "century" -> micros -> truncateYears(micros, 100, 1);
      case "millennium" -> micros -> truncateYears(micros, 1000, 1);
      default -> throw createUnitError(field, DataType.TIMESTAMP_MICROS);
    };
  }

  private static long truncateYears(long micros, int yearCount, int firstYear) {
    int year = toDate(micros).getYear();
    return Timestamps.toMicros(
        LocalDate.of(year - Math.floorMod(year - firstYear, yearCount), 1, 1));
  }

  private static long skipYearZero(int number) {
    return number > 0 ? number : number - 1;
  }

  private static LogLakeException createUnitError(String field, DataType type) {
    return Kernels.createError(
        FIELDS.contains(field)
            ? ErrorCode.FEATURE_NOT_SUPPORTED
            : ErrorCode.INVALID_PARAMETER_VALUE,
        "Unit \"%s\" is not valid for type %s",
        field,
        type);
  }
}
