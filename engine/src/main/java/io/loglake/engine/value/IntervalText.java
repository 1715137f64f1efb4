package io.loglake.engine.value;

import static io.loglake.engine.value.Timestamps.DAY_MILLIS;
import static io.loglake.engine.value.Timestamps.HOUR_MILLIS;
import static io.loglake.engine.value.Timestamps.MINUTE_MILLIS;
import static io.loglake.engine.value.Timestamps.SECOND_MILLIS;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.ValueText;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's text form of intervals; ISO 8601 durations are accepted as input. */
public final class IntervalText {
  private static final String NUMBER = "[+-]?(?:\\d++\\.?\\d*+|\\.\\d++)";
  private static final Pattern TERM_PATTERN =
      Pattern.compile(
          "\\G[ ,]*+(?:(?<sign>[+-]?)(?<hours>\\d++):(?<minutes>[0-5]?\\d)(?::(?<seconds>[0-5]?\\d(?:\\.\\d++)?))?|(?<amount>"
              + NUMBER
              + ") *+(?<unit>[a-z]*+))");
  private static final int MAX_TEXT_LENGTH = 256;

  private IntervalText() {}

  public static String format(long millis) {
    long days = millis / DAY_MILLIS;
    long remainder = millis % DAY_MILLIS;
    StringBuilder text = new StringBuilder();
    if (days != 0) {
      text.append(days).append(days == 1 ? " day" : " days");
    }
    if (remainder != 0 || days == 0) {
      TemporalText.appendTime(
          text.append(days == 0 ? "" : " ").append(remainder < 0 ? "-" : ""), Math.abs(remainder));
    }
    return text.toString();
  }

  public static ValueText.Interval parse(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw createSyntaxError(text);
    }
    String terms = text.strip().toLowerCase(Locale.ROOT).replaceFirst("^@", "");
    int sign = terms.endsWith(" ago") ? -1 : 1;
    terms = terms.replaceFirst(" +ago$", "");
    if (terms.startsWith("p")) {
      String[] dateAndTime = terms.substring(1).split("t", 2);
      terms = dateAndTime[0].replace("m", "mon") + (dateAndTime.length > 1 ? dateAndTime[1] : "");
    }
    BigDecimal months = BigDecimal.ZERO;
    BigDecimal millis = BigDecimal.ZERO;
    Matcher matcher = TERM_PATTERN.matcher(terms);
    int end = 0;
    while (matcher.find()) {
      end = matcher.end();
      if (matcher.group("hours") != null) {
        BigDecimal time =
            multiply(matcher.group("hours"), HOUR_MILLIS)
                .add(multiply(matcher.group("minutes"), MINUTE_MILLIS))
                .add(
                    multiply(
                        Objects.requireNonNullElse(matcher.group("seconds"), "0"), SECOND_MILLIS));
        millis = millis.add(matcher.group("sign").equals("-") ? time.negate() : time);
        continue;
      }
      String amount = matcher.group("amount");
      switch (normalizeUnit(matcher.group("unit"))) {
        case "" ->
            millis =
                millis.add(multiply(amount, end < terms.length() ? DAY_MILLIS : SECOND_MILLIS));
        case "microsecond" -> millis = millis.add(new BigDecimal(amount).movePointLeft(3));
        case "millisecond" -> millis = millis.add(multiply(amount, 1));
        case "second" -> millis = millis.add(multiply(amount, SECOND_MILLIS));
        case "minute" -> millis = millis.add(multiply(amount, MINUTE_MILLIS));
        case "hour" -> millis = millis.add(multiply(amount, HOUR_MILLIS));
        case "day" -> millis = millis.add(multiply(amount, DAY_MILLIS));
        case "week" -> millis = millis.add(multiply(amount, 7 * DAY_MILLIS));
        case "month" -> months = months.add(multiply(amount, 1));
        case "quarter" -> months = months.add(multiply(amount, 3));
        case "year" ->
            months = months.add(multiply(amount, 12).setScale(0, RoundingMode.HALF_EVEN));
        case "decade" -> months = months.add(multiply(amount, 120));
        case "century" -> months = months.add(multiply(amount, 1200));
        case "millennium" -> months = months.add(multiply(amount, 12_000));
        default -> throw createSyntaxError(text);
      }
    }
    if (end == 0 || end < terms.length()) {
      throw createSyntaxError(text);
    }
    BigDecimal wholeMonths = months.setScale(0, RoundingMode.DOWN);
    millis = millis.add(months.subtract(wholeMonths).multiply(BigDecimal.valueOf(30 * DAY_MILLIS)));
    return new ValueText.Interval(
        sign * (int) Numbers.toStoredValue(wholeMonths, DataType.INTEGER),
        sign * Numbers.toStoredValue(millis, DataType.INTERVAL));
  }

  /** Maps the plural and abbreviated spellings of a lower-case time unit to its singular name. */
  public static String normalizeUnit(String unit) {
    return switch (unit) {
      case "us", "usec", "usecs", "microseconds" -> "microsecond";
      case "ms", "msec", "msecs", "milliseconds" -> "millisecond";
      case "s", "sec", "secs", "seconds" -> "second";
      case "m", "min", "mins", "minutes" -> "minute";
      case "h", "hr", "hrs", "hours" -> "hour";
      case "d", "days" -> "day";
      case "w", "weeks" -> "week";
      case "mon", "mons", "months" -> "month";
      case "qtr", "quarters" -> "quarter";
      case "y", "yr", "yrs", "years" -> "year";
      case "decades" -> "decade";
      case "centuries" -> "century";
      case "millennia" -> "millennium";
      default -> unit;
    };
  }

  private static BigDecimal multiply(String amount, long factor) {
    return new BigDecimal(amount).multiply(BigDecimal.valueOf(factor));
  }

  private static LogLakeException createSyntaxError(String text) {
    return new LogLakeException(
        ErrorCode.INVALID_DATETIME_FORMAT,
        "Invalid input syntax for type INTERVAL: \"%s\"".formatted(text));
  }
}
