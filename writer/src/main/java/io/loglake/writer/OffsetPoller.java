package io.loglake.writer;

import com.google.common.collect.Comparators;
import io.loglake.core.BackgroundThreads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets the last stable offsets of all quiet tables with one request per broker. Thread-safe. */
final class OffsetPoller implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetPoller.class);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

  private final WriterContext context;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("ingest-offset-poller").factory());
  private Poll nextPoll = new Poll();

  private static final class Poll {
    final List<TopicPartition> partitions = new ArrayList<>();
    final CompletableFuture<Map<TopicPartition, Long>> offsets = new CompletableFuture<>();
  }

  OffsetPoller(WriterContext context) {
    this.context = context;
  }

  void start() {
    var _ =
        executor.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(this::pollOffsets),
            0,
            getInterval().toMillis(),
            TimeUnit.MILLISECONDS);
  }

  Duration getInterval() {
    return Comparators.min(MAX_POLL_INTERVAL, context.checkpointInterval());
  }

  /** The result never fails. It lacks the partitions for which Kafka gave no offset. */
  synchronized Future<Map<TopicPartition, Long>> requestOffsets(List<TopicPartition> partitions) {
    nextPoll.partitions.addAll(partitions);
    return nextPoll.offsets;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private synchronized Poll takePoll() {
    Poll poll = nextPoll;
    nextPoll = new Poll();
    return poll;
  }

  private void pollOffsets() {
    Poll poll = takePoll();
    try {
      poll.offsets.complete(
          context.topics().getOffsets().listStableOffsets(poll.partitions, POLL_TIMEOUT));
    } catch (RuntimeException exception) {
      if (!executor.isShutdown()) {
        LOG.warn("Cannot get the offsets of quiet tables: {}", exception.toString());
      }
      poll.offsets.complete(Map.of());
    }
  }
}
