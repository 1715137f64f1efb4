package io.loglake.core.table;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The names by which fields reach columns. A name belongs to the column that took it last, also
 * after that column is renamed or dropped.
 */
public final class ColumnNames {
  private static final CharMatcher WORD_SEPARATORS =
      CharMatcher.whitespace().or(CharMatcher.anyOf("_-#\uFEFF"));

  private ColumnNames() {}

  /**
   * Returns the same text for all spellings of one name. A leading underscore stays, because {@code
   * _id} and {@code id} are different fields.
   */
  public static String normalizeName(String name) {
    String words = WORD_SEPARATORS.removeFrom(foldCase(name));
    return name.startsWith("_") ? "_" + words : words;
  }

  public static String foldCase(String name) {
    return name.toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
  }

  /** Returns {@code newColumns}, the result of one ADD, RENAME or DROP COLUMN, with aliases. */
  public static List<Column> assignAliases(List<Column> oldColumns, List<Column> newColumns) {
    Map<Integer, Column> oldColumnsById =
        resolveAliases(oldColumns).stream()
            .collect(Collectors.toMap(Column::fieldId, Function.identity()));
    Set<String> takenNames = new HashSet<>();
    // No JSON field reaches a PATH column by its name, so it takes none from a column without a
    // PATH.
    Set<String> takenFieldNames = new HashSet<>();
    for (Column column : newColumns) {
      Column old = oldColumnsById.get(column.fieldId());
      if (!column.isDropped() && (old == null || !old.name().equals(column.name()))) {
        takenNames.add(normalizeName(column.name()));
        if (column.path() == null) {
          takenFieldNames.add(normalizeName(column.name()));
        }
      }
    }
    return newColumns.stream()
        .map(
            column ->
                oldColumnsById.get(column.fieldId()) instanceof Column old
                    ? inheritAliases(old, column, old.path() == null ? takenFieldNames : takenNames)
                    : column)
        .toList();
  }

  private static Column inheritAliases(Column old, Column column, Set<String> takenNames) {
    Stream<String> aliases =
        old.name().equals(column.name())
            ? getAliases(old).stream().filter(name -> !takenNames.contains(normalizeName(name)))
            : Stream.concat(getAliases(old).stream(), Stream.of(old.name()))
                .filter(name -> !name.equals(column.name()));
    // A dropped column keeps its PATH, because the name of such a column matches no JSON field.
    return column.isDropped() || !column.formerNames().isEmpty()
        ? column.withFieldSource(old.path(), aliases.toList())
        : column;
  }

  /**
   * Returns {@code columns}, of which none has null aliases. Earlier versions stored only the
   * former names. Such a name is an alias unless a column has it now, or it is the column's first
   * name and a later column had it too.
   */
  public static List<Column> resolveAliases(List<Column> columns) {
    Set<String> currentNames =
        columns.stream()
            .filter(column -> column.path() == null)
            .map(column -> normalizeName(column.name()))
            .collect(Collectors.toSet());
    Set<String> laterFormerNames = new HashSet<>();
    List<Column> resolved = new ArrayList<>();
    for (Column column : columns.reversed()) {
      List<String> formerNames = column.formerNames();
      boolean hasLostFirstName =
          !formerNames.isEmpty() && laterFormerNames.contains(formerNames.getFirst());
      resolved.add(
          column.aliases() != null
              ? column
              : column.withFieldSource(
                  column.path(),
                  formerNames.stream()
                      .skip(hasLostFirstName ? 1 : 0)
                      .filter(name -> !currentNames.contains(normalizeName(name)))
                      .toList()));
      if (column.path() == null) {
        laterFormerNames.addAll(formerNames);
      }
    }
    return resolved.reversed();
  }

  /** {@code column} is a result of {@link #resolveAliases}. */
  public static List<String> getAliases(Column column) {
    return Objects.requireNonNull(column.aliases());
  }
}
