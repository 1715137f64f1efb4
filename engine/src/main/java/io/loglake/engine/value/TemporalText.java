package io.loglake.engine.value;

import static io.loglake.engine.value.Timestamps.DAY_MICROS;
import static io.loglake.engine.value.Timestamps.HOUR_MICROS;
import static io.loglake.engine.value.Timestamps.MINUTE_MICROS;
import static io.loglake.engine.value.Timestamps.SECOND_MICROS;

import com.fasterxml.jackson.core.io.NumberOutput;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's ISO text form of dates and timestamps. */
public final class TemporalText {
  /** The most bytes that {@link #writeText} writes. */
  public static final int MAX_FORMATTED_BYTES = 48;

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
    return format(epochDay, DataType.DATE, ZoneOffset.UTC);
  }

  public static String formatTimestamp(long micros) {
    return format(micros, DataType.TIMESTAMP_MICROS, ZoneOffset.UTC);
  }

  /** Formats an instant as the local time and offset of {@code zone}. */
  public static String formatInstant(long micros, ZoneId zone) {
    return format(micros, DataType.TIMESTAMPTZ_MICROS, zone);
  }

  private static String format(long value, DataType type, ZoneId zone) {
    byte[] text = new byte[MAX_FORMATTED_BYTES];
    return new String(text, 0, writeText(value, type, zone, text, 0), StandardCharsets.ISO_8859_1);
  }

  /** Writes a DATE or TIMESTAMP as ASCII from {@code start}, and returns its end. */
  public static int writeText(long value, DataType type, ZoneId zone, byte[] text, int start) {
    boolean hasTime = type.kind() == TypeKind.TIMESTAMP;
    long micros = hasTime ? value * Timestamps.getUnitMicros(type) : 0;
    int offsetSeconds =
        type.withTimeZone()
            ? zone.getRules()
                .getOffset(Instant.ofEpochSecond(Math.floorDiv(micros, SECOND_MICROS)))
                .getTotalSeconds()
            : 0;
    long localMicros = micros + offsetSeconds * SECOND_MICROS;
    LocalDate date = LocalDate.ofEpochDay(hasTime ? Timestamps.toEpochDay(localMicros) : value);
    int year = date.getYear() > 0 ? date.getYear() : 1 - date.getYear();
    int end =
        year < 1000
            ? writeTwoDigits(year % 100, text, writeTwoDigits(year / 100, text, start))
            : NumberOutput.outputInt(year, text, start);
    end = writeField('-', date.getMonthValue(), text, end);
    end = writeField('-', date.getDayOfMonth(), text, end);
    if (hasTime) {
      text[end] = ' ';
      end = writeTime(Math.floorMod(localMicros, DAY_MICROS), text, end + 1);
    }
    if (type.withTimeZone()) {
      end = writeAscii(TimeZones.formatOffset(offsetSeconds), text, end);
    }
    return date.getYear() > 0 ? end : writeAscii(" BC", text, end);
  }

  /** Writes the magnitude of {@code micros}. */
  private static int writeTime(long micros, byte[] text, int start) {
    long hours = Math.abs(micros / HOUR_MICROS);
    int secondOfHour = (int) Math.abs(micros % HOUR_MICROS / SECOND_MICROS);
    int fraction = (int) Math.abs(micros % SECOND_MICROS);
    int end =
        hours < 100
            ? writeTwoDigits((int) hours, text, start)
            : NumberOutput.outputLong(hours, text, start);
    end = writeField(':', secondOfHour / 60, text, end);
    end = writeField(':', secondOfHour % 60, text, end);
    if (fraction != 0) {
      end = writeField('.', fraction / 10_000, text, end);
      end = writeTwoDigits(fraction / 100 % 100, text, end);
      end = writeTwoDigits(fraction % 100, text, end);
      while (text[end - 1] == '0') {
        end--;
      }
    }
    return end;
  }

  private static int writeField(char separator, int value, byte[] text, int start) {
    text[start] = (byte) separator;
    return writeTwoDigits(value, text, start + 1);
  }

  private static int writeTwoDigits(int value, byte[] text, int start) {
    text[start] = (byte) ('0' + value / 10);
    text[start + 1] = (byte) ('0' + value % 10);
    return start + 2;
  }

  private static int writeAscii(String value, byte[] text, int start) {
    for (int index = 0; index < value.length(); index++) {
      text[start + index] = (byte) value.charAt(index);
    }
    return start + value.length();
  }

  /** Appends the magnitude of {@code micros}. */
  static void appendTime(StringBuilder text, long micros) {
    byte[] time = new byte[MAX_FORMATTED_BYTES];
    text.append(new String(time, 0, writeTime(micros, time, 0), StandardCharsets.ISO_8859_1));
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
    if (matcher.group("meridiem") != null
        && matcher.start("zone") == matcher.end("meridiem")
        && matcher.group("zone").startsWith("-")) {
      throw new LogLakeException(
          ErrorCode.INVALID_DATETIME_FORMAT,
          "Ambiguous input for type %s: \"%s\". PostgreSQL reads AM or PM with a negative offset as the name of a time zone; put a space between them"
              .formatted(type, text));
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
