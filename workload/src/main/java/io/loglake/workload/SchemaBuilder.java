package io.loglake.workload;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds a schema with the field ids that the catalog assigns to a new table. */
public final class SchemaBuilder {
  private final List<Column> columns = new ArrayList<>();

  public SchemaBuilder addColumn(String name, DataType type) {
    columns.add(new Column(getNextFieldId(), name, type, true));
    return this;
  }

  public SchemaBuilder addRequiredColumn(String name, DataType type) {
    columns.add(new Column(getNextFieldId(), name, type, false));
    return this;
  }

  public TableSchema buildSchema(String bucketColumn, String timeColumn, String partitionColumn) {
    return new TableSchema(
        Stream.concat(columns.stream(), Column.HIDDEN_COLUMNS.stream()).toList(),
        findFieldId(bucketColumn),
        findFieldId(timeColumn),
        List.of(findFieldId(partitionColumn)));
  }

  /** Returns the DDL of a table with {@code schema}, which reads the topic {@code tableName}. */
  public static String formatCreateTableSql(
      TableSchema schema, String tableName, int kafkaPartitionCount) {
    return "CREATE TABLE %s (%s) WITH (time_column = '%s', partition_by = '%s', bucket_by = '%s', kafka_topic = '%s', kafka_partitions = '%d')"
        .formatted(
            tableName,
            schema.columns().stream()
                .filter(column -> !column.isHidden())
                .map(
                    column ->
                        column.name()
                            + " "
                            + column.type()
                            + (column.nullable() ? "" : " NOT NULL"))
                .collect(Collectors.joining(", ")),
            schema.getColumn(schema.timeFieldId()).name(),
            schema.getColumn(schema.partitionFieldIds().getFirst()).name(),
            schema.getColumn(schema.bucketFieldId()).name(),
            tableName,
            kafkaPartitionCount);
  }

  private int getNextFieldId() {
    return Column.FIRST_USER_FIELD_ID + Column.FIELD_ID_STEP * columns.size();
  }

  private int findFieldId(String name) {
    return columns.stream()
        .filter(column -> column.name().equals(name))
        .findFirst()
        .orElseThrow()
        .fieldId();
  }
}
