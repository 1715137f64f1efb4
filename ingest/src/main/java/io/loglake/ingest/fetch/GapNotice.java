package io.loglake.ingest.fetch;

import java.util.List;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * An entry among the aborted transactions of a fetch response, with which the bundled Kafka tells a
 * writer that a later segment may be missing. The other entries may then reflect the markers of
 * later transactions. Its producer id matches no transactional batch.
 */
public final class GapNotice {
  /** Only clients with this {@code client.id} receive the entry. */
  public static final String CLIENT_ID = "loglake-writer";

  private GapNotice() {}

  public static AbortedTransaction createEntry() {
    return new AbortedTransaction()
        .setProducerId(RecordBatch.NO_PRODUCER_ID)
        .setFirstOffset(Long.MAX_VALUE);
  }

  static boolean containsEntry(List<AbortedTransaction> abortedTransactions) {
    return abortedTransactions.stream()
        .anyMatch(entry -> entry.producerId() == RecordBatch.NO_PRODUCER_ID);
  }
}
