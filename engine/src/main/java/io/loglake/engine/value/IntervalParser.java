package io.loglake.engine.value;

import static io.loglake.engine.value.Timestamps.DAY_MICROS;

import com.google.common.math.DoubleMath;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the text of one interval as a sum of terms, in which each unit occurs at most once. */
final class IntervalParser {
  private static final Pattern TERM_PATTERN =
      Pattern.compile(
          "\\G[\\s,]*+(?<sign>[+-]?) *+(?:"
              + "(?<first>\\d++):(?<second>\\d++)(?::(?<third>\\d++))?(?<fraction>\\.\\d*+)?(?![\\w.:-])"
              + "|(?<years>\\d++)-(?<months>\\d++)(?![\\w.:-])"
              + "|(?<amount>\\d++\\.?+\\d*+|\\.\\d++)(?![.:-])\\s*+(?<unit>[a-z]*+))");
  private static final Pattern ISO_PATTERN =
      Pattern.compile(
          "P(?=.)(?:#Y)?(?:#M)?(?:#W)?(?:#D)?(?:T(?:#H)?(?:#M)?(?:#S)?)?"
              .replace("#", "(-?\\d++(?:\\.\\d*+)?)"),
          Pattern.CASE_INSENSITIVE);
  private static final List<String> ISO_UNITS =
      List.of("year", "month", "week", "day", "hour", "minute", "second");
  private static final int MAX_TEXT_LENGTH = 256;

  private final String text;
  private final String qualifier;
  private final Set<String> usedUnits = new HashSet<>();
  private Interval sum = Interval.ZERO;

  IntervalParser(String text, String qualifier) {
    this.text = text;
    this.qualifier = qualifier;
  }

  Interval parseInterval() {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw createSyntaxError();
    }
    try {
      Matcher duration = ISO_PATTERN.matcher(text.strip());
      if (!duration.matches()) {
        return parseTerms();
      }
      for (int index = 0; index < ISO_UNITS.size(); index++) {
        if (duration.group(index + 1) != null) {
          addTerm(duration.group(index + 1), ISO_UNITS.get(index));
        }
      }
      return sum;
    } catch (ArithmeticException exception) {
      throw new LogLakeException(
          ErrorCode.INTERVAL_FIELD_OVERFLOW,
          "Interval field is out of range: \"%s\"".formatted(text),
          exception);
    }
  }

  private Interval parseTerms() {
    String terms = text.strip().toLowerCase(Locale.ROOT);
    boolean isNegated = terms.endsWith(" ago");
    terms =
        terms
            .substring(
                terms.startsWith("@") ? 1 : 0, terms.length() - (isNegated ? "ago".length() : 0))
            .strip();
    List<MatchResult> matches = TERM_PATTERN.matcher(terms).results().toList();
    if (matches.isEmpty() || matches.getLast().end() < terms.length()) {
      throw createSyntaxError();
    }
    // A number without a unit counts days if hours follow it, and is otherwise the last term.
    String impliedUnit = IntervalText.getLastUnit(qualifier);
    for (MatchResult term : matches.reversed()) {
      String sign = term.group("sign");
      if (term.group("first") != null) {
        addTime(term, sign);
        impliedUnit = "day";
      } else if (term.group("years") != null) {
        addTerm(sign + term.group("years"), "year");
        addTerm(sign + checkField(term.group("months"), 11), "month");
        impliedUnit = "";
      } else {
        String unit =
            term.group("unit").isEmpty()
                ? impliedUnit
                : IntervalText.normalizeUnit(term.group("unit"));
        addTerm(sign + term.group("amount"), unit);
        impliedUnit = unit.equals("hour") ? "day" : "";
      }
    }
    return isNegated ? sum.negate() : sum;
  }

  private void addTime(MatchResult term, String sign) {
    String fraction = Objects.requireNonNullElse(term.group("fraction"), "");
    List<String> fields =
        term.group("third") != null
            ? List.of(term.group("first"), term.group("second"), term.group("third"))
            : !fraction.isEmpty() || qualifier.equals("minute to second")
                ? List.of("0", term.group("first"), term.group("second"))
                : List.of(term.group("first"), term.group("second"), "0");
    addTerm(sign + fields.get(0), "hour");
    addTerm(sign + checkField(fields.get(1), 59), "minute");
    addTerm(sign + checkField(fields.get(2), 60) + fraction, "second");
  }

  private static String checkField(String digits, int maxValue) {
    if (new BigInteger(digits).intValueExact() > maxValue) {
      throw new ArithmeticException("value=%s, maxValue=%d".formatted(digits, maxValue));
    }
    return digits;
  }

  /** A fraction of a year rounds to months; any other fraction carries into the smaller fields. */
  private void addTerm(String number, String unit) {
    long unitMicros = IntervalText.getUnitMicros(unit);
    int unitMonths = IntervalText.getUnitMonths(unit);
    if ((unitMicros == 0 && unitMonths == 0) || !usedUnits.add(unit)) {
      throw createSyntaxError();
    }
    BigDecimal amount = new BigDecimal(number);
    long whole = amount.toBigInteger().longValueExact();
    double fraction = amount.remainder(BigDecimal.ONE).doubleValue();
    long months = Math.multiplyExact(whole, unitMonths);
    long days = 0;
    long micros = 0;
    if (unitMonths > 1) {
      months += (long) Math.rint(fraction * unitMonths);
    } else if (unitMonths == 1 || unitMicros >= DAY_MICROS) {
      int unitDays = (int) (unitMicros / DAY_MICROS);
      double carriedDays = fraction * (unitMonths == 1 ? Interval.MONTH_DAYS : unitDays);
      days = Math.multiplyExact(whole, unitDays) + (long) carriedDays;
      micros = roundMicros(carriedDays % 1, DAY_MICROS);
    } else {
      micros =
          Math.addExact(Math.multiplyExact(whole, unitMicros), roundMicros(fraction, unitMicros));
    }
    sum = sum.add(new Interval(Math.toIntExact(months), Math.toIntExact(days), micros));
  }

  private static long roundMicros(double fraction, long unitMicros) {
    return DoubleMath.roundToLong(fraction * (double) unitMicros, RoundingMode.HALF_DOWN);
  }

  private LogLakeException createSyntaxError() {
    return new LogLakeException(
        ErrorCode.INVALID_DATETIME_FORMAT,
        "Invalid input syntax for type INTERVAL: \"%s\"".formatted(text));
  }
}
