package io.loglake.ingest.fetch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/** Withholds each transactional batch until its marker has confirmed its visibility. */
final class MarkerVerifier {
  private final FailureHandler failures;
  private final boolean allowsGaps;
  private final Consumer<FetchResult> resultConsumer;

  /** Outlives a cursor, so that the stripes of a long transaction share one search. */
  private final Map<Integer, MarkerIndex> markersByPartition = new HashMap<>();

  MarkerVerifier(
      FailureHandler failures, boolean allowsGaps, Consumer<FetchResult> resultConsumer) {
    this.failures = failures;
    this.allowsGaps = allowsGaps;
    this.resultConsumer = resultConsumer;
  }

  /**
   * The unconfirmed batches are fetched again. If they are the majority, a {@link
   * HeaderProbe.MarkerSearch} starts instead.
   */
  ValidatedBatches confirmByMarkers(Cursor cursor, Node node, ValidatedBatches validated) {
    MarkerIndex markers = getMarkers(cursor);
    markers.moveStartOffset(cursor.offset);
    markers.addReplica(node.id());
    ValidatedBatches confirmed = validated.confirmByMarkers(markers);
    int confirmedCount = confirmed.batches().size();
    if (confirmed.error() != null) {
      boolean mayLackAbortMarker =
          confirmedCount == 0
              && markers.hasSeveralReplicas()
              && validated.batches().stream()
                  .limit(1)
                  .anyMatch(batch -> !batch.isVisible() && mayLackMarker(cursor, batch.header()));
      // A contradicting marker may be from a log that Kafka has truncated since.
      markers.clearMarkers();
      if (mayLackAbortMarker) {
        // Another replica's log compaction may have removed the marker, so only this log decides.
        return confirmByMarkers(cursor, node, validated);
      }
    } else if (2 * confirmedCount < validated.batches().size()) {
      RecordBatch next = validated.batches().get(confirmedCount).header();
      cursor.pendingProbe =
          new HeaderProbe.MarkerSearch(
              markers.getEndOffset(), next.producerId(), next.lastOffset());
    }
    return confirmed;
  }

  void continueMarkerSearch(
      Cursor cursor,
      Node node,
      HeaderProbe.MarkerSearch search,
      FetchResponseData.PartitionData data) {
    MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
    ValidatedBatches validated =
        ValidatedBatches.splitRecords(records, List.of(), search.offset(), true, allowsGaps);
    MarkerIndex markers = getMarkers(cursor);
    markers.addReplica(node.id());
    markers.addBatches(validated.batches());
    if (markers.findOutcome(search.producerId(), search.recordOffset()) != null) {
      return;
    }
    cursor.pendingProbe =
        new HeaderProbe.MarkerSearch(
            markers.getEndOffset(), search.producerId(), search.recordOffset());
    if (!validated.batches().isEmpty()) {
      cursor.emptyResponseCount = 0;
      resultConsumer.accept(
          new FetchResult.AwaitingMarker(data.partitionIndex(), markers.getEndOffset()));
    } else if (validated.error() instanceof String cause) {
      if (HeaderProbe.listHeaders(records).stream()
          .anyMatch(header -> header.baseOffset() < search.offset())) {
        // Kafka may have truncated the indexed range, whose end is then within a new batch.
        markers.clearMarkers();
      }
      failures.switchReplica(cursor, node, cause);
    } else if (data.highWatermark() > search.offset() && data.errorCode() == Errors.NONE.code()) {
      failures.handleEmptyResponse(cursor, node, records.sizeInBytes() > 0);
      // Another fetch at the position would consume the read quota for which the search waits.
      cursor.pendingProbe = search;
    } else {
      markers.clearMarkers();
      failures.switchReplica(
          cursor,
          node,
          "The log has no marker for the transaction at offset " + search.recordOffset());
    }
  }

  /** Returns whether {@code batch} may have the outcome of a later transaction. */
  boolean mayLackMarker(Cursor cursor, RecordBatch batch) {
    return batch.isTransactional() && getMarkers(cursor).hasGapAfter(batch.lastOffset());
  }

  void clearMarkers(int partition) {
    markersByPartition.remove(partition);
  }

  private MarkerIndex getMarkers(Cursor cursor) {
    return markersByPartition.computeIfAbsent(cursor.partition.partition(), _ -> new MarkerIndex());
  }
}
