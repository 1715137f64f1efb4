package io.loglake.cli;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;

/**
 * One {@code --set key=value}. The value may be a password, and picocli's own parser of maps prints
 * an argument that has an unbalanced quote or no equals sign.
 */
record SettingArgument(String key, String value) {
  static SettingArgument parseArgument(String text) {
    String[] parts = text.split("=", 2);
    if (parts.length < 2) {
      throw new CommandLine.TypeConversionException("expected key=value");
    }
    return new SettingArgument(parts[0], parts[1]);
  }

  /** The last value of a key applies. */
  static Map<String, String> collectSettings(List<SettingArgument> arguments) {
    Map<String, String> settings = new LinkedHashMap<>();
    arguments.forEach(argument -> settings.put(argument.key, argument.value));
    return settings;
  }

  /** Omits the value. */
  @Override
  public String toString() {
    return key;
  }
}
