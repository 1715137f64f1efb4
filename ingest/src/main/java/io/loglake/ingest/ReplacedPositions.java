package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.TableOptions;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a table continues if a topic that RESUME INGEST has left returns.
 *
 * @param snapshotId the snapshot from which the value was derived
 */
public record ReplacedPositions(long snapshotId, Map<Integer, SourcePosition> positions) {
  /**
   * Returns no positions unless {@code table}, or a dropped table of its name, has left the topic
   * {@code topicId}.
   */
  public static Map<Integer, SourcePosition> findPositions(
      Catalog catalog, TableDefinition table, String topicId) {
    return readValues(catalog, getKeyPrefix(table.tableId(), topicId))
        .max(Comparator.comparingLong(ReplacedPositions::snapshotId))
        .map(ReplacedPositions::positions)
        .orElseGet(() -> findInheritedPositions(catalog, table, topicId));
  }

  /**
   * Stores where the next table with the name of {@code table} continues in each topic other than
   * {@code currentTopicId}, which {@link DroppedRecords} covers.
   */
  static void storeInheritedPositions(
      Catalog catalog, long snapshotId, TableSnapshot table, @Nullable String currentTopicId) {
    TableDefinition definition = table.getDefinition();
    Map<String, Map<Integer, SourcePosition>> positionsByTopicId = new HashMap<>();
    Stream.concat(
            Stream.ofNullable(DroppedRecords.openProperty(catalog, definition).read().value())
                .map(DroppedRecords::topicId),
            readValues(catalog, getKeyPrefix(definition.tableId()))
                .map(ReplacedPositions::findTopicId))
        .forEach(
            topicId ->
                positionsByTopicId.put(topicId, findPositions(catalog, definition, topicId)));
    var current = new ReplacedPositions(snapshotId, table.getSourcePositions());
    if (!current.positions().isEmpty()) {
      positionsByTopicId.put(current.findTopicId(), current.positions());
    }
    positionsByTopicId.forEach(
        (topicId, positions) -> {
          if (!topicId.equals(currentTopicId)
              && !positions.isEmpty()
              && new TopicOwnership(catalog)
                  .isOwned(SourceTopics.getTopicName(definition), topicId)) {
            var property = openInheritedProperty(catalog, definition, topicId);
            property.compareAndSet(
                property.read().version(), new ReplacedPositions(snapshotId, positions));
          }
        });
  }

  /** {@code positions} must not be empty. */
  public void storePositions(Catalog catalog, long tableId) {
    var property =
        new VersionedProperty<>(
            catalog, getKeyPrefix(tableId, findTopicId()) + snapshotId, ReplacedPositions.class);
    property.compareAndSet(property.read().version(), this);
  }

  private String findTopicId() {
    return positions.values().iterator().next().topicId();
  }

  private static Map<Integer, SourcePosition> findInheritedPositions(
      Catalog catalog, TableDefinition table, String topicId) {
    if (TableOptions.parse(table).start() != null) {
      return Map.of();
    }
    Map<Integer, SourcePosition> positions = new HashMap<>();
    if (openInheritedProperty(catalog, table, topicId).read().value()
        instanceof ReplacedPositions inherited) {
      positions.putAll(inherited.positions());
    }
    if (DroppedRecords.openProperty(catalog, table).read().value() instanceof DroppedRecords dropped
        && dropped.topicId().equals(topicId)) {
      positions.putAll(dropped.getStartPositions(catalog, table));
    }
    return positions;
  }

  private static VersionedProperty<ReplacedPositions> openInheritedProperty(
      Catalog catalog, TableDefinition table, String topicId) {
    return new VersionedProperty<>(
        catalog,
        "ingest/inherited_positions/" + topicId + "/" + table.name(),
        ReplacedPositions.class);
  }

  private static Stream<ReplacedPositions> readValues(Catalog catalog, String keyPrefix) {
    return catalog.getProperties(keyPrefix).values().stream()
        .map(property -> VersionedProperty.decode(property.value(), ReplacedPositions.class));
  }

  private static String getKeyPrefix(long tableId) {
    return TableProperties.getKeyPrefix(tableId) + "replaced_positions/";
  }

  private static String getKeyPrefix(long tableId, String topicId) {
    return getKeyPrefix(tableId) + topicId + "/";
  }
}
