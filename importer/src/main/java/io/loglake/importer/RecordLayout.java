package io.loglake.importer;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.ingest.json.RecordConverter;
import java.util.Map;

/**
 * How the JSON records of a text file become rows.
 *
 * @param hasCells whether {@link CsvRowEncoder} wrote them, with a field for each column
 * @param defaultValues the JSON value of a column's directory, for the records without its field
 */
record RecordLayout(boolean hasCells, Map<Column, String> defaultValues) {
  RecordConverter createConverter(TableDefinition table) {
    return new RecordConverter(hasCells ? removePaths(table) : table, defaultValues);
  }

  private static TableDefinition removePaths(TableDefinition table) {
    TableSchema schema = table.schema();
    return new TableDefinition(
        table.tableId(),
        table.name(),
        new TableSchema(
            schema.columns().stream().map(column -> column.withPath(null)).toList(),
            schema.bucketFieldId(),
            schema.timeFieldId(),
            schema.partitionFieldIds()),
        table.options());
  }
}
