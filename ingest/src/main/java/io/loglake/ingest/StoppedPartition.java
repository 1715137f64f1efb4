package io.loglake.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.loglake.catalog.Catalog;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The published reason why a source partition is not read. It applies only while {@code position}
 * is the partition's committed position.
 *
 * @param resumeTransactions the open transactions after a RESUME INGEST at {@code position}
 */
public record StoppedPartition(
    int partition,
    SourcePosition position,
    String reason,
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<SourcePosition.OpenTransaction> resumeTransactions) {
  private static final Logger LOG = LoggerFactory.getLogger(StoppedPartition.class);

  public StoppedPartition {
    resumeTransactions = List.copyOf(Objects.requireNonNullElse(resumeTransactions, List.of()));
  }

  public StoppedPartition(int partition, SourcePosition position, String reason) {
    this(partition, position, reason, List.of());
  }

  /** Returns the position to commit for a RESUME INGEST at {@code resolved}. */
  public SourcePosition createResumePosition(SourcePosition resolved) {
    return resolved.topicId().equals(position.topicId())
            && resolved.nextOffset() == position.nextOffset()
        ? resolved.withOpenTransactions(resumeTransactions)
        : resolved;
  }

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
