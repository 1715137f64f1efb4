package io.loglake.writer;

import com.google.common.hash.Hashing;
import io.loglake.core.cluster.QuietTableSlowdown;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.Assignment;
import io.loglake.ingest.IngestAdmin;
import io.loglake.ingest.IngestSettings;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.StallReport;
import io.loglake.ingest.StoppedPartition;
import io.loglake.ingest.VersionedProperty;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the partitions of one table and keeps its assignment complete and balanced. */
final class TableCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(TableCoordinator.class);
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(1);

  /** The time constant of the moving average of arrival rates. */
  private static final double RATE_SECONDS = 10;

  /** A backlog counts as the rate that would drain it in this time. */
  private static final double DRAIN_SECONDS = 30;

  /**
   * A partition that lags without a commit for this many checkpoint intervals leaves its writer. A
   * writer with only such partitions is excluded.
   */
  private static final int STALL_INTERVAL_COUNT = 4;

  private static final Duration MIN_STALL_TIME = Duration.ofSeconds(20);

  private static final int MIN_WRITER_COUNT = 2;

  private final WriterContext context;
  private final VersionedProperty<Assignment> property;
  private final Map<Integer, PartitionHistory> histories = new HashMap<>();
  private final Map<String, Long> excludedUntilNanos = new HashMap<>();
  private int writerLimit = MIN_WRITER_COUNT;
  private Set<String> previousWriterIds = Set.of();
  private long nextRebalanceNanos = System.nanoTime();
  private Optional<String> topicError = Optional.empty();
  private long activeUntilNanos = System.nanoTime();
  private volatile long lagRecords;
  private volatile int stoppedPartitionCount;
  private volatile int stalledPartitionCount;

  private static final class PartitionHistory {
    long endOffset = -1;
    long sampleNanos;
    double arrivalRate;
    long lagRecords;
    boolean isReachable;
    final PartitionProgress progress;

    PartitionHistory(long stallNanos) {
      progress = new PartitionProgress(stallNanos, System.nanoTime());
    }
  }

  TableCoordinator(WriterContext context, long tableId) {
    this.context = context;
    property = Assignment.openProperty(context.catalog(), tableId);
  }

  long getLagRecords() {
    return lagRecords;
  }

  int getStoppedPartitionCount() {
    return stoppedPartitionCount;
  }

  int getStalledPartitionCount() {
    return stalledPartitionCount;
  }

  boolean isQuiet() {
    return property.read().value() instanceof Assignment assignment && assignment.isQuiet();
  }

  boolean hasRecentRecords() {
    return System.nanoTime() - activeUntilNanos < 0;
  }

  /**
   * @param tableCount the number of tables with a topic
   * @param sample null to make this call ask Kafka
   */
  void coordinateTable(
      TableSnapshot table,
      Map<String, Integer> coreCountsByWriter,
      int tableCount,
      @Nullable TopicSample sample) {
    TableDefinition definition = table.getDefinition();
    Optional<SourceTopics.Topic> foundTopic =
        sample != null
            ? Optional.of(sample.topic())
            : context.topics().findTopic(SourceTopics.getTopicName(definition));
    Optional<String> error = IngestAdmin.findTopicError(table, foundTopic);
    if (error.isPresent() && !error.equals(topicError)) {
      LOG.error(
          "Table {} is stopped until ALTER TABLE ... RESUME INGEST: {}",
          definition.name(),
          error.get());
    }
    topicError = error;
    if (error.isPresent()) {
      stoppedPartitionCount = table.getSourcePositions().size();
      stalledPartitionCount = 0;
      histories.clear();
      return;
    }
    if (foundTopic.isEmpty()) {
      context.topics().createTopicIfMissing(definition);
      return;
    }
    SourceTopics.Topic topic = foundTopic.get();
    boolean areRatesKnown = !histories.isEmpty();
    VersionedProperty.Entry<Assignment> entry = property.read();
    Assignment previous = entry.value();
    Map<Integer, Long> endOffsets =
        sample != null
            ? sample.endOffsets()
            : context.topics().getOffsets().listOffsets(topic, OffsetSpec.latest(), OFFSET_TIMEOUT);
    double[] rates = measureRates(table, topic, endOffsets, previous);
    publishStalls(definition.tableId());
    if (!areRatesKnown && previous != null && previous.topicId().equals(topic.topicId())) {
      // A new coordinator needs a second sample of the offsets before it moves anything.
      return;
    }

    Map<String, Integer> availableWriters = excludeStalledWriters(previous, coreCountsByWriter);
    Map<Integer, Set<String>> excludedWritersByPartition = new HashMap<>();
    histories.forEach(
        (partition, history) ->
            excludedWritersByPartition.put(
                partition, history.progress.updateExcludedWriters(availableWriters.keySet())));
    double totalRate = Arrays.stream(rates).sum();
    int splitRate = context.node().settings().get(IngestSettings.SPLIT_RATE);
    boolean isQuiet = QuietTablePolicy.isQuiet(tableCount, totalRate, splitRate, isQuiet());
    updateWriterLimit(2 * totalRate / splitRate);
    Map<String, Integer> writers =
        selectWriters(
            definition,
            availableWriters,
            Math.max(
                isQuiet ? 1 : writerLimit,
                excludedWritersByPartition.values().stream().mapToInt(Set::size).max().orElse(0)
                    + 1));
    PartitionAssigner assigner =
        new PartitionAssigner(
            topic,
            writers,
            excludedWritersByPartition,
            rates,
            splitRate,
            context.checkpointInterval());
    if (previous != null
        && assigner.isComplete(previous)
        && writers.keySet().equals(previousWriterIds)
        && System.nanoTime() - nextRebalanceNanos < 0) {
      return;
    }
    previousWriterIds = writers.keySet();
    Assignment assignment = assigner.computeAssignment(previous).withQuietTable(isQuiet);
    if (!assignment.equals(previous) && property.compareAndSet(entry.version(), assignment)) {
      nextRebalanceNanos =
          System.nanoTime()
              + context.checkpointInterval().multipliedBy(previous == null ? 0 : 2).toNanos();

      LOG.info(
          "Assigned table {}: partitions={}, writers={}, quiet={}, stripes={}",
          definition.name(),
          topic.partitionCount(),
          writers.size(),
          assignment.isQuiet(),
          assignment.stripesByPartition());
    }
  }

  /** Gives a table with little traffic few writers, because each one writes a file per interval. */
  private void updateWriterLimit(double neededCount) {
    if (neededCount > writerLimit || neededCount < writerLimit / 8.0) {
      writerLimit = Math.clamp((long) (2 * neededCount), MIN_WRITER_COUNT, Integer.MAX_VALUE);
    }
  }

  /** Rendezvous hashing spreads the tables over the writers. */
  private static Map<String, Integer> selectWriters(
      TableDefinition table, Map<String, Integer> writers, int writerCount) {
    return writers.entrySet().stream()
        .sorted(
            Comparator.comparingInt(
                writer ->
                    Hashing.murmur3_32_fixed()
                        .hashUnencodedChars(table.tableId() + writer.getKey())
                        .asInt()))
        .limit(writerCount)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /**
   * Returns the records a second to read from each partition; 0 for one that cannot be read yet.
   */
  private double[] measureRates(
      TableSnapshot table,
      SourceTopics.Topic topic,
      Map<Integer, Long> endOffsets,
      @Nullable Assignment assignment) {
    List<List<String>> writerIds = assignment == null ? List.of() : assignment.listWriterIds();
    Set<Integer> stoppedPartitions = StoppedPartition.findAll(context.catalog(), table).keySet();
    Map<String, StallReport> stallReports =
        StallReport.findAll(context.catalog(), table.getDefinition().tableId());
    long nowNanos = System.nanoTime();
    Duration commitInterval = getMaxCommitInterval();
    double intervalSeconds = commitInterval.toMillis() / 1000.0;
    long stallNanos = getStallNanos();
    boolean hasRecords = false;
    double[] rates = new double[topic.partitionCount()];
    for (int partition = 0; partition < rates.length; partition++) {
      PartitionHistory history =
          histories.computeIfAbsent(partition, _ -> new PartitionHistory(stallNanos));
      history.progress.setStallNanos(stallNanos);
      Long endOffset = endOffsets.get(partition);
      if (endOffset != null) {
        double seconds = (nowNanos - history.sampleNanos) / 1e9;
        double rate =
            history.endOffset < 0 ? 0 : Math.max(0, endOffset - history.endOffset) / seconds;
        history.arrivalRate +=
            (rate - history.arrivalRate)
                * (history.arrivalRate == 0 ? 1 : Math.min(1, seconds / RATE_SECONDS));
        history.endOffset = endOffset;
        hasRecords |= rate > 0;
        history.sampleNanos = nowNanos;
      }
      SourcePosition position = table.getSourcePositions().get(partition);
      long committedOffset = position == null ? -1 : position.nextOffset();
      history.lagRecords = Math.max(0, history.endOffset - Math.max(0, committedOffset));
      history.isReachable = endOffset != null;
      String writerId =
          assignment != null && partition < writerIds.size()
              ? writerIds
                  .get(partition)
                  .get(assignment.getWriterIndex(partition, Math.max(0, committedOffset)))
              : null;
      // Without an end offset the lag is unknown, and other writers may still reach the broker.
      history.progress.recordSample(
          nowNanos,
          committedOffset,
          writerId,
          (history.lagRecords > 0 || endOffset == null) && !stoppedPartitions.contains(partition));
      if (stallReports.get(writerId) instanceof StallReport report) {
        report.findCause(partition).ifPresent(history.progress::recordStallCause);
      }
      if (position != null && !stoppedPartitions.contains(partition)) {
        hasRecords |= history.lagRecords > 0;
        rates[partition] =
            history.arrivalRate
                + Math.max(0, history.lagRecords - 2 * intervalSeconds * history.arrivalRate)
                    / DRAIN_SECONDS;
      }
    }
    if (hasRecords) {
      activeUntilNanos = nowNanos + commitInterval.toNanos();
    }
    lagRecords = histories.values().stream().mapToLong(history -> history.lagRecords).sum();
    stoppedPartitionCount = stoppedPartitions.size();
    return rates;
  }

  private Duration getMaxCommitInterval() {
    return QuietTablePolicy.computeReadInterval(
        context.checkpointInterval(), isQuiet() ? QuietTableSlowdown.MAX_FACTOR : 1);
  }

  private long getStallNanos() {
    return getMaxCommitInterval().minus(context.checkpointInterval()).toNanos()
        + Math.max(
            MIN_STALL_TIME.toNanos(),
            STALL_INTERVAL_COUNT * context.checkpointInterval().toNanos());
  }

  /** Covers the stalls for which a writer reports no error, such as a call that never returns. */
  private void publishStalls(long tableId) {
    Map<Integer, String> causes = new HashMap<>();
    histories.forEach(
        (partition, history) -> {
          if (history.progress.isStalled()) {
            causes.put(
                partition,
                "No commit for over %d s, and no error: the writer is overloaded, blocked or cut off from the catalog"
                    .formatted(TimeUnit.NANOSECONDS.toSeconds(getStallNanos())));
          }
        });
    stalledPartitionCount = causes.size();
    StallReport.publishCauses(context.catalog(), tableId, StallReport.COORDINATOR_ID, causes);
  }

  /** Leaves out writers that send heartbeats but commit nothing, such as one cut off from Kafka. */
  private Map<String, Integer> excludeStalledWriters(
      @Nullable Assignment assignment, Map<String, Integer> writers) {
    long nowNanos = System.nanoTime();
    long stallNanos = getStallNanos();
    excludedUntilNanos.values().removeIf(untilNanos -> nowNanos - untilNanos >= 0);
    if (assignment != null) {
      Predicate<Integer> isStalled =
          partition ->
              histories.get(partition) instanceof PartitionHistory history
                  && history.isReachable
                  && history.progress.findStalledWriter() != null;
      Predicate<Integer> hasLag =
          partition ->
              histories.get(partition) instanceof PartitionHistory history
                  && history.lagRecords > 0;
      assignment
          .partitionsByWriter()
          .forEach(
              (writerId, partitions) -> {
                if (partitions.stream().anyMatch(isStalled)
                    && partitions.stream().filter(hasLag).allMatch(isStalled)) {
                  excludedUntilNanos.putIfAbsent(
                      writerId, nowNanos + PartitionProgress.EXCLUSION_STALL_COUNT * stallNanos);
                }
              });
      assignment
          .stripesByPartition()
          .forEach(
              (partition, stripes) -> {
                if (isStalled.test(partition)
                    && histories.get(partition) instanceof PartitionHistory history
                    && history.progress.findStalledWriter() instanceof String writerId) {
                  excludedUntilNanos.putIfAbsent(
                      writerId, nowNanos + PartitionProgress.EXCLUSION_STALL_COUNT * stallNanos);
                }
              });
    }
    if (2 * excludedUntilNanos.size() > writers.size()) {
      // When most writers stall, the cause lies elsewhere.
      excludedUntilNanos.clear();
    }
    Map<String, Integer> working = new HashMap<>(writers);
    working.keySet().removeAll(excludedUntilNanos.keySet());
    return working;
  }
}
