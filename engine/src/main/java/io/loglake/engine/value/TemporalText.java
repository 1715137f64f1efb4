package io.loglake.engine.value;

import static io.loglake.engine.value.Timestamps.DAY_MICROS;
import static io.loglake.engine.value.Timestamps.HOUR_MICROS;
import static io.loglake.engine.value.Timestamps.MINUTE_MICROS;
import static io.loglake.engine.value.Timestamps.SECOND_MICROS;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's ISO text form of dates and timestamps. */
public final class TemporalText {
  private static final Pattern TIMESTAMP_PATTERN =
      Pattern.compile(
          "(?<year>\\d{4,6})(?<separator>[-/]?)(?<month>\\d{1,2})\\k<separator>(?<day>\\d{1,2})"
              + "(?:(?:T| +)(?<hour>\\d{1,2}):(?<minute>\\d{1,2})(?::(?<second>\\d{1,2})(?<fraction>\\.\\d{0,20})?)?)?"
              + "(?: *(?<meridiem>[AP]M)\\b)?"
              + " *(?<zone>[+-] *\\d[\\d:]*+|(?!BC$|AD$)[A-Z][\\w/:+-]*+)?(?<era> *BC| *AD)?",
          Pattern.CASE_INSENSITIVE);

  /** The beginnings of the other forms that PostgreSQL reads. */
  private static final Pattern UNSUPPORTED_PATTERN =
      Pattern.compile(
          "-?infinity$|\\d{1,2}[-/.]\\d{1,2}[-/.]\\d|\\d{4}\\.\\d{1,2}\\.\\d"
              + "|.{0,20}\\b(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}[-/., ]{1,2}\\d",
          Pattern.CASE_INSENSITIVE);

  private static final int MAX_TEXT_LENGTH = 128;

  /** The form that {@link #formatTimestamp} writes, with 0 for each digit. */
  private static final String PLAIN_FORM = "0000-00-00 00:00:00.000000";

  private static final int DATE_LENGTH = PLAIN_FORM.indexOf(' ');
  private static final int SECONDS_LENGTH = PLAIN_FORM.indexOf('.');
  private static final long NOT_PLAIN = Long.MIN_VALUE;
  private static final Pattern COMPACT_DATE_PATTERN =
      Pattern.compile("^(\\d{4})(\\d\\d)(\\d\\d)(?!\\d)");

  private TemporalText() {}

  public static String formatDate(long epochDay) {
    return format(epochDay, -1, "");
  }

  public static String formatTimestamp(long micros) {
    return format(Timestamps.toEpochDay(micros), Math.floorMod(micros, DAY_MICROS), "");
  }

  /** Formats an instant as the local time and offset of {@code zone}. */
  public static String formatInstant(long micros, ZoneId zone) {
    int offsetSeconds =
        zone.getRules().getOffset(Instant.EPOCH.plus(micros, ChronoUnit.MICROS)).getTotalSeconds();
    long localMicros = micros + offsetSeconds * SECOND_MICROS;
    return format(
        Timestamps.toEpochDay(localMicros),
        Math.floorMod(localMicros, DAY_MICROS),
        TimeZones.formatOffset(offsetSeconds));
  }

  private static String format(long epochDay, long microsOfDay, String offset) {
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    int year = date.getYear();
    StringBuilder text = new StringBuilder(32);
    appendPadded(text, year > 0 ? year : 1 - year, 4).append('-');
    appendPadded(text, date.getMonthValue(), 2).append('-');
    appendPadded(text, date.getDayOfMonth(), 2);
    if (microsOfDay >= 0) {
      appendTime(text.append(' '), microsOfDay);
    }
    return text.append(offset).append(year > 0 ? "" : " BC").toString();
  }

