package io.loglake.ingest.fetch;

import io.loglake.core.table.SourcePosition.Fingerprint;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that a replica's log continues a {@link Cursor}, and evaluates its {@link HeaderProbe}s.
 */
final class ReplicaProber {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaProber.class);

  private final ReplicaSelector replicas;
  private final FailureHandler failures;
  private final MarkerVerifier markers;
  private final boolean allowsGaps;

  ReplicaProber(
      ReplicaSelector replicas,
      FailureHandler failures,
      MarkerVerifier markers,
      boolean allowsGaps) {
    this.replicas = replicas;
    this.failures = failures;
    this.markers = markers;
    this.allowsGaps = allowsGaps;
  }

  void handleProbe(
      Cursor cursor,
      Node node,
      HeaderProbe probe,
      FetchResponseData.PartitionData data,
      boolean hasCapacity) {
    MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
    List<RecordBatch> headers = HeaderProbe.listHeaders(records);
    if (headers.isEmpty() && !hasCapacity && data.errorCode() == Errors.NONE.code()) {
      return;
    }
    cursor.pendingProbe = null;
    String cause =
        switch (probe) {
          case HeaderProbe.Successor successor -> successor.findContradiction(data);
          case HeaderProbe.BatchStart start -> start.findContradiction(headers, allowsGaps);
          case HeaderProbe.Predecessor _,
              HeaderProbe.CurrentEpoch _,
              HeaderProbe.LastBatch _,
              HeaderProbe.MarkerSearch _ ->
              null;
        };
    if (cause != null) {
      failures.switchReplica(
          cursor, node, "The batch at offset %d is corrupt: %s".formatted(cursor.offset, cause));
    } else if (probe instanceof HeaderProbe.LastBatch lastBatch) {
      verifyLastBatch(cursor, node, lastBatch, data, headers);
    } else if (probe instanceof HeaderProbe.MarkerSearch search) {
      markers.continueMarkerSearch(cursor, node, search, data);
    } else if (probe instanceof HeaderProbe.Predecessor predecessor) {
      if (headers.stream().filter(cursor::isUnreadBatch).findFirst().orElse(null)
          instanceof RecordBatch unread) {
        failures.handleDivergence(cursor, node, unread.baseOffset());
        return;
      }
      if (!cursor.isAtBatchStart
          && !headers.isEmpty()
          && headers.getFirst().nextOffset() == cursor.offset) {
        cursor.confirmation.addPredecessor(headers.getFirst().checksum());
      }
      headers.stream()
          .takeWhile(header -> header.nextOffset() <= cursor.offset)
          .reduce((last, next) -> next.nextOffset() > last.nextOffset() ? next : last)
          .ifPresent(header -> cursor.confirmation.recordEarlierBatch(node.id(), header));
      cursor.pendingProbe =
          predecessor.createNextProbe(headers, cursor.offset, Math.max(0, data.logStartOffset()));
      if (cursor.pendingProbe == null) {
        cursor.completedProbes.add(
            Map.entry(node.id(), HeaderProbe.Predecessor.createFirstProbe(cursor.offset)));
      }
    } else {
      cursor.completedProbes.add(Map.entry(node.id(), probe));
    }
  }

  /**
   * Handles a regular response of a replica that has not served the last batch. Returns whether the
   * response can be used.
   */
  boolean verifyLogStart(Cursor cursor, Node node, FetchResponseData.PartitionData data) {
    Fingerprint fingerprint = Objects.requireNonNull(cursor.fingerprint);
    if (data.logStartOffset() >= fingerprint.endOffset()) {
      cursor.markLogVerified(node);
      return true;
    }
    if (fingerprint.isLogStart() && data.logStartOffset() >= 0) {
      failures.handleDivergence(cursor, node, cursor.offset);
      return false;
    }
    if (FetchResponse.recordsSize(data) > 0) {
      failures.handleEmptyResponse(cursor, node, false);
      return false;
    }
    return true;
  }

  /**
   * Returns the leading batches of {@code fetched} whose headers are expected or confirmed. If
   * there are none, the next fetch is a probe or goes to another replica.
   */
  List<FetchResult.SourceBatch> confirmHeaders(
      Cursor cursor,
      Node node,
      FetchResponseData.PartitionData data,
      List<FetchResult.SourceBatch> fetched,
      long endOffset) {
    List<FetchResult.SourceBatch> batches = fetched;
    int leaderEpoch = replicas.getLeaderEpoch(cursor);
    boolean hasUnexpectedHeader =
        UnexpectedHeaders.hasUnexpectedHeader(cursor, batches, leaderEpoch, endOffset);
    if (hasUnexpectedHeader && replicas.hasSeveralReplicas(cursor)) {
      if (batches.getFirst().header().baseOffset() > cursor.offset
          && cursor.offset > Math.max(0, data.logStartOffset())
          && cursor.startProbe(node, HeaderProbe.Predecessor.createFirstProbe(cursor.offset))) {
        return List.of();
      }
      batches = cursor.confirmation.confirmBatches(node.id(), batches);
      if (batches.isEmpty()) {
        if (!cursor.confirmation.hasContradiction(node.id())) {
          cursor.failureCount++;
        } else {
          String cause =
              "The batch at offset %d is corrupt: its header differs between replicas"
                  .formatted(cursor.offset);
          LOG.warn("Cannot fetch {}: {}", cursor.partition, cause);
          failures.switchReplica(cursor, node, cause);
        }
        return List.of();
      }
      hasUnexpectedHeader = !cursor.confirmation.hasSeveralResponses();
    }
    if (hasUnexpectedHeader) {
      RecordBatch first = batches.getFirst().header();
      if (UnexpectedHeaders.startBatchStartProbe(cursor, node, first, data.logStartOffset())
          || UnexpectedHeaders.startGapProbe(cursor, node, first, data.logStartOffset())) {
        return List.of();
      }
      batches =
          UnexpectedHeaders.confirmByProbes(
              cursor, node, batches, leaderEpoch, endOffset, allowsGaps);
    }
    return batches;
  }

  /**
   * Returns the leading {@code batches} that the {@link ReplicaVote} accepts. If there are none,
   * the next fetch goes to another replica, or the position is read again with the recorded votes.
   */
  List<FetchResult.SourceBatch> confirmByVote(
      Cursor cursor, Node node, List<FetchResult.SourceBatch> batches) {
    List<FetchResult.SourceBatch> decided =
        cursor.vote.decideBatches(
            node.id(),
            batches,
            replicas.countInSyncReplicas(cursor),
            header -> markers.mayLackMarker(cursor, header));
    if (decided.isEmpty() && cursor.vote.isAbandoned()) {
      // The markers of this replica may contradict the only response that the vote accepts.
      markers.clearMarkers(cursor.partition.partition());
      failures.switchReplica(
          cursor,
          node,
          "The replicas disagree at offset %d: broker %d lacks records that most of them have"
              .formatted(cursor.offset, node.id()));
    } else if (decided.isEmpty()) {
      cursor.vote.recordRejection(node.id());
      if (cursor.vote.isAbandoned()) {
        cursor.restartConfirmation();
      } else {
        cursor.failureCount++;
      }
    }
    return decided;
  }

  private static void acceptLastBatch(Cursor cursor, Node node, HeaderProbe.LastBatch probe) {
    cursor.markLogVerified(node);
    cursor.completedProbes.add(Map.entry(node.id(), probe));
  }

  private void verifyLastBatch(
      Cursor cursor,
      Node node,
      HeaderProbe.LastBatch probe,
      FetchResponseData.PartitionData data,
      List<RecordBatch> headers) {
    long baseOffset = probe.fingerprint().baseOffset();
    if (FetchResponse.isDivergingEpoch(data)) {
      long epochEndOffset = data.divergingEpoch().endOffset();
      if (allowsGaps && epochEndOffset >= cursor.offset) {
        // A replica that was built from a compacted log lacks the epochs that have no batch left.
        cursor.recordMissingEpoch(epochEndOffset);
        cursor.pendingProbe = cursor.createLastBatchProbe();
      } else {
        failures.handleDivergence(cursor, node, epochEndOffset);
      }
    } else if (cursor.findMissingEpochEndOffset() instanceof Long epochEndOffset
        && (headers.isEmpty()
            || headers.getFirst().baseOffset() < cursor.offset
            || headers.getFirst().partitionLeaderEpoch() <= cursor.lastEpoch)) {
      failures.handleDivergence(cursor, node, epochEndOffset);
    } else if (FetchResponse.recordsSize(data) == 0) {
      cursor.isLastBatchMissing = true;
    } else {
      switch (FingerprintCheck.compareHeaders(
          probe.fingerprint(), cursor.hasRewrittenFingerprint(), headers, allowsGaps)) {
        case PASSED -> acceptLastBatch(cursor, node, probe);
        case REMOVED -> {
          // Only the batches before it can show that the log was rolled back.
          HeaderProbe search = HeaderProbe.Predecessor.createFirstProbe(cursor.offset);
          if (cursor.readSpan == null || !cursor.startProbe(node, search)) {
            acceptLastBatch(cursor, node, probe);
          }
        }
        case DIVERGED -> failures.handleDivergence(cursor, node, baseOffset);
        case CORRUPT ->
            failures.switchReplica(
                cursor,
                node,
                "The batch at offset %d or the next one has a corrupt header"
                    .formatted(baseOffset));
      }
    }
  }
}
