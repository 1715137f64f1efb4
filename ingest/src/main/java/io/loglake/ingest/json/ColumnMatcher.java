package io.loglake.ingest.json;

import com.google.common.base.CharMatcher;
import io.loglake.core.table.Column;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Matches a JSON field name or a CSV header name to a column: exactly, else ignoring letter case,
 */
public final class ColumnMatcher<T> {
  private static final CharMatcher WORD_SEPARATORS =
      CharMatcher.whitespace().or(CharMatcher.anyOf("_-#\uFEFF"));

  private final Map<String, T> columnsByName = new HashMap<>();
  private final Map<String, T> columnsByFoldedName = new HashMap<>();
  private final Map<String, T> columnsByNormalizedName = new HashMap<>();

  public ColumnMatcher(List<T> columns, Function<T, Column> columnGetter) {
    for (T column : columns) {
      String name = columnGetter.apply(column).name();
      columnsByName.put(name, column);
      columnsByFoldedName.putIfAbsent(foldCase(name), column);
      columnsByNormalizedName.putIfAbsent(normalizeName(name), column);
    }
  }

  public @Nullable T findColumn(String name) {
    T column = columnsByName.get(name);
    if (column != null) {
      return column;
    }
    String foldedName = foldCase(name);
    column = columnsByFoldedName.get(foldedName);
    return column != null ? column : columnsByNormalizedName.get(removeSeparators(foldedName));
  }

  /** Returns the same text for all spellings of one name. */
  public static String normalizeName(String name) {
    return removeSeparators(foldCase(name));
  }

  /** A leading underscore stays, because {@code _id} and {@code id} are different fields. */
  private static String removeSeparators(String name) {
    String words = WORD_SEPARATORS.removeFrom(name);
    return name.startsWith("_") ? "_" + words : words;
  }

  private static String foldCase(String name) {
    return name.toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
  }
}
