package io.loglake.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of a dropped table in a topic that LogLake created. A new table of the same name
 * starts after them.
 *
 * @param endOffsets the end of each partition when the table was dropped
 * @param startOffsets where the table itself starts, in case its DROP TABLE fails; null means 0
 * @param observedOffsets the table's committed offsets that Kafka's end offsets supersede; null if
 *     an earlier version stored the value
 * @param endPositions the fingerprints of {@code endOffsets}
 * @param startPositions the fingerprints of {@code startOffsets}
 * @param lacksEndOffsets whether Kafka did not report the end of some partition, which then has the
 *     table's committed offset
 * @param committedName null unless the transaction of the drop renamed the table from this name
 */
public record DroppedRecords(
    long tableId,
    String topicId,
    Map<Integer, Long> endOffsets,
    @Nullable Map<Integer, Long> startOffsets,
    @Nullable Map<Integer, Long> observedOffsets,
    Map<Integer, SourcePosition> endPositions,
    Map<Integer, SourcePosition> startPositions,
    boolean lacksEndOffsets,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String committedName) {
  /** A value of an earlier version has no fingerprints. */
  public DroppedRecords {
    endPositions = removeReadSpans(Objects.requireNonNullElse(endPositions, Map.of()));
    startPositions = removeReadSpans(Objects.requireNonNullElse(startPositions, Map.of()));
  }

  /**
   * A span only checks a compacted log, and the most partitions would not fit a property with it.
   */
  private static Map<Integer, SourcePosition> removeReadSpans(
      Map<Integer, SourcePosition> positions) {
    return new HashMap<>(Maps.transformValues(positions, SourcePosition::withoutReadSpan));
  }

  /** The table ids are equal after a DROP TABLE that failed. An absent partition starts at 0. */
  Map<Integer, Long> getStartOffsets(Catalog catalog, TableDefinition table) {
    if (table.tableId() == tableId) {
      return Objects.requireNonNullElse(startOffsets, Map.of());
    }
    Map<Integer, Long> offsets = new HashMap<>(endOffsets);
    getUnobservedPositions(catalog, table)
        .forEach(
            (partition, position) -> offsets.merge(partition, position.nextOffset(), Math::max));
    return offsets;
  }

  /** Returns {@link #getStartOffsets} with the fingerprints that the drop saw. */
  Map<Integer, SourcePosition> getStartPositions(Catalog catalog, TableDefinition table) {
    Map<Integer, SourcePosition> finalPositions = getUnobservedPositions(catalog, table);
    Map<Integer, SourcePosition> stored =
        table.tableId() == tableId ? startPositions : endPositions;
    Map<Integer, SourcePosition> positions = new HashMap<>();
    getStartOffsets(catalog, table)
        .forEach(
            (partition, offset) ->
                positions.put(
                    partition,
                    Stream.of(finalPositions.get(partition), stored.get(partition))
                        .filter(position -> position != null && position.nextOffset() == offset)
                        .findFirst()
                        .orElse(new SourcePosition(topicId, offset, -1))));
    return positions;
  }

  /**
   * Returns the dropped table's final positions that Kafka's end offsets do not supersede, such as
   * those of a checkpoint just before the drop's commit.
   */
  Map<Integer, SourcePosition> getUnobservedPositions(Catalog catalog, TableDefinition table) {
    return Maps.filterEntries(
        catalog.getFinalPositions(
            tableId, Objects.requireNonNullElse(committedName, table.name()), topicId),
        position ->
            observedOffsets != null
                && position.getValue().nextOffset()
                    != observedOffsets.getOrDefault(position.getKey(), 0L));
  }

  static VersionedProperty<DroppedRecords> openProperty(Catalog catalog, TableDefinition table) {
    return new VersionedProperty<>(catalog, getKey(table), DroppedRecords.class);
  }

  static boolean hasProperty(DefinitionBatch batch, TableDefinition table) {
    return batch.findProperty(getKey(table)).isPresent();
  }

  /** The copy is in {@code batch}, because {@code table} keeps its name if the batch fails. */
  static void copyToNewName(
      Catalog catalog, TableDefinition table, TableDefinition renamed, DefinitionBatch batch) {
    if (openProperty(catalog, table).read().value() instanceof DroppedRecords dropped
        && dropped.tableId == table.tableId()) {
      batch.setProperty(
          getKey(renamed),
          VersionedProperty.encode(
              new DroppedRecords(
                  dropped.tableId,
                  dropped.topicId,
                  dropped.endOffsets,
                  null,
                  dropped.observedOffsets,
                  dropped.endPositions,
                  Map.of(),
                  dropped.lacksEndOffsets,
                  table.name())));
    }
  }

  public static boolean hasDroppedTable(Catalog catalog, SourceTopics.Topic topic) {
    return catalog.getProperties(getKeyPrefix(topic.name())).values().stream()
        .anyMatch(
            property ->
                VersionedProperty.decode(property.value(), DroppedRecords.class)
                    .topicId()
                    .equals(topic.topicId()));
  }

  private static String getKey(TableDefinition table) {
    return getKeyPrefix(SourceTopics.getTopicName(table)) + table.name();
  }

  private static String getKeyPrefix(String topicName) {
    return "ingest/dropped/" + topicName + "/";
  }
}
