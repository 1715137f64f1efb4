package io.loglake.ingest.writer;

import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.IngestAdmin;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.StoppedPartition;
import io.loglake.ingest.json.EpochUnit;
import io.loglake.ingest.json.RecordConverter;
import io.micrometer.core.instrument.Counter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that fetches the records of some tasks, converts them and appends them to a pipeline.
 */
final class SourceReader {
  private static final Logger LOG = LoggerFactory.getLogger(SourceReader.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration FULL_PIPELINE_DELAY = Duration.ofMillis(10);

  /** How often converted rows go to the pipeline and the tasks are checked. */
  private static final long MAINTENANCE_NANOS = Duration.ofMillis(200).toNanos();

  private final WriterContext context;
  private final TableDefinition table;
  private final String topicName;
  private final String topicId;
  private final CheckpointPipeline pipeline;
  private final RecordConverter converter;
  private final Counter inputBytesCounter;
  private final Map<Integer, PartitionTask> tasksByPartition = new HashMap<>();
  private final Thread thread;
  private volatile Set<PartitionTask> assignedTasks = Set.of();
  private volatile double slowdownFactor = 1;
  private volatile boolean isStopping;
  private long inputBytes;

  SourceReader(
      WriterContext context, TableDefinition table, String topicId, CheckpointPipeline pipeline) {
    this.context = context;
    this.table = table;
    this.topicId = topicId;
    this.pipeline = pipeline;
    topicName = SourceTopics.getTopicName(table);
    converter = new RecordConverter(table.schema(), EpochUnit.getTableUnit(table));
    inputBytesCounter = context.getCounter("input.bytes", table);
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
    while (!isStopping) {
      try {
        readWithNewConsumer();
      } catch (InterruptedException | RuntimeException exception) {
        tasksByPartition.values().forEach(PartitionTask::invalidateSession);
        converter.takeBatches();
        if (!isStopping) {
          context.getCounter("failures", table).increment();
          LOG.warn(
              "Reader of table {} restarts from the committed offsets", table.name(), exception);
          java.util.concurrent.locks.LockSupport.parkNanos(RETRY_DELAY.toNanos());
        }
      } finally {
        List.copyOf(tasksByPartition.values()).forEach(this::releaseTask);
      }
    }
  }

  private void readWithNewConsumer() throws InterruptedException {
    KafkaConsumer<ByteBuffer, ByteBuffer> consumer = createConsumer();
    try {
      Metric fetchedBytesMetric =
          consumer.metrics().values().stream()
              .filter(
                  metric ->
                      metric.metricName().name().equals("incoming-byte-total")
                          && metric.metricName().group().equals("consumer-metrics"))
              .findAny()
              .orElseThrow();
      double countedBytes = 0;
      while (!isStopping) {
        updateTasks(consumer);
        long deadlineNanos = System.nanoTime() + MAINTENANCE_NANOS;
        boolean isFetching = !consumer.assignment().isEmpty();
        do {
          if (!isFetching || pipeline.isFull()) {
            Thread.sleep(isFetching ? FULL_PIPELINE_DELAY : POLL_TIMEOUT);
          } else if (!pollRecords(consumer)) {
            break;
          }
        } while (System.nanoTime() - deadlineNanos < 0);
        appendSegment();
        double fetchedBytes = (Double) fetchedBytesMetric.metricValue();
        context.getCounter("fetched.bytes", table).increment(fetchedBytes - countedBytes);
        countedBytes = fetchedBytes;
      }
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  private KafkaConsumer<ByteBuffer, ByteBuffer> createConsumer() {
    Map<String, Object> properties = context.topics().createClientProperties();
    properties.put("enable.auto.commit", "false");
    properties.put("allow.auto.create.topics", "false");
    properties.put("auto.offset.reset", "none");
    properties.put("isolation.level", "read_committed");
    properties.putIfAbsent("fetch.min.bytes", 512 << 10);
    properties.putIfAbsent("fetch.max.wait.ms", 300);
    properties.putIfAbsent("fetch.max.bytes", 8 << 20);
    properties.putIfAbsent("max.partition.fetch.bytes", 2 << 20);
    properties.putIfAbsent("receive.buffer.bytes", -1);
    properties.putIfAbsent("request.timeout.ms", 10_000);
    properties.putIfAbsent("socket.connection.setup.timeout.ms", 3_000);
    return new KafkaConsumer<>(
        properties, new ByteBufferDeserializer(), new ByteBufferDeserializer());
  }

  /** Returns false if a task stopped fetching, so that the consumer must be updated. */
  private boolean pollRecords(KafkaConsumer<ByteBuffer, ByteBuffer> consumer)
      throws InterruptedException {
    ConsumerRecords<ByteBuffer, ByteBuffer> records;
    try {
      records = consumer.poll(POLL_TIMEOUT);
    } catch (OffsetOutOfRangeException exception) {
      appendSegment();
      exception
          .partitions()
          .forEach(partition -> handleMissingOffset(consumer, partition, exception));
      return false;
    }
    long startNanos = System.nanoTime();
    boolean areAllFetching = true;
    // Unlike the records, nextOffsets also advances over transaction markers and aborted records.
    for (Map.Entry<TopicPartition, OffsetAndMetadata> next : records.nextOffsets().entrySet()) {
      PartitionTask task = getTask(next.getKey());
      convertRecords(task, records.records(next.getKey()), next.getValue());
      areAllFetching &= task.isFetching;
    }
    if (slowdownFactor > 1) {
      Thread.sleep(
          Duration.ofNanos((long) ((System.nanoTime() - startNanos) * (slowdownFactor - 1))));
    }
    return areAllFetching;
  }

  private void convertRecords(
      PartitionTask task,
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records,
      OffsetAndMetadata next) {
    int partition = task.share.partition();
    long startOffset = task.position.nextOffset();
    long stripeEnd = task.share.getStripeEnd(startOffset);
    int epochAtStripeEnd = -1;
    for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
      long offset = record.offset();
      if (offset >= stripeEnd) {
        break;
      }
      if (offset < startOffset) {
        task.rangeStart = task.position = createPosition(startOffset, record.leaderEpoch());
        continue;
      }
      ByteBuffer value = record.value();
      if (value == null) {
        converter.addRecord(null, 0, 0, partition, offset, record.timestamp());
      } else {
        inputBytes += value.remaining();
        converter.addRecord(
            value.array(),
            value.arrayOffset() + value.position(),
            value.remaining(),
            partition,
            offset,
            record.timestamp());
      }
      if (offset + 1 == stripeEnd) {
        epochAtStripeEnd = record.leaderEpoch().orElse(-1);
      }
      if (converter.isFull()) {
        task.position = createPosition(offset + 1, record.leaderEpoch());
        appendSegment();
      }
    }
    task.recentRecordCount.addAndGet(records.size());
    if (next.offset() >= stripeEnd) {
      task.position = new SourcePosition(topicId, stripeEnd, epochAtStripeEnd);
      appendSegment();
      pipeline.sealCheckpoint();
      task.rangeStart =
          task.position = new SourcePosition(topicId, task.share.findNextOffset(stripeEnd), -1);
      task.isFetching = false;
    } else if (next.offset() > startOffset) {
      task.position = createPosition(next.offset(), next.leaderEpoch());
    }
  }

  private SourcePosition createPosition(long nextOffset, Optional<Integer> leaderEpoch) {
    return new SourcePosition(topicId, nextOffset, leaderEpoch.orElse(-1));
  }

  /** Appends the converted rows, with the range of every task that advanced. */
  private void appendSegment() {
    List<ReadSession.Range> ranges = new ArrayList<>();
    for (PartitionTask task : tasksByPartition.values()) {
      ReadSession session = task.session;
      if (session != null
          && (task.isRangeRequired || task.position.nextOffset() > task.rangeStart.nextOffset())) {
        ranges.add(new ReadSession.Range(session, task.rangeStart, task.position));
        task.rangeStart = task.position;
        task.isRangeRequired = false;
      }
    }
    if (!ranges.isEmpty()) {
      pipeline.appendSegment(new Segment(converter.takeBatches(), ranges));
      inputBytesCounter.increment(inputBytes);
      inputBytes = 0;
    }
  }

  /** Releases, adopts, restarts and positions tasks. The converter is empty here. */
  private void updateTasks(KafkaConsumer<ByteBuffer, ByteBuffer> consumer) {
    Set<PartitionTask> assigned = assignedTasks;
    tasksByPartition.values().stream()
        .filter(task -> !assigned.contains(task))
        .toList()
        .forEach(this::releaseTask);
    List<PartitionTask> idleTasks = new ArrayList<>();
    for (PartitionTask task : assigned) {
      if (task.holder.get() != this) {
        if (!task.holder.compareAndSet(null, this)) {
          continue;
        }
        tasksByPartition.put(task.share.partition(), task);
      }
      task.isFetching &= task.hasValidSession();
      if (task.isFetching) {
        task.lagRecords = consumer.currentLag(toTopicPartition(task)).orElse(0);
      } else if (System.nanoTime() - task.nextAttemptNanos >= 0) {
        idleTasks.add(task);
      }
    }
    startSessions(idleTasks.stream().filter(task -> !task.hasValidSession()).toList());
    List<PartitionTask> startedTasks =
        idleTasks.stream()
            .filter(task -> task.hasValidSession() && isPositionInLog(consumer, task))
            .toList();
    startedTasks.forEach(task -> task.isFetching = true);
    Set<TopicPartition> partitions =
        tasksByPartition.values().stream()
            .filter(task -> task.isFetching)
            .map(this::toTopicPartition)
            .collect(Collectors.toSet());
    if (!partitions.equals(consumer.assignment())) {
      consumer.assign(partitions);
    }
    for (PartitionTask task : startedTasks) {
      SourcePosition position = task.position;
      // A stripe also reads the record before it, whose epoch must match the preceding stripe's.
      long offset =
          followsUncommittedStripe(task) ? position.nextOffset() - 1 : position.nextOffset();
      // With the leader epoch, the consumer detects a truncated log.
      consumer.seek(
          toTopicPartition(task),
          new OffsetAndMetadata(
              offset, Optional.of(position.leaderEpoch()).filter(epoch -> epoch >= 0), ""));
    }
  }

  private void startSessions(List<PartitionTask> tasks) {
    if (tasks.isEmpty()) {
      return;
    }
    tasks.forEach(
        task -> {
          task.session = null;
          task.lagRecords = 0;
          task.nextAttemptNanos = System.nanoTime() + RETRY_DELAY.toNanos();
        });
    Optional<TableSnapshot> snapshot = context.findLatestTable(table.tableId());
    Optional<SourceTopics.Topic> topic =
        CheckpointWriter.retryWhileUnavailable(
            "topic check", () -> context.topics().findTopic(topicName));
    if (snapshot.isEmpty()
        || topic.isEmpty()
        || !topic.get().topicId().equals(topicId)
        || IngestAdmin.findTopicError(snapshot.get(), topic).isPresent()) {
      return;
    }
    Map<Integer, SourcePosition> positions = snapshot.get().getSourcePositions();
    Set<Integer> stoppedPartitions =
        StoppedPartition.findAll(context.catalog(), snapshot.get()).keySet();
    Map<Integer, Long> earliestOffsets =
        tasks.stream().allMatch(task -> positions.containsKey(task.share.partition()))
            ? Map.of()
            : context.topics().listOffsets(topic.get(), OffsetSpec.earliest(), OFFSET_TIMEOUT);
    for (PartitionTask task : tasks) {
      int partition = task.share.partition();
      SourcePosition start = positions.get(partition);
      // Committing the first position pins the topic id and makes later expiry visible.
      task.isRangeRequired = start == null;
      Long earliestOffset = earliestOffsets.get(partition);
      if (start == null && earliestOffset != null) {
        start = new SourcePosition(topicId, earliestOffset, -1);
      }
      if (start != null && !stoppedPartitions.contains(partition)) {
        long firstOffset = task.share.findNextOffset(start.nextOffset());
        task.sessionStart = start;
        task.rangeStart =
            task.position =
                firstOffset == start.nextOffset()
                    ? start
                    : new SourcePosition(topicId, firstOffset, -1);
        task.session = new ReadSession(task.share, firstOffset);
        task.nextAttemptNanos = System.nanoTime();
      }
    }
  }

  private static boolean followsUncommittedStripe(PartitionTask task) {
    return task.share.isStriped()
        && !task.position.equals(task.sessionStart)
        && task.position.nextOffset() % task.share.stripeLength() == 0;
  }

  private boolean isPositionInLog(
      KafkaConsumer<ByteBuffer, ByteBuffer> consumer, PartitionTask task) {
    TopicPartition partition = toTopicPartition(task);
    return !followsUncommittedStripe(task)
        || consumer.endOffsets(Set.of(partition), OFFSET_TIMEOUT).getOrDefault(partition, 0L)
            > task.position.nextOffset();
  }

  /**
   * Stops the partition if its committed position is missing from the log; else restarts from
   * there.
   */
  private void handleMissingOffset(
      KafkaConsumer<ByteBuffer, ByteBuffer> consumer,
      TopicPartition partition,
      OffsetOutOfRangeException exception) {
    PartitionTask task = getTask(partition);
    long offset = task.position.nextOffset();
    long logStart =
        consumer.beginningOffsets(Set.of(partition), OFFSET_TIMEOUT).getOrDefault(partition, 0L);
    long divergentOffset =
        consumer.endOffsets(Set.of(partition), OFFSET_TIMEOUT).getOrDefault(partition, offset);
    if (exception instanceof LogTruncationException truncation) {
      OffsetAndMetadata divergence = truncation.divergentOffsets().get(partition);
      divergentOffset =
          Math.min(divergentOffset, divergence == null ? logStart : divergence.offset());
    }
    boolean isExpired = offset < logStart;
    if (isExpired) {
      // The rows already read may no longer be in Kafka, so they are committed first.
      pipeline.sealCheckpoint();
    }
    boolean isCommitted = task.position.equals(task.sessionStart);
    if (isCommitted
        && (isExpired || divergentOffset < offset)
        && context
            .topics()
            .findTopic(topicName)
            .filter(topic -> topic.topicId().equals(topicId))
            .isPresent()) {
      String reason =
          isExpired
              ? "Offsets %d to %d were deleted from Kafka before they were saved"
                  .formatted(offset, logStart - 1)
              : "Kafka truncated the log to offset %d, below the committed offset %d"
                  .formatted(divergentOffset, offset);
      LOG.error(
          "Partition {} of table {} is stopped until ALTER TABLE ... RESUME INGEST: {}",
          partition.partition(),
          table.name(),
          reason);
      new StoppedPartition(
              partition.partition(), task.position, isExpired ? logStart : divergentOffset, reason)
          .publish(context.catalog(), table.tableId());
    }
    if (!isExpired) {
      task.invalidateSession();
    }
    task.session = null;
    task.isFetching = false;
    task.nextAttemptNanos = System.nanoTime() + RETRY_DELAY.toNanos();
  }

  private void releaseTask(PartitionTask task) {
    tasksByPartition.remove(task.share.partition());
    task.isFetching = false;
    task.holder.set(null);
  }

  private PartitionTask getTask(TopicPartition partition) {
    return Objects.requireNonNull(tasksByPartition.get(partition.partition()));
  }

  private TopicPartition toTopicPartition(PartitionTask task) {
    return new TopicPartition(topicName, task.share.partition());
  }
}
