package io.loglake.core.config;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.Map;

/** The configured values of a node, as text. */
public record Settings(Map<String, String> values) {
  public static final Settings DEFAULTS = new Settings(Map.of());

  public <T> T get(Setting<T> setting) {
    try {
      return setting.parser().apply(values.getOrDefault(setting.key(), setting.defaultText()));
    } catch (IllegalArgumentException exception) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Invalid value of setting %s: %s".formatted(setting.key(), exception.getMessage()),
          exception);
    }
  }

  /** Omits the values, which include secrets. */
  @Override
  public String toString() {
    return "Settings" + values.keySet();
  }
}
