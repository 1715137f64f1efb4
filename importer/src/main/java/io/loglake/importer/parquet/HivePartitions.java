package io.loglake.importer.parquet;

import com.google.common.base.Utf8;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the {@code name=value} directories of a path, as Hive, Spark, Arrow and DuckDB write them.
 */
public final class HivePartitions {
  /** The value that stands for NULL. */
  static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";

  private static final Pattern ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})++");

  private HivePartitions() {}

  /**
   * Returns the values by name. Of a repeated name, the innermost directory counts. A symbolic link
   * adds the values of its target, so that a file read through it keeps its values.
   */
  public static SortedMap<String, String> parseValues(Path file) throws IOException {
    return collectValues(file.toAbsolutePath().normalize(), false);
  }

  private static SortedMap<String, String> collectValues(Path path, boolean isDirectory)
      throws IOException {
    Path parent = path.getParent();
    if (parent == null) {
      return new TreeMap<>();
    }
    if (path.endsWith("..")) {
      return collectValues(path.toRealPath(), true);
    }
    SortedMap<String, String> valuesByName = collectValues(parent, true);
    String[] parts = path.getFileName().toString().split("=", 2);
    if (isDirectory && parts.length == 2 && !parts[0].isEmpty()) {
      valuesByName.put(removeEscapes(parts[0]), removeEscapes(parts[1]));
    }
    if (Files.isSymbolicLink(path)) {
      collectValues(parent.resolve(Files.readSymbolicLink(path)), isDirectory)
          .forEach(
              (name, targetValue) -> {
                String linkValue = valuesByName.putIfAbsent(name, targetValue);
                if (linkValue != null && !linkValue.equals(targetValue)) {
                  throw new InvalidParquetException(
                      "the symbolic link %s has %s=%s, but its target has %s=%s"
                          .formatted(path, name, linkValue, name, targetValue));
                }
              });
    }
    return valuesByName;
  }

  /** Unlike in a URL's query, a plus sign and a lone percent sign are themselves. */
  private static String removeEscapes(String text) {
    return ESCAPES
        .matcher(text)
        .replaceAll(
            match -> {
              byte[] bytes = HexFormat.of().withPrefix("%").parseHex(match.group());
              if (!Utf8.isWellFormed(bytes)) {
                throw new InvalidParquetException(
                    "the escapes in the directory name are not valid UTF-8: " + text);
              }
              return Matcher.quoteReplacement(new String(bytes, StandardCharsets.UTF_8));
            });
  }
}
