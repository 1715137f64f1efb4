package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.core.table.TableDefinition;
import java.util.Map;

/**
 * The records of a dropped table in a topic that LogLake created. A new table of the same name
 * starts after them.
 *
 * @param endOffsets the end of each partition when the table was dropped
 */
record DroppedRecords(long tableId, String topicId, Map<Integer, Long> endOffsets) {
  static VersionedProperty<DroppedRecords> openProperty(Catalog catalog, TableDefinition table) {
    return new VersionedProperty<>(
        catalog,
        "ingest/dropped/%s/%s".formatted(SourceTopics.getTopicName(table), table.name()),
        DroppedRecords.class);
  }
}
