package io.loglake.importer.parquet;

import com.google.common.base.Utf8;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Objects;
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

  /** Returns the values by name. Of a repeated name, the innermost directory counts. */
  public static SortedMap<String, String> parseValues(Path file) {
    SortedMap<String, String> valuesByName = new TreeMap<>();
    for (Path directory : Objects.requireNonNull(file.toAbsolutePath().normalize().getParent())) {
      String[] parts = directory.toString().split("=", 2);
      if (parts.length == 2 && !parts[0].isEmpty()) {
        valuesByName.put(removeEscapes(parts[0]), removeEscapes(parts[1]));
      }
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
