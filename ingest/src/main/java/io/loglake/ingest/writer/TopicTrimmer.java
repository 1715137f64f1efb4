package io.loglake.ingest.writer;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.IngestSettings;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.StoppedPartition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Deletes records from the topics that LogLake created, once every table that reads them has
 * committed them in a catalog backup that is at least {@code kafka.trim_delay} old.
 */
final class TopicTrimmer {
  private final WriterContext context;
  private final long delayNanos;
  private final Deque<Backup> backups = new ArrayDeque<>();

  private record Backup(
      long snapshotId, long seenNanos, Map<Long, Map<Integer, SourcePosition>> positionsByTable) {}

  TopicTrimmer(WriterContext context) {
    this.context = context;
    delayNanos = context.node().settings().get(IngestSettings.TRIM_DELAY).toNanos();
  }

  void trimTopics() {
    long snapshotId = context.catalog().getBackupSnapshotId();
    if (snapshotId > 0 && (backups.isEmpty() || backups.getLast().snapshotId() != snapshotId)) {
      try (CatalogSnapshot snapshot = context.catalog().openSnapshot(snapshotId)) {
        backups.add(
            new Backup(
                snapshotId,
                System.nanoTime(),
                snapshot.getTables().stream()
                    .collect(
                        Collectors.toMap(
                            table -> table.getDefinition().tableId(),
                            TableSnapshot::getSourcePositions))));
      }
    }
    Backup backup = null;
    while (!backups.isEmpty() && System.nanoTime() - backups.getFirst().seenNanos() >= delayNanos) {
      backup = backups.removeFirst();
    }
    if (backup == null) {
      return;
    }
    try (CatalogSnapshot latest = context.catalog().openLatestSnapshot()) {
      for (var tablesOfTopic :
          latest.getTables().stream()
              .collect(
                  Collectors.groupingBy(table -> SourceTopics.getTopicName(table.getDefinition())))
              .entrySet()) {
        Optional<SourceTopics.Topic> topic =
            context
                .topics()
                .findTopic(tablesOfTopic.getKey())
                .filter(context.topics()::isOwnedTopic);
        if (topic.isPresent()) {
          trimTopic(topic.get(), tablesOfTopic.getValue(), backup);
        }
      }
    }
  }

  private void trimTopic(SourceTopics.Topic topic, List<TableSnapshot> tables, Backup backup) {
    List<Map<Integer, SourcePosition>> bounds =
        tables.stream()
            .flatMap(
                table ->
                    Stream.of(
                        table.getSourcePositions(),
                        backup
                            .positionsByTable()
                            .getOrDefault(table.getDefinition().tableId(), Map.of())))
            .toList();
    Set<Integer> stoppedPartitions =
        tables.stream()
            .flatMap(table -> StoppedPartition.findAll(context.catalog(), table).keySet().stream())
            .collect(Collectors.toSet());
    Map<Integer, Long> offsets = new HashMap<>();
    for (int partition = 0; partition < topic.partitionCount(); partition++) {
      long offset = stoppedPartitions.contains(partition) ? 0 : Long.MAX_VALUE;
      for (Map<Integer, SourcePosition> positions : bounds) {
        SourcePosition position = positions.get(partition);
        // The last committed record stays: Kafka needs its epoch to validate the position.
        offset =
            Math.min(
                offset,
                position != null && position.topicId().equals(topic.topicId())
                    ? position.nextOffset() - 1
                    : 0);
      }
      if (offset > 0) {
        offsets.put(partition, offset);
      }
    }
    if (!offsets.isEmpty()) {
      context.topics().deleteRecords(topic, offsets);
    }
  }
}
