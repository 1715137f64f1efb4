package io.loglake.bench.querynode;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.loglake.bench.common.ProfileTables;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.cluster.BucketRing;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableChange;
import io.loglake.engine.PlanExecutor;
import io.loglake.query.QueryService;
import io.loglake.query.balance.LayoutMaintainer;
import io.loglake.query.layout.ShardLayout;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RelayingRpcClient;
import io.loglake.rpc.RpcOptions;
import io.loglake.rpc.Tls;
import io.loglake.sql.SqlService;
import io.loglake.sql.SqlSession;
import io.loglake.workload.profile.TableProfile;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** The measured query node, and a coordinator without shards that calls it over a socket. */
final class NodeCluster implements AutoCloseable {
  static final String TABLE_NAME = "events";
  static final int CORE_COUNT = 2;
  private static final String WORKER_ID = "worker";

  private final LocalCatalog catalog = new LocalCatalog();
  private final NodeTable table;
  private final NodeFiles files;
  private final long tableId;
  private final Deque<Runnable> closers = new ArrayDeque<>();
  private final QueryService coordinator;
  private final ListMultimap<String, DataFile> entriesByName = ArrayListMultimap.create();
  private final MeterRegistry workerMeters = new SimpleMeterRegistry();
  private long nextOffset;
  private volatile int nextCheckpoint;

  NodeCluster(
      NodeTable table, NodeFiles files, Path directory, long offHeapBytes, Settings settings) {
    this.table = table;
    this.files = files;
    tableId =
        ProfileTables.createTable(TableProfile.REFERENCE, catalog, TABLE_NAME, Map.of()).tableId();
    commitFiles(publishFiles(table.planHistory()));
    // The holder of this lease plans the layouts, which would put no stripe on a single node.
    catalog
        .createClient("benchmark")
        .tryAcquireLease(LayoutMaintainer.LEASE_NAME, Duration.ofDays(1));
    ShardLayout layout =
        new ShardLayout(
            table.getShards().stream()
                .map(shard -> new ShardLayout.Entry(shard, List.of(WORKER_ID), ""))
                .toList(),
            BucketRing.EMPTY,
            true);
    catalog.compareAndSetProperty(ShardLayout.getPropertyKey(tableId), 0, layout.encode());
    Clock clock =
        Clock.offset(
            Clock.systemUTC(), Duration.ofMillis(getNowMillis() - System.currentTimeMillis()));
    Function<String, NodeContext> createContext =
        nodeId ->
            new NodeContext(
                nodeId,
                directory.resolve(nodeId),
                settings,
                CORE_COUNT,
                Runtime.getRuntime().maxMemory(),
                offHeapBytes,
                clock,
                nodeId.equals(WORKER_ID) ? workerMeters : new SimpleMeterRegistry());
    startNode(createContext.apply(WORKER_ID));
    coordinator = startNode(createContext.apply("coordinator"));
  }

  private QueryService startNode(NodeContext node) {
    boolean isWorker = node.nodeId().equals(WORKER_ID);
    RpcOptions options =
        new RpcOptions(
            "benchmark",
            Tls.create(Settings.DEFAULTS),
            1,
            Duration.ofSeconds(30),
            node.meterRegistry());
    NettyRpcServer server = new NettyRpcServer(options);
    closers.push(server::close);
    NettyRpcClient client = new NettyRpcClient(options);
    closers.push(client::close);
    catalog.updateNode(
        new NodeInfo(
            node.nodeId(),
            Set.of(Role.QUERY),
            "",
            server.getAddress(),
            CORE_COUNT,
            isWorker ? NodeInfo.State.UP : NodeInfo.State.DRAINING,
            Map.of()));
    QueryService service =
        QueryService.start(
            node,
            catalog.createClient(node.nodeId()),
            // Without files, the coordinator cannot take the scans on which a cold worker stalls.
            isWorker ? files : new MemoryObjectStore(),
            server,
            new RelayingRpcClient(client));
    closers.push(service::close);
    return service;
  }

  /** Returns a session that passes each execution to {@code listener}, on the calling thread. */
  SqlSession openSession(Consumer<PlanExecutor.Execution> listener) {
    PlanExecutor executor =
        new PlanExecutor() {
          @Override
          public Execution startQuery(Request request) {
            Execution execution = coordinator.startQuery(request);
            listener.accept(execution);
            return execution;
          }

          @Override
          public List<String> explainQuery(Request request) {
            return coordinator.explainQuery(request);
          }
        };
    return new SqlService(catalog, executor, files, Settings.DEFAULTS)
        .openSession("admin", Map.of());
  }

  /** Returns the arrival time of the newest records. */
  long getNowMillis() {
    return NodeTable.getCommitMillis(nextCheckpoint - 1);
  }

  long countRows() {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return snapshot.findTable(tableId).orElseThrow().getRowCount();
    }
  }

  /** Returns the value of a gauge or a counter of the measured node. */
  double readMeter(String name) {
    return workerMeters.get(name).meter().measure().iterator().next().getValue();
  }

  /** Commits the next checkpoint, and the merges that end with it. */
  void commitCheckpoint() {
    int checkpoint = nextCheckpoint;
    commitFiles(publishFiles(List.of(table.planCheckpoint(checkpoint))));
    nextCheckpoint = checkpoint + 1;
    for (NodeTable.Merge merge : table.planMerges(checkpoint)) {
      requireCommitted(
          catalog.replaceFiles(
              tableId,
              TableChange.Operation.COMPACT,
              merge.inputs().stream()
                  .flatMap(file -> entriesByName.removeAll(file.name()).stream())
                  .toList(),
              publishFiles(merge.outputs())));
    }
  }

  private List<DataFile> publishFiles(List<NodeTable.PlannedFile> plannedFiles) {
    List<DataFile> entries = new ArrayList<>();
    for (NodeTable.PlannedFile file : plannedFiles) {
      entriesByName.putAll(
          file.name(), files.publishFiles(List.of(file), () -> catalog.allocateFilePath(tableId)));
      entries.addAll(entriesByName.get(file.name()));
    }
    return entries;
  }

  private void commitFiles(List<DataFile> addedFiles) {
    var range =
        new Checkpoint.SourceRange(0, nextOffset, new SourcePosition("topic", ++nextOffset, -1));
    requireCommitted(
        catalog.commitCheckpoint(new Checkpoint(tableId, List.of(range), addedFiles, List.of())));
  }

  private static void requireCommitted(CommitResult result) {
    if (result instanceof CommitResult.Conflict conflict) {
      throw new IllegalStateException("The catalog refused a commit: " + conflict.reason());
    }
  }

  @Override
  public void close() {
    closers.forEach(Runnable::run);
  }
}
