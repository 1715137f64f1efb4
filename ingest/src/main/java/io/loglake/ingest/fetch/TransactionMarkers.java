package io.loglake.ingest.fetch;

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

  /** Counts the leading batches whose visibility no marker in {@code batches} contradicts. */
  static int countConsistentBatches(List<FetchResult.SourceBatch> batches) {
    Map<Long, Boolean> isAbortedByProducerId = new HashMap<>();
    int consistentCount = batches.size();
    for (int index = batches.size() - 1; index >= 0; index--) {
      RecordBatch header = batches.get(index).header();
      if (!header.isTransactional() || Objects.equals(header.countOrNull(), 0)) {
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
