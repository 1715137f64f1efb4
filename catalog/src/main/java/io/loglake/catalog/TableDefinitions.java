package io.loglake.catalog;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Validates DDL and derives table definitions from it. */
public final class TableDefinitions {
  private static final int MAX_COLUMN_COUNT = 1600;
  private static final int MAX_NAME_LENGTH = 255;
  private static final Set<TypeKind> BUCKET_KEY_TYPES =
      Set.of(TypeKind.BIGINT, TypeKind.INTEGER, TypeKind.VARCHAR);
  private static final Set<TypeKind> PARTITION_TYPES =
      Set.of(TypeKind.BIGINT, TypeKind.INTEGER, TypeKind.VARCHAR, TypeKind.BOOLEAN, TypeKind.DATE);
  private static final Set<TypeKind> RESULT_ONLY_TYPES =
      Set.of(TypeKind.NUMERIC, TypeKind.BINARY, TypeKind.INTERVAL, TypeKind.ARRAY);
  private static final List<String> IMMUTABLE_OPTIONS =
      List.of(
          TableOptions.TIME_COLUMN,
          TableOptions.PARTITION_BY,
          TableOptions.BUCKET_BY,
          TableOptions.KAFKA_TOPIC);

  private TableDefinitions() {}

  public static TableDefinition createTable(
      long tableId, String name, List<ColumnDefinition> definitions, Map<String, String> options) {
    validateName("table", name);
    TableOptions.parse(name, options);
    if (definitions.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Table \"%s\" needs at least one column".formatted(name));
    }
    List<Column> columns = new ArrayList<>(Column.HIDDEN_COLUMNS);
    definitions.forEach(definition -> insertColumn(columns, definition));
    String bucketKey = options.get(TableOptions.BUCKET_BY);
    String timeColumn = options.get(TableOptions.TIME_COLUMN);
    String partitionColumns = options.get(TableOptions.PARTITION_BY);
    var schema =
        new TableSchema(
            List.copyOf(columns),
            bucketKey == null
                ? Column.SOURCE_OFFSET.fieldId()
                : resolveFieldId(columns, TableOptions.BUCKET_BY, bucketKey, BUCKET_KEY_TYPES),
            timeColumn == null
                ? Column.ARRIVAL_TIME.fieldId()
                : resolveFieldId(
                    columns, TableOptions.TIME_COLUMN, timeColumn, Set.of(TypeKind.TIMESTAMP)),
            partitionColumns == null
                ? List.of()
                : Arrays.stream(partitionColumns.split(",", -1))
                    .map(
                        column ->
                            resolveFieldId(
                                columns,
                                TableOptions.PARTITION_BY,
                                column.strip(),
                                PARTITION_TYPES))
                    .distinct()
                    .toList());
    return new TableDefinition(
        tableId, name, schema, Collections.unmodifiableMap(new TreeMap<>(options)));
  }

  public static TableDefinition addColumn(TableDefinition table, ColumnDefinition definition) {
    TableSchema schema = table.schema();
    List<Column> columns = new ArrayList<>(schema.columns());
    insertColumn(columns, definition);
    if (!definition.nullable()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Added column \"%s\" cannot be NOT NULL, because it is NULL in earlier rows"
              .formatted(definition.name()));
    }
    return new TableDefinition(
        table.tableId(),
        table.name(),
        new TableSchema(
            List.copyOf(columns),
            schema.bucketFieldId(),
            schema.timeFieldId(),
            schema.partitionFieldIds()),
        table.options());
  }

  public static TableDefinition setOptions(TableDefinition table, Map<String, String> changes) {
    Map<String, String> options = new TreeMap<>(table.options());
    options.putAll(changes);
    TableOptions.parse(table.name(), options);
    for (String key : IMMUTABLE_OPTIONS) {
      if (!Objects.equals(options.get(key), table.options().get(key))) {
        throw new LogLakeException(
            ErrorCode.FEATURE_NOT_SUPPORTED,
            "Table option %s cannot change after CREATE TABLE".formatted(key));
      }
    }
    return new TableDefinition(
        table.tableId(), table.name(), table.schema(), Collections.unmodifiableMap(options));
  }

  /** Inserts a user column before the hidden columns. */
  private static void insertColumn(List<Column> columns, ColumnDefinition definition) {
    String name = definition.name();
    validateName("column", name);
    if (columns.stream().anyMatch(column -> column.name().equals(name))) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_COLUMN, "Column \"%s\" already exists".formatted(name));
    }
    if (RESULT_ONLY_TYPES.contains(definition.type().kind())) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Column \"%s\" cannot have type %s".formatted(name, definition.type()));
    }
    int index = columns.size() - Column.HIDDEN_COLUMNS.size();
    if (index == MAX_COLUMN_COUNT) {
      throw new LogLakeException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "A table can have at most %d columns".formatted(MAX_COLUMN_COUNT));
    }
    columns.add(
        index,
        new Column(
            Column.FIRST_USER_FIELD_ID + index * Column.FIELD_ID_STEP,
            name,
            definition.type(),
            definition.nullable()));
  }

  private static int resolveFieldId(
      List<Column> columns, String key, String name, Set<TypeKind> allowedTypes) {
    Column column =
        columns.stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .or(
                () ->
                    columns.stream()
                        .filter(candidate -> candidate.name().equalsIgnoreCase(name))
                        .findFirst())
            .orElseThrow(
                () ->
                    new LogLakeException(
                        ErrorCode.UNDEFINED_COLUMN,
                        "Column \"%s\" of table option %s does not exist".formatted(name, key)));
    if (!allowedTypes.contains(column.type().kind())) {
      throw TableOptions.createValueError(
          key,
          name,
          "a column with a type in %s, not %s"
              .formatted(new TreeSet<>(allowedTypes), column.type()));
    }
    return column.fieldId();
  }

  private static void validateName(String kind, String name) {
    if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "A %s name needs 1 to %d characters: length=%d"
              .formatted(kind, MAX_NAME_LENGTH, name.length()));
    }
  }
}
