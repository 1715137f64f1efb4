package io.loglake.engine.function;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The digit, decimal point, group separator and FM patterns of {@code to_char} for numbers. */
final class NumberFormats {
  private static final Pattern TEMPLATE_PATTERN =
      Pattern.compile(
          "(?<fill>FM)?(?<prefix>[$ ]*)(?<integer>[90]++(?:[,G][90]++){0,100})"
              + "(?:(?<point>[.D])(?<fraction>[90]+))?(?<suffix>[% ]*)",
          Pattern.CASE_INSENSITIVE);

  private static final int DOUBLE_DIGITS = 15;

  private NumberFormats() {}

  static String format(BigDecimal value, String template) {
    Matcher parts = parseTemplate(template);
    BigDecimal rounded = value.setScale(getFractionTemplate(parts).length(), RoundingMode.HALF_UP);
    return formatDigits(rounded, rounded.signum() < 0, parts);
  }

  /** Rounds the exact binary value, and keeps the sign of a value that rounds to zero. */
  static String format(double value, String template) {
    Matcher parts = parseTemplate(template);
    int scale = getFractionTemplate(parts).length();
    if (!Double.isFinite(value)
        || (scale > 0 && new BigDecimal(Math.rint(value)).precision() + scale > DOUBLE_DIGITS)) {
      throw Kernels.createError(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "to_char of DOUBLE PRECISION needs a finite value and at most %d digits; cast it to NUMERIC: value=%s, template=\"%s\"",
          DOUBLE_DIGITS,
          value,
          template);
    }
    return formatDigits(
        new BigDecimal(value).setScale(scale, RoundingMode.HALF_EVEN),
        Math.copySign(1, value) < 0,
        parts);
  }

  private static String getFractionTemplate(Matcher parts) {
    return Objects.requireNonNullElse(parts.group("fraction"), "");
  }

  private static Matcher parseTemplate(String template) {
    Matcher parts = TEMPLATE_PATTERN.matcher(template);
    if (!parts.matches()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "A number template may use only FM, $, 9, 0, G, D, %% and separators: \"%s\""
              .formatted(template));
    }
    return parts;
  }

  private static String formatDigits(BigDecimal rounded, boolean isNegative, Matcher parts) {
    boolean isFillMode = parts.group("fill") != null;
    String integerTemplate = parts.group("integer").toUpperCase(Locale.ROOT).replace('G', ',');
    String fractionTemplate = getFractionTemplate(parts);
    String digits = rounded.abs().toPlainString();
    String integerDigits =
        digits.substring(0, rounded.scale() == 0 ? digits.length() : digits.indexOf('.'));
    String fraction = digits.substring(digits.length() - rounded.scale());
    if (isFillMode) {
      int requiredLength = fractionTemplate.lastIndexOf('0') + 1;
      fraction =
          fraction.substring(0, requiredLength)
              + fraction.substring(requiredLength).replaceFirst("0+$", "");
    }
    if (integerDigits.equals("0") && !fraction.isEmpty()) {
      integerDigits = "";
    }
    String slots = integerTemplate.replace(",", "");
    StringBuilder number = new StringBuilder();
    if (integerDigits.length() > slots.length()) {
      number.append(integerTemplate.replaceAll("[90]", "#"));
      fraction = "#".repeat(fractionTemplate.length());
    } else {
      int paddedLength = slots.contains("0") ? slots.length() - slots.indexOf('0') : 0;
      number
          .append("0".repeat(Math.max(0, paddedLength - integerDigits.length())))
          .append(integerDigits);
      for (int distance = 1; distance <= number.length(); distance++) {
        if (integerTemplate.charAt(integerTemplate.length() - distance) == ',') {
          number.insert(number.length() - distance + 1, ',');
        }
      }
    }
    number.insert(0, isNegative ? "-" : "");
    String padding = isFillMode ? "" : " ".repeat(integerTemplate.length() + 1 - number.length());
    return parts.group("prefix")
        + padding
        + number
        + (parts.group("point") == null ? "" : "." + fraction)
        + parts.group("suffix");
  }
}
