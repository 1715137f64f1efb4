package io.loglake.engine.function;

import static io.loglake.engine.value.Timestamps.DAY_MICROS;
import static io.loglake.engine.value.Timestamps.HOUR_MICROS;
import static io.loglake.engine.value.Timestamps.MINUTE_MICROS;
import static io.loglake.engine.value.Timestamps.SECOND_MICROS;

import com.google.common.base.Strings;
import io.loglake.core.ErrorCode;
import io.loglake.engine.value.Interval;
import io.loglake.engine.value.Numbers;
import io.loglake.engine.value.Timestamps;
import io.loglake.engine.value.ZoneConverter;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** {@code to_char} of timestamps and intervals. An empty template gives NULL. */
final class TemplateFormatter {
  private static final int NAME_WIDTH = 9;
  private static final List<String> ROMAN_MONTHS =
      List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");

  private final List<TemplateToken> tokens;

  TemplateFormatter(String template) {
    tokens = TemplateToken.parseTemplate(template);
  }

  /** {@code zone} is null for a timestamp without time zone. */
  @Nullable String formatTimestamp(long micros, @Nullable ZoneConverter zone) {
    long localMicros = zone == null ? micros : zone.toLocal(micros);
    long offsetMinutes = Math.abs(localMicros - micros) / MINUTE_MICROS;
    String offsetSign = localMicros < micros ? "-" : "+";
    LocalDate date = Timestamps.toDate(localMicros);
    return formatTokens(
        Math.floorMod(localMicros, DAY_MICROS),
        token ->
            switch (token.field()) {
              case "TZ" -> zone == null ? "" : matchCase(token, getAbbreviation(zone.getZone()));
              case "TZH" -> offsetSign + padNumber(offsetMinutes / 60, 2);
              case "TZM" -> padNumber(offsetMinutes % 60, 2);
              case "OF" ->
                  offsetSign
                      + padNumber(offsetMinutes / 60, token.isFillMode() ? 0 : 2)
                      + (offsetMinutes % 60 == 0 ? "" : ":" + padNumber(offsetMinutes % 60, 2));
              default -> formatDateField(token, date);
            });
  }

  @Nullable String formatInterval(Interval interval) {
    int years = interval.months() / 12;
    return formatTokens(
        interval.micros(),
        token ->
            formatNumber(
                token,
                switch (token.field()) {
                  case "YYYY" -> years;
                  case "YYY", "YY", "Y" -> years % Numbers.getPowerOfTen(token.getWidth());
                  case "MM" -> interval.months() % 12;
                  case "DD" -> interval.days();
                  case "DDD" -> (long) interval.months() * Interval.MONTH_DAYS + interval.days();
                  default ->
                      throw Kernels.createError(
                          ErrorCode.INVALID_DATETIME_FORMAT,
                          "Template field %s is not valid for an interval",
                          token.text());
                }));
  }

  /**
   * Formats literals and the fields of {@code timeMicros}; {@code dateFormatter} formats the rest.
   */
  private @Nullable String formatTokens(
      long timeMicros, Function<TemplateToken, String> dateFormatter) {
    StringBuilder text = new StringBuilder();
    long hours = timeMicros / HOUR_MICROS;
    for (TemplateToken token : tokens) {
      text.append(
          switch (token.field()) {
            case "" -> token.text();
            case "FX" -> "";
            case "AM", "PM" -> matchCase(token, hours % 24 < 12 ? "AM" : "PM");
            case "A.M.", "P.M." -> matchCase(token, hours % 24 < 12 ? "A.M." : "P.M.");
            case "HH24" -> formatNumber(token, hours);
            // PostgreSQL pads the unsigned 12 of negative hours to the width of a signed number.
            case "HH12", "HH" ->
                (hours < 0 && hours % 12 == 0 && !token.isFillMode() ? "0" : "")
                    + formatNumber(token, hours % 12 == 0 ? 12 : hours % 12);
            case "MI" -> formatNumber(token, timeMicros / MINUTE_MICROS % 60);
            case "SS" -> formatNumber(token, timeMicros / SECOND_MICROS % 60);
            case "SSSS", "SSSSS" -> formatNumber(token, timeMicros / SECOND_MICROS);
            default ->
                token.isFraction()
                    ? formatNumber(
                        token,
                        timeMicros
                            % SECOND_MICROS
                            / Numbers.getPowerOfTen(
                                Timestamps.MAX_FRACTION_DIGITS - token.getWidth()))
                    : dateFormatter.apply(token);
          });
    }
    return tokens.isEmpty() ? null : text.toString();
  }

