package io.loglake.writer;

import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.SourcePosition.OpenTransaction;
import io.loglake.ingest.fetch.FetchResult;
import io.loglake.ingest.fetch.TransactionMarkers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * The read state of one partition share. It can move between the readers of a writer without
 * reading anything twice. Non-volatile fields belong to the reader that holds the task.
 */
final class PartitionTask {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  final PartitionShare share;
  final AtomicReference<@Nullable SourceReader> holder = new AtomicReference<>();

  /** Null while the task waits to start, or is stopped. */
  volatile @Nullable ReadSession session;

  /** The records behind the end of the log at the last fetch. */
  volatile long lagRecords;

  volatile boolean isLagKnown;

  /** Why the last attempt to read failed, or null if it succeeded. */
  volatile @Nullable String failure;

  final AtomicLong recentRecordCount = new AtomicLong();

  /** Where the session started. */
  SourcePosition sessionStart;

  /** The start of the range that is not yet in a converted batch, and its end. */
  SourcePosition rangeStart;

  SourcePosition position;

  /** The first transaction event of each producer in that range. Only a stripe records them. */
  private final Map<Long, OpenTransactions.Event> firstEventsByProducerId = new HashMap<>();

  /** Whether the fetcher is positioned for this task. */
  boolean isFetching;

  long nextAttemptNanos = System.nanoTime();

  /** The records below this offset existed at {@link #observedNanos}. */
  private long observedEndOffset;

  private long observedNanos;

  PartitionTask(PartitionShare share) {
    this.share = share;
    sessionStart = rangeStart = position = new SourcePosition("", 0, -1);
  }

  void startSession(SourcePosition committed) {
    long firstOffset = share.findNextOffset(committed.nextOffset());
    sessionStart = committed;
    observedEndOffset = 0;
    firstEventsByProducerId.clear();
    rangeStart =
        position =
            firstOffset == committed.nextOffset()
                ? committed
                : new SourcePosition(committed.topicId(), firstOffset, -1);
    session = new ReadSession(share, firstOffset);
    nextAttemptNanos = System.nanoTime();
  }

  /** Ends the session without invalidating its rows. The next one starts after a delay. */
  void endSession() {
    session = null;
    isFetching = false;
    lagRecords = 0;
    nextAttemptNanos = System.nanoTime() + RETRY_DELAY.toNanos();
  }

  /** Keeps the session and its rows, and fetches from the position again after a delay. */
  void postponeFetch(String cause) {
    failure = cause;
    isFetching = false;
    nextAttemptNanos = System.nanoTime() + RETRY_DELAY.toNanos();
  }

  /**
   * Returns a time at which {@code batch} of {@code result} existed. It stays the same when the
   * batch is fetched again, so that a slow registry's answer about its schema ids still applies.
   */
  long observeBatch(FetchResult.SourceBatch batch, FetchResult.Batches result) {
    if (batch.header().nextOffset() > observedEndOffset) {
      observedEndOffset = result.batches().getLast().header().nextOffset();
      observedNanos = System.nanoTime();
    }
    return observedNanos;
  }

  /**
   * Returns whether the position is the start of a stripe whose predecessor may not be committed.
   */
  boolean followsOtherStripe() {
    return share.isStriped()
        && !position.equals(sessionStart)
        && position.nextOffset() % share.stripeLength() == 0;
  }

  /** A stripe also reads the record before it, whose batch the preceding stripe must end in. */
  boolean needsPrecedingBatch() {
    return position.fingerprint() == null && followsOtherStripe();
  }

  /** Returns why {@code batch} must not follow the position, or null. */
  @Nullable String findStopReason(FetchResult.SourceBatch batch) {
    RecordBatch header = batch.header();
    if (position.lostTimestampMillis() instanceof Long lostMillis
        && header.maxTimestamp() <= lostMillis) {
      return "The records from offset %d are not newer than those that Kafka had lost, so they may be saved ones that have returned"
          .formatted(position.nextOffset());
    }
    if (needsResume(batch)) {
      return "Kafka wrote no marker for the transaction of producer %d, so the outcome of its records from offset %d up to its next transaction at offset %d is unknown. RESUME INGEST %s"
          .formatted(
              header.producerId(),
              Math.max(header.baseOffset(), position.nextOffset()),
              batch.nextTransactionOffset(),
              batch.isVisible() ? "saves them as committed" : "omits them as aborted");
    }
    return OpenTransactions.findEvent(batch) instanceof OpenTransactions.Event event
        ? OpenTransactions.findContradiction(listOpenTransactions(header), event)
        : null;
  }

  /** Returns the open transactions with which a session passes a stop at {@code batch}. */
  List<OpenTransaction> listResumeTransactions(FetchResult.SourceBatch batch) {
    if (!needsResume(batch)) {
      return List.of();
    }
    RecordBatch header = batch.header();
    List<OpenTransaction> transactions = new ArrayList<>(position.openTransactions());
    transactions.removeIf(open -> open.producerId() == header.producerId());
    transactions.add(
        new OpenTransaction(
            header.producerId(),
            header.producerEpoch(),
            header.baseOffset(),
            !batch.isVisible(),
            true));
    return transactions;
  }

  private boolean needsResume(FetchResult.SourceBatch batch) {
    return batch.lacksMarker()
        && batch.header().nextOffset() > position.nextOffset()
        && !(OpenTransactions.findTransaction(
                    position.openTransactions(), batch.header().producerId())
                instanceof OpenTransaction open
            && open.isResumed()
            && open.producerEpoch() == batch.header().producerEpoch());
  }

  /** {@code nextOffset} is in {@code batch}, at its end, or in the gap before it. */
  void advancePosition(FetchResult.SourceBatch batch, long nextOffset) {
    RecordBatch header = batch.header();
    boolean isInBatch = header.baseOffset() < nextOffset;
    List<OpenTransaction> transactions = listOpenTransactions(header);
    if (isInBatch && OpenTransactions.findEvent(batch) instanceof OpenTransactions.Event event) {
      transactions = OpenTransactions.applyEvent(transactions, event);
      if (share.isStriped()) {
        firstEventsByProducerId.putIfAbsent(event.producerId(), event);
      }
    }
    position =
        new SourcePosition(
            position.topicId(),
            nextOffset,
            isInBatch ? header.partitionLeaderEpoch() : -1,
            batch.createFingerprint(),
            transactions,
            null,
            batch.extendSpan(position.readSpan(), position.nextOffset()));
  }

  /** Returns the range that is not yet in a converted batch, and starts the next one. */
  ReadSession.Range takeRange() {
    var range =
        new ReadSession.Range(
            Objects.requireNonNull(session),
            rangeStart,
            position,
            Map.copyOf(firstEventsByProducerId));
    rangeStart = position;
    firstEventsByProducerId.clear();
    return range;
  }

  /** Returns only resumed ones if log compaction may have removed a marker up to {@code next}. */
  private List<OpenTransaction> listOpenTransactions(RecordBatch next) {
    return TransactionMarkers.mayFollowRemovedMarker(next, position.nextOffset())
        ? OpenTransactions.listResumedTransactions(position.openTransactions())
        : position.openTransactions();
  }

  boolean hasValidSession() {
    ReadSession current = session;
    return current != null && current.isValid();
  }

  void recordLag(long recordCount) {
    lagRecords = recordCount;
    isLagKnown = true;
    if (recordCount == 0 && session instanceof ReadSession current) {
      current.recordLogEnd();
    }
  }

  void invalidateSession() {
    ReadSession current = session;
    if (current != null) {
      current.invalidate();
    }
  }
}
