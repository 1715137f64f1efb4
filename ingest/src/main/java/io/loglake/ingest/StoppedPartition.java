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
 *
 * @param resumeOffset the lowest offset that holds no committed record
 */
public record StoppedPartition(
    int partition, SourcePosition position, long resumeOffset, String reason) {
  private static final Logger LOG = LoggerFactory.getLogger(StoppedPartition.class);

  /** Returns the stopped partitions of a table by partition number. */
  public static Map<Integer, StoppedPartition> findAll(Catalog catalog, TableSnapshot table) {
    Map<Integer, SourcePosition> positions = table.getSourcePositions();
    return catalog.getProperties(getKeyPrefix(table.getDefinition().tableId())).values().stream()
        .map(property -> VersionedProperty.decode(property.value(), StoppedPartition.class))
        .filter(stopped -> stopped.position().equals(positions.get(stopped.partition())))
        .collect(Collectors.toMap(StoppedPartition::partition, stopped -> stopped));
  }

  public static StoppedPartition ofTruncation(
      int partition, SourcePosition position, long divergentOffset) {
    return new StoppedPartition(
        partition,
        position,
        divergentOffset,
        "Kafka truncated the log to offset %d; the committed offset is %d. The records between them are saved: do not produce them again"
            .formatted(divergentOffset, position.nextOffset()));
  }

  public static StoppedPartition ofExpiry(
      int partition, SourcePosition position, long logStartOffset) {
    return new StoppedPartition(
        partition,
        position,
        logStartOffset,
        "Offsets %d to %d were deleted from Kafka before they were saved"
            .formatted(position.nextOffset(), logStartOffset - 1));
  }

  /** Stops the partition, unless it is already stopped and would resume no later. */
  public void publish(Catalog catalog, TableSnapshot table) {
    StoppedPartition earlier = findAll(catalog, table).get(partition);
    if (earlier == null || resumeOffset < earlier.resumeOffset()) {
      LOG.error(
          "Partition {} of table {} is stopped until ALTER TABLE ... RESUME INGEST: {}",
          partition,
          table.getDefinition().name(),
          reason);
      setProperty(catalog, table.getDefinition().tableId(), this);
    }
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
