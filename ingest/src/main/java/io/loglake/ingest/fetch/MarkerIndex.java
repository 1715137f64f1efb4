package io.loglake.ingest.fetch;

import io.loglake.ingest.fetch.FetchResult.SourceBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** The transaction markers of one contiguous offset range of a partition. */
final class MarkerIndex {
  /** By offset. Of a producer's consecutive markers with one outcome, only the last is stored. */
  private final Map<Long, NavigableMap<Long, Outcome>> outcomesByProducerId = new HashMap<>();

  private long startOffset;
  private long endOffset;

  enum Outcome {
    COMMITTED,
    ABORTED
  }

  /** Returns the first offset after the range. */
  long getEndOffset() {
    return endOffset;
  }

  /** Makes the range start at {@code offset}. It becomes empty unless it contains that offset. */
  void moveStartOffset(long offset) {
    if (offset < startOffset || offset >= endOffset) {
      outcomesByProducerId.clear();
      endOffset = offset;
    }
    startOffset = offset;
    outcomesByProducerId.values().forEach(outcomes -> outcomes.headMap(offset).clear());
    outcomesByProducerId.values().removeIf(Map::isEmpty);
  }

  void clearMarkers() {
    outcomesByProducerId.clear();
    endOffset = startOffset;
  }

  /** {@code batches} were fetched from an offset in the range, or from its end. */
  void addBatches(List<SourceBatch> batches) {
    for (SourceBatch batch : batches) {
      RecordBatch header = batch.header();
      if (header.nextOffset() > endOffset) {
        endOffset = header.nextOffset();
        if (header.isControlBatch() && TransactionMarkers.isPartOfTransaction(header)) {
          addMarker(header);
        }
      }
    }
  }

  /** Returns null unless the range has the marker of the record at {@code recordOffset}. */
  @Nullable Outcome findOutcome(long producerId, long recordOffset) {
    NavigableMap<Long, Outcome> outcomes = outcomesByProducerId.get(producerId);
    var marker = outcomes == null ? null : outcomes.higherEntry(recordOffset);
    return marker == null ? null : marker.getValue();
  }

  private void addMarker(RecordBatch marker) {
    Outcome outcome =
        TransactionMarkers.isAbortMarker(marker) ? Outcome.ABORTED : Outcome.COMMITTED;
    NavigableMap<Long, Outcome> outcomes =
        outcomesByProducerId.computeIfAbsent(marker.producerId(), _ -> new TreeMap<>());
    if (!outcomes.isEmpty() && outcomes.lastEntry().getValue() == outcome) {
      outcomes.pollLastEntry();
    }
    outcomes.put(marker.baseOffset(), outcome);
  }
}
