package io.loglake.blob;

import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcOptions;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Blob nodes in one process, on real sockets and directories, with a membership that the test
 * controls.
 */
final class BlobCluster implements AutoCloseable {
  private static final RpcOptions OPTIONS = RpcOptions.create("secret");

  private record RunningNode(NettyRpcServer server, BlobService service) {}

  private final Path directory;
  private final NettyRpcClient client = new NettyRpcClient(OPTIONS);
  private final Map<Integer, RunningNode> runningNodes = new HashMap<>();
  private final Map<Integer, NodeInfo> registeredNodes = new TreeMap<>();
  private volatile List<NodeInfo> nodes = List.of();
  final Map<String, String> settings =
      new HashMap<>(
          Map.of(
              "blob.repair_interval",
              "100ms",
              "blob.repair_delay",
              "200ms",
              "blob.repair_rate",
              "1GiB",
              "blob.scrub_rate",
              "1GiB",
              "blob.min_free_space",
              "0"));
  final MeterRegistry meterRegistry = new SimpleMeterRegistry();
  final BlobObjectStore store = new BlobObjectStore(() -> nodes, client, "", meterRegistry);

  BlobCluster(Path directory) {
    this.directory = directory;
  }

  void startNodes(int count) {
    IntStream.range(0, count).forEach(this::startNode);
  }

  void startNode(int index) {
    NettyRpcServer server = new NettyRpcServer(OPTIONS);
    NodeContext context =
        new NodeContext(
            "blob-" + index,
            getDirectory(index),
            new Settings(Map.copyOf(settings)),
            1,
            1 << 28,
            0,
            Clock.systemUTC(),
            new SimpleMeterRegistry());
    runningNodes.put(
        index, new RunningNode(server, BlobService.start(context, () -> nodes, server, client)));
    registerNode(index, server.getAddress(), NodeInfo.State.UP);
  }

  /** Stops a node without telling the membership. */
  void stopNode(int index) {
    RunningNode node = runningNodes.remove(index);
    node.server().close();
    node.service().close();
  }

  NettyRpcServer getServer(int index) {
    return runningNodes.get(index).server();
  }

  void setState(int index, NodeInfo.State state) {
    registerNode(index, registeredNodes.get(index).rpcAddress(), state);
  }

  private void registerNode(int index, String address, NodeInfo.State state) {
    registeredNodes.put(
        index,
        new NodeInfo(
            "blob-" + index,
            "zone-" + index % 3,
            address,
            1,
            state,
    nodes = List.copyOf(registeredNodes.values());
  }

  Path getDirectory(int index) {
    return directory.resolve("node-" + index);
  }

  Path getReplicaFile(int index, String path) {
    return getDirectory(index).resolve("objects").resolve(path);
  }

  /** Returns the running nodes whose disk has {@code path}. */
  List<Integer> listHolders(String path) {
    return runningNodes.keySet().stream()
        .filter(index -> Files.exists(getReplicaFile(index, path)))
        .sorted()
        .toList();
  }

  @Override
  public void close() {
    List.copyOf(runningNodes.keySet()).forEach(this::stopNode);
    client.close();
  }
}
