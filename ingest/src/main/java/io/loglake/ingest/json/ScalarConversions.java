package io.loglake.ingest.json;

import com.google.common.base.Ascii;
import io.loglake.core.type.DataType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * The general conversion of a number, boolean or string to a non-text type. It throws {@link
 * InvalidRecordException} where the value would change. {@link ValueReader} handles the common
 * spellings itself.
 */
final class ScalarConversions {
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d{1,9})?");

  /** Bounds the quadratic cost of BigDecimal. */
  private static final int MAX_NUMBER_LENGTH = 1100;

  private static final long MIN_EPOCH_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final int ISO_DATE_LENGTH = "YYYY-MM-DD".length();
  private static final Pattern COMPACT_DATE = Pattern.compile("^([12]\\d{3})(\\d\\d)(\\d\\d)\\z");
  private static final Pattern OFFSET_SUFFIX = Pattern.compile("[+-][\\d:]+$");

  private ScalarConversions() {}

  /** Returns the value as a LongVector stores it, or the bits of a double. */
  static long convertText(String text, DataType type, EpochUnit epochUnit, boolean roundsDecimals) {
    return switch (type.kind()) {
      case BOOLEAN -> convertBoolean(text);
      case INTEGER ->
          convertExactNumber(parseNumber(text), 0, Integer.MIN_VALUE, Integer.MAX_VALUE);
      case BIGINT -> convertExactNumber(parseNumber(text), 0, Long.MIN_VALUE, Long.MAX_VALUE);
      case DECIMAL -> {
        long maxValue = Math.powExact(10L, type.precision()) - 1;
        BigDecimal number = parseNumber(text);
        yield convertExactNumber(
            roundsDecimals ? roundNumber(number, type.scale()) : number,
            type.scale(),
            -maxValue,
            maxValue);
      }
      case DOUBLE -> Double.doubleToRawLongBits(convertDouble(text, type));
      case DATE -> convertDate(text);
      case TIMESTAMP -> convertTimestamp(text, epochUnit);
      default -> throw new InvalidRecordException("is not a JSON object");
    };
  }

  /** Accepts the years 1 to 9999, as the text of a date does. */
  static long convertEpochDays(String text) {
    return convertExactNumber(parseNumber(text), 0, MIN_EPOCH_DAY, MAX_EPOCH_DAY);
  }

  private static long convertBoolean(String text) {
    return switch (Ascii.toLowerCase(text)) {
      case "true" -> 1;
      case "false" -> 0;
      default -> throw new InvalidRecordException("is not true or false");
    };
  }

  /** Rounds halves away from zero, as PostgreSQL does. */
  private static BigDecimal roundNumber(BigDecimal number, int scale) {
    // setScale would compute ten to the power of an exponent such as that of 1e-999999999.
    return number.scale() <= scale
        ? number
        : number.scale() - scale > number.precision()
            ? BigDecimal.ZERO
            : number.setScale(scale, RoundingMode.HALF_UP);
  }

  private static long convertExactNumber(
      BigDecimal number, int scale, long minValue, long maxValue) {
    BigDecimal unscaled = number.scaleByPowerOfTen(scale).stripTrailingZeros();
    if (unscaled.scale() > 0) {
      throw new InvalidRecordException(
          scale == 0 ? "is not an integer" : "has more than " + scale + " decimal places");
    }
    if (unscaled.compareTo(BigDecimal.valueOf(minValue)) < 0
        || unscaled.compareTo(BigDecimal.valueOf(maxValue)) > 0) {
      throw new InvalidRecordException("is out of range");
    }
    return unscaled.longValueExact();
  }

  private static double convertDouble(String text, DataType type) {
    BigDecimal exact = parseNumber(text);
    double value = type.equals(DataType.REAL) ? Float.parseFloat(text) : Double.parseDouble(text);
    if (Double.isInfinite(value) || (value == 0 && exact.signum() != 0)) {
      throw new InvalidRecordException("is out of range");
    }
    return value;
  }

  private static long convertDate(String source) {
    String text =
        source.length() == ISO_DATE_LENGTH
            ? source
            : COMPACT_DATE.matcher(source).replaceFirst("$1-$2-$3");
    // An offset must not move the date that was written.
    long millis = parseIsoMillis(text);
    if (text.length() != ISO_DATE_LENGTH || millis == IsoTimestamps.INVALID) {
      millis =
          TimestampFormats.convertToIso(text) instanceof String isoText
                  && parseIsoMillis(isoText) != IsoTimestamps.INVALID
              ? parseIsoMillis(OFFSET_SUFFIX.matcher(isoText).replaceFirst(""))
              : IsoTimestamps.INVALID;
    }
    if (millis == IsoTimestamps.INVALID || millis % IsoTimestamps.MILLIS_PER_DAY != 0) {
      throw new InvalidRecordException("is not a date of the form YYYY-MM-DD");
    }
    return millis / IsoTimestamps.MILLIS_PER_DAY;
  }

  private static long convertTimestamp(String text, EpochUnit epochUnit) {
    if (!NUMBER.matcher(text).matches()) {
      long millis = parseTimestampMillis(text);
      if (millis == IsoTimestamps.INVALID) {
        throw new InvalidRecordException(
            "is neither an epoch number nor an unambiguous timestamp, such as ISO 8601");
      }
      return millis;
    }
    BigDecimal millis = parseNumber(text).scaleByPowerOfTen(epochUnit.millisExponent);
    if (millis.compareTo(BigDecimal.valueOf(EpochUnit.MIN_MILLIS)) < 0
        || millis.compareTo(BigDecimal.valueOf(EpochUnit.MAX_MILLIS + 1)) >= 0) {
      throw new InvalidRecordException(
          "is before 1980 or after 2200 with epoch_unit = '%s'; set the table option epoch_unit to s, ms, us or ns"
              .formatted(Ascii.toLowerCase(epochUnit.name())));
    }
    return millis.setScale(0, RoundingMode.FLOOR).longValueExact();
  }

  private static long parseTimestampMillis(String text) {
    long millis = parseIsoMillis(text);
    return millis == IsoTimestamps.INVALID
            && TimestampFormats.convertToIso(text) instanceof String isoText
        ? parseIsoMillis(isoText)
        : millis;
  }

  private static long parseIsoMillis(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return IsoTimestamps.parseMillis(
        Arrays.copyOf(bytes, bytes.length + JsonScanner.PADDING_BYTES), 0, bytes.length);
  }

  private static BigDecimal parseNumber(String text) {
    if (text.length() > MAX_NUMBER_LENGTH) {
      throw new InvalidRecordException("is longer than " + MAX_NUMBER_LENGTH + " characters");
    }
    if (!NUMBER.matcher(text).matches()) {
      throw new InvalidRecordException("is not a number");
    }
    return new BigDecimal(text);
  }
}
