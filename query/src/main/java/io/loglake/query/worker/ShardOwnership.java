package io.loglake.query.worker;

import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSnapshot;
import io.loglake.query.layout.ShardLayout;
import io.loglake.scan.ScanService;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Tells a node's cache which shards to keep warm, and its peers which shards it is ready to scan.
 * One thread updates it once a second.
 */
public final class ShardOwnership {
  private static final double SCAN_COUNT_DECAY = 0.9;
  private static final double MIN_SCAN_COUNT = 0.5;

  /** A table with less than a scan in about 5 s causes no pings, once its shards are ready. */
  private static final double MIN_ACTIVE_SCAN_COUNT = 2;

  /** A node that has finished this many scans since the last update is busy. */
  private static final int MIN_BUSY_SCAN_COUNT = 10;

  /** Limits the loads of standby shards to about a twentieth of a busy node. */
  private static final int MIN_BUSY_SLOWDOWN = 4;

  private final AtomicInteger scanCount = new AtomicInteger();
  private final String nodeId;
  private final ScanService scans;
  private final boolean allowsWarmStandbys;
  private final Map<Long, TableShards> shardsByTable = new ConcurrentHashMap<>();

  private final LoadingPhase loadingPhase = new LoadingPhase();

  private static final class TableShards {
    final Map<Shard, Double> scanCountByShard = new ConcurrentHashMap<>();
    final WarmStandbys standbys = new WarmStandbys();
    final ReadyShards readyShards = new ReadyShards();
    List<Shard> prefetched = List.of();
  }

  public ShardOwnership(String nodeId, ScanService scans, boolean allowsWarmStandbys) {
    this.nodeId = nodeId;
    this.scans = scans;
    this.allowsWarmStandbys = allowsWarmStandbys;
  }

  /** {@code inspectOthers} may ping the other candidates of an entry, and must not block. */
  public record Assignment(
      TableSnapshot table,
      ShardLayout layout,
      Function<ShardLayout.Entry, ShardState.Others> inspectOthers) {
    long getTableId() {
      return table.getDefinition().tableId();
    }
  }

  /**
   * Publishes the assignments of all tables. {@code slowdown} is the factor by which loads of
   * standby shards yield to scans.
   */
  public void publishShards(List<Assignment> assignments, WorkerLoad load, int slowdown) {

    int minSlowdown = scanCount.getAndSet(0) >= MIN_BUSY_SCAN_COUNT ? MIN_BUSY_SLOWDOWN : 1;
    shardsByTable
        .keySet()
        .retainAll(assignments.stream().map(Assignment::getTableId).collect(Collectors.toSet()));
    Map<Long, DoubleSummaryStatistics> sharesByTable = scans.measureShardMemoryShares();
    double memoryShare =
        sharesByTable.values().stream().mapToDouble(DoubleSummaryStatistics::getSum).sum();
    boolean isWarm = scans.isWarm();
    loadingPhase.advanceRound(isWarm && memoryShare > 0, memoryShare == 0);
    for (Assignment assignment : assignments) {
      TableShards shards =
          shardsByTable.computeIfAbsent(assignment.getTableId(), _ -> new TableShards());
      shards.scanCountByShard.replaceAll((_, count) -> SCAN_COUNT_DECAY * count);
      shards.scanCountByShard.values().removeIf(count -> count < MIN_SCAN_COUNT);
      double shardShare =
          sharesByTable
              .getOrDefault(assignment.getTableId(), new DoubleSummaryStatistics())
              .getAverage();
      if (shardShare == 0) {
        // Nothing of the table is cached, or none of its columns is in use any longer.
        shards.scanCountByShard.clear();
        shards.readyShards.clear();
      }
      updateTable(
          assignment,
          shards,
          new WarmStandbys.NodeState(
              isWarm,
              memoryShare,
              shardShare,
              load.backlogNanos(),
              shards.scanCountByShard.values().stream().reduce(0.0, Math::max)),
          load,
          Math.max(minSlowdown, slowdown));
    }
  }

  private void updateTable(
      Assignment assignment,
      TableShards shards,
      WarmStandbys.NodeState node,
      WorkerLoad load,
      int slowdown) {
    boolean isActive =
        node.maxScanCount() >= MIN_ACTIVE_SCAN_COUNT
            || (node.shardShare() > 0
                && !shards.prefetched.stream().allMatch(shards.readyShards::contains));
    List<ShardState> prefetched = new ArrayList<>();
    List<ShardState> candidates = new ArrayList<>();
    for (ShardLayout.Entry entry : assignment.layout.entries()) {
      boolean isOwned = entry.owner().equals(nodeId) || entry.nextOwner().equals(nodeId);
      if (isOwned || entry.candidates().contains(nodeId)) {
        (isOwned ? prefetched : candidates)
            .add(
                new ShardState(
                    entry.shard(),
                    shards.scanCountByShard.getOrDefault(entry.shard(), 0.0),
                    isActive ? assignment.inspectOthers.apply(entry) : ShardState.Others.NONE));
      }
    }
    Set<Shard> previous = Set.copyOf(shards.prefetched);
    if (!previous.isEmpty()
        && !prefetched.stream().allMatch(state -> previous.contains(state.shard()))) {
      loadingPhase.recordNewShards();
    }
    List<ShardLayout.Entry> spareEntries =
        allowsWarmStandbys ? assignment.layout.entries() : List.of();
    prefetched.addAll(
        shards.standbys.updateShards(
            candidates,
            WarmStandbys.listCandidates(spareEntries, nodeId),
            WarmStandbys.listThirdShards(spareEntries, nodeId),
            shards.readyShards::contains,
            node,
            slowdown));
    if (prefetched.stream()
        .anyMatch(state -> state.isServed() && !previous.contains(state.shard()))) {
      loadingPhase.recordNewShards();
    }
    shards.readyShards.updateShards(prefetched, scans.listWarmShards(assignment.table), load);
    shards.prefetched = prefetched.stream().map(ShardState::shard).toList();
    scans.setOwnedShards(assignment.table, shards.prefetched);
  }

  /** See {@link LoadingPhase}. */
  boolean isLoading() {
    return loadingPhase.isActive();
  }

  void recordScan(long tableId, List<Shard> scannedShards) {
    scanCount.incrementAndGet();
    TableShards shards = shardsByTable.get(tableId);
    if (shards != null) {
      scannedShards.forEach(shard -> shards.scanCountByShard.merge(shard, 1.0, Double::sum));
    }
  }

  /** Returns the ids of the shards that this node can scan without a load. */
  Set<Long> getReadyShardIds(long tableId) {
    TableShards shards = shardsByTable.get(tableId);
    return shards == null ? Set.of() : shards.readyShards.getShardIds();
  }
}
