package io.loglake.ingest;

import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a table inherits from the dropped tables of the name with which it was created. That is
 * stored under the name, where only the table's own drop can change it. The first rename copies it
 * to the table's id.
 *
 * @param positionsByTopicId the positions in topics that were replaced before a drop
 */
record InheritedStart(
    @Nullable DroppedRecords droppedRecords,
    Map<String, Map<Integer, SourcePosition>> positionsByTopicId) {
  static InheritedStart readStart(DefinitionBatch batch, TableDefinition table) {
    return batch
        .findProperty(getKey(table))
        .map(value -> VersionedProperty.decode(value, InheritedStart.class))
        .orElseGet(
            () ->
                new InheritedStart(
                    DroppedRecords.findRecords(batch, table),
                    ReplacedPositions.listInheritedPositions(batch, table.name())));
  }

  /** Call it for the definition before a rename. */
  static void storeUnderTableId(DefinitionBatch batch, TableDefinition table) {
    if (batch.findProperty(getKey(table)).isEmpty()) {
      batch.setProperty(getKey(table), VersionedProperty.encode(readStart(batch, table)));
    }
  }

  @Nullable DroppedRecords findDroppedRecords(String topicId) {
    return droppedRecords != null && droppedRecords.topicId().equals(topicId)
        ? droppedRecords
        : null;
  }

  private static String getKey(TableDefinition table) {
    return TableProperties.getKeyPrefix(table.tableId()) + "inherited_start";
  }
}