  /** Appends the magnitude of {@code micros}. */
  static void appendTime(StringBuilder text, long micros) {
    appendPadded(text, Math.abs(micros / HOUR_MICROS), 2).append(':');
    appendPadded(text, Math.abs(micros / MINUTE_MICROS % 60), 2).append(':');
    appendPadded(text, Math.abs(micros / SECOND_MICROS % 60), 2);
    if (micros % SECOND_MICROS != 0) {
      appendPadded(
          text.append('.'), Math.abs(micros % SECOND_MICROS), Timestamps.MAX_FRACTION_DIGITS);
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
    return parse(text, DataType.DATE, ZoneOffset.UTC);
  }

  /** Returns the local time of {@code text} in microseconds, ignoring any offset. */
  public static long parseTimestamp(String text) {
    return parse(text, DataType.TIMESTAMP_MICROS, ZoneOffset.UTC);
  }

  /** Returns epoch microseconds; {@code defaultZone} applies if {@code text} names no zone. */
  public static long parseInstant(String text, ZoneId defaultZone) {
    return parse(text, DataType.TIMESTAMPTZ_MICROS, defaultZone);
  }

  /**
   * Returns the microseconds of the first {@code length} characters, if they are valid and start
   * {@link #PLAIN_FORM}.
   */
  private static long parsePlainForm(String text, int length) {
    if (length != DATE_LENGTH && (length < SECONDS_LENGTH || length > PLAIN_FORM.length())) {
      return NOT_PLAIN;
    }
    // Year, month, day, hour, minute, second and microsecond.
    int[] fields = new int[7];
    int field = 0;
    for (int index = 0; index < PLAIN_FORM.length(); index++) {
      char expected = PLAIN_FORM.charAt(index);
      char actual = index < length ? text.charAt(index) : expected;
      if (expected == '0' && actual >= '0' && actual <= '9') {
        fields[field] = 10 * fields[field] + actual - '0';
      } else if (actual == expected || (expected == ' ' && actual == 'T')) {
        field++;
      } else {
        return NOT_PLAIN;
      }
    }
    try {
      return fields[0] == 0
          ? NOT_PLAIN
          : Timestamps.toMicros(LocalDate.of(fields[0], fields[1], fields[2]))
              + LocalTime.of(fields[3], fields[4], fields[5]).toSecondOfDay() * SECOND_MICROS
              + fields[6];
    } catch (DateTimeException _) {
      return NOT_PLAIN;
    }
  }

  private static long parse(String text, DataType type, ZoneId defaultZone) {
    int utcSuffixLength =
        text.endsWith("Z") ? 1 : text.endsWith("+00") ? 3 : text.endsWith("+00:00") ? 6 : 0;
    long localMicros = parsePlainForm(text, text.length() - utcSuffixLength);
    if (localMicros == NOT_PLAIN) {
      return parseAnyForm(text, type, defaultZone);
    }
    if (type.kind() == TypeKind.DATE) {
      return Timestamps.toEpochDay(localMicros);
    }
    return Numbers.checkRange(
        type.withTimeZone() && utcSuffixLength == 0
            ? new ZoneConverter(defaultZone).toInstant(localMicros)
            : localMicros,
        type);
  }

  private static long parseAnyForm(String text, DataType type, ZoneId defaultZone) {
    String trimmed = text.strip();
    if (trimmed.equalsIgnoreCase("epoch")) {
      return 0;
    }
    Matcher matcher =
        TIMESTAMP_PATTERN.matcher(COMPACT_DATE_PATTERN.matcher(trimmed).replaceFirst("$1-$2-$3"));
    if (trimmed.length() > MAX_TEXT_LENGTH
        || !matcher.matches()
        || matcher.group("separator").isEmpty()) {
      if (UNSUPPORTED_PATTERN.matcher(trimmed).lookingAt()) {
        throw new LogLakeException(
            ErrorCode.FEATURE_NOT_SUPPORTED,
            "Only finite ISO 8601 values are supported for type %s: \"%s\". Use to_date or to_timestamp"
                .formatted(type, text));
      }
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
      int hour = getField(matcher, "hour");
      if (matcher.group("meridiem") != null) {
        if (hour > 12) {
          throw new DateTimeException("Invalid hour for the 12-hour clock: " + hour);
        }
        hour = hour % 12 + (matcher.group("meridiem").equalsIgnoreCase("PM") ? 12 : 0);
      }
      double fraction =
          Double.parseDouble("0" + Objects.requireNonNullElse(matcher.group("fraction"), ""));
      long microsOfDay =
          hour * HOUR_MICROS
              + minute * MINUTE_MICROS
              + second * SECOND_MICROS
              + (long) Math.rint(fraction * 1e6);
      if (year == 0 || minute > 59 || second > 60 || microsOfDay > DAY_MICROS) {
        throw new DateTimeException("Invalid year or time of day");
      }
      ZoneId zone =
          matcher.group("zone") == null
              ? defaultZone
              : TimeZones.parseSuffix(matcher.group("zone"));
      if (type.kind() == TypeKind.DATE) {
        return Numbers.checkRange(date.toEpochDay(), type);
      }
      long localMicros = Timestamps.toMicros(date) + microsOfDay;
      return Numbers.checkRange(
          type.withTimeZone() ? new ZoneConverter(zone).toInstant(localMicros) : localMicros, type);
    } catch (DateTimeException exception) {
      throw new LogLakeException(
          ErrorCode.DATETIME_OVERFLOW,
          "Date or time field is out of range: \"%s\"".formatted(text),
          exception);
    }
  }

  private static int getField(Matcher matcher, String name) {
    return matcher.group(name) == null ? 0 : Integer.parseInt(matcher.group(name));
  }
}
