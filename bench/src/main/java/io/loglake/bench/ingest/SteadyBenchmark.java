package io.loglake.bench.ingest;

import com.google.common.collect.Lists;
import com.google.common.math.Stats;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.bench.common.Latencies;
import io.loglake.catalog.TableOptions;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.Assignment;
import io.loglake.ingest.VersionedProperty;
import io.loglake.server.local.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Produces at a fixed rate, and measures freshness, lag, file counts and the balance of writers
 * after a warm-up.
 */
final class SteadyBenchmark {
  private static final long PROBE_INTERVAL_MILLIS = 500;
  private static final double SECONDS_PER_DAY = 86_400;
  private static final int LAG_PERIOD_COUNT = 5;
  private static final Duration TRIM_INTERVAL = Duration.ofSeconds(10);

  private final IngestCluster cluster;
  private final Figures figures;
  private final long tableId;
  private final boolean hasKey;
  private final AtomicLongArray nextProbeMillis;
  private final List<Queue<Probe>> pendingProbes;
  private final List<List<Double>> delaysByPartition;
  private final Queue<DataFile> createdFiles = new ConcurrentLinkedQueue<>();
  private final VersionedProperty<Assignment> assignment;

  /**
   * The writers of each partition at the last observation, and the partitions that changed them.
   */
  private List<List<String>> writerIds = List.of();

  private final Set<Integer> movedPartitions = new HashSet<>();
  private long nextTrimNanos = System.nanoTime();
  private volatile boolean isMeasuring;

  /** What happens to the last writer after one third of the time, and after two thirds. */
  enum WriterChange {
    NONE,
    /** It is killed, then started. */
    RESTART,
    /** It is started, then stopped. */
    ADD
  }

  private record Probe(long offset, long acknowledgedMillis) {}

  SteadyBenchmark(
      IngestCluster cluster,
      Figures figures,
      int partitionCount,
      Map<String, String> tableOptions) {
    hasKey = tableOptions.containsKey(TableOptions.PRIMARY_KEY);
    this.cluster = cluster;
    this.figures = figures;
    tableId = cluster.createTable("events", tableOptions);
    assignment = Assignment.openProperty(cluster.getCatalog(), tableId);
    nextProbeMillis = new AtomicLongArray(partitionCount);
    pendingProbes =
        Stream.<Queue<Probe>>generate(ConcurrentLinkedQueue::new).limit(partitionCount).toList();
    delaysByPartition =
        Stream.<List<Double>>generate(ArrayList::new).limit(partitionCount).toList();
    cluster
        .getCatalog()
        .addChangeListener(
            change -> createdFiles.addAll(isMeasuring ? change.addedFiles() : List.of()));
  }

