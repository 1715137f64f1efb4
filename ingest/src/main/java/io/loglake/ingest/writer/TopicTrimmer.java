package io.loglake.ingest.writer;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.LogLakeException;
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
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes records from the topics that LogLake created, once every table that reads them has
 * committed them in a catalog backup that is at least {@code kafka.trim_delay} old.
 */
final class TopicTrimmer {
  private static final Logger LOG = LoggerFactory.getLogger(TopicTrimmer.class);

  private final WriterContext context;
  private final long delayNanos;
  private final Deque<Backup> backups = new ArrayDeque<>();

  private record Backup(
      long snapshotId, long seenNanos, Map<Long, Map<Integer, SourcePosition>> positionsByTable) {
    Map<Integer, SourcePosition> getPositions(TableSnapshot table) {
      return positionsByTable.getOrDefault(table.getDefinition().tableId(), Map.of());
    }
  }

  TopicTrimmer(WriterContext context) {
    this.context = context;
    delayNanos = context.node().settings().get(IngestSettings.TRIM_DELAY).toNanos();
  }

  void trimTopics() {
    long snapshotId = context.catalog().getBackupSnapshotId();
    if (snapshotId == 0) {
      // The catalog is suspended or was restored, so the earlier backups may not be its own.
      backups.clear();
      return;
    }
    if (backups.isEmpty() || backups.getLast().snapshotId() != snapshotId) {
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
    Backup newestBackup = backups.getLast();
    Backup backup = null;
    while (!backups.isEmpty() && System.nanoTime() - backups.getFirst().seenNanos() >= delayNanos) {
      backup = backups.removeFirst();
    }
    if (backup != null) {
      trimBelowBackups(backup, newestBackup);
    }
  }

  /** After a restore, {@code newestBackup} can have lower positions than {@code backup}. */
  private void trimBelowBackups(Backup backup, Backup newestBackup) {
    try (CatalogSnapshot latest = context.catalog().openLatestSnapshot()) {
      for (var tablesOfTopic :
          latest.getTables().stream()
              .collect(
                  Collectors.groupingBy(table -> SourceTopics.getTopicName(table.getDefinition())))
              .entrySet()) {
        try {
          context
              .topics()
              .findTopic(tablesOfTopic.getKey())
              .filter(topic -> context.topics().isOwnedTopic(topic.topicId()))
              .ifPresent(topic -> trimTopic(topic, tablesOfTopic.getValue(), backup, newestBackup));
        } catch (LogLakeException exception) {
          LOG.warn("Cannot trim topic {}: {}", tablesOfTopic.getKey(), exception.getMessage());
          // The next call retries, even if no newer backup is written.
          if (!backup.equals(backups.peekFirst())) {
            backups.addFirst(backup);
          }
        }
      }
    }
  }

  private void trimTopic(
      SourceTopics.Topic topic, List<TableSnapshot> tables, Backup backup, Backup newestBackup) {
    List<Map<Integer, SourcePosition>> bounds =
        tables.stream()
            .flatMap(
                table ->
                    Stream.of(
                        table.getSourcePositions(),
                        backup.getPositions(table),
                        newestBackup.getPositions(table)))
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
