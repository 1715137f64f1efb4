package io.loglake.query;

import com.google.common.collect.Comparators;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.cluster.BackgroundSlowdown;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Setting;
import io.loglake.core.cost.NodeLoad;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.TableSnapshot;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.query.balance.LayoutMaintainer;
import io.loglake.query.coordinator.Combiner;
import io.loglake.query.coordinator.Coordinator;
import io.loglake.query.layout.LayoutReader;
import io.loglake.query.routing.CombinerRounds;
import io.loglake.query.routing.CombinerRouter;
import io.loglake.query.routing.RoundRelay;
import io.loglake.query.routing.WorkerMonitor;
import io.loglake.query.routing.WorkerRouter;
import io.loglake.query.trace.TraceLog;
import io.loglake.query.worker.Protocol;
import io.loglake.query.worker.ShardOwnership;
import io.loglake.query.worker.Worker;
import io.loglake.query.worker.WorkerLoad;
import io.loglake.rpc.RelayingRpcClient;
import io.loglake.rpc.RpcServer;
import io.loglake.scan.ScanService;
import io.loglake.slices.SliceSubscriber;
import io.loglake.slices.Subscription;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The query role: a coordinator for this node's clients and a worker for all coordinators. */
public final class QueryService implements PlanExecutor, AutoCloseable {
  static final Setting<Integer> MAX_CONCURRENCY =
      Setting.ofInteger(
              "query.max_concurrency",
              "512",
              "Scans, and separately lookups, that one node coordinates at a time. A further one waits 1 s, then fails with SQLSTATE 53000, unless its user is below an equal share.")
          .requirePositive();
  static final Setting<Long> MAX_MEMORY =
      Setting.ofBytes(
          "query.max_memory",
          "0",
          "Heap memory that all tasks of a query may use on one node; larger intermediate results go to disk. 0: three quarters of the node's query memory.");
  static final Setting<Integer> MAX_FAN_OUT =
      Setting.ofInteger(
          "query.max_fan_out",
          "96",
          "With more query nodes than this, a coordinator reaches workers through one combiner in each group of at most about half as many nodes.");

  /**
   * Off by default: it lowers p50 by up to a tenth and raises p99 by 15 to 38%. Set it if the
   * median matters more; see journal/design/scheduling.md.
   */
  static final Setting<Duration> TARGET_MEDIAN_LATENCY =
      Setting.ofDuration(
          "query.target_median_latency",
          "0s",
          "Under load, scans of short time ranges overtake the others as far as needed for this median, unless the mean latency exceeds it by a quarter. 0s: arrival order.");

  static final Setting<Boolean> WARM_STANDBYS =
      Setting.ofBoolean(
          "query.warm_standbys",
          "true",
          "Whether spare cache memory holds standby shards before they are needed. Otherwise a node loads one only once its owner has fallen behind.");

  /** The server's listeners share it, and list it among their settings. */
  public static final Setting<Duration> SHUTDOWN_TIMEOUT =
      Setting.ofDuration(
              "server.shutdown_timeout",
              "30s",
              "Time that running statements get to finish after SIGTERM.")
          .requireRange("0s", "365d");

  public static final List<Setting<?>> SETTINGS =
      Stream.<Setting<?>>concat(
              Stream.of(
                  MAX_CONCURRENCY,
                  MAX_MEMORY,
                  MAX_FAN_OUT,
                  CombinerRounds.POLICY,
                  TARGET_MEDIAN_LATENCY,
                  WARM_STANDBYS,
                  LayoutMaintainer.MIN_SHARD_ROWS,
                  LayoutMaintainer.TARGET_LATENCY),
              ScanService.SETTINGS.stream())
          .toList();

  private static final Logger LOG = LoggerFactory.getLogger(QueryService.class);
  private static final double QUERY_HEAP_SHARE = 0.5;
  private static final double MIN_QUERY_HEAP_SHARE = 0.2;

  /** Queries and the cache together. The rest is for metadata, messages and garbage. */
  private static final double RESERVABLE_HEAP_SHARE = 0.8;

