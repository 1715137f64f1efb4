package io.loglake.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import io.loglake.core.table.TableDefinition;
import java.util.Collection;
import java.util.Objects;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.JsonUtil;

/** A table's Iceberg metadata file. */
final class TableMetadataJson {
  static final String FILE_NAME = "table.metadata.json";

  private TableMetadataJson() {}

  /**
   * {@code history} is in commit order and ends with the current snapshot. It is read again
   * whenever the result is serialized.
   */
  static JsonNode createMetadata(TableDefinition table, Collection<SnapshotHistory.Entry> history) {
    Schema schema = IcebergMetadata.createSchema(table.schema());
    TableMetadata emptyTable =
        TableMetadata.buildFromEmpty(IcebergMetadata.FORMAT_VERSION)
            .assignUUID(new UUID(0, table.tableId()).toString())
            .setLocation(IcebergMetadata.getTableLocation(table.tableId()))
            .setCurrentSchema(schema, schema.highestFieldId())
            .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
            .setDefaultSortOrder(SortOrder.unsorted())
            .build();
    // The library's builder would keep only the last entry of the log that time travel searches.
    ObjectNode metadata =
        JsonUtil.parse(TableMetadataParser.toJson(emptyTable), ObjectNode.class::cast);
    // The tree of a wide schema is several times the size of its text.
    metadata.putArray("schemas").addRawValue(new RawValue(SchemaParser.toJson(schema)));
    // The builder renumbers the schemas from 0.
    metadata.put("current-schema-id", schema.schemaId());
    SnapshotHistory.Entry current = Objects.requireNonNull(Iterables.getLast(history));
    metadata
        .put("current-snapshot-id", current.snapshotId())
        .put("last-sequence-number", current.snapshotId())
        .put("last-updated-ms", current.committedAtMillis())
        .putPOJO(
            "snapshots",
            Collections2.transform(history, entry -> createSnapshot(table.tableId(), entry)))
        .putPOJO(
            "snapshot-log",
            Collections2.transform(
                Collections2.filter(history, SnapshotHistory.Entry::isLastInMillisecond),
                TableMetadataJson::createLogEntry))
        .putObject("refs")
        .putObject(SnapshotRef.MAIN_BRANCH)
        .put("snapshot-id", current.snapshotId())
        .put("type", "branch");
    return metadata;
  }

  private static ObjectNode createLogEntry(SnapshotHistory.Entry entry) {
    return JsonUtil.mapper()
        .createObjectNode()
        .put("snapshot-id", entry.snapshotId())
        .put("timestamp-ms", entry.committedAtMillis());
  }

  private static ObjectNode createSnapshot(long tableId, SnapshotHistory.Entry entry) {
    ObjectNode snapshot =
        createLogEntry(entry)
            .put("sequence-number", entry.snapshotId())
            .put(
                "manifest-list",
                IcebergMetadata.getSnapshotLocation(
                    tableId, entry.snapshotId(), IcebergMetadata.MANIFEST_LIST_NAME));
    // Each manifest lists all live files as added, so each snapshot is an overwrite without a
    // parent.
    ObjectNode summary = snapshot.putObject("summary").put("operation", "overwrite");
    if (entry.rowCount() != null) {
      summary.put("total-records", entry.rowCount().toString());
    }
    return snapshot;
  }
}
