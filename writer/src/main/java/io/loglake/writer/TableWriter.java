package io.loglake.writer;

import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CompactionBacklog;
import io.loglake.catalog.TableOptions;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.Assignment;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.StoppedPartition;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One writer's work on one table, for one topic id and one way of parsing records. All whole
 * partitions share a pipeline. Each striped share has its own, because its commits wait for other
 * writers. Used by one supervising thread.
 */
final class TableWriter implements AutoCloseable {
  /** The first records after an idle time are committed this soon. */
  private static final Duration IDLE_LINGER = Duration.ofMillis(700);

  private static final long MAX_REPLICA_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private final WriterContext context;
  private final TableDefinition table;
  private final String topicId;
  private final ReaderGroup wholePartitions;
  private final Map<PartitionShare, ReaderGroup> stripedShares = new HashMap<>();
  private final Map<ReadSession, Long> aheadSinceNanos = new HashMap<>();
  private @Nullable Assignment assignment;

  private TableWriter(
      WriterContext context, TableDefinition table, String topicId, Duration linger) {
    this.context = context;
    this.table = table;
    this.topicId = topicId;
    wholePartitions = new ReaderGroup(context, table, topicId, linger);
  }

  static TableWriter createContinuous(
      WriterContext context, TableDefinition table, String topicId) {
    return new TableWriter(
        context,
        table,
        topicId,
        Collections.min(List.of(IDLE_LINGER, context.checkpointInterval())));
  }

  /**
   * The rows of all partitions wait for {@link #tryFinish}, for at most one checkpoint interval.
   */
  static TableWriter createForSingleRead(
      WriterContext context, TableDefinition table, String topicId) {
    return new TableWriter(context, table, topicId, context.checkpointInterval());
  }

  /** Returns whether each partition is stopped, or has a valid session that reached the log end. */
  boolean hasReachedLogEnd(TableSnapshot snapshot) {
    Set<Integer> stoppedPartitions = StoppedPartition.findAll(context.catalog(), snapshot).keySet();
    return wholePartitions.getTasks().stream()
        .allMatch(
            task ->
                stoppedPartitions.contains(task.share.partition())
                    || (task.session instanceof ReadSession session
                        && session.isValid()
                        && session.hasReachedLogEnd()));
  }

  /**
   * Returns whether this writer parses {@code definition} correctly and reads {@code
   * currentTopicId}.
   */
  boolean isCurrent(TableDefinition definition, String currentTopicId) {
    return topicId.equals(currentTopicId)
        && SourceTopics.getTopicName(table).equals(SourceTopics.getTopicName(definition))
        && allowsCompactedTopic(table) == allowsCompactedTopic(definition)
        && Checkpoint.computeParsingFingerprint(table)
            == Checkpoint.computeParsingFingerprint(definition);
  }

  void runMaintenance(TableSnapshot snapshot, Assignment currentAssignment) {
    if (!currentAssignment.equals(assignment)) {
      assignment = currentAssignment;
      applyAssignment(currentAssignment);
    }
    invalidateSupersededSessions(snapshot.getSourcePositions());
    Set<Integer> stoppedPartitions = StoppedPartition.findAll(context.catalog(), snapshot).keySet();
    getGroups().stream()
        .flatMap(group -> group.getTasks().stream())
        .filter(task -> stoppedPartitions.contains(task.share.partition()))
        .forEach(PartitionTask::invalidateSession);
    double slowdownFactor = CompactionBacklog.getSlowdownFactor(context.catalog(), table.tableId());
    getGroups().forEach(group -> group.runMaintenance(slowdownFactor));
  }

  /** See {@link ReaderGroup#tryFinish}. */
  boolean tryFinish() {
    return getGroups().stream().filter(group -> !group.tryFinish()).toList().isEmpty();
  }

  /** Returns the cause of each partition's current failure. */
  Map<Integer, String> listFailures() {
    Map<Integer, String> causes = new HashMap<>();
    getGroups().forEach(group -> causes.putAll(group.listFailures()));
    return causes;
  }

  int getTaskCount() {
    return wholePartitions.getTasks().size() + stripedShares.size();
  }

  @Override
  public void close() {
    getGroups().forEach(ReaderGroup::close);
  }

  private List<ReaderGroup> getGroups() {
    return Stream.concat(Stream.of(wholePartitions), stripedShares.values().stream()).toList();
  }

  private void applyAssignment(Assignment current) {
    String writerId = context.node().nodeId();
    wholePartitions.assignShares(
        current.partitionsByWriter().getOrDefault(writerId, List.of()).stream()
            .map(PartitionShare::ofWholePartition)
            .collect(Collectors.toSet()));
    Set<PartitionShare> shares = new HashSet<>();
    current
        .stripesByPartition()
        .forEach(
            (partition, stripes) -> {
              for (int index = 0; index < stripes.writerIds().size(); index++) {
                if (stripes.writerIds().get(index).equals(writerId)) {
                  shares.add(
                      new PartitionShare(
                          partition, stripes.length(), index, stripes.writerIds().size()));
                }
              }
            });
    stripedShares.forEach(
        (share, group) -> {
          if (!shares.contains(share)) {
            group.close();
          }
        });
    stripedShares.keySet().retainAll(shares);
    for (PartitionShare share : shares) {
      stripedShares
          .computeIfAbsent(
              share, _ -> new ReaderGroup(context, table, topicId, context.checkpointInterval()))
          .assignShares(Set.of(share));
    }
  }

  /**
   * Restarts sessions whose next commit must conflict: the previous owner committed after the
   * session started, or a catalog restore moved the position back or removed it.
   */
  private void invalidateSupersededSessions(Map<Integer, SourcePosition> positions) {
    long nowNanos = System.nanoTime();
    Set<ReadSession> aheadSessions = new HashSet<>();
    for (ReaderGroup group : getGroups()) {
      for (PartitionTask task : group.getTasks()) {
        ReadSession session = task.session;
        SourcePosition committed = positions.get(task.share.partition());
        long expectedOffset = session == null ? -1 : session.getExpectedCommittedOffset();
        if (session == null || expectedOffset < 0) {
          continue;
        }
        long ownOffset = task.share.findNextOffset(expectedOffset);
        if (committed != null && committed.nextOffset() > ownOffset) {
          session.invalidate();
        } else if (committed == null
            || task.share.findNextOffset(committed.nextOffset()) < ownOffset) {
          aheadSessions.add(session);
          if (nowNanos - aheadSinceNanos.computeIfAbsent(session, _ -> nowNanos)
              > MAX_REPLICA_DELAY_NANOS) {
            session.invalidate();
          }
        }
      }
    }
    aheadSinceNanos.keySet().retainAll(aheadSessions);
  }

  private static boolean allowsCompactedTopic(TableDefinition definition) {
    return TableOptions.parse(definition).allowsCompactedTopic();
  }
}
