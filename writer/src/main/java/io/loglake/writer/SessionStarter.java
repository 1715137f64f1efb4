package io.loglake.writer;

import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.IngestAdmin;
import io.loglake.ingest.PositionFingerprints;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.StoppedPartition;
import io.loglake.ingest.TopicLifecycle;
import io.loglake.ingest.fetch.FetchResult;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;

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
    TableSnapshot latest = snapshot.get();
    if (!latest
        .getSourcePositions()
        .keySet()
        .containsAll(tasks.stream().map(task -> task.share.partition()).toList())) {
      if (!new TopicLifecycle(context.catalog(), context.topics())
          .commitStartOffsets(latest, topic.get())) {
        tasks.forEach(
            task -> task.failure = "Cannot get the earliest offset of every partition from Kafka");
      }
      latest = context.findLatestTable(table.tableId()).orElse(latest);
    }
    Set<Integer> stoppedPartitions = StoppedPartition.findAll(context.catalog(), latest).keySet();
    Map<Integer, SourcePosition> positions = new HashMap<>();
    for (PartitionTask task : tasks) {
      int partition = task.share.partition();
      SourcePosition committed = latest.getSourcePositions().get(partition);
      if (committed != null
          && committed.topicId().equals(topicId)
          && !stoppedPartitions.contains(partition)) {
        positions.put(partition, committed);
      }
    }
    positions.putAll(commitMissingFingerprints(topic.get(), positions));
    for (PartitionTask task : tasks) {
      if (positions.get(task.share.partition()) instanceof SourcePosition committed) {
        task.startSession(committed);
      }
    }
  }

  /**
   * Completes the positions of an earlier version, because an idle partition commits no range.
   * Returns those that it has committed.
   */
  private Map<Integer, SourcePosition> commitMissingFingerprints(
      SourceTopics.Topic topic, Map<Integer, SourcePosition> positions) {
    Map<Integer, SourcePosition> completed =
        new PositionFingerprints(context.topics(), topic).completePositions(positions);
    List<Checkpoint.SourceRange> emptyRanges =
        completed.entrySet().stream()
            .map(
                entry ->
                    new Checkpoint.SourceRange(
                        entry.getKey(),
                        entry.getValue().nextOffset(),
                        entry.getValue(),
                        true,
                        entry.getValue().fingerprint()))
            .toList();
    return emptyRanges.isEmpty()
            || context
                    .checkpointWriter()
                    .commitCheckpoint(
                        new Checkpoint(table.tableId(), emptyRanges, List.of(), List.of()))
                instanceof CommitResult.Conflict
        ? Map.of()
        : completed;
  }

  /** Returns false while the task's next stripe lies beyond the end of the log. */
  boolean isPositionInLog(PartitionTask task) {
    return !task.followsOtherStripe()
        || findOffset(task, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED).orElse(0L)
            > task.position.nextOffset();
  }

  /** Ends the session of a task whose position is not in the log, as {@code result} reports. */
  void handleMissingPosition(PartitionTask task, FetchResult result) {
    long offset = task.position.nextOffset();
    long logStart =
        findOffset(task, OffsetSpec.earliest(), IsolationLevel.READ_COMMITTED).orElse(0L);
    if (offset < logStart) {
      // Rows read before an expiry may be in no other place, so they are still committed.
      stopAtPosition(
          task,
          "Offsets %d to %d were deleted from Kafka before they were saved"
              .formatted(offset, logStart - 1),
          List.of());
      return;
    }
    task.invalidateSession();
    long maxOffset = Math.min(offset, findLogEndOffset(task).orElse(offset));
    if (result instanceof FetchResult.Diverged diverged) {
      maxOffset = Math.min(maxOffset, diverged.maxDivergentOffset());
    } else if (maxOffset == offset) {
      // If the log has grown again, the next session compares the fingerprint.
      task.endSession();
      return;
    }
    boolean hasOnlyLowerStart =
        maxOffset == offset
            && task.position.fingerprint() instanceof SourcePosition.Fingerprint fingerprint
            && fingerprint.isLogStart();
    stopAtPosition(
        task,
        hasOnlyLowerStart
            ? "Kafka lowered the start of the log from the committed offset %d to %d. If a crash only undid a deletion of records, run RESUME INGEST PARTITION %d OFFSET %d. If the log was rolled back, the records below that offset may be new ones"
                .formatted(offset, logStart, task.share.partition(), offset)
            : "Kafka truncated the log to offset %d or lower; the committed offset is %d. The lost records below it are saved: do not produce them again. Any later ones are not saved"
                .formatted(maxOffset, offset),
        List.of());
  }

  /**
   * Ends the task's session. If its position is the committed one, the partition is stopped.
   * Otherwise the next session finds out whether {@code reason} applies there.
   */
  void stopAtPosition(
      PartitionTask task, String reason, List<SourcePosition.OpenTransaction> resumeTransactions) {
    int partition = task.share.partition();
    context
        .findLatestTable(table.tableId())
        .filter(
            latest ->
                task.position.equals(latest.getSourcePositions().get(partition))
                    && findTopic().isPresent())
        .ifPresent(
            latest ->
                new StoppedPartition(partition, task.position, reason, resumeTransactions)
                    .publish(context.catalog(), latest));
    task.endSession();
  }

  /** The last stable offset is lower while a transaction is open. */
  private Optional<Long> findLogEndOffset(PartitionTask task) {
    return findOffset(task, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
  }

  private Optional<SourceTopics.Topic> findTopic() {
    return CheckpointWriter.retryWhileUnavailable(
            "topic check", () -> context.topics().findTopic(topicName))
        .filter(topic -> topic.topicId().equals(topicId));
  }

  private Optional<Long> findOffset(
      PartitionTask task, OffsetSpec specification, IsolationLevel isolation) {
    return context
        .topics()
        .getOffsets()
        .listOffsets(
            topicName, List.of(task.share.partition()), specification, isolation, OFFSET_TIMEOUT)
        .values()
        .stream()
        .findAny();
  }
}
