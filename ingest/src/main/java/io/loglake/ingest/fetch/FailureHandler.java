package io.loglake.ingest.fetch;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when and where a {@link Cursor} fetches again after a failure, and reports the cause. */
final class FailureHandler {
  private static final Logger LOG = LoggerFactory.getLogger(FailureHandler.class);
  private static final long FAILURE_DELAY_MILLIS = 500;

  /** After more empty responses below the log end, the fetches alternate between the replicas. */
  private static final int MAX_EMPTY_RESPONSE_COUNT = 5;

  /** After more of them, the delay is reported. Each takes up to {@link #MAX_WAIT_MILLIS}. */
  private static final int MAX_UNREPORTED_RESPONSE_COUNT = 60;

  private final Metadata metadata;
  private final ReplicaSelector replicas;
  private final Consumer<FetchResult> resultConsumer;

  FailureHandler(
      Metadata metadata, ReplicaSelector replicas, Consumer<FetchResult> resultConsumer) {
    this.metadata = metadata;
    this.replicas = replicas;
    this.resultConsumer = resultConsumer;
  }

  /** Handles an error that new metadata or time resolves. */
  void retryLater(Cursor cursor, Node node, String cause) {
    if (cursor.failureCount > 0) {
      cursor.failureCount++;
    }
    reportFailure(cursor, node, cause, BrokerConnections.RETRY_DELAY_MILLIS);
    metadata.requestUpdate(false);
  }

  /** Handles an error that {@code node} would repeat. */
  void switchReplica(Cursor cursor, Node node, String cause) {
    if (cursor.failureCount++ == 0) {
      LOG.warn("Cannot fetch {} from broker {}: {}", cursor.partition, node.id(), cause);
    }
    reportFailure(cursor, node, cause, FAILURE_DELAY_MILLIS);
  }

  /**
   * A broker sends the first batch of a response whole, unless its length field is corrupt. It
   * sends no bytes while a quota delays reads from tiered storage.
   */
  void handleEmptyResponse(Cursor cursor, Node node, boolean hasPartialBatch) {
    if (++cursor.emptyResponseCount <= MAX_EMPTY_RESPONSE_COUNT) {
      return;
    }
    if (hasPartialBatch) {
      switchReplica(
          cursor,
          node,
          "The batch at offset %d is corrupt: it is incomplete".formatted(cursor.offset));
    } else if (cursor.emptyResponseCount > MAX_UNREPORTED_RESPONSE_COUNT) {
      switchReplica(cursor, node, "The broker delays the records at offset " + cursor.offset);
    } else {
      cursor.failureCount++;
    }
  }

  void handleDivergence(Cursor cursor, Node node, long maxDivergentOffset) {
    handleMissingPosition(
        cursor, node, new FetchResult.Diverged(cursor.partition.partition(), maxDivergentOffset));
  }

  /** Reports {@code result} only if it comes from a leader that its followers have confirmed. */
  void handleMissingPosition(Cursor cursor, Node node, FetchResult result) {
    cursor.clearVerifiedLogs();
    if (replicas.isFallbackReplica(cursor, node)) {
      // A follower's short log proves nothing.
      switchReplica(cursor, node, "The replica lacks offset " + cursor.offset);
    } else if (!replicas.isCurrentLeader(cursor, node)
        || replicas.startEpochProbe(cursor, node) != null) {
      cursor.missingOffsetEpoch = cursor.requestEpoch;
    } else {
      resultConsumer.accept(result);
    }
  }

  private void reportFailure(Cursor cursor, Node node, String cause, long delayMillis) {
    cursor.retryNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
    cursor.hasReportedSuccess = false;
    cursor.pendingProbe = null;
    resultConsumer.accept(
        new FetchResult.Failed(
            cursor.partition.partition(),
            "Cannot fetch from Kafka broker %d: %s".formatted(node.id(), cause)));
  }
}
