package io.loglake.query.balance;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.query.balance.WorkerStates.State;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.worker.Protocol;
import io.loglake.query.worker.TableLoad;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Polls the workers for their load and the state of their caches. Not thread-safe. */
final class LoadCollector {
  /**
   * A node that has just started reports a warm cache until it has learned its shards and the
   * columns in use, which takes this many polls.
   */
  private static final int STARTUP_POLL_COUNT = 2;

  private static final Duration WARMING_TIMEOUT = Duration.ofMinutes(3);

  private static final int ADDED_COMPLETION_COUNT = 10;

  private final RpcClient rpc;
  private final Map<String, History> historyByNodeId = new HashMap<>();
  private final Map<Long, Map<String, TableLoad>> loadByTable = new HashMap<>();
  private final Set<String> unresponsiveNodeIds = new HashSet<>();
  private Map<Long, List<Integer>> fieldIdsInUseByTable = Map.of();
  private double taskLatencyNanos;

  /** The reports of one node since it came up. */
  private static final class History {
    int reportCount;
    long lastWarmNanos;
    State state = State.COLD;

    void addReport(boolean isWarm, long nowNanos) {
      if (++reportCount == 1 || isWarm) {
        lastWarmNanos = nowNanos;
      }
      if (isWarm && reportCount > STARTUP_POLL_COUNT) {
        state = State.WARM;
      } else if (nowNanos - lastWarmNanos > WARMING_TIMEOUT.toNanos()) {
        state = State.WARMING_TIMED_OUT;
      } else if (state == State.WARM) {
        state = State.WARMING;
      }
    }
  }

  LoadCollector(RpcClient rpc) {
    this.rpc = rpc;
  }

  /**
   * Adds a report of each of {@code workers} to the current measurement. Blocks.
   *
   * @param storedFieldIdsByTable the columns that cold nodes prefetch from tables that no node
   *     scans now
   */
  void pollWorkers(
      List<NodeInfo> workers, Map<Long, List<Integer>> storedFieldIdsByTable, long nowNanos) {
    Map<Long, List<Integer>> initialFieldIdsByTable = new HashMap<>(storedFieldIdsByTable);
    initialFieldIdsByTable.putAll(fieldIdsInUseByTable);
    byte[] initialRequest = Json.encode(new Protocol.LoadRequest(initialFieldIdsByTable));
    byte[] request = Json.encode(new Protocol.LoadRequest(fieldIdsInUseByTable));
    Map<String, CompletableFuture<byte[]>> replies = new HashMap<>();
    workers.forEach(
        worker ->
            replies.put(
                worker.nodeId(),
                rpc.call(
                    worker.rpcAddress(),
                    Protocol.TAKE_LOAD,
                    isCold(worker.nodeId()) ? initialRequest : request,
                    LayoutMaintainer.ROUND_INTERVAL)));
    historyByNodeId.keySet().retainAll(replies.keySet());
    List<Protocol.LoadReport> reports = new ArrayList<>();
    replies.forEach(
        (nodeId, reply) -> {
          History history = historyByNodeId.computeIfAbsent(nodeId, _ -> new History());
          try {
            Protocol.LoadReport report =
                Json.decode(Futures.await(reply), Protocol.LoadReport.class);
            reports.add(report);
            history.addReport(report.isWarm(), nowNanos);
            report
                .loadByTable()
                .forEach(
                    (tableId, load) ->
                        loadByTable
                            .computeIfAbsent(tableId, _ -> new HashMap<>())
                            .merge(nodeId, load, TableLoad::addLoad));
          } catch (LogLakeException failure) {
            unresponsiveNodeIds.add(nodeId);
          }
        });
    fieldIdsInUseByTable = findCommonColumns(reports);
    // Little's law also counts tasks that do not finish. The added completions keep a few long
    // queries from counting as overload.
    taskLatencyNanos =
        (double) LayoutMaintainer.ROUND_INTERVAL.toNanos()
            * reports.stream().mapToLong(Protocol.LoadReport::taskCount).sum()
            / Math.max(
                1,
                reports.stream()
                    .mapToLong(report -> report.finishedScanCount() + ADDED_COMPLETION_COUNT)
                    .sum());
  }

  /**
   * Returns an estimate of the mean time for which a scan task stayed on a worker, as last polled.
   */
  double getTaskLatencyNanos() {
    return taskLatencyNanos;
  }

  /** Returns the field ids in use of the tables that were scanned in the current measurement. */
  Map<Long, List<Integer>> getColumnsOfScannedTables() {
    return Maps.filterKeys(fieldIdsInUseByTable, loadByTable::containsKey);
  }

  private boolean isCold(String nodeId) {
    History history = historyByNodeId.get(nodeId);
    return history == null || history.state == State.COLD;
  }

  /** Discards the measured load of a table whose owners have changed. */
  void discardLoad(long tableId) {
    loadByTable.remove(tableId);
  }

  /** Returns the state of a node that has not been replaced. */
  State getState(String nodeId) {
    History history = historyByNodeId.get(nodeId);
    if (history == null) {
      return State.ABSENT;
    }
    return unresponsiveNodeIds.contains(nodeId) ? State.UNRESPONSIVE : history.state;
  }

  /**
   * Returns the core time that each node would have spent on the table in the current measurement
   * with exactly its shards of {@code layout}. Routing evens out the actual times, which would hide
   * that a node has too many shards.
   */
  Map<String, Long> getBusyNanosByNode(long tableId, ShardLayout layout) {
    Map<String, TableLoad> loadByNode = loadByTable.getOrDefault(tableId, Map.of());
    Multiset<String> owners =
        HashMultiset.create(Lists.transform(layout.entries(), ShardLayout.Entry::owner));
    double rowsPerShard =
        loadByNode.values().stream().mapToDouble(TableLoad::rowCount).sum() / owners.size();
    Map<String, Long> busyNanosByNode = new HashMap<>();
    loadByNode.forEach(
        (nodeId, load) -> {
          double ownedShare =
              load.rowCount() == 0 ? 1 : rowsPerShard * owners.count(nodeId) / load.rowCount();
          busyNanosByNode.put(nodeId, (long) (ownedShare * load.busyNanos()));
        });
    return busyNanosByNode;
  }

  void startMeasurement() {
    loadByTable.clear();
    unresponsiveNodeIds.clear();
  }

  /** Returns, for each table, the field ids that at least half of the workers that scan it use. */
  private static Map<Long, List<Integer>> findCommonColumns(List<Protocol.LoadReport> reports) {
    Map<Long, List<List<Integer>>> listsByTable = new HashMap<>();
    reports.stream()
        .flatMap(report -> report.fieldIdsInUseByTable().entrySet().stream())
        .filter(entry -> !entry.getValue().isEmpty())
        .forEach(
            entry ->
                listsByTable
                    .computeIfAbsent(entry.getKey(), _ -> new ArrayList<>())
                    .add(entry.getValue()));
    Map<Long, List<Integer>> result = new HashMap<>();
    listsByTable.forEach(
        (tableId, lists) ->
            result.put(
                tableId,
                lists.stream()
                    .flatMap(List::stream)
                    .distinct()
                    .filter(
                        fieldId ->
                            2 * lists.stream().filter(list -> list.contains(fieldId)).count()
                                >= lists.size())
                    .toList()));
    return result;
  }
}
