package io.loglake.core.config;

import java.time.Duration;
import java.util.function.Function;

/**
 * A typed configuration key such as {@code writer.checkpoint_interval}. Each module lists its keys
 * in a public {@code SETTINGS} constant; the server rejects any key outside those lists.
 */
public record Setting<T>(
    String key, String defaultText, Function<String, T> parser, String description) {
  /** Returns this setting of a number, size or duration, restricted to values above zero. */
  public Setting<T> requirePositive() {
    return new Setting<>(
        key,
        defaultText,
        text -> {
          T value = parser.apply(text);
          if (toLong(value) <= 0) {
            throw new IllegalArgumentException("expected a value above zero, got " + text);
          }
          return value;
        },
        description);
  }

  /** Returns this setting of a number, size or duration, restricted to an inclusive range. */
  public Setting<T> requireRange(String minText, String maxText) {
    long min = toLong(parser.apply(minText));
    long max = toLong(parser.apply(maxText));
    return new Setting<>(
        key,
        defaultText,
        text -> {
          T value = parser.apply(text);
          if (toLong(value) < min || toLong(value) > max) {
            throw new IllegalArgumentException(
                "expected a value from %s to %s, got %s".formatted(minText, maxText, text));
          }
          return value;
        },
        description);
  }

  private static long toLong(Object value) {
    return value instanceof Duration duration ? duration.toMillis() : ((Number) value).longValue();
  }

  public static Setting<Integer> ofPort(String key, String defaultText, String description) {
    return ofInteger(key, defaultText, description).requireRange("0", "65535");
  }

  public static Setting<String> ofString(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, text -> text, description);
  }

  public static Setting<Integer> ofInteger(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, Integer::valueOf, description);
  }

  public static Setting<Boolean> ofBoolean(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, Units::parseBoolean, description);
  }

  public static Setting<Duration> ofDuration(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, Units::parseDuration, description);
  }

  public static Setting<Long> ofBytes(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, Units::parseBytes, description);
  }
}
