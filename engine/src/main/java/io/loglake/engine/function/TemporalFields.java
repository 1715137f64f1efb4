package io.loglake.engine.function;

import static io.loglake.engine.value.Timestamps.DAY_MILLIS;
import static io.loglake.engine.value.Timestamps.HOUR_MILLIS;
import static io.loglake.engine.value.Timestamps.MINUTE_MILLIS;
import static io.loglake.engine.value.Timestamps.SECOND_MILLIS;
import static io.loglake.engine.value.Timestamps.toDate;

import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.value.IntervalText;
import io.loglake.engine.value.Timestamps;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/** Extraction and truncation of the fields of timestamps and intervals. */
final class TemporalFields {
  /** The fields whose extracted value is in thousandths. */
  static final Set<String> FRACTIONAL_FIELDS = Set.of("epoch", "second", "millisecond");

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
          "millennium");

  /** 1970-01-05, the first Monday after the epoch. */
  private static final long FIRST_MONDAY_MILLIS = 4 * DAY_MILLIS;

  private TemporalFields() {}

  static String normalizeField(String field) {
    return IntervalText.normalizeUnit(field.toLowerCase(Locale.ROOT));
  }

  static LongUnaryOperator createExtraction(String field, DataType type) {
    if (type.kind() == TypeKind.INTERVAL) {
      return createIntervalExtraction(field);
    }
    return switch (field) {
      case "epoch" -> millis -> millis;
      case "microsecond", "millisecond" -> millis -> Math.floorMod(millis, MINUTE_MILLIS) * 1000;
      case "second" -> millis -> Math.floorMod(millis, MINUTE_MILLIS);
      case "minute" -> millis -> Math.floorMod(millis, HOUR_MILLIS) / MINUTE_MILLIS;
      case "hour" -> millis -> Math.floorMod(millis, DAY_MILLIS) / HOUR_MILLIS;
      case "day" -> millis -> toDate(millis).getDayOfMonth();
      case "dow" -> millis -> Math.floorMod(Timestamps.toEpochDay(millis) + 4, 7);
      case "isodow" -> millis -> Math.floorMod(Timestamps.toEpochDay(millis) + 3, 7) + 1L;
      case "doy" -> millis -> toDate(millis).getDayOfYear();
      case "week" -> millis -> toDate(millis).get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "month" -> millis -> toDate(millis).getMonthValue();
      case "quarter" -> millis -> (toDate(millis).getMonthValue() + 2) / 3;
      case "year" -> millis -> skipYearZero(toDate(millis).getYear());
      case "isoyear" -> millis -> skipYearZero(toDate(millis).get(IsoFields.WEEK_BASED_YEAR));
      case "decade" -> millis -> Math.floorDiv(toDate(millis).getYear(), 10);
      case "century" -> millis -> skipYearZero(Math.ceilDiv(toDate(millis).getYear(), 100));
      case "millennium" -> millis -> skipYearZero(Math.ceilDiv(toDate(millis).getYear(), 1000));
      default -> throw createUnitError(field, type);
    };
  }

  private static LongUnaryOperator createIntervalExtraction(String field) {
    return switch (field) {
      case "epoch" -> millis -> millis;
      case "microsecond", "millisecond" -> millis -> millis % MINUTE_MILLIS * 1000;
      case "second" -> millis -> millis % MINUTE_MILLIS;
      case "minute" -> millis -> millis % HOUR_MILLIS / MINUTE_MILLIS;
      case "hour" -> millis -> millis % DAY_MILLIS / HOUR_MILLIS;
      case "day" -> millis -> millis / DAY_MILLIS;
      case "month", "year", "decade", "century", "millennium" -> _ -> 0;
      default -> throw createUnitError(field, DataType.INTERVAL);
    };
  }

  static LongUnaryOperator createTruncation(String field, DataType type) {
    if (type.kind() == TypeKind.INTERVAL) {
      long unitMillis =
          switch (field) {
            case "microsecond", "millisecond" -> 1;
            case "second", "minute", "hour", "day" -> IntervalText.parse("1 " + field).millis();
            default -> throw createUnitError(field, type);
          };
      return millis -> millis - millis % unitMillis;
    }
    // Each lambda has a constant divisor, which the JIT compiler turns into a multiplication.
    return switch (field) {
      case "microsecond", "millisecond" -> millis -> millis;
      case "second" -> millis -> millis - Math.floorMod(millis, SECOND_MILLIS);
      case "minute" -> millis -> millis - Math.floorMod(millis, MINUTE_MILLIS);
      case "hour" -> millis -> millis - Math.floorMod(millis, HOUR_MILLIS);
      case "day" -> millis -> millis - Math.floorMod(millis, DAY_MILLIS);
      case "week" -> millis -> millis - Math.floorMod(millis - FIRST_MONDAY_MILLIS, 7 * DAY_MILLIS);
      case "month" -> millis -> Timestamps.toMillis(toDate(millis).withDayOfMonth(1));
      case "quarter" ->
          millis -> Timestamps.toMillis(toDate(millis).with(IsoFields.DAY_OF_QUARTER, 1));
      case "year" -> millis -> truncateYears(millis, 1, 0);
      case "decade" -> millis -> truncateYears(millis, 10, 0);
      case "century" -> millis -> truncateYears(millis, 100, 1);
      case "millennium" -> millis -> truncateYears(millis, 1000, 1);
      default -> throw createUnitError(field, type);
    };
  }

  private static long truncateYears(long millis, int yearCount, int firstYear) {
    int year = toDate(millis).getYear();
    return Timestamps.toMillis(
        LocalDate.of(year - Math.floorMod(year - firstYear, yearCount), 1, 1));
  }

  private static long skipYearZero(int number) {
    return number > 0 ? number : number - 1;
  }

  private static LogLakeException createUnitError(String field, DataType type) {
    return Kernels.createArgumentError("Unit \"%s\" is not valid for type %s", field, type);
  }
}
