package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The published reason why a source partition is not read. It applies only while {@code position}
 * is the partition's committed position.
 */
public record StoppedPartition(int partition, SourcePosition position, String reason) {
  private static final Logger LOG = LoggerFactory.getLogger(StoppedPartition.class);

  /** Returns the stopped partitions of a table by partition number. */
  public static Map<Integer, StoppedPartition> findAll(Catalog catalog, TableSnapshot table) {
    Map<Integer, SourcePosition> positions = table.getSourcePositions();
    return catalog.getProperties(getKeyPrefix(table.getDefinition().tableId())).values().stream()
        .map(property -> VersionedProperty.decode(property.value(), StoppedPartition.class))
        .filter(stopped -> stopped.position().equals(positions.get(stopped.partition())))
        .collect(Collectors.toMap(StoppedPartition::partition, stopped -> stopped));
  }

  /** Stops the partition, unless it is already stopped. */
  public void publish(Catalog catalog, TableSnapshot table) {
    if (!findAll(catalog, table).containsKey(partition)) {
      LOG.error(
          "Partition {} of table {} is stopped until ALTER TABLE ... RESUME INGEST: {}",
          partition,
          table.getDefinition().name(),
          reason);
      setProperty(catalog, table.getDefinition().tableId(), this);
    }
  }

  public void delete(Catalog catalog, long tableId) {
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
