package io.loglake.ingest.fetch;

import io.loglake.ingest.fetch.FetchResult.SourceBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** The transaction markers of one contiguous offset range of a partition. */
final class MarkerIndex {
  /** By offset. Of a producer's consecutive markers with one outcome, only the last is stored. */
  private final Map<Long, NavigableMap<Long, Outcome>> outcomesByProducerId = new HashMap<>();

  /** The first batch of each transaction that is open at {@link #endOffset}. */
  private final Map<Long, TransactionStart> startsByProducerId = new HashMap<>();

  private final List<MissingMarker> missingMarkers = new ArrayList<>();

  /** The replicas whose responses may have contributed to the range. */
  private final Set<Integer> nodeIds = new HashSet<>();

  private long startOffset;
  private long endOffset;

  /** The last offset in the range that may follow a marker that log compaction removed, or -1. */
  private long lastGapOffset = -1;

  private record TransactionStart(long offset, short producerEpoch) {}

  /** The producer's next transaction starts at {@code endOffset}. */
  private record MissingMarker(long producerId, long startOffset, long endOffset) {}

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
      clearMarkers();
      endOffset = offset;
    }
    startOffset = offset;
    missingMarkers.removeIf(missing -> missing.endOffset() <= offset);
    outcomesByProducerId.values().forEach(outcomes -> outcomes.headMap(offset).clear());
    outcomesByProducerId.values().removeIf(Map::isEmpty);
  }

  void clearMarkers() {
    outcomesByProducerId.clear();
    startsByProducerId.clear();
    missingMarkers.clear();
    nodeIds.clear();
    endOffset = startOffset;
    lastGapOffset = -1;
  }

  /** {@code batches} were fetched from an offset in the range, or from its end. */
  void addBatches(List<SourceBatch> batches) {
    for (SourceBatch batch : batches) {
      RecordBatch header = batch.header();
      if (header.nextOffset() > endOffset) {
        if (TransactionMarkers.mayFollowRemovedMarker(header, endOffset)) {
          startsByProducerId.clear();
          lastGapOffset = header.baseOffset();
        }
        endOffset = header.nextOffset();
        if (TransactionMarkers.isPartOfTransaction(header)) {
          if (header.isControlBatch()) {
            addMarker(header);
          } else {
            addDataBatch(header);
          }
        }
      }
    }
  }

  void addReplica(int nodeId) {
    nodeIds.add(nodeId);
  }

  boolean hasSeveralReplicas() {
    return nodeIds.size() > 1;
  }

  /** Also returns true if {@code offset} is beyond the range, as after {@link #clearMarkers}. */
  boolean hasGapAfter(long offset) {
    return lastGapOffset > offset || offset >= endOffset;
  }

  /** Returns null unless the range has the marker of the record at {@code recordOffset}. */
  @Nullable Outcome findOutcome(long producerId, long recordOffset) {
    NavigableMap<Long, Outcome> outcomes = outcomesByProducerId.get(producerId);
    var marker = outcomes == null ? null : outcomes.higherEntry(recordOffset);
    return marker == null ? null : marker.getValue();
  }

  /**
   * Returns the offset at which data of another producer epoch follows the record with no marker
   * between, or null.
   */
  @Nullable Long findUnmarkedEndOffset(long producerId, long recordOffset) {
    for (MissingMarker missing : missingMarkers) {
      if (missing.producerId() == producerId
          && missing.startOffset() <= recordOffset
          && recordOffset < missing.endOffset()) {
        return missing.endOffset();
      }
    }
    return null;
  }

  private void addDataBatch(RecordBatch batch) {
    TransactionStart start = startsByProducerId.get(batch.producerId());
    if (start != null) {
      if (start.producerEpoch() == batch.producerEpoch()) {
        return;
      }
      missingMarkers.add(new MissingMarker(batch.producerId(), start.offset(), batch.baseOffset()));
    }
    startsByProducerId.put(
        batch.producerId(), new TransactionStart(batch.baseOffset(), batch.producerEpoch()));
  }

  private void addMarker(RecordBatch marker) {
    // A timeout or fencing raises the marker's epoch, so a marker of any epoch ends the
    // transaction.
    startsByProducerId.remove(marker.producerId());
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
