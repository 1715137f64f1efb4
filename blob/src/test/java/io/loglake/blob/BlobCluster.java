package io.loglake.blob;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcOptions;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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
  private final Map<Integer, BlobDisk> disks = new HashMap<>();
  private final Map<Integer, Map<String, String>> attributesByIndex = new HashMap<>();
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
  final MemoryDiskCatalog catalog = new MemoryDiskCatalog();

  /** The nodes in this map do not see the properties of {@code catalog}. */
  final Map<Integer, Map<String, String>> stalePropertiesByIndex = new ConcurrentHashMap<>();

  /** The nodes that have started, but have not read the membership yet. */
  final Set<Integer> indexesWithoutMembership = ConcurrentHashMap.newKeySet();

  private final Membership membership = createMembership(() -> nodes, () -> catalog.properties);
  final MeterRegistry meterRegistry = new SimpleMeterRegistry();
  final BlobObjectStore store = new BlobObjectStore(membership, client, "", meterRegistry);

  BlobCluster(Path directory) {
    this.directory = directory;
    settings.put("catalog.witness_directory", directory.toString());
  }

  private Membership createMembership(
      Supplier<List<NodeInfo>> visibleNodes, Supplier<Map<String, String>> properties) {
    return new Membership() {
      @Override
      public List<NodeInfo> getNodes() {
        return visibleNodes.get();
      }

      @Override
      public Optional<String> findPropertyValue(String key) {
        return Optional.ofNullable(properties.get().get(key));
      }
    };
  }

  /** Returns once the disks of the nodes are admitted. */
  void startNodes(int count) {
    IntStream.range(0, count).forEach(this::startNode);
    waitUntil(
        () -> IntStream.range(0, count).allMatch(index -> getService(index).isDiskAdmitted()));
  }

  void startNode(int index) {
    startNode(index, getDirectory(index));
  }

  void startNode(int index, Path dataDirectory) {
    NettyRpcServer server = new NettyRpcServer(OPTIONS);
    NodeContext context =
        new NodeContext(
            "blob-" + index,
            dataDirectory,
            new Settings(Map.copyOf(settings)),
            1,
            1 << 28,
            0,
            Clock.systemUTC(),
            new SimpleMeterRegistry());
    BlobDisk disk = BlobDisk.open(context);
    disks.put(index, disk);
    attributesByIndex.put(index, disk.getNodeAttributes());
    Membership view =
        createMembership(
            () -> indexesWithoutMembership.contains(index) ? List.of() : nodes,
            () -> stalePropertiesByIndex.getOrDefault(index, catalog.properties));
    runningNodes.put(
        index,
        new RunningNode(server, BlobService.start(context, disk, catalog, view, server, client)));
    registerNode(index, server.getAddress(), NodeInfo.State.UP);
  }

  /** Stops a node without telling the membership. */
  void stopNode(int index) {
    RunningNode node = runningNodes.remove(index);
    node.server().close();
    node.service().close();
  }

  /** Stops nodes and registers them as down. */
  void stopNodes(int... indexes) {
    for (int index : indexes) {
      stopNode(index);
      setState(index, NodeInfo.State.DOWN);
    }
  }

  /** Deletes what a reboot of every machine would. */
  void deleteWitnesses() throws IOException {
    try (var files = Files.newDirectoryStream(directory, "loglake-blob-*")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  void replaceDisk(int index) throws IOException {
    stopNode(index);
    MoreFiles.deleteRecursively(getDirectory(index));
    startNode(index);
  }

  /** Writes an object of 10,000 bytes, which the catalog then requires. */
  void commitObject(String path) {
    Futures.await(store.writeObject(path, new byte[10_000]));
    catalog.requiredPaths.add(path);
  }

  void emptyCatalog() {
    List.copyOf(registeredNodes.keySet()).forEach(this::deregisterNode);
    catalog.requiredPaths.clear();
    catalog.properties.clear();
  }

  /** Returns the indexes of all nodes in the placement order of {@code path}. */
  int[] rankNodes(String path) {
    return new Placement(membership)
        .selectNodes(path, nodes.size(), _ -> true).stream().mapToInt(nodes::indexOf).toArray();
  }

  void waitForReason(int index, String expectedText) {
    waitUntil(() -> getService(index).findWaitReason().orElse("").contains(expectedText));
  }

  /** Returns a client in the process of a node, whose calls over the network all fail. */
  BlobObjectStore createDisconnectedClient(int index) {
    BlobObjectStore localStore =
        new BlobObjectStore(
            membership,
            (_, _, _, _) ->
                CompletableFuture.failedFuture(
                    new LogLakeException(ErrorCode.UNAVAILABLE, "No network")),
            getServer(index).getAddress(),
            meterRegistry);
    localStore.attachLocalService(runningNodes.get(index).service());
    return localStore;
  }

  NettyRpcServer getServer(int index) {
    return runningNodes.get(index).server();
  }

  void setState(int index, NodeInfo.State state) {
    registerNode(index, registeredNodes.get(index).rpcAddress(), state);
  }

  BlobService getService(int index) {
    return runningNodes.get(index).service();
  }

  /** Removes a node from the membership, as a decommission or the loss of the catalog does. */
  void deregisterNode(int index) {
    registeredNodes.remove(index);
    nodes = List.copyOf(registeredNodes.values());
  }

  Map<String, String> getDiskIdsByNodeId() {
    return nodes.stream().collect(Collectors.toMap(NodeInfo::nodeId, NodeInfo::getBlobDiskId));
  }

  void waitUntilCaughtUp() {
    waitUntil(() -> disks.values().stream().allMatch(BlobCluster::isCaughtUp));
  }

  /** The lock waits for the write of the state file, which stopping the node would interrupt. */
  private static boolean isCaughtUp(BlobDisk disk) {
    synchronized (disk) {
      return disk.getState().isCaughtUp();
    }
  }

  void waitUntilReady() {
    waitUntil(
        () ->
            runningNodes.values().stream()
                .allMatch(node -> node.service().findWaitReason().isEmpty()));
  }

  static void waitUntil(BooleanSupplier condition) {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(40);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).as("nanoseconds past the deadline").isNegative();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }

  void registerNode(int index, String address, NodeInfo.State state) {
    Map<String, String> attributes = attributesByIndex.get(index);
    registeredNodes.put(
        index,
        new NodeInfo(
            "blob-" + index,
            Set.of(Role.BLOB, Role.QUERY),
            "zone-" + index % 3,
            address,
            1,
            state,
            attributes));
    nodes = List.copyOf(registeredNodes.values());
  }

  Path getDirectory(int index) {
    return directory.resolve("node-" + index);
  }

  void callNode(int index, RpcMethod method, byte[] request) {
    String address = getServer(index).getAddress();
    Futures.await(client.call(address, method, request, Duration.ofMinutes(1)));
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
