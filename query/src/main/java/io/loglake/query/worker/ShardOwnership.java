package io.loglake.query.worker;

import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSnapshot;
import io.loglake.scan.ScanService;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells a node's cache which shards to keep warm. One thread updates it. */
public final class ShardOwnership {
  private final ScanService scans;
  private final boolean allowsWarmStandbys;
  private final Map<Long, WarmStandbys> standbysByTable = new ConcurrentHashMap<>();

  public ShardOwnership(ScanService scans, boolean allowsWarmStandbys) {
    this.scans = scans;
    this.allowsWarmStandbys = allowsWarmStandbys;
  }

  /** The shards of {@code table} that its layout gives this node; {@code standby} by preference. */
  public record Assignment(TableSnapshot table, List<Shard> owned, List<Shard> standby) {
    long getTableId() {
      return table.getDefinition().tableId();
    }
  }

  /** Publishes the assignments of all tables. */
  public void publishShards(List<Assignment> assignments) {
    standbysByTable
        .keySet()
        .retainAll(assignments.stream().map(Assignment::getTableId).collect(Collectors.toSet()));
    Map<Long, DoubleSummaryStatistics> sharesByTable = scans.measureShardMemoryShares();
    double memoryShare =
        sharesByTable.values().stream().mapToDouble(DoubleSummaryStatistics::getSum).sum();
    for (Assignment assignment : assignments) {
      double shardShare =
          sharesByTable
              .getOrDefault(assignment.getTableId(), new DoubleSummaryStatistics())
              .getAverage();
      List<Shard> warmStandbys =
          standbysByTable
              .computeIfAbsent(assignment.getTableId(), _ -> new WarmStandbys())
              .updateShards(
                  listCandidates(assignment),
                  new WarmStandbys.CacheState(scans.isWarm(), memoryShare, shardShare));
      scans.setOwnedShards(
          assignment.table,
          Stream.concat(assignment.owned.stream(), warmStandbys.stream()).toList(),
          assignment.standby);
    }
  }

  private List<Shard> listCandidates(Assignment assignment) {
    return assignment.standby.stream()
        .filter(shard -> allowsWarmStandbys && !assignment.owned.contains(shard))
        .toList();
  }

  Set<Long> getWarmStandbyIds(long tableId) {
    WarmStandbys standbys = standbysByTable.get(tableId);
    return standbys == null ? Set.of() : standbys.getLoadedShardIds();
  }
}
