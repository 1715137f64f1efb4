package io.loglake.writer;

import io.loglake.core.cluster.QuietTableSlowdown;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.Assignment;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.StoppedPartition;
import io.loglake.ingest.VersionedProperty;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends the {@link TableWriter} of one table. A busy table always has one. A quiet table
 * has one only for a single read, from its committed positions to the end of the log. Used by one
 * thread.
 */
final class TableSupervisor implements AutoCloseable {
  /** Only a reader notices a log that was truncated and has grown to the same offset again. */
  private static final int MAX_UNREAD_INTERVAL_COUNT = 60;

  private final WriterContext context;
  private final OffsetPoller poller;
  private final VersionedProperty<Assignment> property;
  private final ReadSchedule schedule = new ReadSchedule(System.nanoTime());
  private State state = State.IDLE;
  private TableSnapshot table;
  private @Nullable Assignment assignment;
  private @Nullable TableWriter writer;
  private @Nullable Future<Map<TopicPartition, Long>> polledOffsets;
  private Map<Integer, String> lastReadFailures = Map.of();
  private long nextCheckNanos = System.nanoTime();
  private long lastReadNanos = System.nanoTime();

  private enum State {
    CONTINUOUS,
    IDLE,
    AWAITING_READ,
    READING,
    COMMITTING
  }

  TableSupervisor(WriterContext context, OffsetPoller poller, TableSnapshot table) {
    this.context = context;
    this.poller = poller;
    this.table = table;
    property = Assignment.openProperty(context.catalog(), table.getDefinition().tableId());
  }

  void runMaintenance(TableSnapshot snapshot) {
    table = snapshot;
    long nowNanos = System.nanoTime();
    if (state == State.IDLE
        && nowNanos - nextCheckNanos < 0
        && (polledOffsets == null || !polledOffsets.isDone())) {
      return;
    }
    nextCheckNanos = nowNanos + poller.getInterval().toNanos() / 2;
    Assignment previous = assignment;
    Assignment current = property.read().value();
    if (current == null
        || !current.topicName().equals(SourceTopics.getTopicName(table.getDefinition()))) {
      close();
      assignment = null;
      lastReadFailures = Map.of();
      nextCheckNanos = nowNanos;
      return;
    }
    assignment = current;
    boolean isOutdated =
        writer != null && !writer.isCurrent(table.getDefinition(), current.topicId());
    if (!current.isQuiet()) {
      if (isOutdated || state != State.CONTINUOUS) {
        close();
        lastReadFailures = Map.of();
        writer = TableWriter.createContinuous(context, table.getDefinition(), current.topicId());
        state = State.CONTINUOUS;
      }
      Objects.requireNonNull(writer).runMaintenance(table, current);
    } else if (writer != null && !isOutdated) {
      continueRead(writer, current);
    } else if (isOutdated || !current.equals(previous) || needsRead(current, nowNanos)) {
      close();
      state = listReadablePartitions(current).isEmpty() ? State.IDLE : State.AWAITING_READ;
    }
  }

  boolean isAwaitingRead() {
    return state == State.AWAITING_READ;
  }

  /** Requires {@link #isAwaitingRead}. */
  void startRead() {
    Assignment current = Objects.requireNonNull(assignment);
    schedule.recordRead();
    lastReadNanos = System.nanoTime();
    writer = TableWriter.createForSingleRead(context, table.getDefinition(), current.topicId());
    state = State.READING;
    writer.runMaintenance(table, current);
  }

  /** See {@link TableWriter#tryFinish}. */
  boolean tryFinish() {
    return writer == null || writer.tryFinish();
  }

  /** Returns the cause of each partition's current failure. */
  Map<Integer, String> listFailures() {
    if (writer == null) {
      return lastReadFailures;
    }
    Map<Integer, String> causes = new HashMap<>(lastReadFailures);
    causes.putAll(writer.listFailures());
    return causes;
  }

  int getTaskCount() {
    return writer == null ? 0 : writer.getTaskCount();
  }

  /** Drops what is not committed. */
  @Override
  public void close() {
    if (writer != null) {
      writer.close();
    }
    writer = null;
    polledOffsets = null;
    state = State.IDLE;
  }

  private void continueRead(TableWriter running, Assignment current) {
    if (state != State.COMMITTING) {
      running.runMaintenance(table, current);
      if (running.hasReachedLogEnd(table)) {
        state = State.COMMITTING;
      }
    }
    if (state == State.COMMITTING && running.tryFinish()) {
      // A checkpoint that fails or conflicts invalidates its sessions.
      boolean isComplete = running.hasReachedLogEnd(table);
      lastReadFailures = isComplete ? Map.of() : running.listFailures();
      close();
      state = isComplete ? State.IDLE : State.AWAITING_READ;
    }
  }

  /** An unknown offset needs a read too, because the reader reports the cause. */
  private boolean needsRead(Assignment current, long nowNanos) {
    List<TopicPartition> partitions = listReadablePartitions(current);
    long intervalNanos =
        QuietTablePolicy.computeReadInterval(
                context.checkpointInterval(), QuietTableSlowdown.readFactor(context.catalog()))
            .toNanos();
    if (partitions.isEmpty() || !schedule.isReadDue(nowNanos, intervalNanos)) {
      polledOffsets = null;
      return false;
    }
    if (polledOffsets != null && polledOffsets.isDone()) {
      Map<TopicPartition, Long> endOffsets = polledOffsets.resultNow();
      polledOffsets = null;
      if (nowNanos - lastReadNanos
              > MAX_UNREAD_INTERVAL_COUNT * context.checkpointInterval().toNanos()
          || !partitions.stream().allMatch(partition -> isCommitted(partition, endOffsets))) {
        return true;
      }
    }
    if (polledOffsets == null) {
      polledOffsets = poller.requestOffsets(partitions);
    }
    return false;
  }

  private boolean isCommitted(TopicPartition partition, Map<TopicPartition, Long> endOffsets) {
    return table.getSourcePositions().get(partition.partition()) instanceof SourcePosition position
        && Objects.equals(endOffsets.get(partition), position.nextOffset());
  }

  private List<TopicPartition> listReadablePartitions(Assignment current) {
    List<Integer> partitions = current.partitionsByWriter().get(context.node().nodeId());
    if (partitions == null) {
      return List.of();
    }
    Set<Integer> stoppedPartitions = StoppedPartition.findAll(context.catalog(), table).keySet();
    return partitions.stream()
        .filter(partition -> !stoppedPartitions.contains(partition))
        .map(partition -> new TopicPartition(current.topicName(), partition))
        .toList();
  }
}
