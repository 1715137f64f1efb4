package io.loglake.ingest.fetch;

import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.SourcePosition.Fingerprint;
import java.nio.channels.SelectionKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** The state of one partition in a {@link BatchFetcher}. */
final class Cursor {
  private static final Duration MAX_EPOCH_MISMATCH = Duration.ofSeconds(60);

  final TopicPartition partition;
  final HeaderConfirmation confirmation = new HeaderConfirmation();
  final ReplicaVote vote = new ReplicaVote();
  long offset;

  int lastEpoch;
  boolean isInFlight;
  long retryNanos = System.nanoTime();
  long nextFollowerConnectionNanos = System.nanoTime();
  @Nullable Long epochMismatchNanos;
  boolean isAtBatchStart;
  boolean hasReportedSuccess;

  /**
   * Whether the last response lacked the batch of {@link #fingerprint}. A regular fetch tells why.
   */
  boolean isLastBatchMissing;

  /** The epoch of the last leader whose log lacked {@link #offset}, or -1. */
  int missingOffsetEpoch = -1;

  /** The last batch before {@link #offset}, or null if it is unknown. */
  @Nullable Fingerprint fingerprint;

  SourcePosition.@Nullable ReadSpan readSpan;

  /** The connection of the last fetch request. */
  @Nullable SelectionKey requestConnectionKey;

  /** Where each broker last passed the check of {@link #fingerprint}. */
  private final Map<Integer, LogVersion> verifiedLogsByNodeId = new HashMap<>();

  /** The checksum of the batch that each broker last served at {@link #offset}, by topic name. */
  private final Map<Integer, Long> nextChecksumsByNodeId = new HashMap<>();

  /** For each log that lacks {@link #lastEpoch}, the offset at which its next epoch starts. */
  private final Map<LogVersion, Long> missingEpochEndOffsets = new HashMap<>();

  /** The leader epoch of the last fetch request, or -1. */
  int requestEpoch = -1;

  /** Replaces {@link #offset} and {@link #lastEpoch} in the next fetch. */
  @Nullable HeaderProbe pendingProbe;

  /** The probes that succeeded at {@link #offset}, each with its broker's id. */
  final Set<Map.Entry<Integer, HeaderProbe>> completedProbes = new HashSet<>();

  /** Consecutive responses that had room for the next batch and did not hold it. */
  int emptyResponseCount;

  /**
   * The failures and unconfirmed responses at {@link #offset}. Each moves the next fetch to another
   * replica.
   */
  int failureCount;

  /**
   * The follower that confirmed the last batches, or -1. It changes only when {@link #failureCount}
   * is reset, so that the rotation omits no replica.
   */
  int preferredFollowerId = -1;

  /** A replica loses committed records only at a restart or at a change of the leader epoch. */
  private record LogVersion(@Nullable SelectionKey connectionKey, int leaderEpoch) {}

  Cursor(TopicPartition partition, SourcePosition position) {
    this.partition = partition;
    offset = position.nextOffset();
    lastEpoch = position.leaderEpoch();
    fingerprint = position.fingerprint();
    readSpan = position.readSpan();
    isAtBatchStart =
        fingerprint != null && !fingerprint.isLogStart() && fingerprint.endOffset() == offset;
    if (fingerprint != null && isAtBatchStart) {
      confirmation.addPredecessor(fingerprint.checksum());
    }
  }

  /** Returns whether the log that the last request to {@code node} reads continues the position. */
  boolean isLogVerified(Node node) {
    return fingerprint == null
        || new LogVersion(requestConnectionKey, requestEpoch)
            .equals(verifiedLogsByNodeId.get(node.id()));
  }

  /** Returns whether {@code header} precedes the position, and is newer than all that was read. */
  boolean isUnreadBatch(RecordBatch header) {
    return readSpan != null
        && header.magic() >= RecordBatch.MAGIC_VALUE_V2
        && header.baseOffset() >= readSpan.firstOffset()
        && header.baseOffset() < offset
        && header.maxTimestamp() > readSpan.maxTimestampMillis()
        && header.isValid();
  }

