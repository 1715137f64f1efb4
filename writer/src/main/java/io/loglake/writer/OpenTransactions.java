package io.loglake.writer;

import io.loglake.core.table.SourcePosition.OpenTransaction;
import io.loglake.ingest.fetch.FetchResult;
import io.loglake.ingest.fetch.TransactionMarkers;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Follows each transaction to its marker. Its records are saved or omitted before that, as the
 * broker's transaction index states, and that index can be wrong.
 */
final class OpenTransactions {
  /** A batch of a transaction, or its marker. */
  record Event(
      long producerId, short producerEpoch, long offset, boolean isMarker, boolean isAborted) {}

  private OpenTransactions() {}

  /** Returns null unless {@code batch} is transactional and has records. */
  static @Nullable Event findEvent(FetchResult.SourceBatch batch) {
    RecordBatch header = batch.header();
    if (batch.isCompacted() || !TransactionMarkers.isPartOfTransaction(header)) {
      return null;
    }
    return new Event(
        header.producerId(),
        header.producerEpoch(),
        header.baseOffset(),
        header.isControlBatch(),
        header.isControlBatch() ? TransactionMarkers.isAbortMarker(header) : !batch.isVisible());
  }

  /** Returns how {@code event} contradicts the outcome of one of {@code transactions}, or null. */
  static @Nullable String findContradiction(List<OpenTransaction> transactions, Event event) {
    OpenTransaction open = findTransaction(transactions, event.producerId());
    if (open == null || open.isResumed()) {
      return null;
    }
    String cause;
    if (!event.isMarker() && event.producerEpoch() != open.producerEpoch()) {
      cause = "Kafka wrote no marker for it before the producer's next transaction at offset ";
    } else if (event.isAborted() != open.isAborted()) {
      cause =
          "Kafka's transaction index is corrupt, because it has the opposite outcome at offset ";
    } else {
      return null;
    }
    return "The records of the transaction of producer %d from offset %d were %s, which may be wrong: %s%d"
        .formatted(
            open.producerId(),
            open.firstOffset(),
            open.isAborted() ? "omitted as aborted" : "saved as committed",
            cause,
            event.offset());
  }

  static List<OpenTransaction> listResumedTransactions(List<OpenTransaction> transactions) {
    return transactions.stream().filter(OpenTransaction::isResumed).toList();
  }

  /** A marker ends its producer's transaction, and so does a batch of another producer epoch. */
  static List<OpenTransaction> applyEvent(List<OpenTransaction> transactions, Event event) {
    OpenTransaction open = findTransaction(transactions, event.producerId());
    if (open == null
        ? event.isMarker()
        : !event.isMarker() && event.producerEpoch() == open.producerEpoch()) {
      return transactions;
    }
    List<OpenTransaction> updated = new ArrayList<>(transactions);
    updated.remove(open);
    if (!event.isMarker()) {
      updated.add(
          new OpenTransaction(
              event.producerId(), event.producerEpoch(), event.offset(), event.isAborted(), false));
    }
    return updated;
  }

  static @Nullable OpenTransaction findTransaction(
      List<OpenTransaction> transactions, long producerId) {
    for (OpenTransaction transaction : transactions) {
      if (transaction.producerId() == producerId) {
        return transaction;
      }
    }
    return null;
  }
}
