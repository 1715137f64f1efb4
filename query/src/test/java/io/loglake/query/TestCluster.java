package io.loglake.query;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.LocalCatalog;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.Engine;
import io.loglake.engine.PlanExecutor;
import io.loglake.engine.QueryContext;
import io.loglake.engine.SimpleQueryContext;
import io.loglake.engine.plan.PlanNode;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcOptions;
import io.loglake.sql.SqlService;
import io.loglake.sql.SqlSession;
import io.loglake.workload.EventSchema;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Query nodes in one process, over real sockets, with a single-node executor as the reference. */
final class TestCluster implements AutoCloseable {
  final LocalCatalog catalog = new LocalCatalog();
  final List<NettyRpcServer> servers = new ArrayList<>();
  final List<SimpleMeterRegistry> registries = new ArrayList<>();
  private final ObjectStore store = new MemoryObjectStore();
  private final NettyRpcClient rpc = new NettyRpcClient(RpcOptions.create("secret"));
  private final List<QueryService> services = new ArrayList<>();
  private final Map<Long, List<Batch>> batchesByTable = new HashMap<>();

  /** Runs before each call between nodes, with the address and the method. */
  volatile BiConsumer<String, RpcMethod> callObserver = (_, _) -> {};

  void startNodes(Path directory, int nodeCount, Map<String, String> settings) {
    for (int index = 0; index < nodeCount; index++) {
      servers.add(new NettyRpcServer(RpcOptions.create("secret")));
      registries.add(new SimpleMeterRegistry());
      catalog.updateNode(
          new NodeInfo(
              "query-" + index,
              Set.of(Role.QUERY),
              "zone",
              servers.get(index).getAddress(),
              2,
              NodeInfo.State.UP,
              Map.of()));
    }
    RpcClient observedRpc =
        (address, method, request, timeout) -> {
          callObserver.accept(address, method);
          return rpc.call(address, method, request, timeout);
        };
    for (int index = 0; index < nodeCount; index++) {
      String nodeId = "query-" + index;
      NodeContext node =
          new NodeContext(
              nodeId,
              directory.resolve(nodeId),
              new Settings(settings),
              2,
              2L << 30,
              512L << 20,
              Clock.systemUTC(),
              registries.get(index));
      services.add(
          QueryService.start(
              node, catalog.createClient(nodeId), store, servers.get(index), observedRpc));
    }
  }

  void appendFile(String tableName, Batch rows) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      TableDefinition table = snapshot.findTable(tableName).orElseThrow().getDefinition();
      List<Batch> batches = batchesByTable.computeIfAbsent(table.tableId(), _ -> new ArrayList<>());
      EncodedFile file =
          DataFileWriter.writeFile(
              table.schema(), 0, catalog.allocateFilePath(table.tableId()), List.of(rows));
      Futures.await(store.writeObject(file.file().path(), file.content()));
      catalog.commitCheckpoint(
          new Checkpoint(
              table.tableId(),
              List.of(
                  new Checkpoint.SourceRange(
                      batches.size(), 0, new SourcePosition("topic", rows.rowCount(), -1))),
              List.of(file.file()),
              List.of()));
      for (int start = 0; start < rows.rowCount(); start += 4096) {
        int[] positions = IntStream.range(start, Math.min(rows.rowCount(), start + 4096)).toArray();
        batches.add(rows.gather(positions, positions.length));
      }
    }
  }

  SqlSession openSession() {
    return openSession(services.isEmpty() ? new ReferenceExecutor() : services.getFirst());
  }

  SqlSession openReferenceSession() {
    return openSession(new ReferenceExecutor());
  }

  private SqlSession openSession(PlanExecutor executor) {
    return new SqlService(catalog, executor, store, Settings.DEFAULTS, _ -> {})
        .openSession("admin", Map.of());
  }

  /** Returns the rows of a statement as sorted text. */
  static List<String> runStatement(SqlSession session, String sql) {
    SqlSession.Statement statement = session.prepareStatement(sql, List.of());
    List<DataType> types =
        statement.getColumns().stream().map(SqlSession.ResultColumn::type).toList();
    return statement.execute(List.of()).rows().readAll().stream()
        .flatMap(batch -> Vectors.toRows(types, batch).stream())
        .map(Object::toString)
        .sorted()
        .toList();
  }

  @Override
  public void close() {
    services.forEach(QueryService::close);
    servers.forEach(NettyRpcServer::close);
    rpc.close();
  }

  /** Runs the undistributed plan over the rows in memory, with no cache and no scan kernel. */
  private final class ReferenceExecutor implements PlanExecutor {
    @Override
    public Execution startQuery(Request request) {
      BatchStream rows =
          Engine.execute(
              request.plan(),
              node ->
                  switch (node) {
                    case PlanNode.Input input ->
                        BatchStream.of(request.inputs().get(input.inputId()));
                    case PlanNode.TableScan scan ->
                        BatchStream.of(
                            batchesByTable.getOrDefault(scan.tableId(), List.of()).stream()
                                .map(
                                    batch ->
                                        new Batch(
                                            scan.columns().stream()
                                                .map(
                                                    column ->
                                                        batch.getColumn(
                                                            EventSchema.TABLE_SCHEMA.getColumnIndex(
                                                                column.fieldId())))
                                                .toList(),
                                            batch.rowCount()))
                                .toList());
                    default -> null;
                  },
              new SimpleQueryContext());
      return new Execution() {
        @Override
        public Batch readBatch() {
          return rows.readBatch();
        }

        @Override
        public void cancel(LogLakeException cause) {
          throw new UnsupportedOperationException();
        }

        @Override
        public long getCount(QueryContext.Counter counter) {
          return 0;
        }

        @Override
        public String describeSlowestTask() {
          return "";
        }
      };
    }

    @Override
    public List<String> explainQuery(Request request) {
      return List.of();
    }
  }
}
