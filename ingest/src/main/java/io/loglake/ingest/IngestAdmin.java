package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.CommitResult;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;

/** The state of source partitions, and the operator's action on stopped ones. Thread-safe. */
public final class IngestAdmin {
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_CONCURRENT_TABLES = 64;

  private final Catalog catalog;
  private final SourceTopics topics;

  /**
   * A row of {@code system.ingest_partitions}. Offsets are null while they are unknown.
   *
   * @param state {@code running}, {@code waiting}, {@code stalled}, {@code stopped} (needs an
   *     operator) or {@code unavailable}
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
          .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_TABLES, this::listPartitions))
          .flatMap(List::stream)
          .toList();
    }
  }

  /**
   * Moves each stopped partition of a table to the first record that Kafka has and the table lacks,
   * and returns the number of partitions moved. Committed rows stay.
   */
  public int resumePartitions(String tableName) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      TableSnapshot table = snapshot.getTable(tableName);
      SourceTopics.Topic topic = topics.getOrCreateTopic(table.getDefinition());
      Map<Integer, Long> startOffsets =
          topics.listOffsets(topic, OffsetSpec.earliest(), OFFSET_TIMEOUT);
      Map<Integer, StoppedPartition> stoppedPartitions = StoppedPartition.findAll(catalog, table);
      Map<Integer, SourcePosition> expected = new HashMap<>();
      Map<Integer, SourcePosition> replacements = new HashMap<>();
      table
          .getSourcePositions()
          .forEach(
              (partition, position) -> {
                StoppedPartition stopped = stoppedPartitions.get(partition);
                boolean isSameTopic = position.topicId().equals(topic.topicId());
                if (!isSameTopic || stopped != null) {
                  long resumeOffset = isSameTopic && stopped != null ? stopped.resumeOffset() : 0;
                  expected.put(partition, position);
                  replacements.put(
                      partition,
                      new SourcePosition(
                          topic.topicId(),
                          Math.max(resumeOffset, startOffsets.getOrDefault(partition, 0L)),
                          -1));
                }
              });
      long tableId = table.getDefinition().tableId();
      if (!expected.isEmpty()
          && catalog.resetSourcePositions(tableId, expected, replacements)
              instanceof CommitResult.Conflict conflict) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "Source positions changed concurrently; retry: " + conflict.reason());
      }
      stoppedPartitions.values().forEach(stopped -> stopped.delete(catalog, tableId));
      return expected.size();
    }
  }

  /** Returns why no partition of {@code table} can be read from {@code topic}, if that is so. */
  public static Optional<String> findTopicError(
      TableSnapshot table, Optional<SourceTopics.Topic> topic) {
    String topicName = SourceTopics.getTopicName(table.getDefinition());
    return table.getSourcePositions().values().stream()
        .findAny()
        .map(SourcePosition::topicId)
        .filter(topicId -> topic.isEmpty() || !topic.get().topicId().equals(topicId))
        .map(
            topicId ->
                topic.isEmpty()
                    ? "Topic %s was deleted: committedTopicId=%s".formatted(topicName, topicId)
                    : "Topic %s was re-created or replaced: topicId=%s, committedTopicId=%s"
                        .formatted(topicName, topic.get().topicId(), topicId));
  }

  public List<PartitionStatus> listPartitions(TableSnapshot table) {
    TableDefinition definition = table.getDefinition();
    Map<Integer, Long> endOffsets = Map.of();
    Map<Integer, Long> stableOffsets = Map.of();
    String outage = "The partition does not exist yet or has no reachable leader";
    String topicError = null;
    try {
      Optional<SourceTopics.Topic> topic =
          topics.findTopic(SourceTopics.getTopicName(definition), OFFSET_TIMEOUT);
      topicError = findTopicError(table, topic).orElse(null);
      if (topic.isPresent()) {
        endOffsets =
            topics.listUncommittedOffsets(topic.get(), OffsetSpec.latest(), OFFSET_TIMEOUT);
        // Read second, so that only an open transaction puts a stable offset below the end offset.
        stableOffsets =
            topics.listOffsets(
                topic.get().name(),
                List.copyOf(endOffsets.keySet()),
                OffsetSpec.latest(),
                OFFSET_TIMEOUT);
      }
    } catch (LogLakeException exception) {
      outage = exception.getMessage();
    }
    Assignment assignment = Assignment.openProperty(catalog, definition.tableId()).read().value();
    List<List<String>> writerIds = assignment == null ? List.of() : assignment.listWriterIds();
    Map<Integer, StoppedPartition> stoppedPartitions = StoppedPartition.findAll(catalog, table);
    Map<String, StallReport> reports = StallReport.findAll(catalog, definition.tableId());
    Set<String> liveWriterIds =
        catalog.getNodes().stream()
            .filter(
                node -> node.roles().contains(Role.WRITER) && node.state() != NodeInfo.State.DOWN)
            .map(NodeInfo::nodeId)
            .collect(Collectors.toSet());
    int partitionCount = Math.max(1, Math.max(writerIds.size(), endOffsets.size()));
    List<PartitionStatus> statuses = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      SourcePosition position = table.getSourcePositions().get(partition);
      Long nextOffset = position == null ? null : position.nextOffset();
      Long endOffset = endOffsets.get(partition);
      StoppedPartition stopped = stoppedPartitions.get(partition);
      String stopReason = topicError == null && stopped != null ? stopped.reason() : topicError;
      List<String> assignedIds =
          partition < writerIds.size() ? writerIds.get(partition) : List.of();
      String state = "running";
      String error = null;
      if (stopReason != null) {
        state = "stopped";
        error = stopReason;
      } else if (endOffset == null) {
        state = "unavailable";
        error = outage;
      } else if (findStallCause(partition, assignedIds, liveWriterIds, reports)
          instanceof String cause) {
        state = "stalled";
        error = cause;
      } else if (nextOffset != null
          && nextOffset < endOffset
          && nextOffset >= stableOffsets.getOrDefault(partition, endOffset)) {
        state = "waiting";
        error = "An open transaction holds back the records from offset " + nextOffset;
      }
      statuses.add(
          new PartitionStatus(
              definition.name(),
              partition,
              assignedIds,
              nextOffset,
              endOffset,
              nextOffset == null || endOffset == null || topicError != null
                  ? null
                  : Math.max(0, endOffset - nextOffset),
              state,
              error));
    }
    return statuses;
  }

  private static @Nullable String findStallCause(
      int partition,
      List<String> assignedIds,
      Set<String> liveWriterIds,
      Map<String, StallReport> reports) {
    if (liveWriterIds.isEmpty()) {
      return "No writer is up";
    }
    if (!liveWriterIds.containsAll(assignedIds)) {
      return "An assigned writer is down: writerIds=" + assignedIds;
    }
    return Stream.concat(assignedIds.stream(), Stream.of(StallReport.COORDINATOR_ID))
        .flatMap(reporterId -> Stream.ofNullable(reports.get(reporterId)))
        .flatMap(report -> report.findCause(partition).stream())
        .findFirst()
        .orElse(null);
  }
}
