package io.loglake.server.config;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads settings from a file, the environment and flags, and rejects unknown keys and invalid
 * values.
 */
public final class Configuration {
  private static final String VARIABLE_PREFIX = "LOGLAKE_";

  private Configuration() {}

  /** A flag overrides an environment variable, which overrides the file. */
  public static Settings load(
      @Nullable Path file, Map<String, String> environment, Map<String, String> flags) {
    Map<String, String> values = new TreeMap<>();
    if (file != null) {
      values.putAll(readFile(file));
    }
    environment.forEach(
        (name, value) -> findKeyOfVariable(name).ifPresent(key -> values.put(key, value)));
    values.putAll(flags);
    return validate(values);
  }

  public static Settings validate(Map<String, String> values) {
    Settings settings = new Settings(Map.copyOf(values));
    for (String key : values.keySet()) {
      Setting<?> setting = SettingRegistry.getSettingsByKey().get(key);
      if (setting == null) {
        throw new LogLakeException(
            ErrorCode.INVALID_CONFIGURATION,
            "Unknown setting %s; the most similar is %s"
                .formatted(key, findMostSimilar(key, SettingRegistry.getSettingsByKey().keySet())));
      }
      settings.get(setting);
    }
    return settings;
  }

  /** Reads a UTF-8 file of {@code key=value} lines. */
  public static Map<String, String> readFile(Path file) {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    } catch (IOException | IllegalArgumentException exception) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Cannot read the configuration file %s: %s"
              .formatted(
                  file, exception instanceof NoSuchFileException ? "no such file" : exception),
          exception);
    }
    Map<String, String> values = new TreeMap<>();
    properties.forEach(
        (key, value) -> values.put(key.toString().replace("\uFEFF", ""), value.toString().strip()));
    return values;
  }

  /** Returns the text of a file from which {@link #readFile} reads {@code values}. */
  public static String formatFile(Map<String, String> values) {
    return new TreeMap<>(values)
        .entrySet().stream()
            .map(
                entry ->
                    entry.getKey()
                        + "="
                        + entry.getValue().replace("\\", "\\\\").replace("\n", "\\n")
                        + "\n")
            .collect(Collectors.joining());
  }

  /** Returns {@code LOGLAKE_NODE_DATA_DIR} for {@code node.data_dir}. */
  public static String getVariableName(String key) {
    return VARIABLE_PREFIX + key.toUpperCase(Locale.ROOT).replace('.', '_');
  }

  /**
   * Other programs set {@code LOGLAKE_*} variables too (Kubernetes does for a service of that
   * name), so an unknown one is an error only if it starts like a setting's or nearly equals one.
   */
  private static Optional<String> findKeyOfVariable(String name) {
    if (!name.startsWith(VARIABLE_PREFIX)) {
      return Optional.empty();
    }
    Set<String> keys = SettingRegistry.getSettingsByKey().keySet();
    Map<String, String> keysByVariable =
        keys.stream().collect(Collectors.toMap(Configuration::getVariableName, key -> key));
    if (keysByVariable.containsKey(name)) {
      return Optional.of(keysByVariable.get(name));
    }
    String similarName = findMostSimilar(name, keysByVariable.keySet());
    if (computeEditDistance(name, similarName) <= 2
        || keys.stream()
            .anyMatch(
                key -> name.startsWith(getVariableName(key.substring(0, key.indexOf('.') + 1))))) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "Unknown environment variable %s; the most similar is %s".formatted(name, similarName));
    }
    return Optional.empty();
  }

  private static String findMostSimilar(String text, Collection<String> candidates) {
    return Collections.min(
        candidates, Comparator.comparingInt(candidate -> computeEditDistance(text, candidate)));
  }

  private static int computeEditDistance(String left, String right) {
    return org.apache.commons.text.similarity.LevenshteinDistance.getDefaultInstance()
        .apply(left, right);
  }
}
