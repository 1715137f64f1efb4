package io.loglake.writer;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.Assignment;
import io.loglake.ingest.IngestSettings;
import io.loglake.ingest.PositionFingerprints;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.StoppedPartition;
import io.loglake.ingest.TrimLock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes records from the topics that LogLake created, once every table that reads them has
 * committed them in a catalog backup that is at least {@code kafka.trim_delay} old.
 */
final class TopicTrimmer {
  private static final Logger LOG = LoggerFactory.getLogger(TopicTrimmer.class);

  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(5);

  /** The topic of quiet tables is trimmed once in this many times {@code kafka.trim_delay}. */
  private static final int QUIET_TOPIC_DELAY_FACTOR = 5;

  private static final Duration MAX_QUIET_BASE_DELAY = Duration.ofMinutes(2);

  private final WriterContext context;
  private final long delayNanos;
  private final Deque<Backup> backups = new ArrayDeque<>();
  private long nextQuietTrimNanos = System.nanoTime();
  private final RateLimiter warningLimiter = RateLimiter.create(1.0 / 3600);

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
    if (!TrimOwnership.allowsTrimming(context.catalog(), context.node().settings())) {
      if (warningLimiter.tryAcquire()) {
        LOG.warn(
            "Topics are not trimmed, because this catalog may have been restored from a copy of the object store. Deleted rows stay in them. If the original cluster is gone for good, run: loglake catalog adopt-topics");
      }
      return;
    }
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
    boolean skipsQuietTopics = System.nanoTime() - nextQuietTrimNanos < 0;
    if (!skipsQuietTopics) {
      nextQuietTrimNanos =
          System.nanoTime()
              + Math.min(delayNanos, MAX_QUIET_BASE_DELAY.toNanos()) * QUIET_TOPIC_DELAY_FACTOR;
    }
    boolean isComplete = true;
    try (CatalogSnapshot latest = context.catalog().openLatestSnapshot()) {
      for (var tablesOfTopic :
          latest.getTables().stream()
              .filter(SourceTopics::hasTopic)
              .collect(
                  Collectors.groupingBy(table -> SourceTopics.getTopicName(table.getDefinition())))
              .entrySet()) {
        if (skipsQuietTopics && tablesOfTopic.getValue().stream().allMatch(this::allowsLateTrim)) {
          isComplete = false;
          continue;
        }
        try {
          Optional<SourceTopics.Topic> foundTopic =
              context.topics().findConfirmedTopic(tablesOfTopic.getKey());
          foundTopic.ifPresent(context.topics()::completeCreation);
          foundTopic
              .filter(context.topics()::isOwnedTopic)
              .ifPresent(
                  topic ->
                      trimTopic(topic, latest, tablesOfTopic.getValue(), backup, newestBackup));
        } catch (LogLakeException exception) {
          LOG.warn("Cannot trim topic {}: {}", tablesOfTopic.getKey(), exception.getMessage());
          isComplete = false;
        }
      }
    }
    if (!isComplete) {
      // The next call retries, even if no newer backup is written.
      backups.addFirst(backup);
    }
  }

  /** The records of deleted rows have a deadline. */
  private boolean allowsLateTrim(TableSnapshot table) {
    return table.getErasureVersion() == 0
        && Assignment.openProperty(context.catalog(), table.getDefinition().tableId())
                .read()
                .value()
            instanceof Assignment assignment
        && assignment.isQuiet();
  }

  private void trimTopic(
      SourceTopics.Topic topic,
      CatalogSnapshot snapshot,
      List<TableSnapshot> tables,
      Backup backup,
      Backup newestBackup) {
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
        // The last committed record stays: readers compare its batch with the fingerprint.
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
    context
        .topics()
        .getOffsets()
        .listOffsets(
            topic.name(), List.copyOf(offsets.keySet()), OffsetSpec.earliest(), OFFSET_TIMEOUT)
        .forEach((partition, startOffset) -> offsets.remove(partition, startOffset));
    Set<Integer> trimmablePartitions = Set.copyOf(offsets.keySet());
    // A log that was truncated and has grown again holds unsaved records below the positions. After
    // RESUME INGEST, that still holds for those of a backup.
    var fingerprints = new PositionFingerprints(context.topics(), topic);
    for (Map<Integer, SourcePosition> positions : Set.copyOf(bounds)) {
      offsets
          .keySet()
          .retainAll(
              fingerprints.findIntactPartitions(Maps.filterKeys(positions, offsets::containsKey)));
    }
    TrimLock lock = new TrimLock(context.catalog(), topic.name());
    if (!offsets.isEmpty()) {
      lock.runTrim(snapshot, () -> context.topics().deleteRecords(topic, offsets));
    } else if (trimmablePartitions.isEmpty()) {
      lock.releaseAbandonedLock(snapshot);
    }
    if (offsets.size() < trimmablePartitions.size()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "Kafka did not serve the last saved batch: partitions="
              + Sets.difference(trimmablePartitions, offsets.keySet()));
    }
  }
}
