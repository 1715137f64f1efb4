package io.loglake.ingest.writer;

import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.IngestAdmin;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.StoppedPartition;
import io.loglake.ingest.TopicLifecycle;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;

/** Starts the sessions of a table's tasks, and decides what a missing offset means. */
final class SessionStarter {
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(2);

  private final WriterContext context;
  private final TableDefinition table;
  private final String topicName;
  private final String topicId;

  SessionStarter(WriterContext context, TableDefinition table, String topicId) {
    this.context = context;
    this.table = table;
    this.topicId = topicId;
    topicName = SourceTopics.getTopicName(table);
  }

  /**
   * Gives each task a session at its partition's committed position, unless the partition is
   * stopped.
   */
  void startSessions(List<PartitionTask> tasks) {
    if (tasks.isEmpty()) {
      return;
    }
    tasks.forEach(PartitionTask::endSession);
    Optional<TableSnapshot> snapshot = context.findLatestTable(table.tableId());
    Optional<SourceTopics.Topic> topic = findTopic();
    if (snapshot.isEmpty()
        || topic.isEmpty()
        || IngestAdmin.findTopicError(snapshot.get(), topic).isPresent()) {
      return;
    }
    Map<Integer, SourcePosition> positions = snapshot.get().getSourcePositions();
    Set<Integer> stoppedPartitions =
        StoppedPartition.findAll(context.catalog(), snapshot.get()).keySet();
    Map<Integer, Long> earliestOffsets =
        context
            .topics()
            .listOffsets(
                topicName,
                tasks.stream()
                    .map(task -> task.share.partition())
                    .filter(partition -> !positions.containsKey(partition))
                    .toList(),
                OffsetSpec.earliest(),
                OFFSET_TIMEOUT);
    Optional<Map<Integer, Long>> requiredOffsets =
        new TopicLifecycle(context.catalog(), context.topics())
            .findRequiredStartOffsets(snapshot.get().getDefinition(), topic.get());
    for (PartitionTask task : tasks) {
      int partition = task.share.partition();
      SourcePosition committed = positions.get(partition);
      if (committed != null && !stoppedPartitions.contains(partition)) {
        task.startSession(committed);
      } else if (earliestOffsets.get(partition) instanceof Long earliestOffset) {
        long startOffset =
            requiredOffsets
                .map(offsets -> offsets.getOrDefault(partition, 0L))
                .orElse(earliestOffset);
        task.startSession(new SourcePosition(topicId, startOffset, -1));
        // Committing the first position pins the topic id and makes later expiry visible.
        task.isRangeRequired = true;
      }
    }
  }

  /** Returns false while the task's next stripe lies beyond the end of the log. */
  boolean isPositionInLog(PartitionTask task) {
    return !task.followsOtherStripe()
        || findOffset(task, OffsetSpec.latest()).orElse(0L) > task.position.nextOffset();
  }

  /**
   * Ends the session of a task whose position is not in the log. If that is the committed position,
   * the partition is stopped. Otherwise the next session finds out whether that one is missing too.
   */
  void handleMissingOffset(PartitionTask task, OptionalLong divergence) {
    long offset = task.position.nextOffset();
    long logStart = findOffset(task, OffsetSpec.earliest()).orElse(0L);
    long divergentOffset =
        Math.min(divergence.orElse(offset), findOffset(task, OffsetSpec.latest()).orElse(offset));
    boolean isExpired = offset < logStart;
    // With a divergence at or beyond the offset, the log has lost the whole epoch of its last
    // record.
    boolean isTruncated = divergence.isPresent() || divergentOffset < offset;
    ReadSession session = Objects.requireNonNull(task.session);
    TableSnapshot snapshot = context.findLatestTable(table.tableId()).orElse(null);
    int partition = task.share.partition();
    SourcePosition committed =
        snapshot == null ? null : snapshot.getSourcePositions().get(partition);
    // A position that another writer committed says nothing about the log that this session read.
    if (snapshot != null
        && committed != null
        && committed.nextOffset() == session.getExpectedCommittedOffset()
        && findTopic().isPresent()) {
      if (isExpired && committed.nextOffset() == offset) {
        StoppedPartition.ofExpiry(partition, committed, logStart)
            .publish(context.catalog(), snapshot);
      } else if (isTruncated
          && (committed.nextOffset() == offset || committed.nextOffset() > divergentOffset)) {
        StoppedPartition.ofTruncation(partition, committed, divergentOffset)
            .publish(context.catalog(), snapshot);
      }
    }
    // Rows read before an expiry may be in no other place, so they are still committed.
    if (!isExpired) {
      task.invalidateSession();
    }
    task.endSession();
  }

  private Optional<SourceTopics.Topic> findTopic() {
    return CheckpointWriter.retryWhileUnavailable(
            "topic check", () -> context.topics().findTopic(topicName))
        .filter(topic -> topic.topicId().equals(topicId));
  }

  private Optional<Long> findOffset(PartitionTask task, OffsetSpec specification) {
    return context
        .topics()
        .listOffsets(topicName, List.of(task.share.partition()), specification, OFFSET_TIMEOUT)
        .values()
        .stream()
        .findAny();
  }
}
