package io.loglake.ingest.json;

import java.math.BigDecimal;

/** The JSON text of binary floating-point numbers. */
public final class JsonNumbers {
  private JsonNumbers() {}

  /** The shortest decimal of a large integer is another integer, so that is written exactly. */
  public static String formatFloat(double value, boolean isSinglePrecision) {
    if (Math.abs(value) >= 1e7 && Math.abs(value) < 1e19 && value == Math.rint(value)) {
      return new BigDecimal(value).toPlainString();
    }
    return isSinglePrecision ? Float.toString((float) value) : Double.toString(value);
  }
}
