package io.loglake.ingest;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.DefinitionBatch;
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
  private static final String INHERITED_KEY_PREFIX = "ingest/inherited_positions/";

  /**
   * Returns no positions unless {@code table}, or a dropped table of its first name, has left the
   * topic {@code topicId}.
   */
  public static Map<Integer, SourcePosition> findPositions(
      Catalog catalog, TableDefinition table, String topicId) {
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      return findPositions(
          catalog,
          table,
          InheritedStart.readStart(snapshot.createValidationBatch(), table),
          topicId);
    }
  }

  private static Map<Integer, SourcePosition> findPositions(
      Catalog catalog, TableDefinition table, InheritedStart start, String topicId) {
    return readValues(catalog, getKeyPrefix(table.tableId(), topicId))
        .max(Comparator.comparingLong(ReplacedPositions::snapshotId))
        .map(ReplacedPositions::positions)
        .orElseGet(() -> findInheritedPositions(catalog, table, start, topicId));
  }

  /**
   * Returns where the successor of {@code table} continues in each topic that LogLake created,
   * other than {@code currentTopicId}, which {@link DroppedRecords} covers.
   */
  static Map<String, Map<Integer, SourcePosition>> listSuccessorPositions(
      Catalog catalog, TableSnapshot table, InheritedStart start, @Nullable String currentTopicId) {
    TableDefinition definition = table.getDefinition();
    Map<String, Map<Integer, SourcePosition>> positionsByTopicId = new HashMap<>();
    Streams.concat(
            Stream.ofNullable(start.droppedRecords()).map(DroppedRecords::topicId),
            start.positionsByTopicId().keySet().stream(),
            readValues(catalog, getKeyPrefix(definition.tableId()))
                .map(replaced -> findTopicId(replaced.positions())))
        .forEach(
            topicId ->
                positionsByTopicId.put(
                    topicId, findPositions(catalog, definition, start, topicId)));
    if (!table.getSourcePositions().isEmpty()) {
      positionsByTopicId.put(findTopicId(table.getSourcePositions()), table.getSourcePositions());
    }
    return Maps.filterEntries(
        positionsByTopicId,
        entry ->
            !entry.getKey().equals(currentTopicId)
                && !entry.getValue().isEmpty()
                && new TopicOwnership(catalog)
                    .isOwned(SourceTopics.getTopicName(definition), entry.getKey()));
  }

  /** Returns, by topic id, what {@link #addInheritedPositions} stored for {@code tableName}. */
  static Map<String, Map<Integer, SourcePosition>> listInheritedPositions(
      DefinitionBatch batch, String tableName) {
    Map<String, Map<Integer, SourcePosition>> positionsByTopicId = new HashMap<>();
    batch
        .findProperties(INHERITED_KEY_PREFIX)
        .forEach(
            (key, value) -> {
              int separatorIndex = key.indexOf('/', INHERITED_KEY_PREFIX.length());
              if (key.substring(separatorIndex + 1).equals(tableName)) {
                positionsByTopicId.put(
                    key.substring(INHERITED_KEY_PREFIX.length(), separatorIndex),
                    VersionedProperty.decode(value, ReplacedPositions.class).positions());
              }
            });
    return positionsByTopicId;
  }

  /** Stores this value for the next table named {@code tableName}. */
  void addInheritedPositions(DefinitionBatch batch, String topicId, String tableName) {
    batch.setProperty(
        INHERITED_KEY_PREFIX + topicId + "/" + tableName, VersionedProperty.encode(this));
  }

  /** {@code positions} must not be empty. */
  public void storePositions(Catalog catalog, long tableId) {
    var property =
        new VersionedProperty<>(
            catalog,
            getKeyPrefix(tableId, findTopicId(positions)) + snapshotId,
            ReplacedPositions.class);
    property.compareAndSet(property.read().version(), this);
  }

  private static String findTopicId(Map<Integer, SourcePosition> positions) {
    return positions.values().iterator().next().topicId();
  }

  private static Map<Integer, SourcePosition> findInheritedPositions(
      Catalog catalog, TableDefinition table, InheritedStart start, String topicId) {
    if (TableOptions.parse(table).start() != null) {
      return Map.of();
    }
    Map<Integer, SourcePosition> positions =
        new HashMap<>(start.positionsByTopicId().getOrDefault(topicId, Map.of()));
    if (start.findDroppedRecords(topicId) instanceof DroppedRecords dropped) {
      positions.putAll(dropped.getStartPositions(catalog, table));
    }
    return positions;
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
