package io.loglake.kafka.patch;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import kafka.cluster.Partition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.server.LogAppendResult;
import org.apache.kafka.server.LogAppendResult.LogAppendSummary;
import org.apache.kafka.storage.internals.log.BatchMetadata;
import org.apache.kafka.storage.internals.log.LeaderHwChange;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.ProducerStateEntry;
import org.apache.kafka.storage.internals.log.RecordValidationStats;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * Corrects Kafka's decision whether a batch with a used sequence number is a retry.
 *
 * <p>Kafka remembers five batches of each producer, and after a restart only one. It refuses the
 * retry of an older batch as out of order, and the producer then repeats its unacknowledged records
 * under a new epoch. Such a batch is searched in the log.
 *
 * <p>After an abort, librdkafka gives the sequence numbers of unacknowledged batches to new
 * records, which Kafka acknowledges and drops. A transactional batch therefore counts as a retry
 * only of a batch in the open transaction.
 */
final class RetriedBatches {
  /** Leaves most request threads to other requests. */
  private static final int MAX_CONCURRENT_SEARCHES = 2;

  /** Bounds the time for which a search occupies a request thread. */
  private static final int MAX_SEARCHED_BATCHES = 1 << 20;

  private static final int FIRST_WINDOW_OFFSETS = 256;

  private final Semaphore searchPermits = new Semaphore(MAX_CONCURRENT_SEARCHES);

  /** A copy of a producer's state, which Kafka modifies under the log's lock. */
  private record ProducerState(BatchMetadata lastBatch, OptionalLong transactionStartOffset) {}

  /** Returns whether {@link #correctResult} may change {@code result}. */
  static boolean needsCorrection(RecordBatch batch, LogAppendResult result) {
    return result.error() == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER
        || (result.error() == Errors.NONE && batch.isTransactional());
  }

  /**
   * Returns the response to a client's {@code batch}, whose append had {@code result}. As for any
   * append, Kafka sends a success once the in-sync replicas have its offsets.
   */
  LogAppendResult correctResult(Partition partition, RecordBatch batch, LogAppendResult result)
      throws IOException {
    int leaderEpoch = partition.getLeaderEpoch();
    UnifiedLog log = partition.localLogOrException();
    ProducerState state = findProducerState(log, batch);
    LogAppendResult corrected =
        result.error() == Errors.NONE
            ? checkAcknowledgement(state, result)
            : resolveRefusal(log, batch, state, result);
    // A follower may truncate its log at any time.
    return corrected.equals(result)
            || (partition.isLeader() && partition.getLeaderEpoch() == leaderEpoch)
        ? corrected
        : replaceError(result, Errors.NOT_LEADER_OR_FOLLOWER);
  }

  private static LogAppendResult checkAcknowledgement(
      @Nullable ProducerState state, LogAppendResult result) {
    return state != null
            && result.logAppendSummary().firstOffset()
                >= state.transactionStartOffset().orElse(Long.MAX_VALUE)
        ? result
        : requestNewEpoch(result);
  }

  private LogAppendResult resolveRefusal(
      UnifiedLog log, RecordBatch retry, @Nullable ProducerState state, LogAppendResult refusal)
      throws IOException {
    if (state == null || isBefore(state.lastBatch().lastSeq(), retry.baseSequence())) {
      // The log has no batch with this epoch and sequence number.
      return refusal;
    }
    if (retry.isTransactional() && state.transactionStartOffset().isEmpty()) {
      return requestNewEpoch(refusal);
    }
    if (!searchPermits.tryAcquire()) {
      // Producers retry this error, and know that the batch may have been appended.
      return replaceError(refusal, Errors.REQUEST_TIMED_OUT);
    }
    try {
      long startOffset = state.transactionStartOffset().orElse(0);
      return findLastBatchUpTo(log, retry, startOffset, state.lastBatch().lastOffset() + 1)
          .filter(
              batch ->
                  batch.baseSequence() == retry.baseSequence()
                      && batch.lastSequence() == retry.lastSequence()
                      && batch.isTransactional() == retry.isTransactional()
                      && batch.isValid())
          .map(original -> createResult(log, original))
          .orElse(refusal);
    } finally {
      searchPermits.release();
    }
  }

