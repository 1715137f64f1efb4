package io.loglake.catalog.client;

import static io.loglake.catalog.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.service.NodeTracker;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.Delta;
import io.loglake.catalog.state.ManifestStore;
import io.loglake.catalog.state.Nodes;
import io.loglake.catalog.state.OpenSnapshots.Usage;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.MemoryObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RelayTest {
  private static final int CLIENT_COUNT = 2 * RelaySelector.GROUP_SIZE + 6;

  @Test
  void selectsNoRelayInSmallCluster() {
    List<NodeInfo> nodes = createNodes("query", 2 * RelaySelector.GROUP_SIZE, Role.QUERY);

    assertThat(RelaySelector.selectRelay("query-60", nodes)).isEmpty();
  }

  @Test
  void spreadsLargeClusterOverNodesThatNeitherWriteNorScan() {
    List<NodeInfo> nodes =
        Stream.of(
                createNodes("catalog", 3, Role.CATALOG),
                createNodes("query", 900, Role.QUERY),
                createNodes("source", 40, Role.KAFKA),
                createNodes("writer", 50, Role.WRITER))
            .flatMap(List::stream)
            .toList();

    Map<String, Long> groupSizes =
        nodes.stream()
            .flatMap(node -> RelaySelector.selectRelay(node.nodeId(), nodes).stream())
            .collect(Collectors.groupingBy(NodeInfo::nodeId, Collectors.counting()));

    assertThat(groupSizes).hasSize(31);
    assertThat(groupSizes.keySet())
        .allMatch(
            nodeId ->
                nodeId.startsWith("source") && RelaySelector.selectRelay(nodeId, nodes).isEmpty());
    assertThat(groupSizes.values()).allMatch(size -> size < 2 * RelaySelector.GROUP_SIZE);
  }

  @Test
  void ignoresRelayedHeartbeatThatFollowsShutdown() {
    NodeInfo node = createNodes("query", 1, Role.QUERY).getFirst();
    var state = new CatalogState(new ManifestStore(MemoryObjectStore::new, 0));
    state.applyDelta(new Delta.MembershipChange(List.of(node), List.of()), 0);
    var tracker = new NodeTracker(0, 6000, 6000);
    NodeInfo stopped = Nodes.withState(node, NodeInfo.State.DOWN);

    tracker.recordHeartbeat(node.nodeId(), stopped, Usage.NONE, 1);
    tracker.recordRelayedHeartbeat(node.nodeId(), node, Usage.UNKNOWN, 2);

    assertThat(tracker.findChangedNodes(state, 3)).containsExactly(stopped);
  }

  @Test
  void keepsNodesUpAndCurrentWithOnlyTheRelayOrOnlyTheMembers(@TempDir Path directory) {
    try (var cluster = new TestCluster(directory, 1).startAll()) {
      List<CatalogClient> clients =
          IntStream.range(10, 10 + CLIENT_COUNT)
              .mapToObj(index -> cluster.startRelayingClient("node-" + index))
              .toList();
      waitUntil(
          () -> clients.stream().allMatch(client -> client.getNodes().size() == CLIENT_COUNT));
      CatalogClient observer = clients.getFirst();
      List<NodeInfo> nodes = observer.getNodes();
      Set<String> downNodeIds = ConcurrentHashMap.newKeySet();
      observer.addMetadataListener(
          () ->
              observer.getNodes().stream()
                  .filter(node -> node.state() == NodeInfo.State.DOWN)
                  .forEach(node -> downNodeIds.add(node.nodeId())));
      Map<String, List<String>> childrenByRelay = new TreeMap<>();
      for (NodeInfo node : nodes) {
        RelaySelector.selectRelay(node.nodeId(), nodes)
            .ifPresent(
                relay ->
                    childrenByRelay
                        .computeIfAbsent(relay.nodeId(), _ -> new ArrayList<>())
                        .add(node.nodeId()));
      }
      assertThat(childrenByRelay).containsOnlyKeys("node-10", "node-11", "node-12");

      // One group loses the member, one its relay, and one relay loses the member.
      childrenByRelay
          .getOrDefault("node-10", List.of())
          .forEach(nodeId -> cluster.cutLink(nodeId, 0));
      cluster.silenceRelay("node-11");
      cluster.cutLink("node-12", 0);
      waitUntil(() -> downNodeIds.contains("node-12"));
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
      observer.compareAndSetProperty("key", 0, "value");

      waitUntil(
          () ->
              clients.stream().filter(client -> client.getProperties("key").isEmpty()).count()
                  <= 1);
      assertThat(downNodeIds).containsExactly("node-12");
    }
  }

  private static List<NodeInfo> createNodes(String prefix, int count, Role role) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new NodeInfo(
                    prefix + "-" + index, Set.of(role), "", "", 1, NodeInfo.State.UP, Map.of()))
        .toList();
  }
}
