package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The published reason why a source partition is not read. It applies only while {@code position}
 * is the partition's committed position.
 *
 * @param resumeOffset the lowest offset that holds no committed record
 */
public record StoppedPartition(
    int partition, SourcePosition position, long resumeOffset, String reason) {
  /** Returns the stopped partitions of a table by partition number. */
  public static Map<Integer, StoppedPartition> findAll(Catalog catalog, TableSnapshot table) {
    Map<Integer, SourcePosition> positions = table.getSourcePositions();
    return catalog.getProperties(getKeyPrefix(table.getDefinition().tableId())).values().stream()
        .map(property -> VersionedProperty.decode(property.value(), StoppedPartition.class))
        .filter(stopped -> stopped.position().equals(positions.get(stopped.partition())))
        .collect(Collectors.toMap(StoppedPartition::partition, stopped -> stopped));
  }

  public void publish(Catalog catalog, long tableId) {
    setProperty(catalog, tableId, this);
  }

  void delete(Catalog catalog, long tableId) {
    setProperty(catalog, tableId, null);
  }

  private void setProperty(Catalog catalog, long tableId, @Nullable StoppedPartition value) {
    var property =
        new VersionedProperty<>(catalog, getKeyPrefix(tableId) + partition, StoppedPartition.class);
    property.compareAndSet(property.read().version(), value);
  }

  private static String getKeyPrefix(long tableId) {
    return TableProperties.getKeyPrefix(tableId) + "stopped/";
  }
}