  /** Returns null unless the producer's last batch has the epoch of {@code batch}. */
  private static @Nullable ProducerState findProducerState(UnifiedLog log, RecordBatch batch) {
    synchronized (KafkaField.LOG_LOCK.readValue(log)) {
      ProducerStateEntry entry =
          log.producerStateManager().lastEntry(batch.producerId()).orElse(null);
      return entry == null
              || entry.producerEpoch() != batch.producerEpoch()
              || entry.batchMetadata().isEmpty()
          ? null
          : new ProducerState(
              List.copyOf(entry.batchMetadata()).getLast(), entry.currentTxnFirstOffset());
    }
  }

  /**
   * Returns the producer's last batch between the offsets whose sequence number does not follow
   * that of {@code retry}. Reads backward in windows of doubling size, so that the cost depends on
   * that batch's age and not on the size of the log.
   */
  private static Optional<RecordBatch> findLastBatchUpTo(
      UnifiedLog log, RecordBatch retry, long startOffset, long endOffset) throws IOException {
    int batchCount = 0;
    long windowOffsets = FIRST_WINDOW_OFFSETS;
    long windowEnd = endOffset;
    // A segment may still hold trimmed batches.
    for (LogSegment segment : log.logSegments(startOffset, endOffset).reversed()) {
      long minOffset = Math.max(startOffset, segment.baseOffset());
      while (windowEnd > minOffset && batchCount < MAX_SEARCHED_BATCHES) {
        long windowStart = Math.max(minOffset, windowEnd - windowOffsets);
        var start = segment.translateOffset(windowStart);
        RecordBatch match = null;
        for (RecordBatch batch :
            segment.log().batchesFrom(start == null ? segment.size() : start.position)) {
          if (batch.baseOffset() >= windowEnd) {
            break;
          }
          batchCount++;
          if (batch.producerId() == retry.producerId()
              && batch.producerEpoch() == retry.producerEpoch()
              && !batch.isControlBatch()
              && !isBefore(retry.baseSequence(), batch.baseSequence())) {
            match = batch;
          }
        }
        if (match != null) {
          return Optional.of(match);
        }
        windowEnd = windowStart;
        windowOffsets = Math.min(2 * windowOffsets, MAX_SEARCHED_BATCHES);
      }
    }
    return Optional.empty();
  }

  /** Sequence numbers have 31 bits and wrap around. */
  static boolean isBefore(int sequence, int otherSequence) {
    return ((sequence - otherSequence) << 1) < 0;
  }

  /**
   * After this error a producer aborts its transaction and continues under a new epoch. To
   * librdkafka, a sequence number that is out of order is a fatal error.
   */
  private static LogAppendResult requestNewEpoch(LogAppendResult result) {
    return replaceError(result, Errors.UNKNOWN_PRODUCER_ID);
  }

  /** Omits the offsets, which belong to no accepted batch. */
  static LogAppendResult replaceError(LogAppendResult result, Errors error) {
    return createRefusal(error.exception(), result.logAppendSummary().logStartOffset());
  }

  static LogAppendResult createRefusal(ApiException cause, long logStartOffset) {
    return new LogAppendResult(
        createSummary(-1, -1, RecordBatch.NO_TIMESTAMP, logStartOffset), Optional.of(cause), true);
  }

  private static LogAppendResult createResult(UnifiedLog log, RecordBatch original) {
    long appendTime =
        original.timestampType() == TimestampType.LOG_APPEND_TIME
            ? original.maxTimestamp()
            : RecordBatch.NO_TIMESTAMP;
    return new LogAppendResult(
        createSummary(
            original.baseOffset(), original.lastOffset(), appendTime, log.logStartOffset()),
        Optional.empty(),
        false);
  }

  private static LogAppendSummary createSummary(
      long firstOffset, long lastOffset, long appendTime, long logStartOffset) {
    return new LogAppendSummary(
        firstOffset,
        lastOffset,
        appendTime,
        logStartOffset,
        RecordValidationStats.EMPTY,
        List.of(),
        LeaderHwChange.NONE);
  }
}
