package io.loglake.query.balance;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.cluster.AbsenceTracker;
import io.loglake.core.cluster.BackgroundSlowdown;
import io.loglake.core.cluster.BucketRing;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Setting;
import io.loglake.core.table.TableSnapshot;
import io.loglake.query.layout.LayoutReader;
import io.loglake.query.layout.ShardLayout;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Updates the shard layouts, the ring of the blob nodes and the background slowdown while this node
 * holds the planner's lease.
 */
public final class LayoutMaintainer {
  public static final Setting<Integer> MIN_SHARD_ROWS =
      Setting.ofInteger(
          "query.min_shard_rows",
          "250000",
          "A table is not divided into shards smaller than this.");
  public static final Setting<Duration> TARGET_LATENCY =
      Setting.ofDuration(
          "query.target_latency",
          "1s",
          "While scan tasks take longer than this on average, repair, shard moves and level-2 merges slow down, by up to 8 times.");
  public static final Duration ROUND_INTERVAL = Duration.ofSeconds(3);

  public static final String LEASE_NAME = "query/layout";

  /** How long a node that is down keeps its shards, so that a restart moves nothing. */
  private static final Duration RETENTION = Duration.ofMinutes(2);

  /** The least time over which load is summed before shards move. */
  private static final long MEASUREMENT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Below this share of the cluster's core time, measured load is too noisy to act on. */
  private static final double MIN_MEASURED_UTILIZATION = 0.1;

  /**
   * With fewer rows per blob node, moving all files is cheap. The ring is then not stored, so it
   * does not depend on the order in which the nodes of a new cluster start.
   */
  private static final long MIN_STORED_RING_ROWS_PER_NODE = 1_000_000;

  private final NodeContext node;
  private final Catalog catalog;
  private final LayoutReader layouts;
  private final LoadCollector loads;
  private final SlowdownPublisher slowdown;
  private final StoredColumnUsage storedUsage;
  private final LongSupplier nanoClock;
  private final AbsenceTracker absences = new AbsenceTracker(RETENTION);
  private long measurementStartNanos;
  private long lastPlanningNanos;

  public LayoutMaintainer(
      NodeContext node,
      Catalog catalog,
      LayoutReader layouts,
      RpcClient rpc,
      LongSupplier nanoClock) {
    this.node = node;
    this.catalog = catalog;
    this.layouts = layouts;
    this.nanoClock = nanoClock;
    loads = new LoadCollector(rpc);
    storedUsage = new StoredColumnUsage(catalog);
    slowdown = new SlowdownPublisher(catalog, node.settings().get(TARGET_LATENCY));
    measurementStartNanos = nanoClock.getAsLong();
    lastPlanningNanos = measurementStartNanos;
  }

