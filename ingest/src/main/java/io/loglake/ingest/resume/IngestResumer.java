package io.loglake.ingest.resume;

import com.google.common.collect.Maps;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.ReusedOffsets;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.IngestAdmin;
import io.loglake.ingest.ReplacedPositions;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.StoppedPartition;
import io.loglake.ingest.TableProperties;
import io.loglake.ingest.TopicOwnership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Executes ALTER TABLE ... RESUME INGEST. Thread-safe. */
public final class IngestResumer {
  private final Catalog catalog;
  private final SourceTopics topics;
  private final ObjectStore store;

  public IngestResumer(Catalog catalog, SourceTopics topics, ObjectStore store) {
    this.catalog = catalog;
    this.topics = topics;
    this.store = store;
  }

  /**
   * Moves each stopped partition of a table to its offset in {@code statedOffsets}, or else to the
   * first record that Kafka has and the table lacks. Returns the number of partitions resumed.
   * Committed rows stay. Nothing moves if {@code precondition} or {@code cancellationCheck} throws.
   */
  public int resumePartitions(
      String tableName,
      Map<Integer, Long> statedOffsets,
      Consumer<DefinitionBatch> precondition,
      Runnable cancellationCheck) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      TableSnapshot table = snapshot.getTable(tableName);
      long tableId = table.getDefinition().tableId();
      SourceTopics.Topic topic = topics.getOrCreateTopic(table.getDefinition());
      Map<Integer, StoppedPartition> stops = StoppedPartition.findAll(catalog, table);
      Map<Integer, SourcePosition> replacements =
          resolvePositions(table, topic, stops.keySet(), statedOffsets, cancellationCheck);
      stops.forEach(
          (partition, stop) ->
              replacements.computeIfPresent(
                  partition, (_, position) -> stop.createResumePosition(position)));
      Map<Integer, SourcePosition> expected =
          Map.copyOf(Maps.filterKeys(table.getSourcePositions(), replacements::containsKey));
      cancellationCheck.run();
      if (isTopicReplaced(table, topic)) {
        new ReplacedPositions(snapshot.getSnapshotId(), expected).storePositions(catalog, tableId);
      }
      listReusedOffsets(expected, replacements)
          .storeRanges(catalog, tableId, snapshot.getSnapshotId());
      if (!expected.isEmpty()) {
        TableProperties.recordResume(catalog, tableId);
      }
      if (!expected.isEmpty()
          && catalog.resetSourcePositions(tableId, expected, replacements, precondition)
              instanceof CommitResult.Conflict conflict) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "Source positions or definitions changed concurrently; retry: " + conflict.reason());
      }
      // A writer may have stopped one of the partitions since the first listing.
      Maps.filterKeys(StoppedPartition.findAll(catalog, table), expected::containsKey)
          .values()
          .forEach(stopped -> stopped.delete(catalog, tableId));
      if (!expected.isEmpty()) {
        TableProperties.backUpResume(catalog, tableId);
      }
      return expected.size();
    }
  }

  private Map<Integer, SourcePosition> resolvePositions(
      TableSnapshot table,
      SourceTopics.Topic topic,
      Set<Integer> stoppedPartitions,
      Map<Integer, Long> statedOffsets,
      Runnable cancellationCheck) {
    List<ReusedOffsets.Range> reusedRanges =
        ReusedOffsets.listRanges(catalog, table.getDefinition().tableId());
    try (var resolver = new PositionResolver(topics, topic, store, table, reusedRanges)) {
      Map<Integer, SourcePosition> lastPositions = findLastPositions(table, topic);
      Set<Integer> partitions = new HashSet<>(stoppedPartitions);
      boolean isReplaced = isTopicReplaced(table, topic);
      if (isReplaced) {
        partitions.addAll(table.getSourcePositions().keySet());
        partitions.addAll(lastPositions.keySet());
        IntStream.range(0, topic.partitionCount()).forEach(partitions::add);
      } else {
        partitions.addAll(
            resolver.findTruncatedPartitions(
                Maps.filterKeys(
                    lastPositions, partition -> !stoppedPartitions.contains(partition))));
      }
      Map<Integer, SourcePosition> positions = new HashMap<>();
      statedOffsets.forEach(
          (partition, offset) -> {
            if (!partitions.remove(partition)) {
              throw new LogLakeException(
                  ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                  "Partition %d of table %s is not stopped"
                      .formatted(partition, table.getDefinition().name()));
            }
            positions.put(partition, resolver.fetchPosition(partition, offset));
          });
      positions.putAll(
          resolver.resolvePositions(
              Maps.filterKeys(lastPositions, partitions::contains),
              isReplaced ? Set.of() : partitions,
              cancellationCheck));
      partitions.forEach(
          partition -> positions.computeIfAbsent(partition, resolver::fetchStartPosition));
      return positions;
    }
  }

  /** Returns how far the table, or a dropped table of its name, may have read {@code topic}. */
  private Map<Integer, SourcePosition> findLastPositions(
      TableSnapshot table, SourceTopics.Topic topic) {
    if (isTopicReplaced(table, topic) && TopicOwnership.isUniqueId(topic.topicId())) {
      Map<Integer, SourcePosition> replaced =
          ReplacedPositions.findPositions(catalog, table.getDefinition(), topic.topicId());
      if (!replaced.isEmpty()) {
        return replaced;
      }
    }
    return Maps.filterValues(
        table.getSourcePositions(),
        position -> mayBeSameTopic(position.topicId(), topic.topicId()));
  }

  private static ReusedOffsets listReusedOffsets(
      Map<Integer, SourcePosition> positions, Map<Integer, SourcePosition> replacements) {
    List<ReusedOffsets.Range> ranges = new ArrayList<>();
    positions.forEach(
        (partition, position) -> {
          long startOffset =
              replacements.get(partition) instanceof SourcePosition replacement
                      && mayBeSameTopic(position.topicId(), replacement.topicId())
                  ? replacement.nextOffset()
                  : 0;
          if (startOffset < position.nextOffset()) {
            ranges.add(
                new ReusedOffsets.Range(
                    partition, startOffset, position.nextOffset(), position.topicId()));
          }
        });
    return new ReusedOffsets(ranges);
  }

  private static boolean isTopicReplaced(TableSnapshot table, SourceTopics.Topic topic) {
    return IngestAdmin.findTopicError(table, Optional.of(topic)).isPresent();
  }

  /** Kafka before 2.8 has no topic ids, and its upgrade assigns them to existing topics. */
  private static boolean mayBeSameTopic(String topicId, String otherTopicId) {
    return topicId.equals(otherTopicId)
        || !TopicOwnership.isUniqueId(topicId)
        || !TopicOwnership.isUniqueId(otherTopicId);
  }
}
