package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.core.table.TableDefinition;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The records of a dropped table in a topic that LogLake created. A new table of the same name
 * starts after them.
 *
 * @param endOffsets the end of each partition when the table was dropped
 * @param startOffsets where the table itself starts, in case its DROP TABLE fails; null means 0
 * @param observedOffsets the table's committed offsets that {@code endOffsets} accounts for; null
 *     if an earlier version stored the value
 */
record DroppedRecords(
    long tableId,
    String topicId,
    Map<Integer, Long> endOffsets,
    @Nullable Map<Integer, Long> startOffsets,
    @Nullable Map<Integer, Long> observedOffsets) {
  /** The table ids are equal after a DROP TABLE that failed. An absent partition starts at 0. */
  Map<Integer, Long> getStartOffsets(Catalog catalog, TableDefinition table) {
    if (table.tableId() == tableId) {
      return Objects.requireNonNullElse(startOffsets, Map.of());
    }
    if (observedOffsets == null) {
      return endOffsets;
    }
    Map<Integer, Long> offsets = new HashMap<>(endOffsets);
    for (var position : catalog.getFinalPositions(tableId, table.name(), topicId).entrySet()) {
      // Checkpoints commit until the drop does. An unchanged position may be beyond a truncated
      // log.
      long finalOffset = position.getValue().nextOffset();
      if (finalOffset != observedOffsets.getOrDefault(position.getKey(), 0L)) {
        offsets.merge(position.getKey(), finalOffset, Math::max);
      }
    }
    return offsets;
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
