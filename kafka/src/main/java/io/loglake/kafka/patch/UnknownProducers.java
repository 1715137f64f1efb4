package io.loglake.kafka.patch;

import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a producer's first batch in a partition from being overtaken.
 *
 * <p>Kafka accepts any sequence number from a producer that the partition does not know, because it
 * may have forgotten that producer. If an earlier batch in flight got a retriable error, librdkafka
 * takes the later success for proof that it was stored, and does not send it again.
 *
 * <p>Batches with a sequence number above 0 are therefore refused until the producer sends one
 * again. A producer begins its retries with its earliest unacknowledged batch.
 */
final class UnknownProducers {
  /** A producer whose refusal has expired is refused once more. */
  private static final Duration REFUSAL_RETENTION = Duration.ofMinutes(10);

  /**
   * A size limit would evict refusals before their retries arrive. Each entry is smaller than the
   * state that Kafka keeps, without a limit, once it has appended the producer's batch.
   */
  private final Map<ProducerKey, Integer> lastRefusedSequences =
      CacheBuilder.newBuilder()
          .expireAfterWrite(REFUSAL_RETENTION)
          .<ProducerKey, Integer>build()
          .asMap();

  private record ProducerKey(TopicIdPartition partition, long producerId, short producerEpoch) {}

  /**
   * Returns whether a client's {@code batch} must get a retriable error instead of an append.
   *
   * @param log null unless this node leads {@code partition}
   */
  boolean shouldRefuseBatch(
      TopicIdPartition partition, @Nullable UnifiedLog log, RecordBatch batch) {
    if (!batch.hasProducerId()) {
      return false;
    }
    var key = new ProducerKey(partition, batch.producerId(), batch.producerEpoch());
    // If the append of this batch fails, the next one in flight must be refused again.
    Integer refusedSequence = lastRefusedSequences.remove(key);
    if (batch.baseSequence() == 0 || log == null || hasProducer(log, batch.producerId())) {
      return false;
    }
    if (refusedSequence != null
        && !RetriedBatches.isBefore(refusedSequence, batch.baseSequence())) {
      return false;
    }
    lastRefusedSequences.put(key, batch.baseSequence());
    return true;
  }

  /** After a request was refused unseen, a retry need not be its producer's earliest batch. */
  void clearRefusals() {
    lastRefusedSequences.clear();
  }

  private static boolean hasProducer(UnifiedLog log, long producerId) {
    synchronized (KafkaField.LOG_LOCK.readValue(log)) {
      return log.producerStateManager().lastEntry(producerId).isPresent();
    }
  }
}
