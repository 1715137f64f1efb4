package io.loglake.bench.query;

import io.loglake.workload.EventGenerator;
import io.loglake.workload.Session;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a benchmark table's contents. Records that arrive before {@code
 * liveStartMillis} are backfilled; later ones go through Kafka, in each partition ordered by {@link
 * #getProduceOrder}. So source offsets determine the rows of a snapshot.
 *
 * @param isKeyed whether the Kafka key is {@code user_id}
 */
public record Dataset(
    String table,
    EventGenerator generator,
    long historyMillis,
    long liveStartMillis,
    int partitionCount,
    boolean isKeyed) {
  public static final double FULL_SCALE_RECORDS_PER_SECOND = 2_000_000;
  private static final int SESSION_INDEX_BITS = 25;

  public Dataset withLiveStart(long millis) {
    return new Dataset(table, generator, historyMillis, millis, partitionCount, isKeyed);
  }

  public long getStartMillis() {
    return liveStartMillis - historyMillis;
  }

  public double getScale() {
    return generator.recordsPerSecond() / FULL_SCALE_RECORDS_PER_SECOND;
  }

  public long estimateRowCount(long durationMillis) {
    return (long) (durationMillis * generator.recordsPerSecond() / 1000);
  }

  /** Returns the Kafka key of a session's records, or null. */
  public byte @Nullable [] getKey(Session session) {
    return isKeyed && session.getUserId() != Session.NULL
        ? Long.toString(session.getUserId()).getBytes(StandardCharsets.US_ASCII)
        : null;
  }

  /**
   * Returns the partition that Kafka's default partitioner gives the key. Sessions without a key
   * are spread evenly.
   */
  public int getPartition(Session session) {
    byte[] key = getKey(session);
    return key == null
        ? (int) (session.getSessionId() % partitionCount)
        : BuiltInPartitioner.partitionForKey(key, partitionCount);
  }

  /** Returns the arrival time of the event with {@code produceOrder}. */
  public long getArrivalMillis(long produceOrder) {
    return liveStartMillis + (produceOrder >> SESSION_INDEX_BITS);
  }

  /**
   * Returns a unique number that increases with arrival time, and is negative for backfilled
   * events.
   */
  public long getProduceOrder(Session event) {
    return (event.getArrivalMillis() - liveStartMillis) << SESSION_INDEX_BITS
        | (event.getSessionIndex() & ((1 << SESSION_INDEX_BITS) - 1));
  }
}
