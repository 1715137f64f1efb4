package io.loglake.core.config;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations, sizes and booleans of settings, flags and table options. */
public final class Units {
  private static final Pattern QUANTITY =
      Pattern.compile("\\s*(\\d{1,18}(?:\\.\\d{1,9})?)\\s*([a-z]*)\\s*");
  private static final Map<String, Long> MILLIS_BY_UNIT =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of("", 1L, "b", 1L, "kib", 1L << 10, "mib", 1L << 20, "gib", 1L << 30, "tib", 1L << 40);

  private Units() {}

  public static Duration parseDuration(String text) {
    return Duration.ofMillis(
        parseQuantity(text, MILLIS_BY_UNIT, "a duration such as 500ms, 10s, 5m, 1h or 30d"));
  }

  public static long parseBytes(String text) {
    return parseQuantity(text, BYTES_BY_UNIT, "a size such as 64KiB, 128MiB or 4GiB");
  }

  public static boolean parseBoolean(String text) {
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException("expected true or false, got '" + text + "'");
    }
    return Boolean.parseBoolean(text);
  }

  private static long parseQuantity(
      String text, Map<String, Long> factorByUnit, String expectedForm) {
    Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
    Long factor = matcher.matches() ? factorByUnit.get(matcher.group(2)) : null;
    if (factor == null) {
      throw new IllegalArgumentException("expected " + expectedForm + ", got '" + text + "'");
    }
    return (long) (Double.parseDouble(matcher.group(1)) * factor);
  }
}
