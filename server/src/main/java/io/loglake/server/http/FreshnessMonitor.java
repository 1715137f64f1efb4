package io.loglake.server.http;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.SourceTopics;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the age of unsaved records by samples of the topics' end offsets. Record timestamps cannot
 * bound it, because they come from other clocks and need not ascend. Thread-safe.
 */
public final class FreshnessMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FreshnessMonitor.class);
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);
  private static final Duration OFFSET_TIMEOUT = Duration.ofSeconds(3);
  private static final int PARTITIONS_PER_ROUND = 5_000;

  /** If a sample is overdue by this long, records may have arrived unseen. */
  private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(30);

  /** This long after its last request, a node samples less often. */
  private static final Duration ACTIVE_DURATION = Duration.ofMinutes(15);

  private final Catalog catalog;
  private final SourceTopics topics;
  private final Map<Long, EndOffsetHistory> historiesByTableId = new ConcurrentHashMap<>();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("freshness-monitor").factory());
  private volatile long activeUntilNanos = System.nanoTime();
  private volatile long maxSampleAgeNanos = SAMPLE_TIMEOUT.toNanos();
  private long roundsSinceSample;

  public FreshnessMonitor(Catalog catalog, SourceTopics topics) {
    this.catalog = catalog;
    this.topics = topics;
  }

  /** Starts sampling, and exports the bounds as the metrics of the node {@code nodeId}. */
  public void start(String nodeId, MeterRegistry registry) {
    FreshnessMetric metric =
        new FreshnessMetric(nodeId, catalog, registry, this::measureFreshnessSeconds);
    var _ =
        executor.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(() -> runRound(metric)),
            0,
            ROUND_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /** Makes this node sample at the full rate. */
  void recordRequest() {
    activeUntilNanos = System.nanoTime() + ACTIVE_DURATION.toNanos();
  }

  /**
   * Returns an upper bound of the age of the oldest record that {@code table} lacks, or null if
   * that record may be older than this node's first sample.
   */
  @Nullable Long findFreshnessMillis(TableSnapshot table) {
    OptionalLong savedNanos = advanceToSavedSample(table);
    return savedNanos.isPresent()
        ? Math.ceilDiv(System.nanoTime() - savedNanos.getAsLong(), TimeUnit.MILLISECONDS.toNanos(1))
        : null;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private double measureFreshnessSeconds(TableSnapshot table) {
    recordRequest();
    return historiesByTableId.get(getTableId(table)) instanceof EndOffsetHistory history
        ? history.estimateAgeNanos(table::getVisibleOffset, System.nanoTime(), maxSampleAgeNanos)
            / 1e9
        : 0;
  }

  private OptionalLong advanceToSavedSample(TableSnapshot table) {
    return historiesByTableId.get(getTableId(table)) instanceof EndOffsetHistory history
        ? history.advanceToSavedSample(table::getVisibleOffset)
        : OptionalLong.empty();
  }

  private void runRound(FreshnessMetric metric) {
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      metric.updateGauges(snapshot);
      historiesByTableId.keySet().removeIf(tableId -> snapshot.findTable(tableId).isEmpty());
      long roundsPerSample = countRoundsPerSample(snapshot);
      maxSampleAgeNanos =
          ROUND_INTERVAL.multipliedBy(roundsPerSample).plus(SAMPLE_TIMEOUT).toNanos();
      boolean isDue = ++roundsSinceSample >= roundsPerSample;
      if (isDue) {
        roundsSinceSample = 0;
      }
      List<TableSnapshot> tables =
          snapshot.getTables().stream()
              .filter(
                  table ->
                      historiesByTableId.putIfAbsent(
                                  getTableId(table), new EndOffsetHistory(System.nanoTime()))
                              == null
                          || isDue)
              .filter(SourceTopics::hasTopic)
              .toList();
      if (!tables.isEmpty()) {
        sampleTables(tables);
      }
    } catch (LogLakeException | KafkaException exception) {
      LOG.debug("Cannot sample the end offsets", exception);
    }
  }

  /**
   * The query nodes that nobody asks for the status together cost Kafka half as much as one that is
   * asked.
   */
  private long countRoundsPerSample(CatalogSnapshot snapshot) {
    long partitionCount =
        snapshot.getTables().stream().mapToLong(table -> table.getSourcePositions().size()).sum();
    long nodeFactor =
        System.nanoTime() - activeUntilNanos < 0
            ? 1
            : 2
                * catalog.getNodes().stream()
                    .filter(
                        node ->
                            node.roles().contains(Role.QUERY)
                                && node.state() != NodeInfo.State.DOWN)
                    .count();
    return (1 + partitionCount / PARTITIONS_PER_ROUND) * nodeFactor;
  }

  private void sampleTables(List<TableSnapshot> tables) {
    long timeNanos = System.nanoTime();
    Map<String, List<TableSnapshot>> tablesByTopic =
        tables.stream()
            .collect(
                Collectors.groupingBy(table -> SourceTopics.getTopicName(table.getDefinition())));
    topics
        .getOffsets()
        .listCompleteEndOffsets(topics.findTopics(tablesByTopic.keySet()).values(), OFFSET_TIMEOUT)
        .forEach(
            (topicName, endOffsets) -> {
              for (TableSnapshot table : tablesByTopic.getOrDefault(topicName, List.of())) {
                historiesByTableId
                    .computeIfAbsent(getTableId(table), _ -> new EndOffsetHistory(timeNanos))
                    .addSample(timeNanos, endOffsets);
                advanceToSavedSample(table);
              }
            });
  }

  private static long getTableId(TableSnapshot table) {
    return table.getDefinition().tableId();
  }
}