  void measureLoad(
      EventProducer producer, Duration warmUp, Duration duration, WriterChange change) {
    LocalCluster nodes = cluster.getLocalCluster();
    List<String> lastWriter = List.of(cluster.getWriterIds().getLast());
    if (change == WriterChange.ADD) {
      nodes.stopNodes(lastWriter);
    }
    CompletableFuture<Void> production =
        CompletableFuture.runAsync(
            () ->
                producer.produceEvents(
                    warmUp.plus(duration), true, null, this::recordAcknowledgement),
            Thread::startVirtualThread);
    long startNanos = System.nanoTime() + warmUp.toNanos();
    observeUntil(
        () -> System.nanoTime() - startNanos >= 0 || production.isDone(),
        producer,
        new ArrayList<>());
    IngestCluster.Sample start = cluster.takeSample();
    long startCount = producer.getRecordCount();
    isMeasuring = true;
    long startHotOffset = getFirstPartitionOffset();
    CompletableFuture<Void> restart =
        switch (change) {
          case NONE -> CompletableFuture.completedFuture(null);
          case RESTART ->
              runAtThirds(
                  duration, () -> nodes.killNodes(lastWriter), () -> nodes.startNodes(lastWriter));
          case ADD ->
              runAtThirds(
                  duration, () -> nodes.startNodes(lastWriter), () -> nodes.stopNodes(lastWriter));
        };
    List<Long> lags = new ArrayList<>();
    observeUntil(
        () -> System.nanoTime() - startNanos >= duration.toNanos() || production.isDone(),
        producer,
        lags);
    // A producer that is behind would otherwise continue; the measured rate shows its shortfall.
    producer.stop();
    isMeasuring = false;
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double recordCount = producer.getRecordCount() - startCount;
    long hotRecordCount = getFirstPartitionOffset() - startHotOffset;
    IngestCluster.Sample sample = cluster.takeSample().subtract(start);
    Futures.await(production);
    Futures.await(restart);
    observeUntil(
        () -> cluster.countVisibleRecords(tableId) >= producer.getRecordCount(),
        producer,
        new ArrayList<>());
    long rowCount = cluster.readTable(tableId, TableSnapshot::getRowCount);
    if (rowCount != producer.getRecordCount() - (hasKey ? producer.getCopyCount() : 0)) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "LogLake saved %d rows of %d records".formatted(rowCount, producer.getRecordCount()));
    }
    figures.addValue("Records a second", recordCount / seconds);
    figures.addValue("Records a second committed from partition 0", hotRecordCount / seconds);
    for (List<Long> period : Lists.partition(lags, Math.ceilDiv(lags.size(), LAG_PERIOD_COUNT))) {
      figures.addValue("Mean lag in records, by fifth of the time", Stats.meanOf(period));
      figures.addValue("Highest lag in records, by fifth of the time", Collections.max(period));
    }
    addFreshness();
    addFiles(seconds);
    if (change == WriterChange.NONE) {
      addWriterCosts(sample, recordCount);
    } else {
      addInterruptions();
    }
  }

  private long getFirstPartitionOffset() {
    SourcePosition position = cluster.readTable(tableId, TableSnapshot::getSourcePositions).get(0);
    return position == null ? 0 : position.nextOffset();
  }

  private static CompletableFuture<Void> runAtThirds(
      Duration duration, Runnable first, Runnable second) {
    Executor delay =
        CompletableFuture.delayedExecutor(duration.toMillis() / 3, TimeUnit.MILLISECONDS);
    return CompletableFuture.runAsync(first, delay).thenRunAsync(second, delay);
  }

  private void observeAssignment() {
    List<List<String>> current =
        assignment.read().value() instanceof Assignment found ? found.listWriterIds() : List.of();
    for (int partition = 0; isMeasuring && partition < writerIds.size(); partition++) {
      if (!current.get(partition).equals(writerIds.get(partition))) {
        movedPartitions.add(partition);
      }
    }
    writerIds = current;
  }

  private void addInterruptions() {
    figures.addValue("Partitions that moved", movedPartitions.size());
    for (boolean hasMoved : new boolean[] {false, true}) {
      figures.addValue(
          "Freshness maximum in seconds, partitions that " + (hasMoved ? "moved" : "stayed"),
          IntStream.range(0, delaysByPartition.size())
              .filter(partition -> movedPartitions.contains(partition) == hasMoved)
              .boxed()
              .flatMap(partition -> delaysByPartition.get(partition).stream())
              .max(Double::compare)
              .orElse(Double.NaN));
    }
  }

  private void recordAcknowledgement(int partition, long offset) {
    long nowMillis = System.currentTimeMillis();
    if (isMeasuring && nowMillis >= nextProbeMillis.get(partition)) {
      nextProbeMillis.set(partition, nowMillis + PROBE_INTERVAL_MILLIS);
      pendingProbes.get(partition).add(new Probe(offset, nowMillis));
    }
  }

  private void observeUntil(BooleanSupplier condition, EventProducer producer, List<Long> lags) {
    while (true) {
      boolean isLast = condition.getAsBoolean();
      lags.add(producer.getRecordCount() - cluster.countVisibleRecords(tableId));
      TableSnapshot table = cluster.readTable(tableId, Function.identity());
      long nowMillis = System.currentTimeMillis();
      table
          .getSourcePositions()
          .keySet()
          .forEach(
              partition -> {
                Queue<Probe> probes = pendingProbes.get(partition);
                while (!probes.isEmpty()
                    && probes.element().offset() < table.getVisibleOffset(partition)) {
                  delaysByPartition
                      .get(partition)
                      .add((nowMillis - probes.remove().acknowledgedMillis()) / 1e3);
                }
              });
      observeAssignment();
      if (System.nanoTime() - nextTrimNanos >= 0) {
        nextTrimNanos = System.nanoTime() + TRIM_INTERVAL.toNanos();
        cluster.trimTopic(tableId);
      }
      if (isLast) {
        return;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
  }

  private void addFreshness() {
    List<Latencies> partitions =
        delaysByPartition.stream()
            .filter(delays -> !delays.isEmpty())
            .map(delays -> Latencies.summarize(delays.stream().mapToDouble(delay -> delay)))
            .toList();
    figures.addValue(
        "Freshness p50 in seconds, all partitions",
        Latencies.summarize(
                delaysByPartition.stream().flatMap(List::stream).mapToDouble(delay -> delay))
            .p50());
    figures.addValue(
        "Freshness p99 in seconds, median partition",
        Latencies.summarize(partitions.stream().mapToDouble(Latencies::p99)).p50());
    figures.addValue(
        "Freshness p99 in seconds, worst partition",
        partitions.stream().mapToDouble(Latencies::p99).max().orElse(Double.NaN));
  }

  private void addFiles(double seconds) {
    figures.addValue(
        "Level-0 files a day",
        createdFiles.stream().filter(file -> file.level() == 0).count()
            * SECONDS_PER_DAY
            / seconds);
    figures.addValue(
        "Compacted files a day",
        createdFiles.stream().filter(file -> file.level() > 0).count() * SECONDS_PER_DAY / seconds);
    figures.addValue(
        "Level-0 bytes a row",
        (double)
                createdFiles.stream()
                    .filter(file -> file.level() == 0)
                    .mapToLong(DataFile::sizeBytes)
                    .sum()
            / createdFiles.stream()
                .filter(file -> file.level() == 0)
                .mapToLong(DataFile::rowCount)
                .sum());
    figures.addValue(
        "Largest file in MiB",
        createdFiles.stream().mapToLong(DataFile::sizeBytes).max().orElse(0) / (double) (1 << 20));
    figures.addValue(
        "Striped partitions at the end", writerIds.stream().filter(ids -> ids.size() > 1).count());
  }

  private void addWriterCosts(IngestCluster.Sample sample, double recordCount) {
    var cpuSeconds =
        cluster.getWriterIds().stream()
            .mapToDouble(
                nodeId ->
                    sample
                        .valuesByNode()
                        .getOrDefault(nodeId, Map.of())
                        .getOrDefault(IngestCluster.Sample.CPU_SECONDS, 0.0))
            .summaryStatistics();
    for (String nodeId : cluster.getWriterIds()) {
      figures.addValue(
          "CPU seconds, by writer",
          sample
              .valuesByNode()
              .getOrDefault(nodeId, Map.of())
              .getOrDefault(IngestCluster.Sample.CPU_SECONDS, 0.0));
    }
    figures.addValue("Records a writer core-second", recordCount / cpuSeconds.getSum());
    figures.addValue(
        "Rewrites of a row",
        sample.sumValues("writer", "loglake_compaction_rows_written") / recordCount);
    figures.addValue(
        "Records a Kafka core-second",
        recordCount / sample.sumValues("kafka", IngestCluster.Sample.CPU_SECONDS));
    figures.addValue(
        "CPU of the busiest writer over the mean", cpuSeconds.getMax() / cpuSeconds.getAverage());
    figures.addValue(
        "Conflicting checkpoints", sample.sumValues("writer", "loglake_ingest_conflicts"));
    figures.addNetworkBytes(sample, recordCount);
  }
}
