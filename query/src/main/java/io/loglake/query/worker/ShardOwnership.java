package io.loglake.query.worker;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSnapshot;
import io.loglake.scan.ScanService;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells a node's cache which shards to keep warm. One thread updates it. */
public final class ShardOwnership {
  /** A shard of another owner is in use for this long after a scan. */
  private static final Duration WARM_AFTER_SCAN = Duration.ofSeconds(15);

  /** A cache that has been loading for this many updates takes no further shards. */
  private static final int MAX_LOADING_ROUND_COUNT = 30;

  /** Fewer scans, as from a coordinator with outdated node states, do not start a prefetch. */
  private static final int MIN_SCAN_COUNT_IN_USE = 16;

  /** A node that has finished this many scans since the last update is busy. */
  private static final int MIN_BUSY_SCAN_COUNT = 10;

  /** Limits the loads of standby shards to about a twentieth of a busy node. */
  private static final int MIN_BUSY_SLOWDOWN = 4;

  private final AtomicInteger scanCount = new AtomicInteger();
  private final ScanService scans;
  private final boolean allowsWarmStandbys;
  private final Map<Long, WarmStandbys> standbysByTable = new ConcurrentHashMap<>();

  private final Map<Long, List<Shard>> prefetchedByTable = new HashMap<>();
  private final Map<Long, Set<Shard>> ownedShardsByTable = new ConcurrentHashMap<>();
  private final Map<SharedScans.TableShard, Long> scanCountByShard =
      Caffeine.newBuilder()
          .expireAfterWrite(WARM_AFTER_SCAN)
          .executor(Runnable::run)
          .<SharedScans.TableShard, Long>build()
          .asMap();

  private int loadingRoundCount = MAX_LOADING_ROUND_COUNT;
  private volatile boolean hasCacheCapacity;
  private final LoadingPhase loadingPhase = new LoadingPhase();

  public ShardOwnership(ScanService scans, boolean allowsWarmStandbys) {
    this.scans = scans;
    this.allowsWarmStandbys = allowsWarmStandbys;
  }

  /**
   * The shards of {@code table} that its layout gives this node; {@code standby} by preference.
   * {@code candidateShards} are all for which it is a candidate.
   */
  public record Assignment(
      TableSnapshot table, List<Shard> owned, List<Shard> standby, List<Shard> candidateShards) {
    long getTableId() {
      return table.getDefinition().tableId();
    }
  }

  /**
   * Publishes the assignments of all tables. {@code slowdown} is the factor by which loads of
   * standby shards yield to scans.
   */
  public void publishShards(List<Assignment> assignments, int slowdown) {
    scans.setBackgroundSlowdown(slowdown);
    int minSlowdown = scanCount.getAndSet(0) >= MIN_BUSY_SCAN_COUNT ? MIN_BUSY_SLOWDOWN : 1;
    standbysByTable
        .keySet()
        .retainAll(assignments.stream().map(Assignment::getTableId).collect(Collectors.toSet()));

    prefetchedByTable.keySet().retainAll(standbysByTable.keySet());
    ownedShardsByTable.keySet().retainAll(standbysByTable.keySet());
    Map<Long, DoubleSummaryStatistics> sharesByTable = scans.measureShardMemoryShares();
    double memoryShare =
        sharesByTable.values().stream().mapToDouble(DoubleSummaryStatistics::getSum).sum();
    boolean isWarm = scans.isWarm();
    loadingRoundCount = isWarm && memoryShare > 0 ? 0 : loadingRoundCount + 1;
    hasCacheCapacity = memoryShare <= 1 && loadingRoundCount < MAX_LOADING_ROUND_COUNT;
    loadingPhase.advanceRound(loadingRoundCount == 0, memoryShare == 0);
    for (Assignment assignment : assignments) {
      double shardShare =
          sharesByTable
              .getOrDefault(assignment.getTableId(), new DoubleSummaryStatistics())
              .getAverage();
      ownedShardsByTable.put(assignment.getTableId(), Set.copyOf(assignment.owned));
      List<Shard> shardsInUse = listShardsInUse(assignment);
      List<Shard> warmStandbys =
          standbysByTable
              .computeIfAbsent(assignment.getTableId(), _ -> new WarmStandbys())
              .updateShards(
                  listCandidates(assignment),
                  shardsInUse,
                  new WarmStandbys.CacheState(isWarm, memoryShare, shardShare),
                  Math.max(minSlowdown, slowdown));
      List<Shard> prefetched =
          Stream.concat(assignment.owned.stream(), warmStandbys.stream()).toList();

      List<Shard> previous = prefetchedByTable.put(assignment.getTableId(), prefetched);
      if (previous != null
          && !(previous.containsAll(assignment.owned) && previous.containsAll(shardsInUse))) {
        loadingPhase.recordNewShards();
      }
      scans.setOwnedShards(assignment.table, prefetched, assignment.standby);
    }
  }

  private List<Shard> listShardsInUse(Assignment assignment) {
    return assignment.candidateShards.stream()
        .filter(
            shard ->
                !assignment.owned.contains(shard)
                    && scanCountByShard.getOrDefault(
                            new SharedScans.TableShard(assignment.getTableId(), shard), 0L)
                        >= MIN_SCAN_COUNT_IN_USE)
        .toList();
  }

  private List<Shard> listCandidates(Assignment assignment) {
    return assignment.standby.stream()
        .filter(shard -> allowsWarmStandbys && !assignment.owned.contains(shard))
        .toList();
  }

  /** Returns whether the shards that this node prefetches were lately loaded and fit its memory. */
  boolean hasCacheCapacity() {
    return hasCacheCapacity;
  }

  /** See {@link WorkerLoad#isLoading}. */
  boolean isLoading() {
    return loadingPhase.isActive();
  }

  void requestPrefetch(Protocol.PrefetchRequest request) {
    if (standbysByTable.get(request.tableId()) instanceof WarmStandbys standbys) {
      standbys.requestShard(request.shard());
    }
  }

  void recordScan(long tableId, List<Shard> shards) {
    scanCount.incrementAndGet();
    Set<Shard> ownedShards = ownedShardsByTable.getOrDefault(tableId, Set.of());
    for (Shard shard : shards) {
      if (!ownedShards.contains(shard)) {
        scanCountByShard.merge(new SharedScans.TableShard(tableId, shard), 1L, Long::sum);
      }
    }
  }

  /** Returns the ids of the shards of other owners that this node has in memory. */
  Set<Long> getWarmStandbyIds(long tableId) {
    WarmStandbys standbys = standbysByTable.get(tableId);
    return standbys == null ? Set.of() : standbys.getLoadedShardIds();
  }
}
