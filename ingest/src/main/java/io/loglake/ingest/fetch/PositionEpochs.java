package io.loglake.ingest.fetch;

import io.loglake.core.table.SourcePosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes positions that no reader has produced. Without the leader epoch of the preceding
 * record, a broker cannot report a truncation after the log has grown past the position again.
 */
public final class PositionEpochs {
  private static final Logger LOG = LoggerFactory.getLogger(PositionEpochs.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);

  /** Limits the memory of the responses. */
  private static final int MAX_CONCURRENT_PARTITIONS = 16;

  private PositionEpochs() {}

  /**
   * Returns {@code positions} with the missing leader epochs. A position is unchanged if its
   * preceding record is deleted, is not stable, or does not arrive within {@link #TIMEOUT}.
   */
  public static Map<Integer, SourcePosition> addMissingEpochs(
      Map<String, Object> clientProperties,
      String topicName,
      String topicId,
      Map<Integer, SourcePosition> positions) {
    var incomplete =
        positions.entrySet().stream()
            .filter(entry -> lacksEpoch(entry.getValue(), topicId))
            .iterator();
    if (!incomplete.hasNext()) {
      return positions;
    }
    Map<Integer, SourcePosition> completed = new HashMap<>(positions);
    Map<Integer, Long> pendingOffsets = new HashMap<>();
    try (var fetcher =
        new BatchFetcher(
            clientProperties, topicName, Uuid.fromString(topicId), true, _ -> {}, () -> {})) {
      fetcher.disableFetchWait();
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while ((incomplete.hasNext() || !pendingOffsets.isEmpty())
          && System.nanoTime() - deadlineNanos < 0) {
        while (incomplete.hasNext() && pendingOffsets.size() < MAX_CONCURRENT_PARTITIONS) {
          var entry = incomplete.next();
          pendingOffsets.put(entry.getKey(), entry.getValue().nextOffset());
          fetcher.startPartition(entry.getKey(), entry.getValue().nextOffset() - 1, -1);
        }
        for (FetchResult result : fetcher.pollResults(POLL_TIMEOUT, () -> true)) {
          if (!(result instanceof FetchResult.Failed)
              && pendingOffsets.remove(result.partition()) instanceof Long offset) {
            fetcher.stopPartition(result.partition());
            completed.put(
                result.partition(),
                new SourcePosition(topicId, offset, findEpoch(result, offset - 1)));
          }
        }
      }
    } catch (KafkaException exception) {
      LOG.warn("Cannot fetch the leader epochs of topic {}: {}", topicName, exception.getMessage());
    }
    return completed;
  }

  private static boolean lacksEpoch(SourcePosition position, String topicId) {
    return position.leaderEpoch() < 0
        && position.nextOffset() > 0
        && position.topicId().equals(topicId);
  }

  /** Returns -1 unless the first batch of {@code result} contains {@code fetchOffset}. */
  private static int findEpoch(FetchResult result, long fetchOffset) {
    if (result instanceof FetchResult.Batches fetched) {
      RecordBatch header = fetched.batches().getFirst().header();
      if (header.baseOffset() <= fetchOffset && fetchOffset <= header.lastOffset()) {
        return header.partitionLeaderEpoch();
      }
    }
    return -1;
  }
}
