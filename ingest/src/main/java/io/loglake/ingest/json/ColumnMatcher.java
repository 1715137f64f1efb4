package io.loglake.ingest.json;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.loglake.core.table.Column;
import io.loglake.core.table.ColumnNames;
import io.loglake.core.table.FieldPath;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Matches the name of a JSON field, a CSV cell or a Parquet column to the name or an alias of a
 * column: exactly, else ignoring letter case, else ignoring word separators too. A name that
 * matches a dropped column best matches nothing.
 */
public final class ColumnMatcher {
  private final Map<String, Match> matchesByName = new HashMap<>();
  private final Map<String, Match> matchesByFoldedName = new HashMap<>();
  private final Map<String, Match> matchesByNormalizedName = new HashMap<>();
  private final ListMultimap<String, Column> pathColumnsByFieldName = ArrayListMultimap.create();

  /** Of several fields for one column, the last one of the highest precedence fills it. */
  public enum Precedence {
    OTHER_SPELLING,
    ALIAS,
    NAME
  }

  /** The column of a name. */
  public record Match(Column column, Precedence precedence) {}

  /** {@code columns} are in the order of their table, and include the dropped ones. */
  public ColumnMatcher(List<Column> columns) {
    for (Column column : ColumnNames.resolveAliases(columns)) {
      if (!column.isHidden()) {
        matchesByName.put(column.name(), new Match(column, Precedence.NAME));
        addSpellings(column.name(), column);
        if (column.path() instanceof String path) {
          pathColumnsByFieldName.put(FieldPath.parse(path).getFieldName(), column);
        }
      }
      for (String alias : ColumnNames.getAliases(column)) {
        matchesByName.putIfAbsent(alias, new Match(column, Precedence.ALIAS));
        addSpellings(alias, column);
      }
    }
  }

  /** Returns a matcher for JSON fields, which do not match the name of a column with a PATH. */
  public static ColumnMatcher createForFields(List<Column> columns) {
    return new ColumnMatcher(columns.stream().filter(column -> column.path() == null).toList());
  }

  private void addSpellings(String name, Column column) {
    Match match = new Match(column, Precedence.OTHER_SPELLING);
    matchesByFoldedName.putIfAbsent(ColumnNames.foldCase(name), match);
    matchesByNormalizedName.putIfAbsent(ColumnNames.normalizeName(name), match);
  }

  public @Nullable Match findMatch(String name) {
    Match match = matchesByName.get(name);
    if (match == null) {
      match = matchesByFoldedName.get(ColumnNames.foldCase(name));
    }
    if (match == null) {
      match = matchesByNormalizedName.get(ColumnNames.normalizeName(name));
    }
    return match == null || match.column.isDropped() ? null : match;
  }

  /** Returns the index in {@code names} of the one that fills each column. */
  public Map<Column, Integer> selectIndexes(List<String> names) {
    Map<Column, Integer> indexes = new HashMap<>();
    Map<Column, Precedence> precedences = new HashMap<>();
    for (int index = 0; index < names.size(); index++) {
      if (findMatch(names.get(index)) instanceof Match(Column column, Precedence precedence)
          && precedence.compareTo(precedences.getOrDefault(column, precedence)) >= 0) {
        indexes.put(column, index);
        precedences.put(column, precedence);
      }
    }
    return indexes;
  }

  /** Returns the columns whose PATH starts at {@code name}. */
  public List<Column> listPathColumns(String name) {
    return pathColumnsByFieldName.get(name);
  }

  public @Nullable Column findColumn(String name) {
    return findMatch(name) instanceof Match match ? match.column : null;
  }
}
