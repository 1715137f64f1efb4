package io.loglake.bench.fanout;

import io.loglake.bench.common.ProfileTables;
import io.loglake.blob.BlobObjectStore;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TimeRange;
import io.loglake.query.QueryService;
import io.loglake.query.layout.LayoutReader;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RelayingRpcClient;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;
import io.loglake.scan.ScanService;
import io.loglake.sql.SqlService;
import io.loglake.workload.profile.TableProfile;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** One-core query nodes in this process, each with its own RPC server. */
final class FanOutCluster implements AutoCloseable {
  static final String TABLE_NAME = "events";
  private static final long ROWS_PER_NODE = 24_000_000;

  /** The shares of the bots and of the NULL key in the reference workload. */
  static final List<Double> HOT_KEY_SHARES = List.of(0.05, 0.02, 0.02, 0.015, 0.01, 0.005);

  final SimulatedNetwork network = new SimulatedNetwork();

  private final LocalCatalog catalog = new LocalCatalog();
  private final List<NodeInfo> nodes = new ArrayList<>();
  private final List<NettyRpcServer> servers = new ArrayList<>();
  private final List<QueryService> services = new ArrayList<>();

  /** Creates what a node reads its rows from. */
  interface ScanFactory {
    ScanService createScans(NodeContext node, Catalog catalog, RpcServer server, RpcClient rpc);
  }

  /** Starts the nodes and waits for the layout of a table whose rows span {@code times}. */
  FanOutCluster(
      int nodeCount,
      TimeRange times,
      List<Double> hotKeyShares,
      ScanFactory scans,
      Path directory,
      Settings settings) {
    long tableId =
        ProfileTables.createTable(TableProfile.REFERENCE, catalog, TABLE_NAME, Map.of()).tableId();
    long rowCount = ROWS_PER_NODE * nodeCount;
    Map<Integer, Long> hotRowCounts = new HashMap<>();
    hotKeyShares.forEach(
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
      servers.add(new NettyRpcServer(SimulatedNetwork.createOptions(1)));
      nodes.add(
          new NodeInfo(
              "query-" + index,
              Set.of(Role.QUERY, Role.BLOB),
              "zone-" + index % 3,
              servers.getLast().getAddress(),
              1,
              NodeInfo.State.UP,
              Map.of()));
    }
    nodes.forEach(catalog::updateNode);
    for (NettyRpcServer server : servers) {
      NodeContext node = createNodeContext("query-" + services.size(), directory, settings);
      Catalog client = catalog.createClient(node.nodeId());
      RelayingRpcClient rpc = new RelayingRpcClient(network.createClient(server.getAddress()));
      services.add(
          QueryService.start(
              node, client, scans.createScans(node, client, server, rpc), server, rpc));
    }
    LayoutReader layouts = new LayoutReader(catalog);
    while (layouts.getLayout(tableId).entries().size() == 1) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
    }
  }

  static NodeContext createNodeContext(String nodeId, Path directory, Settings settings) {
    return new NodeContext(
        nodeId,
        directory.resolve(nodeId),
        settings,
        1,
        2L << 30,
        256L << 20,
        Clock.systemUTC(),
        new CompositeMeterRegistry());
  }

  ObjectStore createWriterStore() {
    return new BlobObjectStore(
        catalog, network.getUncountedClient(), "", new CompositeMeterRegistry());
  }

  SqlService createSqlService(int nodeIndex) {
    return new SqlService(
        catalog, services.get(nodeIndex), new MemoryObjectStore(), Settings.DEFAULTS);
  }

  List<NodeInfo> getNodes() {
    return nodes;
  }

  String getAddress(int nodeIndex) {
    return servers.get(nodeIndex).getAddress();
  }

  int countPeers(int nodeIndex) {
    return network.peersByAddress.getOrDefault(getAddress(nodeIndex), Set.of()).size();
  }

  void setState(int nodeIndex, NodeInfo.State state) {
    NodeInfo node = nodes.get(nodeIndex);
    catalog.updateNode(
        new NodeInfo(
            node.nodeId(), node.roles(), node.zone(), node.rpcAddress(), 1, state, Map.of()));
  }

  @Override
  public void close() {
    services.parallelStream().forEach(QueryService::close);
    servers.parallelStream().forEach(NettyRpcServer::close);
    network.close();
  }
}
