package io.loglake.query.layout;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Setting;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSnapshot;
import io.loglake.query.worker.Protocol;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Reads shard layouts from the catalog, and maintains them while this node holds the planner's
 * lease.
 */
public final class LayoutService {
  public static final Setting<Integer> MIN_SHARD_ROWS =
      Setting.ofInteger(
          "query.min_shard_rows",
          "250000",
          "A table is not divided into shards smaller than this.");
  public static final Duration ROUND_INTERVAL = Duration.ofSeconds(3);
  private static final String LEASE_NAME = "query/layout";

  /** How long a node that is down keeps its shards, so that a restart moves nothing. */
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** The time over which load is summed before shards move. */
  private static final long MEASUREMENT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Below this share of the cluster's core time, measured load is too noisy to act on. */
  private static final double MIN_MEASURED_UTILIZATION = 0.1;

  private final NodeContext node;
  private final Catalog catalog;
  private final RpcClient rpc;
  private final Map<Long, VersionedLayout> layoutByTable = new ConcurrentHashMap<>();
  private final Map<String, Long> lastUpNanosByNode = new HashMap<>();
  private final Map<Long, Map<String, Long>> loadByTable = new HashMap<>();
  private final Set<String> warmingNodeIds = new HashSet<>();
  private Map<Long, List<Integer>> fieldIdsInUseByTable = Map.of();
  private final long startNanos = System.nanoTime();
  private long measurementStartNanos = System.nanoTime();

  /** A worker that missed a report would seem idle, so such a measurement moves no shard. */
  private boolean isReportMissing;

  public LayoutService(NodeContext node, Catalog catalog, RpcClient rpc) {
    this.node = node;
    this.catalog = catalog;
    this.rpc = rpc;
  }

  public ShardLayout getLayout(long tableId) {
    return readLayout(tableId).layout;
  }

  /** Returns the query nodes that take new work. */
  public static List<NodeInfo> findLiveWorkers(List<NodeInfo> nodes) {
    return nodes.stream()
        .filter(node -> node.roles().contains(Role.QUERY) && node.state() == NodeInfo.State.UP)
        .toList();
  }

  /** Selects the node for a shard whose owner and standby are unavailable. */
  public static NodeInfo selectFallback(Shard shard, List<NodeInfo> candidates) {
    return LayoutPlanner.selectNode(shard, candidates);
  }

  /**
   * Updates the layouts if this node is the planner. Called every {@link #ROUND_INTERVAL} by one
   * thread.
   */
  public void runRound() {
    List<NodeInfo> workers = findLiveWorkers(catalog.getNodes());
    long nowNanos = System.nanoTime();
    workers.forEach(worker -> lastUpNanosByNode.put(worker.nodeId(), nowNanos));
    // A planner that has just started cannot know how long a node has been down.
    if (nowNanos - startNanos < RETENTION_NANOS) {
      catalog
          .getNodes()
          .forEach(member -> lastUpNanosByNode.putIfAbsent(member.nodeId(), startNanos));
    }
    lastUpNanosByNode.values().removeIf(lastUpNanos -> nowNanos - lastUpNanos > RETENTION_NANOS);
    // Only the first nodes compete for the lease, which keeps its traffic independent of cluster
    // size.
    if (workers.stream().limit(2).noneMatch(worker -> worker.nodeId().equals(node.nodeId()))
        || !catalog.tryAcquireLease(LEASE_NAME, ROUND_INTERVAL.multipliedBy(5))) {
      return;
    }
    collectLoad(workers);
    boolean isMeasurementComplete = nowNanos - measurementStartNanos > MEASUREMENT_NANOS;
    double minBusyNanos =
        MIN_MEASURED_UTILIZATION
            * (nowNanos - measurementStartNanos)
            * workers.stream().mapToInt(NodeInfo::coreCount).sum();
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      for (TableSnapshot table : snapshot.getTables()) {
        long tableId = table.getDefinition().tableId();
        VersionedLayout current = readLayout(tableId);
        if (isMeasurementComplete || !current.layout.isInUse()) {
          Map<String, Long> load = loadByTable.getOrDefault(tableId, Map.of());
          ShardLayout next =
              new LayoutPlanner(
                      TableSize.measure(
                          table,
                          node.clock().millis(),
                          Math.max(1, node.settings().get(MIN_SHARD_ROWS))),
                      workers,
                      lastUpNanosByNode.keySet(),
                      warmingNodeIds)
                  .planLayout(
                      current.layout,
                      current.layout.isInUse() || !load.isEmpty(),
                      isReportMissing
                              || load.values().stream().mapToLong(Long::longValue).sum()
                                  < minBusyNanos
                          ? Map.of()
                          : load);
          if (!next.equals(current.layout)) {
            catalog.compareAndSetProperty(
                ShardLayout.PROPERTY_PREFIX + tableId, current.version, next.encode());
          }
        }
      }
      catalog
          .getProperties(ShardLayout.PROPERTY_PREFIX)
          .forEach(
              (key, property) -> {
                if (snapshot
                    .findTable(Long.parseLong(key.substring(ShardLayout.PROPERTY_PREFIX.length())))
                    .isEmpty()) {
                  catalog.compareAndSetProperty(key, property.version(), null);
                }
              });
    }
    if (isMeasurementComplete) {
      loadByTable.clear();
      isReportMissing = false;

      measurementStartNanos = nowNanos;
    }
  }

  private void collectLoad(List<NodeInfo> workers) {
    warmingNodeIds.clear();
    byte[] request = Json.encode(new Protocol.LoadRequest(fieldIdsInUseByTable));
    List<CompletableFuture<Optional<Protocol.LoadReport>>> reports =
        workers.stream()
            .map(
                worker ->
                    rpc.call(worker.rpcAddress(), Protocol.TAKE_LOAD, request, ROUND_INTERVAL)
                        .handle(
                            (reply, failure) ->
                                failure == null
                                    ? Optional.of(Json.decode(reply, Protocol.LoadReport.class))
                                    : Optional.<Protocol.LoadReport>empty()))
            .toList();
    fieldIdsInUseByTable =
        findCommonColumns(reports.stream().map(Futures::await).flatMap(Optional::stream).toList());
    for (int index = 0; index < workers.size(); index++) {
      String nodeId = workers.get(index).nodeId();
      Optional<Protocol.LoadReport> report = Futures.await(reports.get(index));
      isReportMissing |= report.isEmpty();
      if (report.filter(Protocol.LoadReport::isWarm).isEmpty()) {
        warmingNodeIds.add(nodeId);
      }
      report
          .map(Protocol.LoadReport::busyNanosByTable)
          .orElse(Map.of())
          .forEach(
              (tableId, nanos) ->
                  loadByTable
                      .computeIfAbsent(tableId, _ -> new HashMap<>())
                      .merge(nodeId, nanos, Long::sum));
    }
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

  private VersionedLayout readLayout(long tableId) {
    String key = ShardLayout.PROPERTY_PREFIX + tableId;
    Catalog.Property property = catalog.getProperties(key).get(key);
    if (property == null) {
      layoutByTable.remove(tableId);
      return new VersionedLayout(0, ShardLayout.INITIAL);
    }
    return layoutByTable.compute(
        tableId,
        (_, cached) ->
            cached != null && cached.version == property.version()
                ? cached
                : new VersionedLayout(property.version(), ShardLayout.decode(property.value())));
  }

  private record VersionedLayout(long version, ShardLayout layout) {}
}
