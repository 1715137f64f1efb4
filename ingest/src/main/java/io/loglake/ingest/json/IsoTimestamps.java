package io.loglake.ingest.json;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/** Parses ISO 8601 dates and timestamps without allocating strings. */
final class IsoTimestamps {
  /** The result for text that is not a timestamp. */
  static final long INVALID = Long.MIN_VALUE;

  static final long MILLIS_PER_DAY = 86_400_000;
  private static final int DATE_LENGTH = "2000-01-01".length();
  private static final int MAX_OFFSET_MINUTES = 18 * 60;

  private IsoTimestamps() {}

  /**
   * Returns the epoch milliseconds of {@code bytes[start..end)}, truncating finer fractions. The
   * array must be readable for {@link JsonScanner#PADDING_BYTES} past {@code end}.
   */
  static long parseMillis(byte[] bytes, int start, int end) {
    if (end - start < DATE_LENGTH || bytes[start + 4] != '-' || bytes[start + 7] != '-') {
      return INVALID;
    }
    int century = parseTwoDigits(bytes, start);
    int yearOfCentury = parseTwoDigits(bytes, start + 2);
    int year = 100 * century + yearOfCentury;
    int month = parseTwoDigits(bytes, start + 5);
    int day = parseTwoDigits(bytes, start + 8);
    if ((century | yearOfCentury) < 0
        || year == 0
        || month < 1
        || month > 12
        || day < 1
        || day > Month.of(month).length(Year.isLeap(year))) {
      return INVALID;
    }
    long dayMillis = LocalDate.of(year, month, day).toEpochDay() * MILLIS_PER_DAY;
    if (end - start == DATE_LENGTH) {
      return dayMillis;
    }
    long timeMillis = parseTime(bytes, start + DATE_LENGTH, end);
    return timeMillis == INVALID ? INVALID : dayMillis + timeMillis;
  }

  /** Parses from the separator after the date. */
  private static long parseTime(byte[] bytes, int start, int end) {
    byte separator = bytes[start];
    int hour = parseTwoDigits(bytes, start + 1);
    int minute = parseTwoDigits(bytes, start + 4);
    int position = start + 6;
    if (position > end
        || (separator != 'T' && separator != 't' && separator != ' ')
        || bytes[start + 3] != ':') {
      return INVALID;
    }
    int second = 0;
    int millis = 0;
    if (position + 3 <= end && bytes[position] == ':') {
      second = parseTwoDigits(bytes, position + 1);
      position += 3;
      if (position + 2 <= end
          && (bytes[position] == '.' || bytes[position] == ',')
          && JsonScanner.isDigit(bytes[position + 1])) {
        position++;
        for (int weight = 100;
            position < end && JsonScanner.isDigit(bytes[position]);
            weight /= 10) {
          millis += weight * (bytes[position++] - '0');
        }
      }
    }
    long offsetMinutes = position == end ? 0 : parseOffsetMinutes(bytes, position, end);
    if ((hour | minute | second) < 0
        || hour > 23
        || minute > 59
        || second > 59
        || offsetMinutes == INVALID) {
      return INVALID;
    }
    return ((hour * 60L + minute - offsetMinutes) * 60 + second) * 1000 + millis;
  }

  private static long parseOffsetMinutes(byte[] bytes, int timeEnd, int end) {
    int start = bytes[timeEnd] == ' ' ? timeEnd + 1 : timeEnd;
    int length = end - start;
    byte sign = bytes[start];
    if ((length == 1 && (sign == 'Z' || sign == 'z'))
        || (length == 3 && sign == 'U' && bytes[start + 1] == 'T' && bytes[start + 2] == 'C')) {
      return 0;
    }
    if ((sign != '+' && sign != '-')
        || !(length == 3 || length == 5 || (length == 6 && bytes[start + 3] == ':'))) {
      return INVALID;
    }
    int hours = parseTwoDigits(bytes, start + 1);
    int minutes = length == 3 ? 0 : parseTwoDigits(bytes, end - 2);
    int total = hours * 60 + minutes;
    if ((hours | minutes) < 0 || minutes > 59 || total > MAX_OFFSET_MINUTES) {
      return INVALID;
    }
    return sign == '-' ? -total : total;
  }

  /** Returns -1 unless both bytes are digits. */
  private static int parseTwoDigits(byte[] bytes, int position) {
    return JsonScanner.isDigit(bytes[position]) && JsonScanner.isDigit(bytes[position + 1])
        ? (bytes[position] - '0') * 10 + bytes[position + 1] - '0'
        : -1;
  }
}
