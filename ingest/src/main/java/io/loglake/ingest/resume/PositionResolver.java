package io.loglake.ingest.resume;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.loglake.catalog.ReusedOffsets.Range;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.SourcePosition.Fingerprint;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.ingest.SavedRowScan;
import io.loglake.ingest.SavedRowScan.SourceKey;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.TopicOwnership;
import io.loglake.ingest.fetch.LogReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Decides where the partitions of one RESUME INGEST continue, from the topic's current logs and the
 * table's rows (see journal/design/source-positions.md). Methods throw {@code UNAVAILABLE} if a log
 * that they need cannot be read. Not thread-safe.
 */
public final class PositionResolver implements AutoCloseable {
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(10);

  /** Outlasts a request to a silent follower. */
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(20);

  private final SourceTopics topics;
  private final SourceTopics.Topic topic;
  private final ObjectStore store;
  private final TableSnapshot table;
  private final List<Range> reusedRanges;
  private final Map<Integer, Long> startOffsets;
  private final Map<Integer, Long> endOffsets;
  private final LogReader reader;

  /** {@code logEnd} identifies the searched log, so that a change during the search is noticed. */
  private record PendingSearch(
      ReadHistory history, DivergenceSearch search, SourcePosition logEnd) {}

  public PositionResolver(
      SourceTopics topics,
      SourceTopics.Topic topic,
      ObjectStore store,
      TableSnapshot table,
      List<Range> reusedRanges) {
    this.topics = topics;
    this.topic = topic;
    this.store = store;
    this.table = table;
    this.reusedRanges = reusedRanges;
    startOffsets = topics.getOffsets().listOffsets(topic, OffsetSpec.earliest(), OFFSET_TIMEOUT);
    endOffsets =
        topics.getOffsets().listUncommittedOffsets(topic, OffsetSpec.latest(), OFFSET_TIMEOUT);
    reader = topics.openReader(topic, FETCH_TIMEOUT);
  }

  /** Returns the partitions of {@code positions} whose last records Kafka has lost. */
  public Set<Integer> findTruncatedPartitions(Map<Integer, SourcePosition> positions) {
    Map<Integer, SourcePosition> retained =
        Maps.filterEntries(
            positions,
            entry ->
                entry.getValue().nextOffset()
                    > startOffsets.getOrDefault(entry.getKey(), Long.MAX_VALUE));
    return Sets.union(
        Maps.filterValues(reader.findDivergences(retained), OptionalLong::isPresent).keySet(),
        Maps.filterEntries(
                positions,
                entry ->
                    entry.getKey() >= topic.partitionCount() && entry.getValue().nextOffset() > 0)
            .keySet());
  }

  /** A partition that the topic lacks starts at offset 0. */
  public SourcePosition fetchStartPosition(int partition) {
    return fetchPosition(partition, getOffset(startOffsets, partition));
  }

