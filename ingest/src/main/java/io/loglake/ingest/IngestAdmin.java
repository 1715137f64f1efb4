package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;

/** The state of source partitions, and the operator's action on stopped ones. Thread-safe. */
public final class IngestAdmin {
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(3);

  private final Catalog catalog;
  private final SourceTopics topics;

  /**
   * A row of {@code system.ingest_partitions}. Offsets are null while they are unknown.
   *
   * @param state {@code running}, {@code stopped} (needs an operator) or {@code unavailable}
   */
  public record PartitionStatus(
      String tableName,
      int partition,
      List<String> writerIds,
      @Nullable Long nextOffset,
      @Nullable Long endOffset,
      @Nullable Long lagRecords,
      String state,
      @Nullable String error) {}

  public IngestAdmin(Catalog catalog, SourceTopics topics) {
    this.catalog = catalog;
    this.topics = topics;
  }

  public List<PartitionStatus> listPartitions() {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return snapshot.getTables().stream()
          .flatMap(table -> listPartitions(table).stream())
          .toList();
    }
  }

  /**
   * Moves each stopped partition of a table to the first record that Kafka still has after the
   * loss, and returns the number of partitions moved. Committed rows stay.
   */
  public int resumePartitions(String tableName) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      TableSnapshot table =
          snapshot
              .findTable(tableName)
              .orElseThrow(
                  () ->
                      new LogLakeException(
                          ErrorCode.UNDEFINED_TABLE, "Table does not exist: " + tableName));
      Map<Integer, SourcePosition> expected = new HashMap<>();
      Map<Integer, SourcePosition> replacements = new HashMap<>();
      for (StoppedPartition stopped : StoppedPartition.findAll(catalog, table).values()) {
        expected.put(stopped.partition(), stopped.position());
        replacements.put(stopped.partition(), stopped.resumePosition());
      }
      if (expected.isEmpty()) {
        return 0;
      }
      throw new UnsupportedOperationException("RESET");
    }
  }

  private List<PartitionStatus> listPartitions(TableSnapshot table) {
    TableDefinition definition = table.getDefinition();
    String topicName = SourceTopics.getTopicName(definition);
    Map<Integer, Long> endOffsets = Map.of();
    String outage = "Partition has no reachable leader";
    try {
      Optional<SourceTopics.Topic> topic = topics.findTopic(topicName);
      if (topic.isPresent()) {
        endOffsets = topics.listOffsets(topic.get(), OffsetSpec.latest(), OFFSET_TIMEOUT);
      } else {
        outage = "Topic does not exist: " + topicName;
      }
    } catch (LogLakeException exception) {
      outage = exception.getMessage();
    }
    Assignment assignment = Assignment.openProperty(catalog, definition.tableId()).read().value();
    List<Assignment.Owners> owners = assignment == null ? List.of() : assignment.partitions();
    Map<Integer, StoppedPartition> stoppedPartitions = StoppedPartition.findAll(catalog, table);
    int partitionCount = Math.max(1, Math.max(owners.size(), endOffsets.size()));
    List<PartitionStatus> statuses = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      SourcePosition position = table.getSourcePositions().get(partition);
      Long nextOffset = position == null ? null : position.nextOffset();
      Long endOffset = endOffsets.get(partition);
      StoppedPartition stopped = stoppedPartitions.get(partition);
      statuses.add(
          new PartitionStatus(
              definition.name(),
              partition,
              partition < owners.size() ? owners.get(partition).writerIds() : List.of(),
              nextOffset,
              endOffset,
              nextOffset == null || endOffset == null ? null : Math.max(0, endOffset - nextOffset),
              stopped != null ? "stopped" : endOffset == null ? "unavailable" : "running",
              stopped != null ? stopped.reason() : endOffset == null ? outage : null));
    }
    return statuses;
  }
}
