package io.loglake.importer.parquet;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.loglake.core.table.Column;
import io.loglake.core.table.FieldPath;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.ingest.json.ColumnMatcher;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Which field of a file, or which directory name, fills each column of a table. Immutable. */
public final class ColumnMapping {
  private final TableDefinition table;
  private final List<MappedField> fields = new ArrayList<>();

  /** A vector of one value for each column that no field fills. */
  private final Map<Column, ColumnVector> constants = new HashMap<>();

  /** A top-level field and the columns that it fills. */
  record MappedField(ParquetField field, Map<Column, ColumnSource> sources) {}

  /** Throws if no row of {@code file} could become a row of {@code table}. */
  public ColumnMapping(
      TableDefinition table, ParquetFile file, Map<String, String> partitionValues) {
    this.table = table;
    List<Column> remaining = new ArrayList<>(listDeclaredColumns(table));
    List<String> fieldNames = Lists.transform(file.getFields(), ParquetField::getName);
    matchFields(file.getFields());
    fields.forEach(mapped -> remaining.removeAll(mapped.sources.keySet()));
    if (fields.isEmpty()) {
      throw new InvalidParquetException(
          "none of its columns matches a column of table %s: %s"
              .formatted(table.name(), Ascii.truncate(fieldNames.toString(), 200, "...")));
    }
    HivePartitions.matchColumns(table, partitionValues)
        .forEach(
            (column, directory) -> {
              if (remaining.remove(column)) {
                addPartitionValue(column, directory);
              }
            });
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

  /** Returns whether a directory, and no field, fills {@code column}. */
  public boolean isFilledByDirectory(Column column) {
    return constants.containsKey(column);
  }

  /**
   * If the file lacks the first field of a column's PATH, the column reads the field of its own
   * name, unless another column reads that.
   */
  private void matchFields(List<ParquetField> fileFields) {
    List<String> names = Lists.transform(fileFields, ParquetField::getName);
    List<Column> columns = table.schema().columns();
    Map<Column, Integer> fieldIndexes = ColumnMatcher.createForFields(columns).selectIndexes(names);
    Map<Column, Integer> nameIndexes = new ColumnMatcher(columns).selectIndexes(names);
    Map<Integer, Map<Column, ColumnSource>> sourcesByIndex = new TreeMap<>();
    Set<Integer> readIndexes = new HashSet<>();
    for (Column column : listDeclaredColumns(table)) {
      readIndexes.add(
          column.path() instanceof String text
              ? names.lastIndexOf(FieldPath.parse(text).getFieldName())
              : fieldIndexes.getOrDefault(column, -1));
    }
    for (Column column : listDeclaredColumns(table)) {
      int index = fieldIndexes.getOrDefault(column, -1);
      ColumnSource source = null;
      if (column.path() instanceof String text) {
        FieldPath path = FieldPath.parse(text);
        int nameIndex = nameIndexes.getOrDefault(column, -1);
        index = names.lastIndexOf(path.getFieldName());
        if (index >= 0) {
          source =
              ColumnSource.resolveSteps(
                  fileFields.get(index), path.getNestedSteps(), index == nameIndex);
        }
        if (index < 0) {
          index = readIndexes.contains(nameIndex) ? -1 : nameIndex;
        } else if (source == null && !(index == nameIndex && fileFields.get(index).isLeaf())) {
          // A struct at the start of the path is not the column's value, whatever its name.
          index = -1;
        }
      }
      if (index >= 0) {
        if (source == null) {
          ScalarType.checkSupported(fileFields.get(index));
          source = ColumnSource.WHOLE_FIELD;
        }
        sourcesByIndex.computeIfAbsent(index, _ -> new LinkedHashMap<>()).put(column, source);
      }
    }
    sourcesByIndex.forEach(
        (index, sources) -> fields.add(new MappedField(fileFields.get(index), sources)));
  }

  private void addPartitionValue(Column column, HivePartitions.Directory directory) {
    JsonConversion.Result result =
        new JsonConversion(table, List.of(column), List.of(List.of()))
            .convertRows(1, (json, _) -> json.writeRawValue(directory.formatJson(column)));
    if (!result.reasonsByRow().isEmpty()) {
      throw new InvalidParquetException(
          "directory %s=%s: %s"
              .formatted(directory.name(), directory.value(), result.reasonsByRow().get(0)));
    }
    constants.put(column, result.vectors().getFirst());
  }
}
