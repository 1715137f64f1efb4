package io.loglake.catalog;

import com.google.common.collect.Iterables;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.RelationName;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Validates the table options of a {@link PrimaryKey}. */
public final class PrimaryKeys {
  private static final List<String> KEY_OPTIONS =
      List.of(TableOptions.MERGE_ENGINE, TableOptions.SEQUENCE_COLUMN);

  private PrimaryKeys() {}

  /** Returns the value of the option {@code primary_key}. */
  public static String formatOption(List<String> columnNames) {
    if (columnNames.stream().anyMatch(name -> name.contains(","))) {
      throw createUnsupportedError("a comma in the name of a primary key column");
    }
    return String.join(",", columnNames);
  }

  /** Returns the name of the primary key of {@code table}. The default follows a RENAME. */
  public static String getConstraintName(TableDefinition table, RelationName name) {
    return table.options().getOrDefault(TableOptions.PRIMARY_KEY_NAME, name.name() + "_pkey");
  }

  /** Validates the key, and returns {@code options} with the default {@code bucket_by}. */
  static Map<String, String> completeOptions(
      String tableName, List<ColumnDefinition> columns, Map<String, String> options) {
    List<String> keyNames = PrimaryKey.listColumnNames(options);
    if (TableOptions.parse(tableName, options).format() == RecordFormat.DEBEZIUM_JSON
        && (keyNames.isEmpty()
            || "first_row".equalsIgnoreCase(options.get(TableOptions.MERGE_ENGINE)))) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "format = 'debezium-json' needs a PRIMARY KEY with merge_engine = 'deduplicate'");
    }
    if (keyNames.isEmpty()) {
      checkNoKeyOption(options);
      return options;
    }

    if (Set.copyOf(keyNames).size() < keyNames.size()) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_COLUMN, "The primary key repeats a column: columns=" + keyNames);
    }
    List<String> bucketNames =
        keyNames.stream()
            .map(name -> getKeyColumn(columns, name))
            .filter(
                column ->
                    TableDefinitions.hasKeyType(column.type(), TableDefinitions.BUCKET_KEY_TYPES))
            .map(ColumnDefinition::name)
            .toList();
    Map<String, String> result = new HashMap<>(options);
    bucketNames.forEach(name -> result.putIfAbsent(TableOptions.BUCKET_BY, name));
    boolean mergesRecords =
        TableOptions.parse(tableName, options).hasTopic()
            || KEY_OPTIONS.stream().anyMatch(options::containsKey);
    if (result.get(TableOptions.BUCKET_BY) instanceof String name
        ? !bucketNames.contains(name)
        : mergesRecords) {
      throw createUnsupportedError(
          "a primary key without the bucket_by column, which is an INTEGER, BIGINT, VARCHAR or UUID,");
    }
    checkMergeEngine(options);
    if (options.get(TableOptions.SEQUENCE_COLUMN) instanceof String name) {
      result.put(TableOptions.SEQUENCE_COLUMN, resolveSequenceColumn(columns, keyNames, name));
    }
    if (mergesRecords) {
      keyNames.forEach(name -> checkCanonicalType(getKeyColumn(columns, name)));
    }
    return result;
  }

  private static void checkNoKeyOption(Map<String, String> options) {
    for (String key : Iterables.concat(KEY_OPTIONS, List.of(TableOptions.PRIMARY_KEY_NAME))) {
      if (options.containsKey(key)) {
        throw new LogLakeException(
            ErrorCode.INVALID_PARAMETER_VALUE,
            "Table option %s needs a PRIMARY KEY".formatted(key));
      }
    }
  }

  private static void checkMergeEngine(Map<String, String> options) {
    String engine = options.getOrDefault(TableOptions.MERGE_ENGINE, "deduplicate");
    if (engine.equalsIgnoreCase("deduplicate")) {
      return;
    }
    if (!engine.equalsIgnoreCase("first_row")) {
      throw TableOptions.createValueError(
          TableOptions.MERGE_ENGINE, engine, "'deduplicate' or 'first_row'");
    }
    if (options.containsKey(TableOptions.SEQUENCE_COLUMN)) {
      throw TableOptions.createValueError(
          TableOptions.MERGE_ENGINE, engine, "'deduplicate' in a table with a sequence_column");
    }
  }

  /** As in the other options, a name that no column has matches one in another case. */
  private static String resolveSequenceColumn(
      List<ColumnDefinition> columns, List<String> keyNames, String name) {
    ColumnDefinition column =
        findColumn(columns, name::equals)
            .or(() -> findColumn(columns, name::equalsIgnoreCase))
            .orElseThrow(() -> createUndefinedError(name, "table option sequence_column"));
    if (!column.type().isLongBacked()
        || column.type().kind() == TypeKind.BOOLEAN
        || keyNames.contains(column.name())) {
      throw TableOptions.createValueError(
          TableOptions.SEQUENCE_COLUMN,
          name,
          "an INTEGER, BIGINT, DECIMAL, DATE or TIMESTAMP column outside the primary key");
    }
    return column.name();
  }

  private static void checkCanonicalType(ColumnDefinition column) {
    if (!PrimaryKey.isCanonicalType(column.type())) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "The primary key of a table with a topic or a merge engine cannot have a column of type %s: column=%s"
              .formatted(column.type(), column.name()));
    }
  }

  static void checkNotSequenceColumn(TableDefinition table, String columnName) {
    if (columnName.equals(table.options().get(TableOptions.SEQUENCE_COLUMN))) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Column \"%s\" cannot be dropped, because the table option sequence_column names it"
              .formatted(columnName));
    }
  }

  static void checkNotInKey(TableDefinition table, String columnName) {
    if (PrimaryKey.listColumnNames(table.options()).contains(columnName)) {
      throw new LogLakeException(
          ErrorCode.INVALID_TABLE_DEFINITION,
          "Column \"%s\" is in the primary key".formatted(columnName));
    }
  }

  private static ColumnDefinition getKeyColumn(List<ColumnDefinition> columns, String name) {
    return findColumn(columns, name::equals)
        .orElseThrow(() -> createUndefinedError(name, "the primary key"));
  }

  private static Optional<ColumnDefinition> findColumn(
      List<ColumnDefinition> columns, Predicate<String> nameFilter) {
    return columns.stream().filter(column -> nameFilter.test(column.name())).findFirst();
  }

  private static LogLakeException createUndefinedError(String columnName, String referrer) {
    return new LogLakeException(
        ErrorCode.UNDEFINED_COLUMN,
        "Column \"%s\" of %s does not exist".formatted(columnName, referrer));
  }

  private static LogLakeException createUnsupportedError(String feature) {
    return new LogLakeException(ErrorCode.FEATURE_NOT_SUPPORTED, feature + " is not supported");
  }
}
