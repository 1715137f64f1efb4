package io.loglake.writer;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.ReplayProgress;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.StoppedPartition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the {@link ReplayProgress} of restored tables. What the lost catalog had saved is
 * unknown, but it lies below the last stable offsets of any time after the restore.
 */
final class ReplayMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ReplayMonitor.class);
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(5);

  private final Catalog catalog;
  private final SourceTopics topics;
  private final Map<ReplayProgress, EndOffsets> endOffsetsByReplay = new HashMap<>();

  /** The version at which the table had read all records, which may still have been staged. */
  private final Map<ReplayProgress, Long> readVersionsByReplay = new HashMap<>();

  private record EndOffsets(String topicId, Map<Integer, Long> offsetsByPartition) {}

  ReplayMonitor(Catalog catalog, SourceTopics topics) {
    this.catalog = catalog;
    this.topics = topics;
  }

  void updateReplays() {
    // Properties are read first, so the snapshot has every table that they can refer to.
    List<ReplayProgress> replays = ReplayProgress.listAll(catalog);
    endOffsetsByReplay.keySet().retainAll(Set.copyOf(replays));
    readVersionsByReplay.keySet().retainAll(Set.copyOf(replays));
    for (ReplayProgress replay : replays) {
      try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
        TableSnapshot table = snapshot.findTable(replay.tableId()).orElse(null);
        if (table == null || replay.completeSnapshotId() <= catalog.getFirstRetainedSnapshotId()) {
          replay.deleteProperty(catalog);
        } else if (replay.isPending() && isComplete(replay, table)) {
          replay.recordCompletion(catalog, snapshot.getSnapshotId());
        }
      } catch (LogLakeException exception) {
        LOG.debug("Cannot check the replay: tableId={}", replay.tableId(), exception);
      }
    }
  }

  private boolean isComplete(ReplayProgress replay, TableSnapshot table) {
    Long readVersion =
        readVersionsByReplay.computeIfAbsent(
            replay, _ -> hasReadAllRecords(replay, table) ? table.getVersion() : null);
    return readVersion != null
        && table.getKeyState().stagedBatches().stream()
            .noneMatch(batch -> batch.snapshotId() <= readVersion);
  }

  private boolean hasReadAllRecords(ReplayProgress replay, TableSnapshot table) {
    if (!SourceTopics.hasTopic(table)) {
      return true;
    }
    Map<Integer, SourcePosition> positions = table.getSourcePositions();
    Optional<String> topicId = positions.values().stream().findAny().map(SourcePosition::topicId);
    // A deleted or replaced topic stops the table. That of a table without positions is created
    // again.
    if (topicId.isPresent()
        && topics.isTopicDeleted(SourceTopics.getTopicName(table.getDefinition()), topicId.get())) {
      return true;
    }
    EndOffsets end =
        endOffsetsByReplay.computeIfAbsent(replay, _ -> fetchEndOffsets(table).orElse(null));
    if (end == null || !end.topicId().equals(topicId.orElse(end.topicId()))) {
      endOffsetsByReplay.remove(replay);
      return false;
    }
    // A RESUME INGEST is in a backup, so the lost catalog had read nothing past a stop either.
    Set<Integer> stoppedPartitions = StoppedPartition.findAll(catalog, table).keySet();
    return end.offsetsByPartition().entrySet().stream()
        .allMatch(
            offset ->
                stoppedPartitions.contains(offset.getKey())
                    || offset.getValue()
                        <= (positions.get(offset.getKey()) instanceof SourcePosition position
                            ? position.nextOffset()
                            : 0));
  }

  /** Returns nothing unless the current leader of every partition answers. */
  private Optional<EndOffsets> fetchEndOffsets(TableSnapshot table) {
    return topics
        .findTopic(SourceTopics.getTopicName(table.getDefinition()), OFFSET_TIMEOUT)
        .flatMap(this::fetchEndOffsets);
  }

  private Optional<EndOffsets> fetchEndOffsets(SourceTopics.Topic topic) {
    // The stable offset of a deposed leader can be too low, and only current brokers reveal it.
    topics.requireController(topic.name());
    Map<Integer, Long> currentOffsets =
        topics.getOffsets().listCurrentEndOffsets(topic, Map.of(), OFFSET_TIMEOUT);
    Map<Integer, Long> stableOffsets =
        topics
            .getOffsets()
            .listOffsets(
                topic.name(),
                List.copyOf(currentOffsets.keySet()),
                OffsetSpec.latest(),
                OFFSET_TIMEOUT);
    return stableOffsets.size() < Math.max(topic.partitionCount(), currentOffsets.size())
        ? Optional.empty()
        : Optional.of(new EndOffsets(topic.topicId(), stableOffsets));
  }
}
