package io.loglake.ingest.fetch;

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

  /**
   * Returns whether log compaction may have removed a marker from {@code offset} to {@code batch}.
   */
  public static boolean mayFollowRemovedMarker(RecordBatch batch, long offset) {
    return batch.baseOffset() > offset || Objects.equals(batch.countOrNull(), 0);
  }

  /** Returns false for a batch that log compaction has emptied. */
  public static boolean isPartOfTransaction(RecordBatch batch) {
    return batch.isTransactional() && !Objects.equals(batch.countOrNull(), 0);
  }
}