  /** Called every {@link #ROUND_INTERVAL} by one thread. */
  public void runRound() {
    List<NodeInfo> nodes = catalog.getNodes();
    List<NodeInfo> queryNodes =
        nodes.stream().filter(member -> member.roles().contains(Role.QUERY)).toList();
    List<NodeInfo> workers = LayoutReader.findLiveWorkers(nodes);
    long nowNanos = nanoClock.getAsLong();
    absences.updateNodes(queryNodes, nowNanos);
    // Only two nodes compete for the lease, which keeps its traffic independent of cluster size.
    if (workers.stream().limit(2).noneMatch(worker -> worker.nodeId().equals(node.nodeId()))
        || !catalog.tryAcquireLease(LEASE_NAME, ROUND_INTERVAL.multipliedBy(5))) {
      lastPlanningNanos = nowNanos;
      measurementStartNanos = nowNanos;
      loads.startMeasurement();
      return;
    }
    loads.pollWorkers(workers, storedUsage.readColumns(), nowNanos);
    slowdown.updateFactor(loads.getTaskLatencyNanos());
    Set<String> replacedNodeIds = absences.getReplacedNodeIds();
    WorkerStates states =
        new WorkerStates(
            queryNodes.stream()
                .map(NodeInfo::nodeId)
                .filter(nodeId -> !replacedNodeIds.contains(nodeId))
                .collect(Collectors.toMap(nodeId -> nodeId, loads::getState)));
    boolean isPlanningDue = nowNanos - lastPlanningNanos > MEASUREMENT_NANOS;
    // Under load, a longer measurement makes moves rarer, and averages out the machines' noise.
    boolean isMeasurementComplete =
        isPlanningDue
            && nowNanos - measurementStartNanos
                > MEASUREMENT_NANOS * BackgroundSlowdown.readFactor(catalog);
    double minBusyNanos =
        MIN_MEASURED_UTILIZATION
            * (nowNanos - measurementStartNanos)
            * workers.stream().mapToInt(NodeInfo::coreCount).sum();
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      BucketRing blobRing = updateBlobRing(nodes, snapshot);
      for (TableSnapshot table : snapshot.getTables()) {
        LayoutReader.VersionedLayout current = layouts.readLayout(table.getDefinition().tableId());
        if (isPlanningDue || !current.layout().isInUse()) {
          updateLayout(
              table,
              current,
              LayoutPlanner.planRing(current.layout().ring(), blobRing, nodes, states),
              states,
              isMeasurementComplete,
              minBusyNanos);
        }
      }
      deleteUnusedLayouts(snapshot);
      if (isPlanningDue) {
        storedUsage.updateColumns(loads.getColumnsOfScannedTables(), snapshot);
      }
    } finally {
      if (isPlanningDue) {
        lastPlanningNanos = nowNanos;
      }
      if (isMeasurementComplete) {
        loads.startMeasurement();
        measurementStartNanos = nowNanos;
      }
    }
  }

  private void updateLayout(
      TableSnapshot table,
      LayoutReader.VersionedLayout current,
      BucketRing ring,
      WorkerStates states,
      boolean isMeasurementComplete,
      double minBusyNanos) {
    long tableId = table.getDefinition().tableId();
    Map<String, Long> load = loads.getBusyNanosByNode(tableId, current.layout());
    TableSize size =
        TableSize.measure(
            table, node.clock().millis(), Math.max(1, node.settings().get(MIN_SHARD_ROWS)));
    ShardLayout next =
        new LayoutPlanner(size, ring, states, isMeasurementComplete)
            .planLayout(
                current.layout(),
                current.layout().isInUse() || !load.isEmpty(),
                load.values().stream().mapToLong(Long::longValue).sum() < minBusyNanos
                    ? Map.of()
                    : load);
    if (!listOwners(next).equals(listOwners(current.layout()))) {
      loads.discardLoad(tableId);
    }
    if (!next.equals(current.layout())) {
      catalog.compareAndSetProperty(
          ShardLayout.getPropertyKey(tableId), current.version(), next.encode());
    }
  }

  private static List<String> listOwners(ShardLayout layout) {
    return layout.entries().stream().map(ShardLayout.Entry::owner).toList();
  }

  private BucketRing updateBlobRing(List<NodeInfo> nodes, CatalogSnapshot snapshot) {
    String key = BucketRing.BLOB_RING_PROPERTY;
    Catalog.Property property = catalog.getProperties(key).get(key);
    BucketRing stored = property == null ? BucketRing.EMPTY : BucketRing.decode(property.value());
    List<BucketRing.Member> members = BucketRing.listBlobMembers(nodes);
    BucketRing ring = stored.withMembers(members);
    long rowCount = snapshot.getTables().stream().mapToLong(TableSnapshot::getRowCount).sum();
    if (!ring.equals(stored)
        && !members.isEmpty()
        && (property != null || rowCount >= MIN_STORED_RING_ROWS_PER_NODE * members.size())) {
      catalog.compareAndSetProperty(key, property == null ? 0 : property.version(), ring.encode());
    }
    return ring;
  }

  /** Deletes the layouts of dropped tables, and those in an earlier format. */
  private void deleteUnusedLayouts(CatalogSnapshot snapshot) {
    Map<String, Catalog.Property> unused =
        new HashMap<>(catalog.getProperties(ShardLayout.PROPERTY_PREFIX));
    snapshot
        .getTables()
        .forEach(
            table -> unused.remove(ShardLayout.getPropertyKey(table.getDefinition().tableId())));
    unused.forEach((key, property) -> catalog.compareAndSetProperty(key, property.version(), null));
  }
}
