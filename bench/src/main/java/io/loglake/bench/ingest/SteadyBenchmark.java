package io.loglake.bench.ingest;

import io.loglake.bench.peak.Latencies;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.Assignment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Produces at a fixed rate, and measures freshness, lag, file counts and the balance of writers
 * after a warm-up.
 */
final class SteadyBenchmark {
  private static final long PROBE_INTERVAL_MILLIS = 500;
  private static final double SECONDS_PER_DAY = 86_400;

  private final IngestCluster cluster;
  private final Figures figures;
  private final long tableId;
  private final AtomicLongArray nextProbeMillis;
  private final List<Queue<Probe>> pendingProbes;
  private final List<List<Double>> delaysByPartition;
  private final Queue<DataFile> createdFiles = new ConcurrentLinkedQueue<>();
  private volatile boolean isMeasuring;

  private record Probe(long offset, long acknowledgedMillis) {}

  SteadyBenchmark(IngestCluster cluster, Figures figures, int partitionCount) {
    this.cluster = cluster;
    this.figures = figures;
    tableId = cluster.createTable("events");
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

  /**
   * {@code restartsWriter} kills the last writer after a third of the time and starts it after two
   * thirds.
   */
  void measureLoad(
      EventProducer producer, Duration warmUp, Duration duration, boolean restartsWriter) {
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
    List<String> lastWriter = List.of(cluster.getWriterIds().getLast());
    CompletableFuture<Void> restart =
        !restartsWriter
            ? CompletableFuture.completedFuture(null)
            : CompletableFuture.runAsync(
                    () -> cluster.getLocalCluster().killNodes(lastWriter), createDelay(duration))
                .thenRunAsync(
                    () -> cluster.getLocalCluster().startNodes(lastWriter), createDelay(duration));
    List<Long> lags = new ArrayList<>();
    observeUntil(production::isDone, producer, lags);
    isMeasuring = false;
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    IngestCluster.Sample sample = cluster.takeSample().subtract(start);
    Futures.await(production);
    Futures.await(restart);
    observeUntil(
        () -> cluster.readTable(tableId, TableSnapshot::getRowCount) >= producer.getRecordCount(),
        producer,
        new ArrayList<>());
    long rowCount = cluster.readTable(tableId, TableSnapshot::getRowCount);
    if (rowCount != producer.getRecordCount()) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "LogLake saved %d rows of %d records".formatted(rowCount, producer.getRecordCount()));
    }
    double recordCount = producer.getRecordCount() - startCount;
    figures.addValue("Records a second", recordCount / seconds);
    figures.addValue(
        "Highest lag in records, first half", Collections.max(lags.subList(0, lags.size() / 2)));
    figures.addValue(
        "Highest lag in records, second half",
        Collections.max(lags.subList(lags.size() / 2, lags.size())));
    addFreshness();
    addFiles(seconds);
    if (!restartsWriter) {
      addWriterCosts(sample, recordCount);
    }
  }

  private static Executor createDelay(Duration duration) {
    return CompletableFuture.delayedExecutor(duration.toMillis() / 3, TimeUnit.MILLISECONDS);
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
      lags.add(producer.getRecordCount() - cluster.readTable(tableId, TableSnapshot::getRowCount));
      Map<Integer, SourcePosition> positions =
          cluster.readTable(tableId, TableSnapshot::getSourcePositions);
      long nowMillis = System.currentTimeMillis();
      positions.forEach(
          (partition, position) -> {
            Queue<Probe> probes = pendingProbes.get(partition);
            while (!probes.isEmpty() && probes.element().offset() < position.nextOffset()) {
              delaysByPartition
                  .get(partition)
                  .add((nowMillis - probes.remove().acknowledgedMillis()) / 1e3);
            }
          });
      if (isLast) {
        return;
      }
      com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly(
          Duration.ofMillis(100));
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
    Assignment assignment = Assignment.openProperty(cluster.getCatalog(), tableId).read().value();
    figures.addValue(
        "Striped partitions at the end",
        assignment == null ? 0 : assignment.stripesByPartition().size());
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
    figures.addValue("Records a writer core-second", recordCount / cpuSeconds.getSum());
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
