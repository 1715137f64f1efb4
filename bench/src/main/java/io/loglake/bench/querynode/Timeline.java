package io.loglake.bench.querynode;

import io.loglake.bench.common.MarkdownTable;
import io.loglake.bench.common.ThreadTimes;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;

/**
 * What a scan costs the whole process in each interval since the start, with background work, the
 * compiler and the collector. That limits a real node, whose cores run nothing else.
 */
final class Timeline {
  private static final double MIB = 1 << 20;

  private final NodeCluster cluster;
  private final Predicate<Thread> isClient;
  private final LongAdder scanCount = new LongAdder();
  private final long startNanos = System.nanoTime();
  private final MarkdownTable table =
      new MarkdownTable(
          "Until second",
          "Scans/s",
          "Process, ms a scan",
          "Scan threads",
          "Cache threads",
          "Compiler and collector",
          "Scans/s of two cores",
          "Cache (MiB)",
          "Optional indexes",
          "Their budget",
          "Evicted");
  private ThreadTimes threadTimes = new ThreadTimes();
  private long intervalStartNanos = startNanos;
  private long processNanos = readProcessNanos();
  private double evictedBytes;

  /** The threads that pass {@code isClient} are left out. */
  Timeline(NodeCluster cluster, Predicate<Thread> isClient) {
    this.cluster = cluster;
    this.isClient = isClient;
  }

  /** Thread-safe. */
  void addScan() {
    scanCount.increment();
  }

  void finishInterval() {
    long nowNanos = System.nanoTime();
    long usedNanos = readProcessNanos() - processNanos;
    double count = (double) scanCount.sumThenReset();
    double nodeNanos = (double) (usedNanos - threadTimes.sumNanos(isClient));
    double totalEvictedBytes = cluster.readMeter("loglake.cache.evicted.bytes");
    table.addRow(
        DoubleStream.of(
                (nowNanos - startNanos) / 1e9,
                1e9 * count / (nowNanos - intervalStartNanos),
                nodeNanos / 1e6 / count,
                sumPoolNanos("query-scan") / 1e6 / count,
                sumPoolNanos("cache-") / 1e6 / count,
                (usedNanos - threadTimes.sumNanos(_ -> true)) / 1e6 / count,
                NodeCluster.CORE_COUNT * 1e9 * count / nodeNanos,
                cluster.readMeter("loglake.cache.memory.bytes") / MIB,
                cluster.readMeter("loglake.cache.index.bytes") / MIB,
                cluster.readMeter("loglake.cache.index.capacity.bytes") / MIB,
                (totalEvictedBytes - evictedBytes) / MIB)
            .mapToObj(value -> String.format(Locale.ROOT, value < 20 ? "%.2f" : "%.0f", value))
            .toArray());
    threadTimes = new ThreadTimes();
    intervalStartNanos = nowNanos;
    processNanos += usedNanos;
    evictedBytes = totalEvictedBytes;
  }

  MarkdownTable getTable() {
    return table;
  }

  private long sumPoolNanos(String namePrefix) {
    return threadTimes.sumNanos(thread -> thread.getName().startsWith(namePrefix));
  }

  private static long readProcessNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
