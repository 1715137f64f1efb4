package io.loglake.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Json;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.query.layout.ShardLayout;
import io.loglake.rpc.RpcClient;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CombinerRouterTest {
  private static final List<NodeInfo> NODES =
      IntStream.range(0, 850)
          .mapToObj(
              index ->
                  new NodeInfo(
                      "query-" + index,
                      Set.of(Role.QUERY),
                      "",
                      "query-" + index,
                      1,
                      NodeInfo.State.UP,
                      Map.of()))
          .toList();
  private static final List<ShardLayout.Entry> ENTRIES =
      IntStream.range(0, 3400)
          .mapToObj(
              index ->
                  new ShardLayout.Entry(
                      Shard.of(new BucketRange(index, index + 1)),
                      NODES.get(index / 4).nodeId(),
                      "",
                      ""))
          .toList();

  private final Set<String> busyAddresses = new HashSet<>();
  private final Set<String> pingedAddresses = new HashSet<>();

  @Test
  void usesNoCombinerInASmallCluster() {
    assertThat(createRouter(0, NODES.subList(0, 96)).groupEntries(ENTRIES)).isEmpty();
  }

  @Test
  void putsEachEntryInOneGroupEvenIfItsOwnerIsDown() {
    List<CombinerRouter.Group> groups =
        createRouter(0, NODES.subList(0, 800)).groupEntries(ENTRIES);

    assertThat(groups).hasSize(32);
    assertThat(
            groups.stream()
                .flatMap(group -> group.entries().stream())
                .sorted(Comparator.comparingLong(entry -> entry.shard().getId()))
                .toList())
        .isEqualTo(ENTRIES);
  }

  @Test
  void spreadsCombiningOverAllNodes() {
    Map<String, Long> coordinatorCounts =
        IntStream.range(0, NODES.size())
            .mapToObj(index -> listCombiners(createRouter(index, NODES)))
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(nodeId -> nodeId, Collectors.counting()));

    assertThat(coordinatorCounts).hasSize(NODES.size());
    assertThat(Collections.max(coordinatorCounts.values())).isLessThan(3 * 32);
  }

  @Test
  void pingsTwoCombinersAGroupAndItsOwnGroupAndAvoidsLongQueues() {
    CombinerRouter router = createRouter(0, NODES);
    busyAddresses.addAll(listCombiners(router));
    Set<String> expectedAddresses = new HashSet<>(listCombiners(router));
    router
        .groupEntries(ENTRIES.subList(0, 1))
        .getFirst()
        .members()
        .forEach(member -> expectedAddresses.add(member.rpcAddress()));

    IntStream.range(0, 15).forEach(_ -> router.pingPeers());

    assertThat(listCombiners(router)).doesNotContainAnyElementsOf(busyAddresses);
    expectedAddresses.addAll(listCombiners(router));
    assertThat(pingedAddresses).isEqualTo(expectedAddresses);
  }

  private static List<String> listCombiners(CombinerRouter router) {
    return router.groupEntries(ENTRIES).stream()
        .map(group -> router.selectCombiner(group, Set.of()).nodeId())
        .toList();
  }

  private CombinerRouter createRouter(int nodeIndex, List<NodeInfo> nodes) {
    RpcClient rpc =
        (address, _, _, _) -> {
          pingedAddresses.add(address);
          return CompletableFuture.completedFuture(
              Json.encode(busyAddresses.contains(address) ? 300 : 0));
        };
    return new CombinerRouter(
        new WorkerRouter(NODES.get(nodeIndex), () -> nodes, null, rpc), rpc, 96);
  }
}
