package io.loglake.ingest;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;

/** The state of source partitions. Thread-safe. */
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
      long tableId,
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
      AtomicReference<@Nullable LogLakeException> kafkaOutage = new AtomicReference<>();
      return snapshot.getTables().stream()
          .gather(
              Gatherers.mapConcurrent(
                  MAX_CONCURRENT_TABLES, table -> listPartitions(table, kafkaOutage)))
          .flatMap(List::stream)
          .toList();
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
    return listPartitions(table, new AtomicReference<>());
  }

  private List<PartitionStatus> listPartitions(
      TableSnapshot table, AtomicReference<@Nullable LogLakeException> kafkaOutage) {
    if (!SourceTopics.hasTopic(table)) {
      return List.of();
    }
    TableDefinition definition = table.getDefinition();
    Map<Integer, Long> endOffsets = Map.of();
    Map<Integer, Long> stableOffsets = Map.of();
    String outage = "The partition does not exist yet or has no reachable leader";
    String topicError = null;
    int topicPartitionCount = Integer.MAX_VALUE;
    try {
      Optional<SourceTopics.Topic> topic = findTopic(definition, kafkaOutage);
      topicError = findTopicError(table, topic).orElse(null);
      if (topic.isPresent()) {
        topicPartitionCount = topic.get().partitionCount();
        endOffsets =
            topics
                .getOffsets()
                .listUncommittedOffsets(topic.get(), OffsetSpec.latest(), OFFSET_TIMEOUT);
        // Read second, so that only an open transaction puts a stable offset below the end offset.
        stableOffsets =
            topics
                .getOffsets()
                .listOffsets(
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
    // A rollback of Kafka can remove partitions that the table has read.
    for (var position : table.getSourcePositions().entrySet()) {
      if (position.getValue().nextOffset() > 0) {
        partitionCount = Math.max(partitionCount, position.getKey() + 1);
      }
    }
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
      } else if (partition >= topicPartitionCount && nextOffset != null && nextOffset > 0) {
        state = "stopped";
        error =
            "Kafka lost the partition. Its records below offset %d are saved: do not produce them again"
                .formatted(nextOffset);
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
              definition.tableId(),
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

  /** The tables of one listing share {@code kafkaOutage}, so it waits for one timeout only. */
  private Optional<SourceTopics.Topic> findTopic(
      TableDefinition table, AtomicReference<@Nullable LogLakeException> kafkaOutage) {
    if (kafkaOutage.get() instanceof LogLakeException outage) {
      throw outage;
    }
    try {
      return topics.findTopic(SourceTopics.getTopicName(table), OFFSET_TIMEOUT);
    } catch (LogLakeException exception) {
      if (exception.getErrorCode() == ErrorCode.UNAVAILABLE || LoginRefusals.isRefusal(exception)) {
        kafkaOutage.set(exception);
      }
      throw exception;
    }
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
