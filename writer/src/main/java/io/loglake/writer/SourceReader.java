package io.loglake.writer;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.TableOptions;
import io.loglake.core.table.Column;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.LongVector;
import io.loglake.ingest.IngestSettings;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.fetch.BatchDecoder;
import io.loglake.ingest.fetch.BatchFetcher;
import io.loglake.ingest.fetch.FetchResult;
import io.loglake.ingest.fetch.RejectionKey;
import io.loglake.ingest.json.RecordConverter;
import io.loglake.ingest.registry.SchemaUnavailableException;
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
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that fetches the records of some tasks, converts them and appends them to a pipeline.
 */
final class SourceReader {
  private static final Logger LOG = LoggerFactory.getLogger(SourceReader.class);

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
  private static final Duration MIN_CREDENTIAL_RELOAD_INTERVAL = Duration.ofSeconds(10);
  private static final Duration WAIT_INTERVAL = Duration.ofMillis(10);
  private static final long MAX_THROTTLE_NANOS = Duration.ofSeconds(10).toNanos();

  /** How often converted rows go to the pipeline and the tasks are checked. */
  private static final long MAINTENANCE_NANOS = Duration.ofMillis(200).toNanos();

  private final WriterContext context;
  private final TableDefinition table;
  private final String topicId;
  private final CheckpointPipeline pipeline;
  private final SessionStarter sessionStarter;

  private final Counter inputBytesCounter;
  private final Counter throttledSecondsCounter;
  private final Map<Integer, PartitionTask> tasksByPartition = new HashMap<>();

  /** The tasks whose next converted batch has a range. */
  private final Set<PartitionTask> advancedTasks = new LinkedHashSet<>();

  private final Thread thread;
  private volatile Set<PartitionTask> assignedTasks = Set.of();
  private volatile double slowdownFactor = 1;
  private volatile boolean isStopping;

  /** Once set, no record is converted and no position advances, until the thread ends. */
  private boolean isConversionCancelled;

