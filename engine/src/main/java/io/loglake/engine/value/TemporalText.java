package io.loglake.engine.value;

import static io.loglake.engine.value.Timestamps.DAY_MILLIS;
import static io.loglake.engine.value.Timestamps.HOUR_MILLIS;
import static io.loglake.engine.value.Timestamps.MINUTE_MILLIS;
import static io.loglake.engine.value.Timestamps.SECOND_MILLIS;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's ISO text form of dates and timestamps. */
public final class TemporalText {
  private static final Pattern TIMESTAMP_PATTERN =
      Pattern.compile(
          "(?<year>\\d{4,6})(?<separator>[-/]?)(?<month>\\d{1,2})\\k<separator>(?<day>\\d{1,2})"
              + "(?:(?:T| +)(?<hour>\\d{1,2}):(?<minute>\\d{1,2})(?::(?<second>\\d{1,2})(?<fraction>\\.\\d{0,20})?)?)?"
              + " *(?<zone>Z|[+-]\\d{1,2}(?::?\\d\\d(?::\\d\\d)?)?|UTC|GMT|[A-Z]+/[A-Z_/-]+)?(?<era> *BC| *AD)?",
          Pattern.CASE_INSENSITIVE);
  private static final int MAX_TEXT_LENGTH = 128;

  private TemporalText() {}

  public static String formatDate(long epochDay) {
    return format(epochDay, -1);
  }

  public static String formatTimestamp(long epochMillis) {
    return format(Timestamps.toEpochDay(epochMillis), Math.floorMod(epochMillis, DAY_MILLIS));
  }

  private static String format(long epochDay, long millisOfDay) {
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    int year = date.getYear();
    StringBuilder text = new StringBuilder(24);
    appendPadded(text, year > 0 ? year : 1 - year, 4).append('-');
    appendPadded(text, date.getMonthValue(), 2).append('-');
    appendPadded(text, date.getDayOfMonth(), 2);
    if (millisOfDay >= 0) {
      appendTime(text.append(' '), millisOfDay);
    }
    return text.append(year > 0 ? "" : " BC").toString();
  }

  static void appendTime(StringBuilder text, long millis) {
    appendPadded(text, millis / HOUR_MILLIS, 2).append(':');
    appendPadded(text, millis / MINUTE_MILLIS % 60, 2).append(':');
    appendPadded(text, millis / SECOND_MILLIS % 60, 2);
    if (millis % SECOND_MILLIS != 0) {
      appendPadded(text.append('.'), millis % SECOND_MILLIS, 3);
      while (text.charAt(text.length() - 1) == '0') {
        text.setLength(text.length() - 1);
      }
    }
  }

  private static StringBuilder appendPadded(StringBuilder text, long value, int digitCount) {
    if (digitCount == 2 && value >= 0 && value < 100) {
      return text.append((char) ('0' + (int) value / 10)).append((char) ('0' + (int) value % 10));
    }
    for (int exponent = digitCount - 1;
        exponent > 0 && value < Numbers.getPowerOfTen(exponent);
        exponent--) {
      text.append('0');
    }
    return text.append(value);
  }

  /** Returns the date part of {@code text}, ignoring any time and offset. */
  public static long parseDate(String text) {
    return parse(text, DataType.DATE);
  }

  /** Applies the UTC offset, if any, and truncates to milliseconds as ingest does. */
  public static long parseTimestamp(String text) {
    return parse(text, DataType.TIMESTAMP);
  }

  private static long parse(String text, DataType type) {
    String trimmed = text.strip();
    if (trimmed.equalsIgnoreCase("epoch")) {
      return 0;
    }
    Matcher matcher =
        TIMESTAMP_PATTERN.matcher(
            trimmed.replaceFirst("^(\\d{4})(\\d\\d)(\\d\\d)(?!\\d)", "$1-$2-$3"));
    if (trimmed.length() > MAX_TEXT_LENGTH
        || !matcher.matches()
        || matcher.group("separator").isEmpty()) {
      throw new LogLakeException(
          ErrorCode.INVALID_DATETIME_FORMAT,
          "Invalid input syntax for type %s: \"%s\"".formatted(type, text));
    }
    try {
      int year = getField(matcher, "year");
      boolean isBeforeEra =
          matcher.group("era") != null && matcher.group("era").strip().equalsIgnoreCase("BC");
      LocalDate date =
          LocalDate.of(
              isBeforeEra ? 1 - year : year, getField(matcher, "month"), getField(matcher, "day"));
      int minute = getField(matcher, "minute");
      int second = getField(matcher, "second");
      String fraction = Objects.requireNonNullElse(matcher.group("fraction"), ".") + "000";
      long millisOfDay =
          getField(matcher, "hour") * HOUR_MILLIS
              + minute * MINUTE_MILLIS
              + second * SECOND_MILLIS
              + Integer.parseInt(fraction, 1, 4, 10);
      if (year == 0 || minute > 59 || second > 60 || millisOfDay > DAY_MILLIS) {
        throw new DateTimeException("Invalid year or time of day");
      }
      if (type.kind() == TypeKind.DATE) {
        return Numbers.checkRange(date.toEpochDay(), type);
      }
      ZoneId zone =
          matcher.group("zone") == null ? ZoneOffset.UTC : parseZone(matcher.group("zone"));
      return Numbers.checkRange(
          date.atStartOfDay()
              .plus(Duration.ofMillis(millisOfDay))
              .atZone(zone)
              .withLaterOffsetAtOverlap()
              .toInstant()
              .toEpochMilli(),
          type);
    } catch (DateTimeException exception) {
      throw new LogLakeException(
          ErrorCode.DATETIME_OVERFLOW,
          "Date or time field is out of range: \"%s\"".formatted(text),
          exception);
    }
  }

  /** Parses a region name, such as {@code Europe/Paris}, or an ISO 8601 offset. */
  public static ZoneId parseZone(String name) {
    try {
      return ZoneId.of(
          name.length() <= 3
              ? name.toUpperCase(Locale.ROOT)
              : name.replaceFirst("^([+-])(\\d:)", "$10$2"));
    } catch (DateTimeException exception) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Unknown time zone: \"%s\"".formatted(name),
          exception);
    }
  }

  private static int getField(Matcher matcher, String name) {
    return matcher.group(name) == null ? 0 : Integer.parseInt(matcher.group(name));
  }
}
