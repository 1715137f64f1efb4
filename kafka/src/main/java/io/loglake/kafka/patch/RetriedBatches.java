package io.loglake.kafka.patch;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Optional;
import kafka.cluster.Partition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.server.LogAppendResult;
import org.apache.kafka.server.LogAppendResult.LogAppendSummary;
import org.apache.kafka.storage.internals.log.LeaderHwChange;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.RecordValidationStats;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Finds an idempotent producer's retried batch in the log. Kafka remembers five batches of each
 * producer, and after a restart only one. It refuses the retry of an older batch as out of order,
 * and the producer then repeats its unacknowledged records under a new epoch.
 */
final class RetriedBatches {
  /** Bounds the time for which a search occupies a request thread. */
  private static final int MAX_SEGMENT_COUNT = 16;

  private RetriedBatches() {}

  /**
   * Returns the result of the first append of {@code retry}, or {@code refusal} if the log lacks
   * that batch. As for any append, Kafka responds once the in-sync replicas have those offsets.
   */
  static LogAppendResult resolveRefusal(
      Partition partition, RecordBatch retry, LogAppendResult refusal) {
    int leaderEpoch = partition.getLeaderEpoch();
    UnifiedLog log = partition.localLogOrException();
    LogAppendResult result =
        findOriginal(log, retry).map(original -> createResult(log, original)).orElse(refusal);
    // A follower may truncate its log during the search.
    if (!partition.isLeader() || partition.getLeaderEpoch() != leaderEpoch) {
      throw new NotLeaderOrFollowerException("The leader changed: leaderEpoch=" + leaderEpoch);
    }
    return result;
  }

  private static Optional<RecordBatch> findOriginal(UnifiedLog log, RecordBatch retry) {
    for (LogSegment segment : Iterables.limit(log.logSegments().reversed(), MAX_SEGMENT_COUNT)) {
      boolean hasEarlierBatch = false;
      for (RecordBatch batch : segment.log().batches()) {
        if (batch.producerId() == retry.producerId()
            && batch.producerEpoch() == retry.producerEpoch()
            && !batch.isControlBatch()) {
          if (batch.baseSequence() == retry.baseSequence()
              && batch.lastSequence() == retry.lastSequence()
              && batch.isValid()) {
            return Optional.of(batch);
          }
          // Sequence numbers have 31 bits and wrap around.
          hasEarlierBatch |= ((batch.baseSequence() - retry.baseSequence()) << 1) < 0;
        }
      }
      if (hasEarlierBatch) {
        break;
      }
    }
    return Optional.empty();
  }

  private static LogAppendResult createResult(UnifiedLog log, RecordBatch original) {
    return new LogAppendResult(
        new LogAppendSummary(
            original.baseOffset(),
            original.lastOffset(),
            original.timestampType() == TimestampType.LOG_APPEND_TIME
                ? original.maxTimestamp()
                : RecordBatch.NO_TIMESTAMP,
            log.logStartOffset(),
            RecordValidationStats.EMPTY,
            List.of(),
            LeaderHwChange.NONE),
        Optional.empty(),
        false);
  }
}