  private static String formatDateField(TemplateToken token, LocalDate date) {
    int year = toYearOfEra(date.getYear());
    return switch (token.field()) {
      case "AD", "BC" -> matchCase(token, date.getYear() > 0 ? "AD" : "BC");
      case "A.D.", "B.C." -> matchCase(token, date.getYear() > 0 ? "A.D." : "B.C.");
      case "MONTH" -> formatName(token, date.getMonth().name());
      case "DAY" -> formatName(token, date.getDayOfWeek().name());
      case "MON" -> matchCase(token, date.getMonth().name().substring(0, 3));
      case "DY" -> matchCase(token, date.getDayOfWeek().name().substring(0, 3));
      case "RM" ->
          Strings.padEnd(
              matchCase(token, ROMAN_MONTHS.get(date.getMonthValue() - 1)),
              token.isFillMode() ? 0 : 4,
              ' ');
      case "Y,YYY" -> year / 1000 + "," + padNumber(year % 1000, 3) + getOrdinalSuffix(token, year);
      default -> formatNumber(token, computeDateField(token, date));
    };
  }

  private static long computeDateField(TemplateToken token, LocalDate date) {
    int year = toYearOfEra(date.getYear());
    return switch (token.field()) {
      case "CC" -> Math.ceilDiv(year, 100) * (date.getYear() > 0 ? 1L : -1L);
      case "YYYY" -> year;
      case "YYY", "YY", "Y" -> year % Numbers.getPowerOfTen(token.getWidth());
      case "IYYY" -> toYearOfEra(date.get(IsoFields.WEEK_BASED_YEAR));
      case "IYY", "IY", "I" ->
          toYearOfEra(date.get(IsoFields.WEEK_BASED_YEAR))
              % Numbers.getPowerOfTen(token.getWidth());
      case "Q" -> (date.getMonthValue() + 2) / 3;
      case "MM" -> date.getMonthValue();
      case "WW" -> (date.getDayOfYear() + 6) / 7;
      case "W" -> (date.getDayOfMonth() + 6) / 7;
      case "IW" -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "DDD" -> date.getDayOfYear();
      case "IDDD" ->
          7L * (date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR) - 1) + date.getDayOfWeek().getValue();
      case "DD" -> date.getDayOfMonth();
      case "D" -> date.getDayOfWeek().getValue() % 7 + 1;
      case "ID" -> date.getDayOfWeek().getValue();
      case "J" -> date.getLong(JulianFields.JULIAN_DAY);
      default -> throw new IllegalArgumentException("Not a date field: " + token.field());
    };
  }

  /** The JDK's abbreviations are not those of the time zone database, which PostgreSQL prints. */
  private static String getAbbreviation(ZoneId zone) {
    if (!zone.equals(ZoneOffset.UTC)) {
      throw Kernels.createError(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Template field TZ is supported only in UTC; use OF: zone=%s",
          zone);
    }
    return "UTC";
  }

  private static int toYearOfEra(int year) {
    return year > 0 ? year : 1 - year;
  }

  private static String formatNumber(TemplateToken token, long value) {
    int width = token.isFillMode() && !token.isFraction() ? 0 : token.getWidth();
    boolean signUsesWidth = value < 0 && (token.isFraction() || token.field().startsWith("DD"));
    return padNumber(value, signUsesWidth ? width - 1 : width)
        + getOrdinalSuffix(token, Math.abs(value));
  }

  private static String padNumber(long value, int digitCount) {
    return (value < 0 ? "-" : "")
        + Strings.padStart(Long.toString(Math.abs(value)), digitCount, '0');
  }

  private static String getOrdinalSuffix(TemplateToken token, long value) {
    if (!token.isOrdinal()) {
      return "";
    }
    String suffix =
        value % 100 / 10 == 1 || value % 10 > 3
            ? "th"
            : List.of("th", "st", "nd", "rd").get((int) (value % 10));
    return token.suffix().equals("th") ? suffix : suffix.toUpperCase(Locale.ROOT);
  }

  private static String formatName(TemplateToken token, String name) {
    return Strings.padEnd(matchCase(token, name), token.prefix().isEmpty() ? NAME_WIDTH : 0, ' ');
  }

  /** Gives an upper-case name the letter case in which the token is written. */
  private static String matchCase(TemplateToken token, String name) {
    int upperCaseLength =
        Character.isLowerCase(token.text().charAt(0))
            ? 0
            : Character.isLowerCase(token.text().charAt(1)) ? 1 : name.length();
    return name.substring(0, upperCaseLength)
        + name.substring(upperCaseLength).toLowerCase(Locale.ROOT);
  }
}
