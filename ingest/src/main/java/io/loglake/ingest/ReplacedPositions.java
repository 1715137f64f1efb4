package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.core.table.SourcePosition;
import java.util.Comparator;
import java.util.Map;

/**
 * Where a table continues if a topic that RESUME INGEST has left returns.
 *
 * @param snapshotId the snapshot from which the value was derived
 */
public record ReplacedPositions(long snapshotId, Map<Integer, SourcePosition> positions) {
  /** Returns no positions if the table has never left the topic {@code topicId}. */
  public static Map<Integer, SourcePosition> findPositions(
      Catalog catalog, long tableId, String topicId) {
    return catalog.getProperties(getKeyPrefix(tableId, topicId)).values().stream()
        .map(property -> VersionedProperty.decode(property.value(), ReplacedPositions.class))
        .max(Comparator.comparingLong(ReplacedPositions::snapshotId))
        .map(ReplacedPositions::positions)
        .orElse(Map.of());
  }

  /** {@code positions} must not be empty. */
  public void storePositions(Catalog catalog, long tableId) {
    String topicId = positions.values().iterator().next().topicId();
    var property =
        new VersionedProperty<>(
            catalog, getKeyPrefix(tableId, topicId) + snapshotId, ReplacedPositions.class);
    property.compareAndSet(property.read().version(), this);
  }

  private static String getKeyPrefix(long tableId, String topicId) {
    return TableProperties.getKeyPrefix(tableId) + "replaced_positions/" + topicId + "/";
  }
}
