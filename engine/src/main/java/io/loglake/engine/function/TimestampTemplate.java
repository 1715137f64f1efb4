package io.loglake.engine.function;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.value.Numbers;
import io.loglake.engine.value.Timestamps;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A template of {@code to_char}, {@code to_timestamp} and {@code to_date}, such as {@code
 * YYYY-MM-DD HH24:MI}.
 */
final class TimestampTemplate {
  private static final Pattern TOKEN_PATTERN =
      Pattern.compile(
          "(?<fill>FM)?(?<field>HH24|HH12|HH|MI|SSSS|SS|MS|US|FF[1-6]|YYYY|YY|IYYY|IW|ID|MONTH|MON|MM|DAY|DY|DDD|DD|D|WW|W|Q|AM|PM|TZH|TZM|TZ|OF)(?<ordinal>TH)?|\"(?<quoted>[^\"]*)\"?|.",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  private static final int NAME_WIDTH = 9;
  private static final int ABBREVIATION_LENGTH = 3;

  /** {@code field} is upper-case, or empty for literal text; {@code text} is as written. */
  private record Token(String field, String text, boolean isFillMode, @Nullable String ordinal) {}

  private final List<Token> tokens = new ArrayList<>();

  TimestampTemplate(String template) {
    for (Matcher matcher = TOKEN_PATTERN.matcher(template); matcher.find(); ) {
      String field = matcher.group("field");
      tokens.add(
          field == null
              ? new Token(
                  "",
                  Objects.requireNonNullElse(matcher.group("quoted"), matcher.group()),
                  false,
                  null)
              : new Token(
                  field.toUpperCase(Locale.ROOT),
                  field,
                  matcher.group("fill") != null,
                  matcher.group("ordinal")));
    }
  }

  String format(long millis) {
    LocalDateTime time = Timestamps.toDateTime(millis);
    StringBuilder text = new StringBuilder();
    for (Token token : tokens) {
      text.append(
          switch (token.field()) {
            case "" -> token.text();
            case "TZ" -> "";
            case "OF", "TZH" -> "+00";
            case "AM", "PM" -> matchCase(token, time.getHour() < 12 ? "AM" : "PM");
            case "MONTH" -> formatName(token, time.getMonth().name());
            case "DAY" -> formatName(token, time.getDayOfWeek().name());
            case "MON" ->
                matchCase(token, time.getMonth().name().substring(0, ABBREVIATION_LENGTH));
            case "DY" ->
                matchCase(token, time.getDayOfWeek().name().substring(0, ABBREVIATION_LENGTH));
            default -> formatNumber(token, computeField(token.field(), time));
          });
    }
    return text.toString();
  }

  /** Formats the days and the time of day of a non-negative interval. */
  String formatInterval(long millis) {
    LocalDateTime time = Timestamps.toDateTime(millis);
    StringBuilder text = new StringBuilder();
    for (Token token : tokens) {
      if (millis < 0
          || !(isFraction(token.field())
              || Set.of("", "DD", "HH24", "HH12", "HH", "MI", "SS", "SSSS")
                  .contains(token.field()))) {
        throw Kernels.createError(
            ErrorCode.FEATURE_NOT_SUPPORTED,
            "to_char formats only the days and time fields of a non-negative interval: field=%s, millis=%d",
            token.text(),
            millis);
      }
      text.append(
          token.field().isEmpty()
              ? token.text()
              : formatNumber(
                  token,
                  token.field().equals("DD")
                      ? millis / Timestamps.DAY_MILLIS
                      : computeField(token.field(), time)));
    }
    return text.toString();
  }

  private static int getWidth(String field) {
    return switch (field) {
      case "YYYY", "IYYY" -> 4;
      case "DDD", "MS" -> 3;
      case "US" -> 6;
      case "D", "ID", "W", "Q", "SSSS" -> 1;
      default -> field.startsWith("FF") ? field.charAt(2) - '0' : 2;
    };
  }

  private static long computeField(String field, LocalDateTime time) {
    return switch (field) {
      case "HH24" -> time.getHour();
      case "HH12", "HH" -> (time.getHour() + 11) % 12 + 1;
      case "MI" -> time.getMinute();
      case "SS" -> time.toLocalTime().toSecondOfDay() % 60;
      case "SSSS" -> time.toLocalTime().toSecondOfDay();
      case "YYYY" -> time.getYear() > 0 ? time.getYear() : 1 - time.getYear();
      case "YY" -> computeField("YYYY", time) % 100;
      case "IYYY" -> time.get(IsoFields.WEEK_BASED_YEAR);
      case "IW" -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "ID" -> time.getDayOfWeek().getValue();
      case "MM" -> time.getMonthValue();
      case "DDD" -> time.getDayOfYear();
      case "DD" -> time.getDayOfMonth();
      case "D" -> time.getDayOfWeek().getValue() % 7 + 1;
      case "WW" -> (time.getDayOfYear() + 6) / 7;
      case "W" -> (time.getDayOfMonth() + 6) / 7;
      case "Q" -> (time.getMonthValue() + 2) / 3;
      case "TZM" -> 0;
      default -> time.getNano() / Numbers.getPowerOfTen(9 - getWidth(field));
    };
  }

  private static boolean isFraction(String field) {
    return field.equals("MS") || field.equals("US") || field.startsWith("FF");
  }

  private static String formatNumber(Token token, long value) {
    String digits = Long.toString(value);
    String text =
        token.isFillMode() && !isFraction(token.field())
            ? digits
            : "0".repeat(Math.max(0, getWidth(token.field()) - digits.length())) + digits;
    if (token.ordinal() == null) {
      return text;
    }
    String suffix =
        value % 100 / 10 == 1 || value % 10 > 3
            ? "th"
            : List.of("th", "st", "nd", "rd").get((int) Math.abs(value % 10 % 4));
    return text + (token.ordinal().equals("th") ? suffix : suffix.toUpperCase(Locale.ROOT));
  }

  private static String formatName(Token token, String name) {
    return matchCase(token, name) + " ".repeat(token.isFillMode() ? 0 : NAME_WIDTH - name.length());
  }

  /** Gives an upper-case name the letter case in which the token is written. */
  private static String matchCase(Token token, String name) {
    int upperCaseLength =
        Character.isLowerCase(token.text().charAt(0))
            ? 0
            : Character.isLowerCase(token.text().charAt(1)) ? 1 : name.length();
    return name.substring(0, upperCaseLength)
        + name.substring(upperCaseLength).toLowerCase(Locale.ROOT);
  }

  long parse(String text) {
    Map<String, Integer> fields = new HashMap<>();
    int offset = 0;
    for (int index = 0; index < tokens.size() && offset < text.length(); index++) {
      Token token = tokens.get(index);
      if (token.field().isEmpty()) {
        boolean isSeparator =
            token.text().length() == 1 && !Character.isLetterOrDigit(token.text().charAt(0));
        offset +=
            isSeparator && Character.isLetterOrDigit(text.charAt(offset))
                ? 0
                : token.text().length();
        continue;
      }
      while (offset < text.length() && text.charAt(offset) == ' ') {
        offset++;
      }
      boolean isDelimited = index + 1 == tokens.size() || tokens.get(index + 1).field().isEmpty();
      offset +=
          parseField(
                  token.field(),
                  text.substring(offset).toUpperCase(Locale.ROOT),
                  isDelimited,
                  fields)
              + (token.ordinal() == null ? 0 : 2);
    }
    int year =
        fields.containsKey("YY")
            ? (fields.get("YY") + 30) % 100 + 1970
            : fields.getOrDefault("YYYY", 0);
    LocalDate date =
        fields.containsKey("DDD")
            ? LocalDate.ofYearDay(year, fields.get("DDD"))
            : LocalDate.of(year, fields.getOrDefault("MM", 1), fields.getOrDefault("DD", 1));
    int hour =
        fields.getOrDefault(
            "HH24",
            fields.getOrDefault("HH12", fields.getOrDefault("HH", 0)) % 12
                + 12 * fields.getOrDefault("PM", 0));
    long offsetMinutes =
        fields.getOrDefault("sign", 1)
            * (60L * fields.getOrDefault("TZH", 0) + fields.getOrDefault("TZM", 0));
    return Timestamps.toMillis(
            date.atTime(hour, fields.getOrDefault("MI", 0), fields.getOrDefault("SS", 0))
                .minusMinutes(offsetMinutes))
        + fields.getOrDefault("MS", 0);
  }

  /** Parses one field at the start of the upper-case {@code text} and returns its length. */
  private static int parseField(
      String field, String text, boolean isDelimited, Map<String, Integer> fields) {
    switch (field) {
      case "MONTH", "MON" -> {
        return parseName(
            Arrays.stream(Month.values()).map(Month::name),
            field.equals("MON"),
            text,
            "MM",
            1,
            fields);
      }
      case "DAY", "DY" -> {
        return parseName(
            Arrays.stream(java.time.DayOfWeek.values()).map(Enum::name),
            field.equals("DY"),
            text,
            "D",
            1,
            fields);
      }
      case "AM", "PM" -> {
        return parseName(Stream.of("AM", "PM"), false, text, "PM", 0, fields);
      }
      case "IYYY", "IW", "ID", "WW", "W", "SSSS", "TZ", "OF" ->
          throw new LogLakeException(
              ErrorCode.FEATURE_NOT_SUPPORTED,
              "Template field %s is supported only in to_char".formatted(field));
      default -> {}
    }
    int start = field.equals("TZH") && (text.startsWith("+") || text.startsWith("-")) ? 1 : 0;
    int end = start;
    while (end < Math.min(text.length(), start + (isDelimited ? 9 : getWidth(field)))
        && text.charAt(end) >= '0'
        && text.charAt(end) <= '9') {
      end++;
    }
    if (end == start) {
      throw createValueError(field, text);
    }
    if (text.startsWith("-")) {
      fields.put("sign", -1);
    }
    String digits = text.substring(start, end);
    fields.put(
        isFraction(field) ? "MS" : field,
        Integer.valueOf(isFraction(field) ? (digits + "00").substring(0, 3) : digits));
    return end;
  }

  private static int parseName(
      Stream<String> names,
      boolean isAbbreviated,
      String text,
      String field,
      int firstValue,
      Map<String, Integer> fields) {
    List<String> candidates =
        names.map(name -> isAbbreviated ? name.substring(0, ABBREVIATION_LENGTH) : name).toList();
    String name =
        candidates.stream()
            .filter(text::startsWith)
            .findFirst()
            .orElseThrow(() -> createValueError(field, text));
    fields.put(field, firstValue + candidates.indexOf(name));
    return name.length();
  }

  private static LogLakeException createValueError(String field, String text) {
    return new LogLakeException(
        ErrorCode.INVALID_DATETIME_FORMAT,
        "Invalid value for template field %s: \"%s\"".formatted(field, text));
  }
}
