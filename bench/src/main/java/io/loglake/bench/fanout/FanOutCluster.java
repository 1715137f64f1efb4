package io.loglake.bench.fanout;

import io.loglake.bench.common.ProfileTables;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.Json;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TimeRange;
import io.loglake.query.QueryService;
import io.loglake.query.layout.LayoutService;
import io.loglake.query.worker.Protocol;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcOptions;
import io.loglake.rpc.Tls;
import io.loglake.sql.SqlService;
import io.loglake.sql.SqlSession;
import io.loglake.workload.profile.TableProfile;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * One-core query nodes in this process, each with its own RPC server. They share one RPC client,
 * because a socket for each pair of nodes would exceed the limit of open files.
 */
final class FanOutCluster implements AutoCloseable {
  static final String TABLE_NAME = "events";
  private static final long ROWS_PER_NODE = 24_000_000;

  /** The shares of the bots and of the NULL key in the reference workload. */
  private static final List<Double> HOT_KEY_SHARES = List.of(0.05, 0.02, 0.02, 0.015, 0.01, 0.005);

  final LongAdder callCount = new LongAdder();
  final Map<String, LongAdder> receivedBytesByAddress = new ConcurrentHashMap<>();
  final Set<List<String>> connectedPairs = ConcurrentHashMap.newKeySet();

  private final LocalCatalog catalog = new LocalCatalog();
  private final RpcOptions options =
      new RpcOptions(
          "secret",
          Tls.create(Settings.DEFAULTS),
          1,
          Duration.ofSeconds(30),
          new CompositeMeterRegistry());
  private final NettyRpcClient rpc = new NettyRpcClient(options);
  private final List<NettyRpcServer> servers = new ArrayList<>();
  private final List<QueryService> services = new ArrayList<>();

  /** Starts the nodes and waits for the layout of a table whose rows span {@code times}. */
  FanOutCluster(
      int nodeCount, TimeRange times, SampledScans scans, Path directory, Settings settings) {
    long tableId =
        ProfileTables.createTable(TableProfile.REFERENCE, catalog, TABLE_NAME, Map.of()).tableId();
    long rowCount = ROWS_PER_NODE * nodeCount;
    Map<Integer, Long> hotRowCounts = new HashMap<>();
    HOT_KEY_SHARES.forEach(
        share -> hotRowCounts.put(10_007 * hotRowCounts.size(), (long) (share * rowCount)));
    catalog.commitCheckpoint(
        new Checkpoint(
            tableId,
            List.of(new Checkpoint.SourceRange(0, 0, new SourcePosition("topic", rowCount, -1))),
            List.of(
                new DataFile(
                    catalog.allocateFilePath(tableId),
                    0,
                    rowCount,
                    1,
                    1,
                    BucketRange.ALL,
                    times,
                    0,
                    hotRowCounts)),
            List.of()));
    for (int index = 0; index < nodeCount; index++) {
      servers.add(new NettyRpcServer(options));
      catalog.updateNode(
          new NodeInfo(
              "query-" + index,
              Set.of(Role.QUERY),
              "zone-" + index % 3,
              servers.getLast().getAddress(),
              1,
              NodeInfo.State.UP,
              Map.of()));
    }
    for (NettyRpcServer server : servers) {
      NodeContext node = createNodeContext("query-" + services.size(), directory, settings);
      services.add(
          QueryService.start(
              node,
              catalog.createClient(node.nodeId()),
              scans,
              server,
              createCountingClient(server.getAddress())));
    }
    LayoutService layouts =
        new LayoutService(createNodeContext("observer", directory, settings), catalog, rpc);
    while (layouts.getLayout(tableId).entries().size() == 1) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
    }
  }

  static NodeContext createNodeContext(String nodeId, Path directory, Settings settings) {
    return new NodeContext(
        nodeId,
        directory,
        settings,
        1,
        2L << 30,
        256L << 20,
        Clock.systemUTC(),
        new CompositeMeterRegistry());
  }

  SqlSession openSession(int nodeIndex) {
    return new SqlService(
            catalog, services.get(nodeIndex), new MemoryObjectStore(), Settings.DEFAULTS)
        .openSession("admin", Map.of());
  }

  long countPeers(int nodeIndex) {
    String address = servers.get(nodeIndex).getAddress();
    return connectedPairs.stream().filter(pair -> pair.getFirst().equals(address)).count();
  }

  /** Counts the traffic of queries. Pings are dropped, because they do not depend on queries. */
  private RpcClient createCountingClient(String localAddress) {
    return (address, method, request, timeout) -> {
      if (method.equals(Protocol.PING)) {
        return CompletableFuture.completedFuture(Json.encode(0));
      }
      CompletableFuture<byte[]> call = rpc.call(address, method, request, timeout);
      if (!method.equals(Protocol.TAKE_LOAD)) {
        callCount.increment();
        connectedPairs.add(List.of(localAddress, address));
        addReceivedBytes(address, request);
        var _ = call.thenAccept(reply -> addReceivedBytes(localAddress, reply));
      }
      return call;
    };
  }

  private void addReceivedBytes(String address, byte[] message) {
    receivedBytesByAddress.computeIfAbsent(address, _ -> new LongAdder()).add(message.length);
  }

  @Override
  public void close() {
    services.parallelStream().forEach(QueryService::close);
    servers.parallelStream().forEach(NettyRpcServer::close);
    rpc.close();
  }
}
