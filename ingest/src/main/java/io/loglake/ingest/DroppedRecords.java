package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.core.table.TableDefinition;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The records of a dropped table in a topic that LogLake created. A new table of the same name
 * starts after them.
 *
 * @param endOffsets the end of each partition when the table was dropped
 * @param startOffsets where the table itself starts, in case its DROP TABLE fails; null means 0
 */
record DroppedRecords(
    long tableId,
    String topicId,
    Map<Integer, Long> endOffsets,
    @Nullable Map<Integer, Long> startOffsets) {
  /** The table ids are equal after a DROP TABLE that failed. An absent partition starts at 0. */
  Map<Integer, Long> getStartOffsets(TableDefinition table) {
    return table.tableId() == tableId
        ? Objects.requireNonNullElse(startOffsets, Map.of())
        : endOffsets;
  }

  static VersionedProperty<DroppedRecords> openProperty(Catalog catalog, TableDefinition table) {
    return new VersionedProperty<>(
        catalog,
        getKeyPrefix(SourceTopics.getTopicName(table)) + table.name(),
        DroppedRecords.class);
  }

  static boolean hasDroppedTable(Catalog catalog, SourceTopics.Topic topic) {
    return catalog.getProperties(getKeyPrefix(topic.name())).values().stream()
        .anyMatch(
            property ->
                VersionedProperty.decode(property.value(), DroppedRecords.class)
                    .topicId()
                    .equals(topic.topicId()));
  }

  private static String getKeyPrefix(String topicName) {
    return "ingest/dropped/" + topicName + "/";
  }
}
