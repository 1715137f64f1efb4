package io.loglake.ingest.writer;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.TableOptions;
import io.loglake.core.table.Column;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.LongVector;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.fetch.BatchDecoder;
import io.loglake.ingest.fetch.BatchFetcher;
import io.loglake.ingest.fetch.FetchResult;
import io.loglake.ingest.json.RecordConverter;
import io.micrometer.core.instrument.Counter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that fetches the records of some tasks, converts them and appends them to a pipeline.
 */
final class SourceReader {
  private static final Logger LOG = LoggerFactory.getLogger(SourceReader.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
  private static final Duration WAIT_INTERVAL = Duration.ofMillis(10);
  private static final long MAX_THROTTLE_NANOS = Duration.ofSeconds(10).toNanos();

  /** How often converted rows go to the pipeline and the tasks are checked. */
  private static final long MAINTENANCE_NANOS = Duration.ofMillis(200).toNanos();

  private final WriterContext context;
  private final TableDefinition table;
  private final String topicId;
  private final CheckpointPipeline pipeline;
  private final SessionStarter sessionStarter;
  private final RecordConverter converter;
  private final Counter inputBytesCounter;
  private final Counter throttledSecondsCounter;
  private final Map<Integer, PartitionTask> tasksByPartition = new HashMap<>();

  /** The tasks whose next segment has a range. */
  private final Set<PartitionTask> advancedTasks = new LinkedHashSet<>();

  private final Thread thread;
  private volatile Set<PartitionTask> assignedTasks = Set.of();
  private volatile double slowdownFactor = 1;
  private volatile boolean isStopping;
  private boolean hasProducerTimestamps;
  private long inputBytes;
  private long conversionNanos;
  private long conversionEndNanos = System.nanoTime();

  SourceReader(
      WriterContext context, TableDefinition table, String topicId, CheckpointPipeline pipeline) {
    this.context = context;
    this.table = table;
    this.topicId = topicId;
    this.pipeline = pipeline;
    sessionStarter = new SessionStarter(context, table, topicId);
    converter = new RecordConverter(table);
    inputBytesCounter = context.getCounter("input.bytes", table);
    throttledSecondsCounter = context.getCounter("throttled.seconds", table);
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("ingest-reader-" + table.name())
            .unstarted(this::readUntilStopped);
  }

  void start() {
    thread.start();
  }

  Set<PartitionTask> getAssignedTasks() {
    return assignedTasks;
  }

  /** Each task is read once its previous reader has released it. */
  void assignTasks(Set<PartitionTask> tasks) {
    assignedTasks = Set.copyOf(tasks);
  }

  /** Makes the reader sleep so that conversion takes {@code factor} times as long. */
  void setSlowdownFactor(double factor) {
    slowdownFactor = factor;
  }

  /** Makes the thread append what it has converted, release its tasks and end. */
  void requestStop() {
    isStopping = true;
  }

  void interrupt() {
    isStopping = true;
    thread.interrupt();
  }

  boolean isRunning() {
    return thread.isAlive();
  }

  private void readUntilStopped() {
    Counter fetchedBytes = context.getCounter("fetched.bytes", table);
    while (!isStopping) {
      try (BatchDecoder decoder = new BatchDecoder();
          BatchFetcher fetcher =
              new BatchFetcher(
                  context.topics().createClientProperties(),
                  SourceTopics.getTopicName(table),
                  TableOptions.parse(table).allowsCompactedTopic(),
                  fetchedBytes::increment)) {
        while (!isStopping) {
          readForOneInterval(fetcher, decoder);
        }
      } catch (InterruptedException | RuntimeException exception) {
        tasksByPartition.values().forEach(PartitionTask::invalidateSession);
        advancedTasks.clear();
        converter.takeBatches();
        if (!isStopping) {
          assignedTasks.forEach(
              task -> task.failure = "Cannot read the topic: " + exception.getMessage());
          context.getCounter("failures", table).increment();
          LOG.warn(
              "Reader of table {} restarts from the committed offsets", table.name(), exception);
          Uninterruptibles.sleepUninterruptibly(RESTART_DELAY);
        }
      } finally {
        List.copyOf(tasksByPartition.values()).forEach(this::releaseTask);
      }
    }
  }

  private void readForOneInterval(BatchFetcher fetcher, BatchDecoder decoder)
      throws InterruptedException {
    updateTasks(fetcher);
    long deadlineNanos = System.nanoTime() + MAINTENANCE_NANOS;
    while (System.nanoTime() - deadlineNanos < 0 && !isStopping) {
      if (pipeline.isFull()) {
        Thread.sleep(WAIT_INTERVAL);
        continue;
      }
      if (isThrottled()) {
        Thread.sleep(WAIT_INTERVAL);
        throttledSecondsCounter.increment(WAIT_INTERVAL.toMillis() / 1e3);
        continue;
      }
      List<FetchResult> results = fetcher.pollResults(POLL_TIMEOUT);
      long startNanos = System.nanoTime();
      for (FetchResult result : results) {
        PartitionTask task = Objects.requireNonNull(tasksByPartition.get(result.partition()));
        task.failure = result instanceof FetchResult.Failed failed ? failed.cause() : null;
        switch (result) {
          case FetchResult.Batches batches -> convertBatches(task, batches, decoder);
          case FetchResult.Failed _, FetchResult.Idle _ -> {}
          case FetchResult.OutOfRange _ -> handleMissingOffset(task, OptionalLong.empty());
          case FetchResult.Diverged diverged ->
              handleMissingOffset(task, OptionalLong.of(diverged.divergentOffset()));
        }
        if (!task.isFetching) {
          fetcher.stopPartition(result.partition());
          deadlineNanos = System.nanoTime();
        }
      }
      conversionEndNanos = System.nanoTime();
      conversionNanos = results.isEmpty() ? 0 : conversionEndNanos - startNanos;
    }
    appendSegment();
  }

  /** Uses the current {@code slowdownFactor}, so a pause ends as soon as the debt is cleared. */
  private boolean isThrottled() {
    return System.nanoTime() - conversionEndNanos
        < Math.min(conversionNanos * (slowdownFactor - 1), (double) MAX_THROTTLE_NANOS);
  }

  private void convertBatches(
      PartitionTask task, FetchResult.Batches result, BatchDecoder decoder) {
    long startOffset = task.position.nextOffset();
    long stripeEnd = task.share.getStripeEnd(startOffset);
    for (FetchResult.SourceBatch batch : result.batches()) {
      try {
        convertBatch(task, batch, stripeEnd, decoder);
      } catch (UncheckedIOException | KafkaException exception) {
        restartTask(task, "Cannot decode a Kafka batch: " + exception.getMessage());
        return;
      }
      if (task.position.nextOffset() == stripeEnd) {
        break;
      }
    }
    task.lagRecords = result.lagRecords();
    task.recentRecordCount.addAndGet(task.position.nextOffset() - startOffset);
    if (task.position.nextOffset() == stripeEnd) {
      appendSegment();
      pipeline.sealCheckpoint();
      task.rangeStart =
          task.position = new SourcePosition(topicId, task.share.findNextOffset(stripeEnd), -1);
      task.isFetching = false;
    }
  }

  /** Discards the uncommitted rows of {@code task}, and keeps those of the other tasks. */
  private void restartTask(PartitionTask task, String cause) {
    task.failure = cause;
    context.getCounter("failures", table).increment();
    task.invalidateSession();
    // A checkpoint finds the rows to discard by their range.
    advancedTasks.add(task);
    appendSegment();
    task.endSession();
  }

  /**
   * Converts the records below {@code stripeEnd}. The position also passes markers and aborted
   * records.
   */
  private void convertBatch(
      PartitionTask task, FetchResult.SourceBatch batch, long stripeEnd, BatchDecoder decoder) {
    RecordBatch header = batch.header();
    int partition = task.share.partition();
    int epoch = header.partitionLeaderEpoch();
    long startOffset = task.position.nextOffset();
    if (task.position.leaderEpoch() < 0
        && task.followsOtherStripe()
        && header.baseOffset() < startOffset) {
      task.rangeStart = task.position = new SourcePosition(topicId, startOffset, epoch);
    }
    if (header.nextOffset() <= startOffset) {
      return;
    }
    if (batch.isVisible()) {
      // Retention must not depend on a producer's clock.
      hasProducerTimestamps = header.timestampType() != TimestampType.LOG_APPEND_TIME;
      long minArrivalMillis =
          hasProducerTimestamps && table.schema().timeFieldId() == Column.ARRIVAL_TIME.fieldId()
              ? context.node().clock().millis()
              : Long.MIN_VALUE;
      decoder.decodeBatch(
          header,
          batch.bytes(),
          (offset, timestampMillis, bytes, start, length) -> {
            if (offset >= startOffset && offset < stripeEnd) {
              inputBytes += length;
              converter.addRecord(
                  bytes,
                  start,
                  length,
                  partition,
                  offset,
                  Math.max(timestampMillis, minArrivalMillis));
              if (converter.isFull()) {
                advanceTask(task, offset + 1, epoch);
                appendSegment();
                waitForPipeline();
              }
            }
          });
    }
    advanceTask(
        task,
        Math.min(header.nextOffset(), stripeEnd),
        header.baseOffset() < stripeEnd ? epoch : -1);
  }

  private void advanceTask(PartitionTask task, long nextOffset, int epoch) {
    if (nextOffset > task.position.nextOffset()) {
      task.position = new SourcePosition(topicId, nextOffset, epoch);
      advancedTasks.add(task);
    }
  }

  private void waitForPipeline() {
    while (pipeline.isFull() && !isStopping) {
      Uninterruptibles.sleepUninterruptibly(WAIT_INTERVAL);
    }
  }

  private void handleMissingOffset(PartitionTask task, OptionalLong divergence) {
    appendSegment();
    sessionStarter.handleMissingOffset(task, divergence);
    if (!task.position.equals(task.sessionStart)) {
      pipeline.sealCheckpoint();
    }
  }

  /** Appends the converted rows, with the range of every task that advanced. */
  private void appendSegment() {
    if (advancedTasks.isEmpty()) {
      return;
    }
    List<ReadSession.Range> ranges = new ArrayList<>();
    for (PartitionTask task : advancedTasks) {
      ranges.add(
          new ReadSession.Range(
              Objects.requireNonNull(task.session), task.rangeStart, task.position));
      task.rangeStart = task.position;
    }
    advancedTasks.clear();
    RecordConverter.Batches batches = converter.takeBatches();
    if (hasProducerTimestamps) {
      // Rejected records always expire by their arrival time.
      LongVector times =
          (LongVector)
              batches
                  .rejectedRows()
                  .getColumn(
                      TableSchema.REJECTED_RECORDS.getColumnIndex(Column.ARRIVAL_TIME.fieldId()));
      Arrays.fill(times.values(), 0, times.size(), context.node().clock().millis());
    }
    inputBytesCounter.increment(inputBytes);
    inputBytes = 0;
  }

  /** Releases, adopts, restarts and positions tasks. The converter is empty here. */
  private void updateTasks(BatchFetcher fetcher) {
    Set<PartitionTask> assigned = assignedTasks;
    for (PartitionTask task : List.copyOf(tasksByPartition.values())) {
      if (!assigned.contains(task) || !task.hasValidSession()) {
        task.isFetching = false;
        fetcher.stopPartition(task.share.partition());
      }
      if (!assigned.contains(task)) {
        releaseTask(task);
      }
    }
    List<PartitionTask> idleTasks = new ArrayList<>();
    for (PartitionTask task : assigned) {
      if (task.holder.compareAndSet(null, this)) {
        tasksByPartition.put(task.share.partition(), task);
      }
      if (task.holder.get() == this
          && !task.isFetching
          && System.nanoTime() - task.nextAttemptNanos >= 0) {
        idleTasks.add(task);
      }
    }
    sessionStarter.startSessions(
        idleTasks.stream().filter(task -> !task.hasValidSession()).toList());
    for (PartitionTask task : idleTasks) {
      if (task.isRangeRequired && task.hasValidSession()) {
        advancedTasks.add(task);
      }
      task.isRangeRequired = false;
      if (task.hasValidSession() && sessionStarter.isPositionInLog(task)) {
        task.isFetching = true;
        // A stripe also reads the record before it, whose epoch must match the preceding stripe's.
        fetcher.startPartition(
            task.share.partition(),
            task.position.nextOffset() - (task.followsOtherStripe() ? 1 : 0),
            task.position.leaderEpoch());
      }
    }
  }

  private void releaseTask(PartitionTask task) {
    tasksByPartition.remove(task.share.partition());
    task.isFetching = false;
    task.holder.set(null);
  }
}