  public SourcePosition fetchPosition(int partition, long offset) {
    long startOffset = getOffset(startOffsets, partition);
    long endOffset = getOffset(endOffsets, partition);
    if (offset < startOffset || offset > endOffset) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Expected an offset from %d to %d: partition=%d, offset=%d"
              .formatted(startOffset, endOffset, partition, offset));
    }
    return reader.fetchPosition(partition, offset, startOffset);
  }

  /**
   * Returns, for each of {@code positions}, the position of the first record that the table has not
   * read. Throws {@code OBJECT_NOT_IN_PREREQUISITE_STATE} if the saved rows do not identify one.
   *
   * @param stoppedPartitions those whose position is known to have failed a check
   */
  public Map<Integer, SourcePosition> resolvePositions(
      Map<Integer, SourcePosition> positions,
      Set<Integer> stoppedPartitions,
      Runnable cancellationCheck) {
    Map<Integer, OptionalLong> divergences =
        reader.findDivergences(Maps.filterKeys(positions, startOffsets::containsKey));
    Map<Integer, SourcePosition> resolved = new HashMap<>();
    List<PendingSearch> searches = new ArrayList<>();
    new TreeMap<>(positions)
        .forEach(
            (partition, position) -> {
              if (partition >= topic.partitionCount()) {
                resolved.put(partition, fetchResumePosition(partition, position, 0));
                return;
              }
              long endOffset = getOffset(endOffsets, partition);
              OptionalLong divergence = divergences.get(partition);
              // A new leader's high watermark can be below records that it has.
              if (divergence == null
                  || (divergence.isEmpty() && endOffset < position.nextOffset())) {
                throw reader.createFetchError(partition, position.nextOffset());
              }
              boolean isIntact = divergence.isEmpty() && hasFingerprint(partition, position);
              if (isIntact && position.lostTimestampMillis() == null) {
                resolved.put(
                    partition,
                    new SourcePosition(
                        topic.topicId(),
                        position.nextOffset(),
                        position.leaderEpoch(),
                        position.fingerprint(),
                        List.of(),
                        null,
                        position.readSpan()));
                return;
              }
              ReadHistory history =
                  createHistory(partition, position, divergence.orElse(position.nextOffset()));
              long startOffset =
                  isIntact ? position.nextOffset() : getOffset(startOffsets, partition);
              var search =
                  new DivergenceSearch(
                      history, startOffset, Math.min(endOffset, history.getEndOffset()));
              searches.add(
                  new PendingSearch(
                      history, search, fetchPosition(partition, search.getMaxOffset())));
            });
    runSearches(searches.stream().map(PendingSearch::search).toList(), cancellationCheck);
    List<String> ambiguities = new ArrayList<>();
    for (PendingSearch pending : searches) {
      int partition = pending.history().partition();
      if (findAmbiguity(pending.history(), pending.search(), stoppedPartitions.contains(partition))
          instanceof String ambiguity) {
        ambiguities.add("In partition %d, %s".formatted(partition, ambiguity));
      }
      resolved.put(
          partition,
          fetchResumePosition(
              partition, pending.history().position(), pending.search().getMaxOffset()));
      if (pending.logEnd().nextOffset() > 0 && !hasFingerprint(partition, pending.logEnd())) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE, "Kafka truncated the log again; retry: partition=" + partition);
      }
    }
    if (!ambiguities.isEmpty()) {
      throw new LogLakeException(
          ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "Cannot determine the first record that table %s lacks. %s. State its offset with ALTER TABLE ... RESUME INGEST PARTITION p OFFSET n [, ...]"
              .formatted(table.getDefinition().name(), String.join(". ", ambiguities)));
    }
    return resolved;
  }

  @Override
  public void close() {
    reader.close();
  }

  /** Returns false for a batch that log compaction has changed, which a writer accepts. */
  private boolean hasFingerprint(int partition, SourcePosition position) {
    return position.fingerprint() instanceof Fingerprint expected
        && (expected.endOffset() <= getOffset(startOffsets, partition)
            || (expected.endOffset() <= getOffset(endOffsets, partition)
                && expected.equals(fetchPosition(partition, expected.endOffset()).fingerprint())));
  }

  private ReadHistory createHistory(
      int partition, SourcePosition position, long maxDivergentOffset) {
    List<Range> readRanges = new ArrayList<>(reusedRanges);
    readRanges.removeIf(range -> range.partition() != partition);
    List<Range> lostRanges =
        readRanges.stream()
            .filter(
                range ->
                    range.mayBeInTopic(topic.topicId()) || range.mayBeInTopic(position.topicId()))
            .toList();
    readRanges.add(new Range(partition, 0, position.nextOffset(), position.topicId()));
    if (table.getSourcePositions().get(partition) instanceof SourcePosition current
        && !current.equals(position)) {
      readRanges.add(new Range(partition, 0, current.nextOffset(), current.topicId()));
    }
    return new ReadHistory(
        partition,
        position,
        position.topicId().equals(topic.topicId()),
        maxDivergentOffset,
        lostRanges,
        readRanges);
  }

  /** The partitions share one scan of the table in each round. */
  private void runSearches(Collection<DivergenceSearch> searches, Runnable cancellationCheck) {
    List<DivergenceSearch> unfinished = new ArrayList<>(searches);
    unfinished.removeIf(DivergenceSearch::isFinished);
    while (!unfinished.isEmpty()) {
      List<SampledRecord> records = new ArrayList<>();
      try (var sampler =
          new RecordSampler(reader, table.getDefinition(), topics.getSchemaRegistry())) {
        for (DivergenceSearch search : unfinished) {
          cancellationCheck.run();
          records.addAll(search.startRound(sampler));
        }
      }
      compareWithSavedRows(records, cancellationCheck);
      unfinished.forEach(DivergenceSearch::finishRound);
      unfinished.removeIf(DivergenceSearch::isFinished);
    }
  }

  private void compareWithSavedRows(List<SampledRecord> records, Runnable cancellationCheck) {
    Map<SourceKey, SampledRecord> recordsByKey =
        Maps.uniqueIndex(records, record -> new SourceKey(record.partition, record.offset));
    var scan =
        new SavedRowScan(
            store,
            recordsByKey::containsKey,
            (key, schema, rows, row) ->
                Objects.requireNonNull(recordsByKey.get(key)).addSavedRow(schema, rows, row),
            cancellationCheck);
    scan.scanFiles(table.getDefinition().schema(), table.findFiles(BucketRange.ALL, TimeRange.ALL));
    scan.scanFiles(TableSchema.REJECTED_RECORDS, table.getRejectedFiles());
  }

  /** Returns why the partition may not continue at the result of {@code search}, or null. */
  private @Nullable String findAmbiguity(
      ReadHistory history, DivergenceSearch search, boolean isStopped) {
    if (search.hasContradiction()) {
      return "the record at offset %d is not saved, but a later one equals the row with its offset"
          .formatted(search.getMaxOffset());
    }
    if (search.endsWithEqualReplacement()) {
      return "it is at offset %d or lower: new records equal the rows of those that Kafka lost"
          .formatted(history.maxDivergentOffset());
    }
    SourcePosition position = history.position();
    SampledRecord record = search.findPrecedingRecord();
    // A writer would accept such a position of an earlier version too.
    boolean keepsUncheckedPosition =
        position.fingerprint() == null
            && !isStopped
            && search.getMaxOffset() == position.nextOffset();
    if (record == null
        || (keepsUncheckedPosition && (record.hasEqualRow() || history.hasSameTopicId()))) {
      return null;
    }
    if (!record.hasEqualRow() && !isConfirmedByEpochs(history, search, record)) {
      return "it is at an offset from %d to %d: the records between them have no rows that can be compared"
          .formatted(search.getMinOffset(), search.getMaxOffset());
    }
    if (mayBeReplacement(history, record)) {
      return "it is at offset %d, unless a producer has sent the records before it again after Kafka lost them; without broker timestamps, the log cannot show that"
          .formatted(search.getMaxOffset());
    }
    return null;
  }

  /**
   * Returns whether a record that was appended after the truncation could equal {@code record} in
   * every field. Kafka can reuse each leader epoch of a topic but the first.
   */
  private boolean mayBeReplacement(ReadHistory history, SampledRecord record) {
    boolean isInFirstEpoch =
        record.leaderEpoch == 0
            && history.hasSameTopicId()
            && TopicOwnership.isUniqueId(topic.topicId());
    return !record.hasAppendTime && !isInFirstEpoch;
  }

  /**
   * Returns whether {@code record}, which has no comparable row, precedes the truncation. A
   * truncation starts a leader epoch, but so does any later restart or election.
   */
  private boolean isConfirmedByEpochs(
      ReadHistory history, DivergenceSearch search, SampledRecord record) {
    SourcePosition position = history.position();
    long offset = search.getMaxOffset();
    if (!history.hasSameTopicId() || mayBeReplacement(history, record)) {
      return false;
    }
    if (history.lostRanges().stream()
        .anyMatch(range -> range.endOffset() >= search.getMinOffset())) {
      return false;
    }
    RecordBatch next = fetchHeader(history.partition(), offset);
    boolean endsEpoch = next != null && next.partitionLeaderEpoch() != record.leaderEpoch;
    // After unclean elections, an earlier epoch can be longer than in the log that was read.
    boolean isEpochRead =
        record.leaderEpoch == position.leaderEpoch() || topics.isOwnedTopic(topic);
    return isEpochRead
        && ReadHistory.findLastTimestamp(position)
            .map(
                lastMillis ->
                    record.timestampMillis <= lastMillis
                        && (endsEpoch || (next == null && record.hasAppendTime)))
            .orElse(
                endsEpoch
                    && offset == history.maxDivergentOffset()
                    && offset < position.nextOffset());
  }

  /** Returns the position at {@code offset}, which replaces {@code previous}. */
  private SourcePosition fetchResumePosition(int partition, SourcePosition previous, long offset) {
    SourcePosition position = fetchPosition(partition, offset);
    Long lostMillis = ReadHistory.findLastTimestamp(previous).orElse(null);
    if (lostMillis == null
        || !previous.topicId().equals(topic.topicId())
        || (offset >= previous.nextOffset() && previous.lostTimestampMillis() == null)) {
      return position;
    }
    RecordBatch next = fetchHeader(partition, offset);
    return next == null || next.maxTimestamp() > lostMillis
        ? position.withLostTimestamp(lostMillis)
        : position;
  }

  /** Returns null at the end of the log. */
  private @Nullable RecordBatch fetchHeader(int partition, long offset) {
    return offset < getOffset(endOffsets, partition)
        ? reader.fetchBatches(partition, offset).getFirst().header()
        : null;
  }

  private long getOffset(Map<Integer, Long> offsets, int partition) {
    Long offset = offsets.get(partition);
    if (offset == null && partition < topic.partitionCount()) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "Partition %d of topic %s has no reachable leader; retry"
              .formatted(partition, topic.name()));
    }
    return Objects.requireNonNullElse(offset, 0L);
  }
}