  /** Returns whether log compaction had rewritten the last batch before it was read. */
  boolean hasRewrittenFingerprint() {
    return readSpan != null
        && fingerprint != null
        && readSpan.firstOffset() >= fingerprint.endOffset();
  }

  void markLogVerified(Node node) {
    verifiedLogsByNodeId.put(node.id(), new LogVersion(requestConnectionKey, requestEpoch));
  }

  /**
   * Returns whether {@code node} also served the first of {@code headers} before its last check of
   * {@link #fingerprint}. If not, that check is repeated. A deleted topic does not return, so a
   * batch that precedes a passed check is of the same topic as the fingerprint.
   */
  boolean confirmTopic(Node node, List<RecordBatch> headers) {
    if (fingerprint == null || headers.isEmpty()) {
      return true;
    }
    Long checksum = headers.getFirst().checksum();
    if (checksum.equals(nextChecksumsByNodeId.put(node.id(), checksum))) {
      return true;
    }
    verifiedLogsByNodeId.remove(node.id());
    return false;
  }

  void clearVerifiedLogs() {
    verifiedLogsByNodeId.clear();
  }

  /** Returns null unless the position names a batch. */
  @Nullable HeaderProbe createLastBatchProbe() {
    return fingerprint == null || fingerprint.isLogStart()
        ? null
        : new HeaderProbe.LastBatch(fingerprint, getLastFetchedEpoch());
  }

  /** Records that the log of the last request lacks {@link #lastEpoch}. */
  void recordMissingEpoch(long endOffset) {
    missingEpochEndOffsets.put(new LogVersion(requestConnectionKey, requestEpoch), endOffset);
  }

  /** Returns null unless the log of the last request lacks {@link #lastEpoch}. */
  @Nullable Long findMissingEpochEndOffset() {
    return missingEpochEndOffsets.get(new LogVersion(requestConnectionKey, requestEpoch));
  }

  /** A leader that is older than the last record is asked where its current epoch began. */
  int getLastFetchedEpoch() {
    if (findMissingEpochEndOffset() != null) {
      return -1;
    }
    return requestEpoch >= 0 && requestEpoch < lastEpoch ? requestEpoch - 1 : lastEpoch;
  }

  /** Returns false if {@code probe} has already succeeded on {@code node}. */
  boolean startProbe(Node node, HeaderProbe probe) {
    if (completedProbes.contains(Map.entry(node.id(), probe))) {
      return false;
    }
    pendingProbe = probe;
    return true;
  }

  /** Resets the state of the failures and probes at {@link #offset}. */
  void recordSuccess() {
    restartConfirmation();
    vote.clearResponses();
    missingOffsetEpoch = -1;
    hasReportedSuccess = true;
    emptyResponseCount = 0;
  }

  /** Compares the headers at {@link #offset} anew, beginning with the leader's. */
  void restartConfirmation() {
    confirmation.clearResponses();
    completedProbes.clear();
    failureCount = 0;
  }

  void advancePastBatches(List<FetchResult.SourceBatch> batches) {
    for (FetchResult.SourceBatch read : batches) {
      readSpan = read.extendSpan(readSpan, offset);
      offset = read.header().nextOffset();
    }
    FetchResult.SourceBatch batch = batches.getLast();
    recordSuccess();
    confirmation.replacePredecessor(batch.header());
    missingEpochEndOffsets.clear();
    nextChecksumsByNodeId.clear();
    lastEpoch = batch.header().partitionLeaderEpoch();
    fingerprint = batch.createFingerprint();
    isAtBatchStart = true;
  }

  /** Records a mismatch of leader epochs, and returns whether there was no success for long. */
  boolean hasEpochMismatchPersisted() {
    epochMismatchNanos = Objects.requireNonNullElse(epochMismatchNanos, System.nanoTime());
    return System.nanoTime() - epochMismatchNanos > MAX_EPOCH_MISMATCH.toNanos();
  }
}
