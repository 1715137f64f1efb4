package io.loglake.ingest.json;

import java.math.BigDecimal;

/** The JSON text of binary floating-point numbers. */
public final class JsonNumbers {
  private JsonNumbers() {}

  /**
   * Writes a whole number without a fraction, and exactly, because the shortest decimal of a large
   * one is another integer. Only very small and very large numbers have an exponent.
   */
  public static String formatFloat(double value, boolean isSinglePrecision) {
    String text = isSinglePrecision ? Float.toString((float) value) : Double.toString(value);
    if (value == 0) {
      return text.replace(".0", "");
    }
    if (!(Math.abs(value) >= 1e-4 && Math.abs(value) < 1e19)) {
      return text;
    }
    return (value == Math.rint(value)
            ? new BigDecimal(value)
            : new BigDecimal(text).stripTrailingZeros())
        .toPlainString();
  }
}