  private static final Duration POOL_RESIZE_INTERVAL = Duration.ofMillis(200);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);

  /** Tasks get this long even if the node's own clients have used up the shutdown timeout. */
  private static final Duration MIN_DRAIN_TIMEOUT = Duration.ofSeconds(10);

  private final String nodeId;
  private final Catalog catalog;
  private final long heapBytes;
  private final Duration shutdownTimeout;
  private final MemoryPool memory;
  private final ScanService scans;
  private final ShardOwnership ownership;
  private final Worker worker;
  private final LayoutReader layouts;
  private final Coordinator coordinator;
  private final WorkerRouter router;
  private final CombinerRouter combiners;
  private final CombinerRounds rounds;
  private final Combiner combiner;
  private final ScheduledExecutorService timers =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("query-timer-", 0).daemon().factory());

  private QueryService(
      NodeContext node,
      Catalog catalog,
      ScanService scans,
      RpcServer server,
      RelayingRpcClient rpc) {
    nodeId = node.nodeId();
    this.catalog = catalog;
    long poolBytes = (long) (node.heapBytes() * QUERY_HEAP_SHARE);
    long maxMemoryBytes = node.settings().get(MAX_MEMORY);
    heapBytes = node.heapBytes();
    shutdownTimeout = node.settings().get(SHUTDOWN_TIMEOUT);
    memory =
        new MemoryPool(
            poolBytes,
            maxMemoryBytes == 0 ? poolBytes * 3 / 4 : maxMemoryBytes,
            node.dataDirectory().resolve("spill"));
    this.scans = scans;
    ownership = new ShardOwnership(nodeId, scans, node.settings().get(WARM_STANDBYS));
    layouts = new LayoutReader(catalog);
    NodeInfo self =
        new NodeInfo(
            nodeId,
            Set.of(Role.QUERY),
            "",
            server.getAddress(),
            node.coreCount(),
            NodeInfo.State.UP,
            Map.of());
    router = new WorkerRouter(self, catalog, new WorkerMonitor(rpc, System::nanoTime));
    combiners =
        new CombinerRouter(
            router, node.settings().get(MAX_FAN_OUT), node.settings().get(CombinerRounds.POLICY));
    rounds =
        new CombinerRounds(
            node.settings().get(CombinerRounds.POLICY),
            router,
            combiners,
            node.clock(),
            System::nanoTime);
    worker =
        new Worker(
            node,
            catalog,
            scans,
            ownership,
            memory,
            server,
            new RoundRelay(router, rounds, server, rpc));
    rpc.startRelaying(server, combiners::selectRelay);
    coordinator =
        new Coordinator(
            catalog,
            layouts,
            router,
            combiners,
            rpc,
            memory,
            worker,
            node.settings().get(TARGET_MEDIAN_LATENCY),
            node.settings().get(MAX_CONCURRENCY));
    combiner = coordinator.createCombiner(rounds);
    server.registerHandler(Protocol.RUN_GROUP_TASK, combiner::runGroupTask);
    server.registerHandler(Protocol.FIND_RUNNING_QUERIES, coordinator::findRunningQueries);
    server.registerHandler(TraceLog.READ_TRACES, coordinator.getTraces()::readTraces);
    node.meterRegistry()
        .gauge("loglake.query.running", coordinator, Coordinator::getRunningQueryCount);
    node.meterRegistry().gauge("loglake.query.memory.bytes", memory, MemoryPool::getReservedBytes);
    node.meterRegistry()
        .gauge("loglake.query.memory.capacity.bytes", memory, MemoryPool::getCapacityBytes);
    node.meterRegistry().gauge("loglake.query.spilled.bytes", memory, MemoryPool::getSpilledBytes);
  }

  /** Returns the heap that queries share with the statements and parameters of clients. */
  public MemoryPool getMemoryPool() {
    return memory;
  }

  /** Runs {@code warmUp}. No shard moves to this node in the meantime. */
  public void runWarmUp(Runnable warmUp) {
    scans.runWarmUp(warmUp);
  }

  private void resizeMemoryPool() {
    memory.setCapacityBytes(
        (long)
            Math.clamp(
                RESERVABLE_HEAP_SHARE * heapBytes - scans.getCacheHeapBytes(),
                MIN_QUERY_HEAP_SHARE * heapBytes,
                QUERY_HEAP_SHARE * heapBytes));
  }

  public static QueryService start(
      NodeContext node,
      Catalog catalog,
      ObjectStore store,
      RpcServer server,
      RelayingRpcClient rpc) {
    SliceSubscriber slices = new SliceSubscriber(node, store, catalog, server, rpc);
    QueryService service = start(node, catalog, new ScanService(node, slices), server, rpc);
    service.scans.scheduleMaintenance();
    service.schedule(
        () -> slices.renewSubscriptions(service.listSubscriptions()), MAINTENANCE_INTERVAL);
    return service;
  }

  /** Starts a service that reads its rows from {@code scans}, and closes it when it stops. */
  public static QueryService start(
      NodeContext node,
      Catalog catalog,
      ScanService scans,
      RpcServer server,
      RelayingRpcClient rpc) {
    QueryService service = new QueryService(node, catalog, scans, server, rpc);
    catalog.addChangeListener(service.scans::applyChange);
    scans.paceIndexBuilds(service::classifyLoad);
    service.schedule(
        new LayoutMaintainer(node, catalog, service.layouts, rpc, System::nanoTime)::runRound,
        LayoutMaintainer.ROUND_INTERVAL);
    service.schedule(
        () -> service.router.getMonitor().runRound(service.router.getWorkers()),
        WorkerMonitor.ROUND_INTERVAL);
    service.schedule(
        () -> service.rounds.sampleTaskCount(service.worker.getReceivedScanCount()),
        WorkerMonitor.ROUND_INTERVAL);
    service.schedule(service::pingPeers, MAINTENANCE_INTERVAL);
    service.schedule(service::resizeMemoryPool, POOL_RESIZE_INTERVAL);
    service.schedule(service::publishOwnership, MAINTENANCE_INTERVAL);
    service.schedule(service.worker.getOutputs()::releaseAbandoned, MAINTENANCE_INTERVAL);
    return service;
  }

  @Override
  public Execution startQuery(Request request) {
    return coordinator.startQuery(request);
  }

  @Override
  public List<String> explainQuery(Request request) {
    return coordinator.explainQuery(request);
  }

  private NodeLoad classifyLoad() {
    WorkerLoad load = worker.measureLoad();
    if (!load.hasQueue()) {
      return NodeLoad.IDLE;
    }
    return router.getMonitor().isBehind(load.backlogNanos()) ? NodeLoad.BEHIND : NodeLoad.BUSY;
  }

  private void pingPeers() {
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      combiners.pingPeers(
          snapshot.getTables().stream()
              .map(table -> layouts.getLayout(table.getDefinition().tableId()))
              .toList());
    }
  }

  /** Tells the cache which shards to keep warm. */
  private void publishOwnership() {
    scans.setFirstRetainedSnapshotId(catalog.getFirstRetainedSnapshotId());
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      ownership.publishShards(
          snapshot.getTables().stream().map(this::findAssignment).toList(),
          worker.measureLoad(),
          BackgroundSlowdown.readFactor(catalog));
    }
  }

  private ShardOwnership.Assignment findAssignment(TableSnapshot table) {
    long tableId = table.getDefinition().tableId();
    return new ShardOwnership.Assignment(
        table, layouts.getLayout(tableId), entry -> router.inspectOtherCandidates(tableId, entry));
  }

  private List<Subscription> listSubscriptions() {
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      return snapshot.getTables().stream()
          .map(
              table ->
                  new Subscription(
                      table.getDefinition().tableId(),
                      scans.getPrefetchedShards(table),
                      scans.listPrefetchedColumns(table)))
          .toList();
    }
  }

  private void schedule(Runnable action, Duration interval) {
    var _ =
        timers.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(
                () -> {
                  try {
                    action.run();
                  } catch (RuntimeException failure) {
                    LOG.warn(
                        "Query maintenance failed and will be retried: {}", failure.toString());
                  }
                }),
            0,
            interval.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /**
   * Refuses further tasks of other coordinators, which {@link #close(Duration)} would cut short.
   * The statements of this node's clients continue.
   */
  public void beginShutdown() {
    worker.refuseRemoteTasks();
  }

  @Override
  public void close() {
    close(Duration.ZERO);
  }

  /**
   * Serves the running queries of other coordinators for the rest of {@link #SHUTDOWN_TIMEOUT}, of
   * which {@code elapsedTime} has passed, then stops.
   */
  public void close(Duration elapsedTime) {
    timers.shutdownNow();
    worker.startDraining();
    Duration drainTimeout = Comparators.max(MIN_DRAIN_TIMEOUT, shutdownTimeout.minus(elapsedTime));
    long deadlineNanos = System.nanoTime() + drainTimeout.toNanos();
    while (!(worker.isIdle() && combiner.isIdle()) && System.nanoTime() < deadlineNanos) {
      worker.getOutputs().releaseAbandoned();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
    }
    worker.close();
    scans.close();
  }
}
