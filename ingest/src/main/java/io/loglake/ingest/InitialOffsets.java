package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.core.table.TableDefinition;
import java.util.Map;

/**
 * A table's topic at CREATE TABLE. The table starts there, so records that leave Kafka before a
 * writer first reads the topic stop their partition.
 *
 * @param offsetsByPartition the earliest offsets; empty if unknown, or if LogLake trims the topic
 */
record InitialOffsets(String topicId, Map<Integer, Long> offsetsByPartition) {
  static VersionedProperty<InitialOffsets> openProperty(Catalog catalog, TableDefinition table) {
    return new VersionedProperty<>(
        catalog, "ingest/initial_offsets/" + table.name(), InitialOffsets.class);
  }
}
