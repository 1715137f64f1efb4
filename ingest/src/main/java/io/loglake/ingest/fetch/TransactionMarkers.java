package io.loglake.ingest.fetch;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Reads the outcomes of transactions from their control batches. */
public final class TransactionMarkers {
  private TransactionMarkers() {}

  /** Returns false for a control batch that log compaction has emptied. */
  public static boolean isAbortMarker(RecordBatch controlBatch) {
    var records = controlBatch.iterator();
    return records.hasNext()
        && ControlRecordType.parse(records.next().key()) == ControlRecordType.ABORT;
  }

  /** Returns false for a batch that log compaction has emptied. */
  public static boolean isPartOfTransaction(RecordBatch batch) {
    return batch.isTransactional() && !Objects.equals(batch.countOrNull(), 0);
  }

  static String formatContradiction(long offset) {
    return "The transaction index is corrupt: it contradicts the marker of the batch at offset "
        + offset;
  }

  /** Counts the batches before the first one whose marker is not in {@code batches}. */
  static int countConfirmedBatches(List<FetchResult.SourceBatch> batches) {
    Map<Long, Integer> firstIndexesByProducerId = new HashMap<>();
    for (int index = 0; index < batches.size(); index++) {
      RecordBatch header = batches.get(index).header();
      if (header.isControlBatch()) {
        firstIndexesByProducerId.remove(header.producerId());
      } else if (isPartOfTransaction(header)) {
        firstIndexesByProducerId.putIfAbsent(header.producerId(), index);
      }
    }
    return firstIndexesByProducerId.isEmpty()
        ? batches.size()
        : Collections.min(firstIndexesByProducerId.values());
  }

  /** Counts the leading batches whose visibility no marker in {@code batches} contradicts. */
  static int countConsistentBatches(List<FetchResult.SourceBatch> batches) {
    Map<Long, Boolean> isAbortedByProducerId = new HashMap<>();
    int consistentCount = batches.size();
    for (int index = batches.size() - 1; index >= 0; index--) {
      RecordBatch header = batches.get(index).header();
      if (!isPartOfTransaction(header)) {
        continue;
      }
      if (header.isControlBatch()) {
        isAbortedByProducerId.put(header.producerId(), isAbortMarker(header));
      } else if (Objects.equals(
          isAbortedByProducerId.get(header.producerId()), batches.get(index).isVisible())) {
        consistentCount = index;
      }
    }
    return consistentCount;
  }
}
