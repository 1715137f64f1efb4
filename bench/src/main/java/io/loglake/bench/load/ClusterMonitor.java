package io.loglake.bench.load;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.NodeCounters;
import io.loglake.bench.load.LoadResult.TableState;
import io.loglake.bench.table.BenchmarkTable;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.server.ClusterConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Records the table's files over time, and the nodes' counters at both ends of the measured time.
 */
final class ClusterMonitor {
  private static final long INTERVAL_MILLIS = 5000;

  private final BenchmarkTable table;
  private final ClusterConnection cluster;
  private final AtomicLong createdFileCount = new AtomicLong();
  private final Queue<Long> finalMergeMillis = new ConcurrentLinkedQueue<>();
  private final Map<String, Double> maxCacheBytes = new TreeMap<>();
  private final List<TableState> states = new ArrayList<>();
  private final Map<String, Map<String, Double>> counterDeltas = new TreeMap<>();

  ClusterMonitor(BenchmarkTable table) {
    this.table = table;
    cluster = table.getCluster();
  }

  List<TableState> getStates() {
    return states;
  }

  Map<String, Map<String, Double>> getCounterDeltas() {
    return counterDeltas;
  }

  Map<String, Double> getMaxCacheBytes() {
    return maxCacheBytes;
  }

  List<Long> getFinalMergeMillis() {
    return List.copyOf(finalMergeMillis);
  }

  private void recordChange(TableChange change) {
    if (change.tableId() == table.getDefinition().tableId()) {
      createdFileCount.addAndGet(change.addedFiles().size());
      if (change.operation() == TableChange.Operation.COMPACT
          && change.addedFiles().stream().anyMatch(file -> file.level() > 1)) {
        finalMergeMillis.add(System.currentTimeMillis());
      }
    }
  }

  void recordCacheSizes(Schedule schedule) {
    try (NodeCounters counters = new NodeCounters(cluster.getSettings())) {
      for (long timeMillis = schedule.measureStartMillis();
          timeMillis < schedule.getNormalEndMillis();
          timeMillis = System.currentTimeMillis() + Benchmarks.INTERVAL_MILLIS) {
        Benchmarks.sleepUntil(timeMillis);
        counters
            .fetchCacheBytes(cluster.getCatalog().getNodes())
            .forEach((gauge, bytes) -> maxCacheBytes.merge(gauge, bytes, Math::max));
      }
    }
  }

  void recordTable(Schedule schedule) {
    long tableId = table.getDefinition().tableId();
    Benchmarks.sleepUntil(schedule.startMillis());
    cluster.getCatalog().addChangeListener(this::recordChange);
    for (long timeMillis = schedule.startMillis();
        timeMillis < schedule.endMillis() + INTERVAL_MILLIS;
        timeMillis += INTERVAL_MILLIS) {
      Benchmarks.sleepUntil(Math.min(timeMillis, schedule.endMillis()));
      try (CatalogSnapshot snapshot = cluster.getCatalog().openLocalSnapshot()) {
        TableSnapshot state = snapshot.findTable(tableId).orElseThrow();
        List<DataFile> files = state.findFiles(BucketRange.ALL, TimeRange.ALL);
        states.add(
            new TableState(
                System.currentTimeMillis(),
                state.getRowCount(),
                files.stream().mapToLong(DataFile::sizeBytes).sum(),
                files.size(),
                createdFileCount.get(),
                (int)
                    cluster.getCatalog().getNodes().stream()
                        .filter(node -> node.state() == NodeInfo.State.UP)
                        .count()));
      } catch (LogLakeException exception) {
        Benchmarks.printProgress("Cannot list the table's files: " + exception.getMessage());
      }
    }
  }

  /** A node counts only if it answers both times. */
  void recordCounters(Schedule schedule) {
    List<NodeInfo> nodes =
        cluster.getCatalog().getNodes().stream()
            .filter(node -> node.state() == NodeInfo.State.UP)
            .toList();
    try (NodeCounters counters = new NodeCounters(cluster.getSettings())) {
      Benchmarks.sleepUntil(schedule.measureStartMillis());
      var firstValues = nodes.stream().map(counters::fetchCounters).toList();
      Benchmarks.sleepUntil(schedule.getNormalEndMillis());
      var lastValues = nodes.stream().map(counters::fetchCounters).toList();
      for (int index = 0; index < nodes.size(); index++) {
        Map<String, Double> first = Futures.await(firstValues.get(index));
        String roles =
            nodes.get(index).roles().stream()
                .sorted()
                .map(role -> role.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining("+"));
        Map<String, Double> deltas = counterDeltas.computeIfAbsent(roles, _ -> new TreeMap<>());
        if (!first.isEmpty()) {
          Futures.await(lastValues.get(index))
              .forEach(
                  (name, value) ->
                      deltas.merge(
                          name, Math.max(0, value - first.getOrDefault(name, 0.0)), Double::sum));
        }
      }
    }
  }
}
