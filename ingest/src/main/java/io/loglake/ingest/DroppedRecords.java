package io.loglake.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of a dropped table in a topic that LogLake created. A new table of the same name
 * starts after them. The batch of the drop stores the value. Earlier versions stored it before that
 * batch, so theirs may be from a DROP TABLE that failed.
 *
 * @param endOffsets the end of each partition when the table was dropped
 * @param startOffsets where the table itself starts, if an earlier version stored the value; null
 *     means 0
 * @param observedOffsets the table's committed offsets that Kafka's end offsets supersede; null if
 *     an earlier version stored the value
 * @param endPositions the fingerprints of {@code endOffsets}
 * @param startPositions the fingerprints of {@code startOffsets}
 * @param lacksEndOffsets whether Kafka did not report the end of some partition, which then has the
 *     table's committed offset
 * @param committedName the table's name before the transaction of the drop; null if the value was
 *     stored before that transaction's batch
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

  /** Returns the value under the name of {@code table}, with a {@code committedName}. */
  static @Nullable DroppedRecords findRecords(DefinitionBatch batch, TableDefinition table) {
    return findStoredValue(batch, table)
        .map(
            stored ->
                new DroppedRecords(
                    stored.tableId,
                    stored.topicId,
                    stored.endOffsets,
                    stored.startOffsets,
                    stored.observedOffsets,
                    stored.endPositions,
                    stored.startPositions,
                    stored.lacksEndOffsets,
                    Objects.requireNonNullElse(stored.committedName, table.name())))
        .orElse(null);
  }

  /** Returns the value under the name of {@code table} if it may be from a failed DROP TABLE. */
  static Optional<DroppedRecords> findUnconfirmedRecords(
      DefinitionBatch batch, TableDefinition table) {
    return findStoredValue(batch, table).filter(stored -> stored.committedName == null);
  }

  /** Returns the table id of the value under each name that has one for {@code topic}. */
  public static List<Long> listTableIds(DefinitionBatch batch, SourceTopics.Topic topic) {
    return batch.findProperties(getKeyPrefix(topic.name())).values().stream()
        .map(value -> VersionedProperty.decode(value, DroppedRecords.class))
        .filter(dropped -> dropped.topicId.equals(topic.topicId()))
        .map(DroppedRecords::tableId)
        .toList();
  }

  void addToBatch(DefinitionBatch batch, TableDefinition table) {
    batch.setProperty(getKey(table), VersionedProperty.encode(this));
  }

  private static Optional<DroppedRecords> findStoredValue(
      DefinitionBatch batch, TableDefinition table) {
    return batch
        .findProperty(getKey(table))
        .map(value -> VersionedProperty.decode(value, DroppedRecords.class));
  }

  private static String getKey(TableDefinition table) {
    return getKeyPrefix(SourceTopics.getTopicName(table)) + table.name();
  }

  private static String getKeyPrefix(String topicName) {
    return "ingest/dropped/" + topicName + "/";
  }
}
