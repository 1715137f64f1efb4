package io.loglake.kafka.log;

import io.loglake.ingest.fetch.TransactionMarkers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Derives the aborted transactions of a fetch from their markers. These have checksums, unlike the
 * transaction index from which Kafka takes them.
 */
public final class MarkerScan {
  /** Smaller batches are validated, in case a flipped bit has disguised a marker. */
  private static final int MAX_MARKER_BYTES = 128;

  private final Map<Long, Long> firstOffsetsByProducerId = new HashMap<>();
  private final List<AbortedTransaction> abortedTransactions = new ArrayList<>();

  private MarkerScan() {}

  /**
   * Returns nothing if the index decides: it has no entry that could be corrupt, or the log is
   * corrupt or has changed before the last required marker.
   */
  public static Optional<List<AbortedTransaction>> findAbortedTransactions(
      UnifiedLog log, FetchDataInfo fetch) {
    // Listing segments takes the log's lock, which an append holds during its fsync.
    LogSegment activeSegment = log.activeSegment();
    long baseOffset = fetch.fetchOffsetMetadata.segmentBaseOffset;
    List<LogSegment> segments =
        baseOffset == activeSegment.baseOffset()
            ? List.of(activeSegment)
            : log.logSegments(baseOffset, Long.MAX_VALUE);
    if (segments.stream().allMatch(segment -> segment.txnIndex().isEmpty())
        || !(fetch.records instanceof FileRecords records)
        || !records.channel().equals(segments.getFirst().log().channel())) {
      return Optional.empty();
    }
    try {
      return new MarkerScan()
          .scanLog(records, segments, fetch.fetchOffsetMetadata.relativePositionInSegment);
    } catch (KafkaException _) {
      return Optional.empty();
    }
  }

  private Optional<List<AbortedTransaction>> scanLog(
      FileRecords records, List<LogSegment> segments, int startPosition) {
    int position = startPosition;
    for (RecordBatch batch : records.batches()) {
      // Log compaction can keep an empty batch without its marker.
      if (batch.isTransactional() && !Objects.equals(batch.countOrNull(), 0)) {
        firstOffsetsByProducerId.putIfAbsent(batch.producerId(), batch.baseOffset());
      }
      applyMarker(batch);
      position += batch.sizeInBytes();
    }
    for (LogSegment segment : segments) {
      var batches = segment.log().batchesFrom(position).iterator();
      while (!firstOffsetsByProducerId.isEmpty() && batches.hasNext()) {
        applyMarker(batches.next());
      }
      position = 0;
    }
    return firstOffsetsByProducerId.isEmpty() ? Optional.of(abortedTransactions) : Optional.empty();
  }

  private void applyMarker(RecordBatch batch) {
    if (batch.sizeInBytes() > MAX_MARKER_BYTES) {
      return;
    }
    batch.ensureValid();
    if (batch.isControlBatch()
        && firstOffsetsByProducerId.remove(batch.producerId()) instanceof Long firstOffset
        && TransactionMarkers.isAbortMarker(batch)) {
      abortedTransactions.add(
          new AbortedTransaction().setProducerId(batch.producerId()).setFirstOffset(firstOffset));
    }
  }
}
