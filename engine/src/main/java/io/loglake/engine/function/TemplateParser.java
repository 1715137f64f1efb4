package io.loglake.engine.function;

import static io.loglake.engine.value.Timestamps.HOUR_MICROS;
import static io.loglake.engine.value.Timestamps.MINUTE_MICROS;
import static io.loglake.engine.value.Timestamps.SECOND_MICROS;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.value.Numbers;
import io.loglake.engine.value.Timestamps;
import io.loglake.engine.value.ZoneConverter;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses one text for {@code to_timestamp} or {@code to_date}. */
final class TemplateParser {
  private static final List<String> MONTH_NAMES =
      Arrays.stream(Month.values()).map(Month::name).toList();
  private static final List<String> DAY_NAMES =
      Arrays.stream(DayOfWeek.values()).map(DayOfWeek::name).toList();
  private static final Pattern INTEGER_PATTERN = Pattern.compile("[+-]?\\d++");

  private final List<TemplateToken> tokens;
  private final String text;
  private final Map<String, Integer> fields = new HashMap<>();
  private int offset;
  private int fractionDigitCount = Timestamps.MAX_FRACTION_DIGITS;

  /** Whether the template has had FX, after which each literal consumes exactly one character. */
  private boolean isExact;

  /** The separators consumed since the last field, minus those that the template has there. */
  private int extraSeparatorCount;

  TemplateParser(List<TemplateToken> tokens, String text) {
    this.tokens = tokens;
    this.text = text;
  }

  /** Returns epoch microseconds; {@code defaultZone} applies if the text has no offset. */
  long parseInstant(ZoneConverter defaultZone) {
    long localMicros = parseLocalTime();
    long offsetMicros = getField("TZH", 15) * HOUR_MICROS + getField("TZM", 59) * MINUTE_MICROS;
    return Timestamps.roundTimestamp(
        fields.containsKey("TZH") || fields.containsKey("TZM")
            ? localMicros - fields.getOrDefault("sign", 1) * offsetMicros
            : defaultZone.toInstant(localMicros),
        fractionDigitCount);
  }

  long parseLocalTime() {
    for (int index = 0; index < tokens.size() && offset < text.length(); index++) {
      TemplateToken token = tokens.get(index);
      isExact |= token.field().equals("FX");
      if (!isExact && (index == 0 || !token.isLiteral())) {
        extraSeparatorCount += skipWhitespace();
      }
      if (token.isLiteral()) {
        skipLiteral(token);
      } else {
        readField(token, isDelimited(index));
        extraSeparatorCount = isExact ? 0 : skipWhitespace();
      }
    }
    return Timestamps.toMicros(resolveDate()) + resolveMicrosOfDay();
  }

  /** Returns whether the number at token {@code index} may have any count of digits. */
  private boolean isDelimited(int index) {
    if (tokens.get(index).isFillMode()
        || tokens.get(index).isOrdinal()
        || index + 1 == tokens.size()) {
      return true;
    }
    TemplateToken next = tokens.get(index + 1);
    return next.isLiteral() ? !Character.isDigit(next.text().charAt(0)) : next.getWidth() == 0;
  }

  private int skipWhitespace() {
    int start = offset;
    while (offset < text.length() && Character.isWhitespace(text.charAt(offset))) {
      offset++;
    }
    return offset - start;
  }

  private void skipLiteral(TemplateToken token) {
    boolean expectsSeparator = token.prefix().isEmpty() && isSeparator(token.text().charAt(0));
    if (isExact
        || (expectsSeparator ? isSeparator(text.charAt(offset)) : extraSeparatorCount <= 0)) {
      offset = text.offsetByCodePoints(offset, 1);
    } else {
      extraSeparatorCount--;
    }
  }

  private static boolean isSeparator(char character) {
    return character < 0x7F && !Character.isLetterOrDigit(character);
  }

  private void readField(TemplateToken token, boolean isDelimited) {
    switch (token.field()) {
      case "FX" -> {}
      case "MONTH", "MON" -> setField("MM", 1 + readName(token, MONTH_NAMES));
      case "DAY", "DY" -> readName(token, DAY_NAMES);
      case "AM", "PM" -> setField("PM", readName(token, List.of("AM", "PM")));
      case "A.M.", "P.M." -> setField("PM", readName(token, List.of("A.M.", "P.M.")));
      case "AD", "BC" -> setField("BC", readName(token, List.of("AD", "BC")));
      case "A.D.", "B.C." -> setField("BC", readName(token, List.of("A.D.", "B.C.")));
      case "YYYY", "Q", "MM", "DDD", "DD", "D", "HH24", "MI", "SS", "TZM" ->
          setField(token.field(), Integer.parseInt(readNumber(token, isDelimited)));
      case "HH12", "HH" -> {
        setField("HH24", Integer.parseInt(readNumber(token, isDelimited)));
        setField("HH12", 1);
      }
      case "YYY", "YY", "Y" -> {
        // A partial year is the one nearest to 2020.
        String digits = readNumber(token, isDelimited);
        int year = Integer.parseInt(digits);
        setField(
            "YYYY",
            year
                + (digits.length() >= 4
                    ? 0
                    : year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000));
      }
      case "TZH" -> {
        boolean hasSign = offset < text.length() && "+- ".indexOf(text.charAt(offset)) >= 0;
        offset += hasSign ? 1 : 0;
        setField(
            "sign",
            (hasSign || extraSeparatorCount > 0) && text.charAt(offset - 1) == '-' ? -1 : 1);
        setField("TZH", Integer.parseInt(readNumber(token, isDelimited)));
      }
      default -> readFraction(token, isDelimited);
    }
  }

