package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.ingest.BrokerProbe;
import io.loglake.ingest.KafkaRegistry;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcOptions;
import io.loglake.testing.ExpectedFailure;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The health checks of Kafka nodes, without Kafka. A cut is a closed port in the calling node's
 * copy of the registry.
 */
class PartialCutTest {
  private static final String CLOSED_ADDRESS = "127.0.0.1:0";
  private static final RpcOptions RPC_OPTIONS = RpcOptions.create("secret");

  @TempDir private Path directory;
  private final NettyRpcClient rpcClient = new NettyRpcClient(RPC_OPTIONS);
  private final Map<String, NettyRpcServer> servers = new TreeMap<>();
  private final Map<String, TestNode> nodes = new TreeMap<>();
  private final List<NodeInfo> writers = new ArrayList<>();
  private final Set<String> stoppedIds = ConcurrentHashMap.newKeySet();
  private List<String> nodeIds = List.of("a", "b", "c");
  private Set<List<Integer>> replicaSets = Set.of(List.of(1, 2, 3));
  private volatile int maxBytesOfNodeA = Integer.MAX_VALUE;
  private long metadataOffset;
  private boolean isOnlyInSyncReplica;

  private record TestNode(KafkaPeers peers, WriterReports writers, BrokerHealth health) {}

  @AfterEach
  void closeNodes() {
    rpcClient.close();
    servers.values().forEach(NettyRpcServer::close);
  }

  @Test
  void stopsANodeThatCannotOpenConnections() {
    startNodes(Map.of("a", Set.of("b", "c")), Set.of());

    assertThat(runChecks(100)).containsExactly("a");
  }

  @Test
  void stopsANodeWhoseLinksDropLargePacketsUntilTheyRecover() {
    maxBytesOfNodeA = 1_400;
    nodeIds.forEach(nodeId -> startNode(nodeId, Set.of()));

    waitForFaultyNodes(Set.of("a"));
    maxBytesOfNodeA = Integer.MAX_VALUE;
    waitForFaultyNodes(Set.of());
  }

  @Test
  void stopsOneEndpointOfACutLinkAfterTheOtherFaultsWouldHave() {
    startNodes(Map.of("a", Set.of("b"), "b", Set.of("a")), Set.of());

    assertThat(runChecks(40)).isEmpty();
    assertThat(runChecks(60)).containsExactly("b");
  }

  @Test
  void stopsOnlyTheNodeThatMostWritersCannotReach() {
    startWriter(Set.of("a"));
    startWriter(Set.of("a"));
    startWriter(Set.of("b"));
    startNodes(Map.of(), Set.of("a"));

    assertThat(runChecks(100)).containsExactly("a");
  }

  @Test
  void stopsNoNodeWithoutACut() {
    startWriter(Set.of());
    startNodes(Map.of(), Set.of());

    assertThat(runChecks(100)).isEmpty();
  }

  @Test
  void stopsNoNodeIfTheWritersCannotReachTwo() {
    startWriter(Set.of("a", "b"));
    startNodes(Map.of(), Set.of("a", "b"));

    assertThat(runChecks(100)).isEmpty();
  }

  @Test
  void stopsNoSecondNode() {
    stoppedIds.add("c");
    startNodes(Map.of("a", Set.of("b"), "b", Set.of("a")), Set.of());

    assertThat(runChecks(100)).isEmpty();
  }

  /** Nodes b and c are a controller majority and enough replicas to accept records. */
  @Test
  void stopsANodeThatCannotOpenConnectionsWhileAFourthNodeIsDown() {
    nodeIds = List.of("a", "b", "c", "d");
    stoppedIds.add("d");
    startNodes(Map.of("a", Set.of("b", "c", "d")), Set.of());

    assertThat(runChecks(100)).containsExactly("a");
  }

  @Test
  void keepsANodeRunningThatSharesAPartitionWithAStoppedOne() {
    nodeIds = List.of("a", "b", "c", "d");
    stoppedIds.add("d");
    replicaSets = Set.of(List.of(1, 2, 3), List.of(1, 2, 4));
    startNodes(Map.of("a", Set.of("b", "c", "d")), Set.of());

    assertThat(runChecks(100)).isEmpty();
  }

  @Test
  void stopsTheOtherEndpointIfTheLastSharesAPartitionWithAStoppedNode() {
    nodeIds = List.of("a", "b", "c", "d");
    stoppedIds.add("d");
    replicaSets = Set.of(List.of(1, 2, 3), List.of(2, 3, 4));
    startNodes(Map.of("a", Set.of("b"), "b", Set.of("a")), Set.of());

    assertThat(runChecks(100)).containsExactly("a");
  }

  /** Nodes b and e have no partition in common, so both could stop. */
  @Test
  @ExpectedFailure(value = "N86", message = "but could not find the following elements")
  void stopsAnEndpointOfEachOfTwoSeparateCuts() {
    nodeIds = List.of("a", "b", "c", "d", "e");
    replicaSets = Set.of(List.of(1, 2, 3), List.of(3, 4, 5));
    startNodes(Map.of("a", Set.of("b"), "d", Set.of("e")), Set.of());

    assertThat(runChecks(100)).containsExactly("b", "e");
  }

  /** Nodes a, d and e form a zone. They stop once they receive no metadata. */
  @Test
  void stopsNoHealthyNodeIfALargeZoneCannotOpenConnections() {
    nodeIds = List.of("a", "b", "c", "d", "e");
    Set<String> otherZones = Set.of("b", "c");
    startNodes(Map.of("a", otherZones, "d", otherZones, "e", otherZones), Set.of());

    assertThat(runChecks(100)).isEmpty();
  }