  private ReadBufferPool.@Nullable Buffers buffers;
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
      try {
        readUntilAddressesChange(fetchedBytes);
      } catch (InterruptedException | RuntimeException exception) {
        tasksByPartition.values().forEach(PartitionTask::invalidateSession);
        advancedTasks.clear();
        if (buffers != null) {
          buffers.converter().takeBatches();
        }
        delayRestart("restarts from the committed offsets", exception);
      }
      // Not after an Error: another reader would commit the tasks' offsets without their rows.
      List.copyOf(tasksByPartition.values()).forEach(this::releaseTask);
    }
    context.readBuffers().removeReader(this);
  }

  private void delayRestart(String action, Exception cause) {
    releaseBuffers();
    if (!isStopping) {
      assignedTasks.forEach(task -> task.failure = "Cannot read the topic: " + cause.getMessage());
      context.getCounter("failures", table).increment();
      LOG.warn("Reader of table {} {}", table.name(), action, cause);
      Uninterruptibles.sleepUninterruptibly(RESTART_DELAY);
    }
  }

  /** Also returns to reload refused credentials. The sessions continue with the next fetcher. */
  private void readUntilAddressesChange(Counter fetchedBytes) throws InterruptedException {
    long reloadNanos = System.nanoTime() + MIN_CREDENTIAL_RELOAD_INTERVAL.toNanos();
    String bootstrapServers = context.topics().getBootstrapServers();
    try (BatchFetcher fetcher =
        new BatchFetcher(
            context.topics().createClientProperties(),
            SourceTopics.getTopicName(table),
            Uuid.fromString(topicId),
            TableOptions.parse(table).allowsCompactedTopic(),
            fetchedBytes::increment,
            this::acquireBuffers)) {
      if (context.node().settings().get(IngestSettings.BOOTSTRAP_SERVERS).isEmpty()) {
        fetcher.disableMarkerChecks();
      }
      while (!isStopping
          && !context.topics().haveAddressesChanged(bootstrapServers)
          && !(fetcher.needsNewCredentials() && System.nanoTime() - reloadNanos >= 0)) {
        readForOneInterval(fetcher);
      }
    } catch (AuthenticationException exception) {
      // Only a poll throws it, so the converted rows end at the positions of their tasks.
      appendBatch();
      delayRestart("logs in again", exception);
    }
    releaseBuffers();
  }

  private void readForOneInterval(BatchFetcher fetcher) throws InterruptedException {
    updateTasks(fetcher);
    long deadlineNanos = System.nanoTime() + MAINTENANCE_NANOS;
    while (System.nanoTime() - deadlineNanos < 0 && !isStopping) {
      if (isBlockingOtherReaders()) {
        // Even a paused reader converts the responses that it holds, and so frees its buffers.
        if (!fetcher.holdsResponses()) {
          break;
        }
      } else if (pipeline.isFull()) {
        Thread.sleep(WAIT_INTERVAL);
        continue;
      } else if (isThrottled()) {
        Thread.sleep(WAIT_INTERVAL);
        throttledSecondsCounter.increment(WAIT_INTERVAL.toMillis() / 1e3);
        continue;
      }
      List<FetchResult> results =
          fetcher.pollResults(POLL_TIMEOUT, () -> !isBlockingOtherReaders());
      if (results.stream().anyMatch(FetchResult.Batches.class::isInstance)) {
        acquireBuffers();
        waitForPipeline();
      }
      long startNanos = System.nanoTime();
      for (FetchResult result : results) {
        if (isConversionCancelled) {
          break;
        }
        PartitionTask task = Objects.requireNonNull(tasksByPartition.get(result.partition()));
        if (!task.isFetching) {
          // An earlier result of this poll ended the stripe or the session.
          continue;
        }
        task.failure = result instanceof FetchResult.Failed failed ? failed.cause() : null;
        switch (result) {
          case FetchResult.Batches batches -> convertBatches(task, batches);
          case FetchResult.AwaitingMarker awaiting -> task.failure = awaiting.formatCause();
          case FetchResult.Idle _ -> task.recordLag(0);
          case FetchResult.Failed _ -> {}
          case FetchResult.OutOfRange _, FetchResult.Diverged _ ->
              endSession(task, () -> sessionStarter.handleMissingPosition(task, result));
        }
        if (!task.isFetching) {
          fetcher.stopPartition(result.partition());
          deadlineNanos = System.nanoTime();
        }
      }
      conversionEndNanos = System.nanoTime();
      conversionNanos = results.isEmpty() ? 0 : conversionEndNanos - startNanos;
    }
    appendBatch();
    if (!fetcher.holdsResponses()) {
      releaseBuffers();
    }
  }

  private ReadBufferPool.Buffers acquireBuffers() {
    if (buffers == null) {
      buffers =
          context.readBuffers().acquireBuffers(this, table, context.topics().getSchemaRegistry());
    }
    return buffers;
  }

  private void releaseBuffers() {
    if (buffers != null) {
      context.readBuffers().releaseBuffers(this, buffers);
      buffers = null;
    }
  }

  private boolean isBlockingOtherReaders() {
    return buffers != null && context.readBuffers().hasWaitingReaders();
  }

  /** Uses the current {@code slowdownFactor}, so a pause ends as soon as the debt is cleared. */
  private boolean isThrottled() {
    return System.nanoTime() - conversionEndNanos
        < Math.min(conversionNanos * (slowdownFactor - 1), (double) MAX_THROTTLE_NANOS);
  }

  private void convertBatches(PartitionTask task, FetchResult.Batches result) {
    long startOffset = task.position.nextOffset();
    long stripeEnd = task.share.getStripeEnd(startOffset);
    for (FetchResult.SourceBatch batch : result.batches()) {
      try {
        if (task.findStopReason(batch) instanceof String reason) {
          endSession(
              task,
              () ->
                  sessionStarter.stopAtPosition(task, reason, task.listResumeTransactions(batch)));
          return;
        }
        acquireBuffers().registryDecoder().setObservedNanos(task.observeBatch(batch, result));
        convertBatch(task, batch, stripeEnd);
      } catch (SchemaUnavailableException exception) {
        long unreadCount =
            result.batches().getLast().header().nextOffset() - task.position.nextOffset();
        task.recordLag(result.lagRecords() + unreadCount);
        task.postponeFetch(String.valueOf(exception.getMessage()));
        return;
      } catch (UncheckedIOException | KafkaException exception) {
        restartTask(task, "Cannot decode a Kafka batch: " + exception.getMessage());
        return;
      }
      if (task.position.nextOffset() == stripeEnd || isConversionCancelled) {
        break;
      }
    }
    task.recordLag(result.lagRecords());
    task.recentRecordCount.addAndGet(task.position.nextOffset() - startOffset);
    if (task.position.nextOffset() == stripeEnd) {
      appendBatch();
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
    appendBatch();
    task.endSession();
  }

  /**
   * Converts the records below {@code stripeEnd}. The position also passes markers and aborted
   * records.
   */
  private void convertBatch(PartitionTask task, FetchResult.SourceBatch batch, long stripeEnd) {
    RecordBatch header = batch.header();
    int partition = task.share.partition();
    long startOffset = task.position.nextOffset();
    if (task.needsPrecedingBatch() && header.baseOffset() < startOffset) {
      task.rangeStart =
          task.position =
              new SourcePosition(
                  topicId, startOffset, header.partitionLeaderEpoch(), batch.createFingerprint());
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
      RecordConverter converter = acquireBuffers().converter();
      BatchDecoder decoder = acquireBuffers().decoder();
      decoder.decodeBatch(
          header,
          batch.bytes(),
          (offset, timestampMillis, bytes, start, length) -> {
            if (offset >= startOffset && offset < stripeEnd && !isConversionCancelled) {
              inputBytes += length;
              long arrivalMillis =
                  BatchDecoder.isValidTimestamp(timestampMillis)
                      ? Math.max(timestampMillis, minArrivalMillis)
                      : context.node().clock().millis();
              try {
                if (decoder.getRejectionKey() instanceof RejectionKey key
                    && key.findRejectionReason(table.tableId()) instanceof String reason) {
                  converter.rejectRecord(
                      bytes, start, length, partition, offset, arrivalMillis, reason);
                } else {
                  converter.addRecord(bytes, start, length, partition, offset, arrivalMillis);
                }
              } catch (SchemaUnavailableException exception) {
                // The converter holds the batch's earlier records.
                advanceTask(task, batch, offset);
                throw exception;
              }
              if (converter.isFull()) {
                advanceTask(task, batch, offset + 1);
                appendBatch();
                waitForPipeline();
                // A stopping reader does not wait, so more rows would exceed the memory budget.
                isConversionCancelled = isStopping;
              }
            }
          });
    }
    if (isConversionCancelled) {
      return;
    }
    advanceTask(task, batch, Math.min(header.nextOffset(), stripeEnd));
  }

  private void advanceTask(PartitionTask task, FetchResult.SourceBatch batch, long nextOffset) {
    if (nextOffset > task.position.nextOffset()) {
      task.advancePosition(batch, nextOffset);
      advancedTasks.add(task);
    }
  }

  /** The pipeline may wait for a stripe whose reader waits for these buffers. */
  private void waitForPipeline() {
    while ((isBlockingOtherReaders() ? context.memory().isExhausted() : pipeline.isFull())
        && !isStopping) {
      Uninterruptibles.sleepUninterruptibly(WAIT_INTERVAL);
    }
  }

  /** {@code action} ends the session. The rows that it leaves valid are committed at once. */
  private void endSession(PartitionTask task, Runnable action) {
    appendBatch();
    action.run();
    if (!task.position.equals(task.sessionStart)) {
      pipeline.sealCheckpoint();
    }
  }

  /** Appends the converted rows, with the range of every task that advanced. */
  private void appendBatch() {
    if (advancedTasks.isEmpty()) {
      return;
    }
    List<ReadSession.Range> ranges = advancedTasks.stream().map(PartitionTask::takeRange).toList();
    advancedTasks.clear();
    RecordConverter.Batches batches = acquireBuffers().converter().takeBatches();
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
    pipeline.appendBatch(new ConvertedBatch(batches, ranges));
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
        if (task.failure instanceof String cause
            && cause.startsWith(FetchResult.AwaitingMarker.CAUSE_PREFIX)) {
          task.failure = null;
        }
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

      if (task.hasValidSession() && sessionStarter.isPositionInLog(task)) {
        task.isFetching = true;
        fetcher.startPartition(
            task.share.partition(),
            task.needsPrecedingBatch()
                ? new SourcePosition(topicId, task.position.nextOffset() - 1, -1)
                : task.position);
      }
    }
  }

  private void releaseTask(PartitionTask task) {
    tasksByPartition.remove(task.share.partition());
    task.isFetching = false;
    task.holder.set(null);
  }
}
