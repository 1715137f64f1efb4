package io.loglake.catalog;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.ColumnNames;
import io.loglake.core.table.FieldPath;
import io.loglake.core.table.PrimaryKey;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Validates DDL and derives table definitions from it. */
public final class TableDefinitions {
  private static final int MAX_COLUMN_COUNT = 1600;
  public static final int MAX_NAME_LENGTH = 255;
  static final Set<TypeKind> BUCKET_KEY_TYPES =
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
          TableOptions.PRIMARY_KEY,
          TableOptions.PRIMARY_KEY_NAME,
          TableOptions.MERGE_ENGINE,
          TableOptions.SEQUENCE_COLUMN,
          TableOptions.SOURCE,
          TableOptions.KAFKA_TOPIC);
  private static final String DROPPED_NAME_PREFIX = "_dropped_column_";

  private TableDefinitions() {}

  public static TableDefinition createTable(
      long tableId,
      String name,
      List<ColumnDefinition> definitions,
      Map<String, String> declaredOptions) {
    validateName("table", name);
    Map<String, String> options = PrimaryKeys.completeOptions(name, definitions, declaredOptions);
    TableOptions.parse(name, options);
    if (definitions.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Table \"%s\" needs at least one column".formatted(name));
    }
    List<Column> columns = new ArrayList<>(Column.HIDDEN_COLUMNS);
    definitions.forEach(definition -> insertColumn(columns, definition, 0));
    List<String> keyNames = PrimaryKey.listColumnNames(options);
    columns.replaceAll(column -> keyNames.contains(column.name()) ? column.withNotNull() : column);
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
    return addColumn(table, definition, 0);
  }

  /** Each incarnation has its own field ids, because a restore may undo added columns. */
  public static int computeMinFieldId(Incarnation incarnation) {
    return Math.toIntExact(
        Column.FIRST_USER_FIELD_ID
            + incarnation.number() * MAX_COLUMN_COUNT * Column.FIELD_ID_STEP);
  }

  /** Returns the lowest user field id above those of {@code columns}. */
  static int computeNextFieldId(List<Column> columns) {
    return columns.stream()
        .mapToInt(column -> column.fieldId() + Column.FIELD_ID_STEP)
        .reduce(Column.FIRST_USER_FIELD_ID, Math::max);
  }

  public static TableDefinition addColumn(
      TableDefinition table, ColumnDefinition definition, int minFieldId) {
    TableSchema schema = table.schema();
    List<Column> columns = new ArrayList<>(schema.columns());
    insertColumn(columns, definition, minFieldId);
    if (!definition.nullable()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Added column \"%s\" cannot be NOT NULL, because it is NULL in earlier rows"
              .formatted(definition.name()));
    }
    return replaceColumns(table, columns);
  }

  public static TableDefinition alterColumnType(TableDefinition table, String name, DataType type) {
    Column column = getColumn(table, name);
    if (column.isHidden() || !keepsStoredValues(column.type(), type)) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Only a declared column can change its type: from INTEGER to BIGINT, to more DECIMAL precision (up to 18) at the same scale, or between TIMESTAMP and TIMESTAMPTZ: column=%s, type=%s, newType=%s"
              .formatted(name, column.type(), type));
    }
    return replaceColumn(
        table,
        new Column(
            column.fieldId(),
            name,
            type,
            column.nullable(),
            false,
            column.path(),
            column.formerNames(),
            column.aliases(),
            false,
            column.isWidened() || type.kind() != TypeKind.TIMESTAMP));
  }

  public static TableDefinition dropNotNull(TableDefinition table, String name) {
    Column column = getColumn(table, name);
    if (column.isHidden()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Hidden column \"%s\" cannot be changed".formatted(name));
    }
    PrimaryKeys.checkNotInKey(table, name);
    return column.nullable() ? table : replaceColumn(table, column.withoutNotNull());
  }

  private static boolean keepsStoredValues(DataType oldType, DataType newType) {
    return switch (oldType.kind()) {
      case INTEGER, BIGINT -> newType.equals(DataType.BIGINT);
      case DECIMAL ->
          newType.kind() == TypeKind.DECIMAL
              && newType.scale() == oldType.scale()
              && newType.precision() >= oldType.precision()
              && newType.precision() <= DataType.MAX_DECIMAL_PRECISION;
      case TIMESTAMP -> newType.kind() == TypeKind.TIMESTAMP;
      default -> false;
    };
  }

  /** The default topic is named after the table, so it becomes an explicit option. */
  public static TableDefinition renameTable(TableDefinition table, String newName) {
    validateName("table", newName);
    Map<String, String> options = new TreeMap<>(table.options());
    if (TableOptions.parse(table).hasTopic()) {
      options.putIfAbsent(TableOptions.KAFKA_TOPIC, table.name());
    }
    return new TableDefinition(
        table.tableId(), newName, table.schema(), Collections.unmodifiableMap(options));
  }

  public static TableDefinition renameColumn(TableDefinition table, String name, String newName) {
    Column column = getDeclaredColumn(table, name);
    validateNewColumnName(table.schema().columns(), newName);
    List<String> formerNames =
        Stream.concat(column.formerNames().stream(), Stream.of(name))
            .filter(formerName -> !formerName.equals(newName))
            .toList();
    TableSchema schema =
        replaceColumn(
                table,
                new Column(
                    column.fieldId(),
                    newName,
                    column.type(),
                    column.nullable(),
                    column.isSmallint(),
                    column.path(),
                    formerNames,
                    column.aliases(),
                    false,
                    column.isWidened()))
            .schema();
    Map<String, String> options = new TreeMap<>(table.options());
    options.replace(
        TableOptions.PRIMARY_KEY,
        PrimaryKeys.formatOption(
            Lists.transform(
                PrimaryKey.listColumnNames(options), key -> key.equals(name) ? newName : key)));
    options.replace(TableOptions.SEQUENCE_COLUMN, name, newName);
    listFieldIdsByOption(schema)
        .forEach(
            (key, fieldIds) ->
                options.replace(
                    key,
                    fieldIds.stream()
                        .map(fieldId -> schema.getColumn(fieldId).name())
                        .collect(Collectors.joining(","))));
    return new TableDefinition(
        table.tableId(), table.name(), schema, Collections.unmodifiableMap(options));
  }

  public static TableDefinition dropColumn(TableDefinition table, String name) {
    Column column = getDeclaredColumn(table, name);
    PrimaryKeys.checkNotInKey(table, name);
    PrimaryKeys.checkNotSequenceColumn(table, name);
    listFieldIdsByOption(table.schema())
        .forEach(
            (key, fieldIds) -> {
              if (fieldIds.contains(column.fieldId())) {
                throw new LogLakeException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "Column \"%s\" cannot be dropped, because the table option %s names it"
                        .formatted(name, key));
              }
            });
    if (table.schema().columns().stream().filter(other -> !other.isHidden()).count() == 1) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Column \"%s\" cannot be dropped, because a table needs at least one column"
              .formatted(name));
    }
    String hiddenName = DROPPED_NAME_PREFIX + column.fieldId();
    validateNewColumnName(table.schema().columns(), hiddenName);
    return replaceColumn(
        table,
        new Column(
            column.fieldId(),
            hiddenName,
            column.type(),
            true,
            column.isSmallint(),
            null,
            List.of(),
            null,
            true,
            column.isWidened()));
  }

  /** Completes {@code newTable}, the result of one ADD, RENAME or DROP COLUMN. */
  public static TableDefinition assignAliases(TableDefinition oldTable, TableDefinition newTable) {
    return replaceColumns(
        newTable,
        ColumnNames.assignAliases(oldTable.schema().columns(), newTable.schema().columns()));
  }

  private static Map<String, List<Integer>> listFieldIdsByOption(TableSchema schema) {
    return ImmutableMap.of(
        TableOptions.TIME_COLUMN,
        List.of(schema.timeFieldId()),
        TableOptions.BUCKET_BY,
        List.of(schema.bucketFieldId()),
        TableOptions.PARTITION_BY,
        schema.partitionFieldIds());
  }

  private static Column getColumn(TableDefinition table, String name) {
    return table.schema().columns().stream()
        .filter(column -> column.name().equals(name) && !column.isDropped())
        .findFirst()
        .orElseThrow(
            () ->
                new LogLakeException(
                    ErrorCode.UNDEFINED_COLUMN, "Column \"%s\" does not exist".formatted(name)));
  }

  /** Returns the column called {@code name}, or throws if there is none or it is hidden. */
  public static Column getDeclaredColumn(TableDefinition table, String name) {
    Column column = getColumn(table, name);
    if (column.isHidden()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "System column \"%s\" cannot be changed".formatted(name));
    }
    return column;
  }

  private static TableDefinition replaceColumn(TableDefinition table, Column column) {
    List<Column> columns = new ArrayList<>(table.schema().columns());
    columns.set(table.schema().getColumnIndex(column.fieldId()), column);
    return replaceColumns(table, columns);
  }

  private static TableDefinition replaceColumns(TableDefinition table, List<Column> columns) {
    TableSchema schema = table.schema();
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
    if (TableOptions.parse(table.name(), options).format() != TableOptions.parse(table).format()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED, "Table option format cannot change after CREATE TABLE");
    }
    if (changes.get(TableOptions.KAFKA_START) instanceof String start
        && !start.equalsIgnoreCase("earliest")) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "Table option kafka_start cannot change after CREATE TABLE, except to 'earliest'");
    }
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
  private static void insertColumn(
      List<Column> columns, ColumnDefinition definition, int minFieldId) {
    String name = definition.name();
    validateNewColumnName(columns, name);
    String path = definition.path();
    if (path != null) {
      FieldPath.parse(path);
    }
    DataType valueType = definition.type().getValueType();
    if (RESULT_ONLY_TYPES.contains(definition.type().kind())
        || valueType.getScalarType().kind() == TypeKind.BINARY
        || valueType.getScalarType().kind() == TypeKind.MAP && valueType.kind() == TypeKind.ARRAY) {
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
            Math.max(minFieldId, computeNextFieldId(columns)),
            name,
            definition.type(),
            definition.nullable(),
            definition.isSmallint(),
            path == null ? null : FieldPath.addRoot(path),
            List.of(),
            null,
            false,
            false));
  }

  private static void validateNewColumnName(List<Column> columns, String name) {
    validateName("column", name);
    if (columns.stream().anyMatch(column -> column.name().equals(name))) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_COLUMN, "Column \"%s\" already exists".formatted(name));
    }
  }

  /** Equal JSON values, like equal numbers that are stored as text, can have different texts. */
  static boolean hasKeyType(DataType type, Set<TypeKind> allowedKinds) {
    return allowedKinds.contains(type.getValueType().kind()) && !type.isJson();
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
    if (!hasKeyType(column.type(), allowedTypes)) {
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
