package io.loglake.importer.parquet;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.loglake.core.table.Column;
import io.loglake.core.table.FieldPath;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.ingest.json.ColumnMatcher;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Which field of a file, or which directory name, fills each column of a table. Immutable. */
public final class ColumnMapping {
  private final TableDefinition table;
  private final List<MappedField> fields = new ArrayList<>();

  /** A vector of one value for each column that no field fills. */
  private final Map<Column, ColumnVector> constants = new HashMap<>();

  /** A top-level field and the columns that it fills. */
  record MappedField(ParquetField field, List<Column> columns) {}

  /** Throws if no row of {@code file} could become a row of {@code table}. */
  public ColumnMapping(
      TableDefinition table, ParquetFile file, Map<String, String> partitionValues) {
    this.table = table;
    List<Column> remaining = new ArrayList<>(listDeclaredColumns(table));
    List<String> fieldNames = Lists.transform(file.getFields(), ParquetField::getName);
    matchNames(table, fieldNames, remaining)
        .forEach(
            (index, columns) -> fields.add(new MappedField(file.getFields().get(index), columns)));
    if (fields.isEmpty()) {
      throw new InvalidParquetException(
          "none of its columns matches a column of table %s: %s"
              .formatted(table.name(), Ascii.truncate(fieldNames.toString(), 200, "...")));
    }
    fields.forEach(mapped -> ScalarType.checkSupported(mapped.field));
    List<String> partitionNames = List.copyOf(partitionValues.keySet());
    matchNames(table, partitionNames, remaining)
        .forEach(
            (index, columns) ->
                addPartitionValue(
                    partitionNames.get(index),
                    Objects.requireNonNull(partitionValues.get(partitionNames.get(index))),
                    columns));
    for (Column column : remaining) {
      if (!column.nullable()) {
        throw new InvalidParquetException(
            "column %s is NOT NULL, but neither the file nor its path has it"
                .formatted(column.name()));
      }
    }
  }

  TableDefinition getTable() {
    return table;
  }

  List<MappedField> getFields() {
    return fields;
  }

  /** Returns the values of a column that no field fills. */
  ColumnVector createConstantVector(Column column, int rowCount, long arrivalMillis) {
    ColumnVector constant = constants.get(column);
    if (constant == null) {
      // RowInsertion replaces the source partition and offset.
      constant =
          Vectors.createVector(
              column.type(),
              Collections.singletonList(
                  Column.HIDDEN_COLUMNS.contains(column) ? arrivalMillis : null));
    }
    return constant.gather(new int[rowCount], rowCount);
  }

  private static List<Column> listDeclaredColumns(TableDefinition table) {
    return table.schema().columns().stream().filter(column -> !column.isHidden()).toList();
  }

  /**
   * Removes the columns that {@code names} fill from {@code remaining}, and returns them by the
   * index of their name. As in a record, an exact name wins, and else the last one.
   */
  private static Map<Integer, List<Column>> matchNames(
      TableDefinition table, List<String> names, List<Column> remaining) {
    Map<Column, Integer> indexesByColumn =
        ColumnMatcher.createForFields(table.schema().columns()).selectIndexes(names);
    Map<String, Integer> indexesByName = new HashMap<>();
    for (int index = 0; index < names.size(); index++) {
      indexesByName.put(names.get(index), index);
    }
    Map<Integer, List<Column>> columnsByIndex = new TreeMap<>();
    for (Column column : remaining) {
      Integer index =
          column.path() instanceof String path
              ? indexesByName.getOrDefault(
                  path,
                  indexesByName.get(
                      ((FieldPath.Key) FieldPath.parse(path).steps().getFirst()).name()))
              : indexesByColumn.get(column);
      if (index != null) {
        columnsByIndex.computeIfAbsent(index, _ -> new ArrayList<>()).add(column);
      }
    }
    columnsByIndex.values().forEach(remaining::removeAll);
    return columnsByIndex;
  }

  private void addPartitionValue(String name, String value, List<Column> columns) {
    // Older releases of DuckDB write NULL, which only a text column could take for a value.
    boolean isNull =
        value.equals(HivePartitions.NULL_VALUE)
            || (value.equals("NULL") && columns.getFirst().type().kind() != TypeKind.VARCHAR);
    JsonConversion.Result result =
        new JsonConversion(table, name, columns)
            .convertRows(1, (json, _) -> json.writeString(isNull ? null : value));
    if (!result.reasonsByRow().isEmpty()) {
      throw new InvalidParquetException(
          "directory %s=%s: %s".formatted(name, value, result.reasonsByRow().get(0)));
    }
    Streams.forEachPair(columns.stream(), result.vectors().stream(), constants::put);
  }
}