  private void readFraction(TemplateToken token, boolean isDelimited) {
    if (!token.isFraction()) {
      throw Kernels.createError(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Template field %s is supported only in to_char",
          token.text());
    }
    String digits = readNumber(token, isDelimited);
    int scale =
        Math.min(digits.length(), token.field().equals("MS") ? 3 : Timestamps.MAX_FRACTION_DIGITS);
    setField(
        "US",
        Math.toIntExact(
            Long.parseLong(digits)
                * Numbers.getPowerOfTen(Timestamps.MAX_FRACTION_DIGITS - scale)));
    if (token.field().startsWith("FF")) {
      fractionDigitCount = token.getWidth();
    }
  }

  private String readNumber(TemplateToken token, boolean isDelimited) {
    int start = offset;
    skipWhitespace();
    Matcher number =
        INTEGER_PATTERN
            .matcher(text)
            .region(
                offset,
                isDelimited ? text.length() : Math.min(text.length(), offset + token.getWidth()));
    if (!number.lookingAt()
        || number.group().length() > 9
        || (!isDelimited && number.end() - start < token.getWidth())) {
      throw createValueError(token.text());
    }
    offset = Math.min(text.length(), number.end() + (token.isOrdinal() ? 2 : 0));
    return number.group();
  }

  /** Returns the index in {@code names} of the name at the current offset. */
  private int readName(TemplateToken token, List<String> names) {
    boolean isAbbreviated = token.field().equals("MON") || token.field().equals("DY");
    for (int index = 0; index < names.size(); index++) {
      int length = isAbbreviated ? 3 : names.get(index).length();
      if (text.regionMatches(true, offset, names.get(index), 0, length)) {
        offset += length;
        return index;
      }
    }
    throw createValueError(token.text());
  }

  private void setField(String field, int value) {
    Integer previous = fields.put(field, value);
    if (previous != null && previous != 0 && previous != value) {
      throw Kernels.createError(
          ErrorCode.INVALID_DATETIME_FORMAT,
          "Conflicting values for template field %s: %d and %d",
          field,
          previous,
          value);
    }
  }

  /** Returns 0 for a field that the text lacks. */
  private int getField(String field, int maxValue) {
    int value = fields.getOrDefault(field, 0);
    if (value < 0 || value > maxValue) {
      throw new DateTimeException("Invalid value for %s: %d".formatted(field, value));
    }
    return value;
  }

  private LocalDate resolveDate() {
    int signedYear = fields.getOrDefault("YYYY", 0) * (getField("BC", 1) == 1 ? -1 : 1);
    int year = signedYear < 0 ? signedYear + 1 : signedYear;
    int dayOfYear = getField("DDD", 366);
    if (dayOfYear > 0 && signedYear == 0) {
      throw Kernels.createError(
          ErrorCode.INVALID_DATETIME_FORMAT, "Template field DDD needs a year: \"%s\"", text);
    }
    LocalDate defaults = LocalDate.ofYearDay(year, Math.max(1, dayOfYear));
    int month = getField("MM", 12);
    int day = getField("DD", 31);
    return LocalDate.of(
        year,
        month > 1 ? month : defaults.getMonthValue(),
        day > 1 ? day : defaults.getDayOfMonth());
  }

  private long resolveMicrosOfDay() {
    int hour = getField("HH24", 23);
    if (fields.containsKey("HH12") || fields.containsKey("PM")) {
      if (hour < 1 || hour > 12) {
        throw createValueError("HH12");
      }
      hour = hour % 12 + 12 * getField("PM", 1);
    }
    return hour * HOUR_MICROS
        + getField("MI", 59) * MINUTE_MICROS
        + getField("SS", 59) * SECOND_MICROS
        + getField("US", 999_999);
  }

  private LogLakeException createValueError(String field) {
    return Kernels.createError(
        ErrorCode.INVALID_DATETIME_FORMAT,
        "Invalid value for template field %s: \"%s\"",
        field,
        text);
  }
}
