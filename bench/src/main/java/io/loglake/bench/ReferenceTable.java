package io.loglake.bench;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.table.TableDefinition;
import io.loglake.workload.EventSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Creates the reference workload's table directly in the catalog, which needs no query node. */
public final class ReferenceTable {
  private ReferenceTable() {}

  public static TableDefinition createTable(
      Catalog catalog, String name, Map<String, String> kafkaOptions) {
    List<ColumnDefinition> columns =
        EventSchema.TABLE_SCHEMA.columns().stream()
            .filter(column -> !column.isHidden())
            .map(column -> new ColumnDefinition(column.name(), column.type(), column.nullable()))
            .toList();
    Map<String, String> options = new HashMap<>(kafkaOptions);
    options.putAll(
        Map.of("time_column", "event_time", "partition_by", "event_type", "bucket_by", "user_id"));
    return catalog.createTable(name, columns, options);
  }
}