  @Test
  void stopsALargeZoneThatAcceptsNoConnections() {
    nodeIds = List.of("a", "b", "c", "d", "e");
    Set<String> zone = Set.of("a", "d", "e");
    startNodes(Map.of("b", zone, "c", zone), Set.of());

    assertThat(runChecks(100)).isEqualTo(zone);
  }

  @Test
  void keepsTheOnlyInSyncReplicaRunning() {
    startNodes(Map.of("a", Set.of("b")), Set.of());

    isOnlyInSyncReplica = true;
    assertThat(runChecks(100)).isEmpty();
    isOnlyInSyncReplica = false;
    assertThat(runChecks(1)).containsExactly("b");
  }

  /** Returns once each node has received the final status of all others. */
  private void startNodes(
      Map<String, Set<String>> unreachableIdsByNodeId, Set<String> expectedWriterReport) {
    Map<String, KafkaPeers.Status> expectedStatuses = new TreeMap<>();
    for (String nodeId : nodeIds) {
      Set<String> unreachableIds = unreachableIdsByNodeId.getOrDefault(nodeId, Set.of());
      startNode(nodeId, unreachableIds);
      expectedStatuses.put(
          nodeId,
          new KafkaPeers.Status(
              !stoppedIds.contains(nodeId), false, false, unreachableIds, expectedWriterReport));
    }
    waitUntil(
        "the statuses " + expectedStatuses,
        () -> {
          boolean hasConverged = true;
          for (String nodeId : nodeIds) {
            TestNode node = nodes.get(nodeId);
            node.peers().pollPeers(() -> getStatus(nodeId));
            node.writers().pollWriters();
            var statuses = new TreeMap<>(node.peers().getRecentStatuses());
            statuses.put(nodeId, getStatus(nodeId));
            hasConverged &= statuses.equals(expectedStatuses);
          }
          return hasConverged;
        });
  }

  private void startNode(String nodeId, Set<String> unreachableIds) {
    NodeContext context =
        new NodeContext(
            nodeId,
            directory,
            new Settings(Map.of()),
            1,
            0,
            0,
            Clock.systemUTC(),
            new SimpleMeterRegistry());
    KafkaPeers peers =
        new KafkaPeers(
            nodeId,
            createCatalog(unreachableIds),
            (address, method, request, timeout) ->
                request.length > maxBytesOfNodeA
                        && (nodeId.equals("a") || address.equals(getServer("a").getAddress()))
                    ? CompletableFuture.failedFuture(
                        new LogLakeException(ErrorCode.UNAVAILABLE, "Injected timeout"))
                    : rpcClient.call(address, method, request, timeout));
    WriterReports reports = new WriterReports(() -> writers, rpcClient);
    BrokerHealth health =
        new BrokerHealth(
            context, new KafkaTestCluster.TestDisk(directory), peers, reports, Duration.ZERO);
    health.setReplicaSets(replicaSets);
    nodes.put(nodeId, new TestNode(peers, reports, health));
    peers.registerHandlers(getServer(nodeId), () -> getStatus(nodeId));
  }

  private void waitForFaultyNodes(Set<String> expectedIds) {
    waitUntil(
        "the faulty nodes " + expectedIds,
        () -> {
          nodes.forEach((nodeId, node) -> node.peers().pollPeers(() -> getStatus(nodeId)));
          return runChecks(100).equals(expectedIds);
        });
  }

  private void startWriter(Set<String> unreachableIds) {
    String nodeId = "writer-" + writers.size();
    NettyRpcServer server = getServer(nodeId);
    BrokerProbe.registerHandler(server, createCatalog(unreachableIds));
    writers.add(
        new NodeInfo(
            nodeId,
            Set.of(Role.WRITER),
            "zone",
            server.getAddress(),
            1,
            NodeInfo.State.UP,
            Map.of()));
  }

  /** Returns the nodes that would stop Kafka within {@code checkCount} checks. */
  private Set<String> runChecks(int checkCount) {
    KafkaRegistry registry = createRegistry(Set.of());
    Set<String> faultyIds = new TreeSet<>();
    for (int index = 0; index < checkCount; index++) {
      metadataOffset++;
      nodes.forEach(
          (nodeId, node) -> {
            assertThatCode(node.health()::probeDisk).doesNotThrowAnyException();
            node.health()
                .findFault(registry, registry, metadataOffset, false, isOnlyInSyncReplica)
                .ifPresent(_ -> faultyIds.add(nodeId));
          });
    }
    return faultyIds;
  }

  private KafkaPeers.Status getStatus(String nodeId) {
    return nodes.get(nodeId).health().getStatus(!stoppedIds.contains(nodeId));
  }

  private NettyRpcServer getServer(String nodeId) {
    return servers.computeIfAbsent(nodeId, _ -> new NettyRpcServer(RPC_OPTIONS));
  }

  private LocalCatalog createCatalog(Set<String> unreachableIds) {
    return KafkaTestCluster.createCatalog(createRegistry(unreachableIds));
  }

  /** A node's RPC port also accepts the probes of its client port. */
  private KafkaRegistry createRegistry(Set<String> unreachableIds) {
    KafkaRegistry registry = new KafkaRegistry("cluster", 3, List.of());
    for (String nodeId : nodeIds) {
      String address =
          unreachableIds.contains(nodeId) ? CLOSED_ADDRESS : getServer(nodeId).getAddress();
      registry = registry.withBroker(new KafkaRegistry.Broker(nodeId, address, address, address));
    }
    return registry;
  }
}
