package io.loglake.ingest;

import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table's topic at CREATE TABLE. The table starts there, so records that leave Kafka before a
 * writer first reads the topic stop their partition.
 *
 * @param offsetsByPartition the earliest offsets; empty if unknown
 * @param topicName null if an earlier version stored the value
 * @param positions the fingerprints of the offsets that kafka_start selected
 */
record InitialOffsets(
    String topicId,
    Map<Integer, Long> offsetsByPartition,
    @Nullable String topicName,
    Map<Integer, SourcePosition> positions) {
  InitialOffsets {
    positions = Objects.requireNonNullElse(positions, Map.of());
  }

  InitialOffsets(String topicId, Map<Integer, Long> offsetsByPartition, String topicName) {
    this(topicId, offsetsByPartition, topicName, Map.of());
  }

  /** Ignores the value of a table with the same name and another topic. */
  static @Nullable InitialOffsets findOffsets(DefinitionBatch batch, TableDefinition table) {
    return batch
        .findProperty(getKey(table))
        .map(value -> VersionedProperty.decode(value, InitialOffsets.class))
        .filter(
            initial ->
                initial.topicName == null
                    || initial.topicName.equals(SourceTopics.getTopicName(table)))
        .orElse(null);
  }

  static void addToBatch(
      TableDefinition table, DefinitionBatch batch, @Nullable InitialOffsets offsets) {
    batch.setProperty(getKey(table), offsets == null ? null : VersionedProperty.encode(offsets));
  }

  static void moveToNewName(TableDefinition table, TableDefinition renamed, DefinitionBatch batch) {
    batch.setProperty(getKey(renamed), batch.findProperty(getKey(table)).orElse(null));
    batch.setProperty(getKey(table), null);
  }

  private static String getKey(TableDefinition table) {
    return "ingest/initial_offsets/" + table.name();
  }
}
