package io.loglake.ingest.fetch;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.SourcePosition.Fingerprint;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;

/**
 * Blocking reads at arbitrary offsets of one topic, including open and aborted transactions. Not
 * thread-safe.
 */
public final class LogReader implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);

  /** Limits the memory of the responses. Partitions whose fetch has failed do not count. */
  private static final int MAX_CONCURRENT_PARTITIONS = 16;

  private final String topicName;
  private final String topicId;
  private final Duration timeout;
  private final BatchFetcher fetcher;
  private final Map<Integer, String> failuresByPartition = new HashMap<>();

  /** A call ends once no partition has answered for {@code timeout}. */
  public LogReader(
      Map<String, Object> clientProperties, String topicName, String topicId, Duration timeout) {
    this.topicName = topicName;
    this.topicId = topicId;
    this.timeout = timeout;
    try {
      fetcher =
          new BatchFetcher(
              clientProperties, topicName, Uuid.fromString(topicId), true, _ -> {}, () -> {});
    } catch (KafkaException exception) {
      throw BrokerConnections.createRequestError(exception);
    }
    fetcher.enableLookupMode();
  }

  /**
   * Returns the position, with its fingerprint, at each of {@code offsets}. Omits a partition that
   * does not answer, or whose log ends before the offset.
   */
  public Map<Integer, SourcePosition> fetchPositions(
      Map<Integer, Long> offsets, Map<Integer, Long> logStartOffsets) {
    Map<Integer, SourcePosition> positions = new HashMap<>();
    Map<Integer, SourcePosition> fetchStarts = new HashMap<>();
    offsets.forEach(
        (partition, offset) -> {
          if (offset > logStartOffsets.getOrDefault(partition, 0L)) {
            fetchStarts.put(partition, new SourcePosition(topicId, offset - 1, -1));
          } else {
            Fingerprint fingerprint = offset == 0 ? null : Fingerprint.ofLogStart(offset);
            positions.put(partition, new SourcePosition(topicId, offset, -1, fingerprint));
          }
        });
    fetchFirstResults(
        fetchStarts,
        result -> {
          if (result instanceof FetchResult.Batches fetched
              && offsets.get(result.partition()) instanceof Long offset) {
            FetchResult.SourceBatch batch = fetched.batches().getFirst();
            int epoch =
                batch.header().baseOffset() < offset ? batch.header().partitionLeaderEpoch() : -1;
            positions.put(
                result.partition(),
                new SourcePosition(topicId, offset, epoch, batch.createFingerprint()));
          }
        });
    return positions;
  }

  /** Like {@link #fetchPositions}, but throws {@code UNAVAILABLE} instead of omitting it. */
  public SourcePosition fetchPosition(int partition, long offset, long logStartOffset) {
    SourcePosition position =
        fetchPositions(Map.of(partition, offset), Map.of(partition, logStartOffset)).get(partition);
    if (position == null) {
      throw createFetchError(partition, offset - 1);
    }
    return position;
  }

  /** Returns at least one batch from {@code offset} on, or throws {@code UNAVAILABLE}. */
  public List<FetchResult.SourceBatch> fetchBatches(int partition, long offset) {
    Map<Integer, FetchResult> results = new HashMap<>();
    fetchFirstResults(
        Map.of(partition, new SourcePosition(topicId, offset, -1)),
        result -> results.put(partition, result));
    if (results.get(partition) instanceof FetchResult.Batches fetched) {
      return fetched.batches();
    }
    throw createFetchError(partition, offset);
  }

  /**
   * Like {@link #fetchBatches}, but the visibility of the batches is defined. {@code offset} must
   * be below the last stable offset.
   */
  public List<FetchResult.SourceBatch> fetchStableBatches(int partition, long offset) {
    fetcher.setCommittedLookup(true);
    try {
      return fetchBatches(partition, offset);
    } finally {
      fetcher.setCommittedLookup(false);
    }
  }

  /**
   * Checks {@code positions} as a writer would. A value is empty if the log continues the position,
   * and otherwise an upper bound on the first offset that differs. Omits a partition that does not
   * answer.
   */
  public Map<Integer, OptionalLong> findDivergences(Map<Integer, SourcePosition> positions) {
    Map<Integer, OptionalLong> divergences = new HashMap<>();
    fetchFirstResults(
        positions,
        result ->
            divergences.put(
                result.partition(),
                switch (result) {
                  case FetchResult.Diverged diverged ->
                      OptionalLong.of(diverged.maxDivergentOffset());
                  case FetchResult.OutOfRange _ -> OptionalLong.of(Long.MAX_VALUE);
                  default -> OptionalLong.empty();
                }));
    return divergences;
  }

  public LogLakeException createFetchError(int partition, long offset) {
    return new LogLakeException(
        ErrorCode.UNAVAILABLE,
        "Cannot read topic %s; retry: partition=%d, offset=%d, cause=%s"
            .formatted(
                topicName,
                partition,
                offset,
                failuresByPartition.getOrDefault(partition, "No leader served the offset")));
  }

  @Override
  public void close() {
    fetcher.close();
  }

  /** Passes each partition's first result that is not a failure to {@code consumer}. */
  private void fetchFirstResults(
      Map<Integer, SourcePosition> positions, Consumer<FetchResult> consumer) {
    var unstarted = positions.entrySet().iterator();
    Set<Integer> pendingPartitions = new HashSet<>();
    failuresByPartition.clear();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      while ((unstarted.hasNext() || !pendingPartitions.isEmpty())
          && System.nanoTime() - deadlineNanos < 0) {
        while (unstarted.hasNext()
            && pendingPartitions.size() - failuresByPartition.size() < MAX_CONCURRENT_PARTITIONS) {
          var entry = unstarted.next();
          pendingPartitions.add(entry.getKey());
          fetcher.startPartition(entry.getKey(), entry.getValue());
        }
        for (FetchResult result : fetcher.pollResults(POLL_TIMEOUT, () -> true)) {
          if (result instanceof FetchResult.Failed failed) {
            failuresByPartition.put(failed.partition(), failed.cause());
          } else if (pendingPartitions.remove(result.partition())) {
            failuresByPartition.remove(result.partition());
            fetcher.stopPartition(result.partition());
            consumer.accept(result);
            deadlineNanos = System.nanoTime() + timeout.toNanos();
          }
        }
      }
    } catch (KafkaException exception) {
      throw BrokerConnections.createRequestError(exception);
    } finally {
      pendingPartitions.forEach(fetcher::stopPartition);
    }
  }
}
