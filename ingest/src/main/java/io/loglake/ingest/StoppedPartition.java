package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The published reason why a source partition is not read. It applies only while {@code position}
 * is the partition's committed position.
 *
 * @param resumePosition where {@code ALTER TABLE ... RESUME INGEST} continues
 */
public record StoppedPartition(
    int partition, SourcePosition position, SourcePosition resumePosition, String reason) {
  public static String getKeyPrefix(long tableId) {
    return "ingest/table/" + tableId + "/stopped/";
  }

  /** Returns the stopped partitions of a table by partition number. */
  public static Map<Integer, StoppedPartition> findAll(Catalog catalog, TableSnapshot table) {
    Map<Integer, SourcePosition> positions = table.getSourcePositions();
    return catalog.getProperties(getKeyPrefix(table.getDefinition().tableId())).values().stream()
        .map(property -> VersionedProperty.decode(property.value(), StoppedPartition.class))
        .filter(stopped -> stopped.position().equals(positions.get(stopped.partition())))
        .collect(Collectors.toMap(StoppedPartition::partition, stopped -> stopped));
  }

  /** Returns whether this differs from what was published before. */
  public boolean publish(Catalog catalog, long tableId) {
    var property =
        new VersionedProperty<>(catalog, getKeyPrefix(tableId) + partition, StoppedPartition.class);
    var current = property.read();
    return !equals(current.value()) && property.compareAndSet(current.version(), this);
  }
}
