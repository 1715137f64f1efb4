package io.loglake.ingest.json;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import java.time.Month;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites dates and times that have only one reading, because the year is first or the month is a
 * name, to extended ISO 8601. {@link IsoTimestamps} validates the result.
 */
final class TimestampFormats {
  private static final String WEEKDAY = "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]{0,6},? )?";
  private static final String FRACTION = "(?<fraction>[.,]\\d{1,12})?";

  /** Other zone abbreviations are ambiguous, as is the sign in {@code GMT+2}. */
  private static final String ZONE =
      "(?: ?(?:z|(?:\\+0000 )?(?:utc|gmt)|(?<offset>[+-]\\d\\d(?::?\\d\\d)?)))?";

  private static final String TIME =
      "(?:(?:[t:]|,? )(?<hour>\\d\\d?):(?<minute>\\d\\d)(?::(?<second>\\d\\d)%s)?(?:\\h?(?<meridiem>[ap])m)?%s)?"
          .formatted(FRACTION, ZONE);
  private static final List<Pattern> FORMATS =
      List.of(
          compileFormat("(?<year>\\d{4})-(?<month>\\d\\d)-(?<day>\\d\\d)" + TIME),
          compileFormat("(?<year>\\d{4})([/.])(?<month>\\d\\d?)\\2(?<day>\\d\\d?)" + TIME),
          compileFormat(
              WEEKDAY + "(?<day>\\d\\d?)([/ -])(?<month>[a-z]{3,9})\\2(?<year>\\d{4})" + TIME),
          compileFormat(WEEKDAY + "(?<month>[a-z]{3,9}) (?<day>\\d\\d?),? (?<year>\\d{4})" + TIME),
          compileFormat(
              "(?<year>\\d{4})(?<month>\\d\\d)(?<day>\\d\\d)t(?<hour>\\d\\d)(?<minute>\\d\\d)(?:(?<second>\\d\\d)%s)?%s"
                  .formatted(FRACTION, ZONE)));

  private TimestampFormats() {}

  /** Returns null if {@code text} has none of the formats. */
  static @Nullable String convertToIso(String text) {
    for (Pattern format : FORMATS) {
      Matcher matcher = format.matcher(text);
      if (matcher.matches()) {
        return formatIso(matcher);
      }
    }
    return null;
  }

  private static @Nullable String formatIso(Matcher matcher) {
    int hour = Integer.parseInt(padField(matcher.group("hour")));
    if (matcher.namedGroups().containsKey("meridiem") && matcher.group("meridiem") != null) {
      if (hour < 1 || hour > 12) {
        return null;
      }
      hour = hour % 12 + (Ascii.equalsIgnoreCase(matcher.group("meridiem"), "p") ? 12 : 0);
    }
    return String.join(
            "-",
            matcher.group("year"),
            padField(replaceMonthName(matcher.group("month"))),
            padField(matcher.group("day")))
        + 'T'
        + String.join(
            ":",
            padField(Integer.toString(hour)),
            padField(matcher.group("minute")),
            padField(matcher.group("second")))
        + Objects.toString(matcher.group("fraction"), "")
        + Objects.toString(matcher.group("offset"), "");
  }

  private static String replaceMonthName(String text) {
    String prefix = Ascii.toUpperCase(text);
    for (Month month : Month.values()) {
      if (month.name().startsWith(prefix)) {
        return Integer.toString(month.getValue());
      }
    }
    return text;
  }

  private static String padField(@Nullable String digits) {
    return Strings.padStart(Strings.nullToEmpty(digits), 2, '0');
  }

  private static Pattern compileFormat(String pattern) {
    return Pattern.compile(pattern, Pattern.CASE_INSENSITIVE);
  }
}
