package io.loglake.query.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.BucketRing;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.engine.value.RecordCodec;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.trace.TaskTimes;
import io.loglake.query.worker.Protocol;
import io.loglake.query.worker.ShardState;
import io.loglake.query.worker.WorkerLoad;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutingTest {
  private static final long TABLE_ID = 1;
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final List<NodeInfo> NODES =
      IntStream.range(0, 990)
          .mapToObj(
              index ->
                  new NodeInfo(
                      "n" + index,
                      Set.of(Role.QUERY),
                      "z" + index % 3,
                      "n" + index,
                      1,
                      NodeInfo.State.UP,
                      Map.of()))
          .toList();
  private static final List<ShardLayout.Entry> ENTRIES =
      IntStream.range(0, 100)
          .mapToObj(index -> createEntry(index, List.of("n0", "n1", "n2")))
          .toList();
  private static final ShardLayout LAYOUT =
      new ShardLayout(
          IntStream.range(0, NODES.size())
              .mapToObj(index -> createEntry(index, List.of("n" + index)))
              .toList(),
          BucketRing.create(
              NODES.stream()
                  .map(node -> new BucketRing.Member(node.nodeId(), node.zone(), 1))
                  .toList()),
          true);

  private long nowNanos;
  private final Set<String> unreachableIds = new HashSet<>();
  private final Set<String> stalledIds = new HashSet<>();

  /** The nodes that report all shards as ready in their replies to pings. */
  private final Set<String> readyNodeIds = new HashSet<>(Set.of("n0"));

  private final Set<String> pingedIds = new HashSet<>();
  private final WorkerMonitor monitor =
      new WorkerMonitor(
          (address, _, _, _) -> {
            pingedIds.add(address);
            return unreachableIds.contains(address)
                ? CompletableFuture.failedFuture(
                    new LogLakeException(ErrorCode.UNAVAILABLE, "timeout"))
                : CompletableFuture.completedFuture(
                    RecordCodec.encode(
                        new Protocol.PingResponse(
                            WorkerLoad.IDLE, listReadyIds(readyNodeIds.contains(address)))));
          },
          () -> nowNanos);
  private final WorkerRouter router = new WorkerRouter(NODES.getFirst(), () -> NODES, monitor);

  @Test
  void divertsShardsToAWarmStandbyInProportionToTheBacklogs() {
    recordReply("n0", 2, 1, false, 0);
    recordReply("n1", 2, 1, true, 0);
    assertThat(countScans("n0")).isEqualTo(100);
    recordReply("n1", 1.75, 1, true, 0);
    assertThat(countScans("n1")).isBetween(35L, 65L);
    recordReply("n1", 1, 1, true, 0);
    assertThat(countScans("n1")).isEqualTo(100);
    assertThat(selectLookupNodeId()).isEqualTo("n0");
  }

  @Test
  void leavesASlowOwnerOnceAStandbyIsReady() {
    recordReply("n0", 2, 10, false, 0);
    recordReply("n1", 0, 1, false, 0);
    runRounds(1);
    recordReply("n0", 2, 10, false, 0);
    assertThat(countScans("n0")).isEqualTo(100);
    assertThat(selectHedgeNode()).isNull();
    assertThat(selectLookupNodeId()).isEqualTo("n1");
    assertThat(router.preferHealthy(NODES)).isEqualTo(NODES.subList(1, NODES.size()));

    recordReply("n1", 0, 1, true, 0);
    assertThat(countScans("n1")).isEqualTo(100);
    assertThat(selectHedgeNode()).isEqualTo(NODES.get(1));
  }

  @Test
  void usesAColdStandbyAtOnceForAStalledOwner() {
    stalledIds.add("n0");
    recordReply("n0", 2, 1, false, 0);

    assertThat(countScans("n1")).isEqualTo(100);
    assertThat(selectHedgeNode()).isEqualTo(NODES.get(1));
  }

  @Test
  void leavesAnOverloadedNodeOnlyOnceAnotherIsReady() {
    for (int second = 1; second <= 60; second++) {
      recordReply("n0", 5, 3, false, 0);
      recordReply("n1", 0.2, 1, false, 0);
      runRounds(5);
      assertThat(countScans("n0")).isEqualTo(100);
    }

    // n2 gets no task, so only a ping can tell.
    readyNodeIds.add("n2");
    runRounds(5);
    countScans("n0");
    assertThat(countScans("n2")).isEqualTo(100);
  }

  @Test
  void givesAReturnedOwnerNoScanOrLookupUntilItIsReady() {
    runRounds(1);
    monitor.runRound(Maps.filterKeys(router.getWorkers(), nodeId -> !nodeId.equals("n0")));
    readyNodeIds.clear();
    for (int second = 1; second <= 60; second++) {
      recordReply("n1", 5, 1, true, 0);
      runRounds(5);
      assertThat(countScans("n1")).isEqualTo(100);
      assertThat(selectLookupNodeId()).isEqualTo("n1");
    }

    readyNodeIds.add("n0");
    runRounds(5);
    countScans("n0");
    assertThat(countScans("n0")).isEqualTo(100);
    assertThat(selectLookupNodeId()).isEqualTo("n0");
  }

  @Test
  void loadsAShardOnlyOnItsOwnerWhileNoNodeIsReady() {
    readyNodeIds.clear();
    recordReply("n0", 30, 1, false, 0);
    recordReply("n1", 0, 1, false, 0);
    runRounds(10);

    assertThat(selectLookupNodeId()).isEqualTo("n0");
    assertThat(pingedIds).isEmpty();
    assertThat(countScans("n0")).isEqualTo(100);
  }

  @Test
  void reportsTheShortestBacklogOfTheOtherReadyCandidates() {
    ShardLayout.Entry entry = ENTRIES.getFirst();
    recordReply("n1", 3, 1, false, 0);
    recordReply("n2", 1, 1, false, 0);
    assertThat(router.inspectOtherCandidates(TABLE_ID, entry)).isEqualTo(ShardState.Others.NONE);

    recordReply("n1", 3, 1, true, 0);
    assertThat(router.inspectOtherCandidates(TABLE_ID, entry))
        .isEqualTo(new ShardState.Others(true, 3 * SECOND_NANOS, 1));
  }

  @Test
  void loadsNoShardOnAStandbyWhileItsOwnerLoadsIt() {
    stalledIds.add("n0");
    readyNodeIds.clear();
    recordReply("n0", 30, 10, false, 0);
    recordReply("n1", 0, 1, false, 0);
    assertThat(countScans("n0")).isEqualTo(100);

    recordReply("n0", 30, 10, false, 0);
    recordReply("n1", 0, 1, true, 0);
    assertThat(countScans("n1")).isEqualTo(100);
  }

  @Test
  void blamesNoPeerIfMostLinksAreDelayed() {
    IntStream.range(0, 12)
        .forEach(index -> recordReply("n" + index % 4, 0, 1, false, SECOND_NANOS));
    assertThat(monitor.isHealthy("n0")).isFalse();
    runRounds(1);
    assertThat(router.preferHealthy(NODES)).isEqualTo(NODES);
    assertThat(pingedIds).isEmpty();
  }

  @Test
  void loadsNoColdStandbyForOnePause() {
    IntStream.range(0, 20).forEach(_ -> recordReply("n0", 0, 1, false, SECOND_NANOS));
    assertThat(selectLookupNodeId()).isEqualTo("n1");
    for (int round = 0; round < 30; round++) {
      runRounds(1);
      assertThat(countScans("n0")).isEqualTo(100);
    }
    assertThat(selectLookupNodeId()).isEqualTo("n0");
  }

  @Test
  void avoidsANodeThatIsUpButUnreachableUntilItAnswersPings() {
    unreachableIds.add("n0");
    monitor.recordFailure("n0");
    runRounds(300);
    assertThat(countScans("n1")).isEqualTo(100);
    unreachableIds.clear();
    runRounds(15);
    assertThat(countScans("n0")).isEqualTo(100);
  }

  @Test
  void usesNoCombinerInASmallCluster() {
    assertThat(createCombinerRouter(0, NODES.subList(0, 96)).groupEntries(LAYOUT, LAYOUT.entries()))
        .isEmpty();
  }

  @Test
  void putsEachEntryInOneGroupEvenIfItsOwnerIsDown() {
    List<CombinerRouter.Group> groups =
        createCombinerRouter(0, NODES.subList(0, 800)).groupEntries(LAYOUT, LAYOUT.entries());
    assertThat(groups).hasSize(33);
    assertThat(groups.stream().flatMap(group -> group.entries().stream()))
        .containsExactlyInAnyOrderElementsOf(LAYOUT.entries());
  }

  @Test
  void combinesForExactlyItsOwnCombiners() {
    List<String> clientIds =
        IntStream.range(0, NODES.size())
            .filter(index -> listCombinerIds(index).contains("n0"))
            .mapToObj(index -> "n" + index)
            .toList();
    assertThat(listCombinerIds(0)).containsExactlyInAnyOrderElementsOf(clientIds);
  }

  @Test
  void pingsItsCombinersAndItsGroupAndReplacesADegradedCombiner() {
    IntStream.range(0, 3).forEach(_ -> recordReply("n30", 0, 1, false, SECOND_NANOS));
    CombinerRouter combiners = createCombinerRouter(0, NODES);
    IntStream.range(0, 15).forEach(_ -> combiners.pingPeers(List.of(LAYOUT)));
    assertThat(pingedIds)
        .hasSize(62)
        .containsAll(listCombinerIds(0))
        .containsAll(LAYOUT.listGroups().getFirst())
        .doesNotContain("n30");
  }

  @Test
  void pingsABusyNodeOnlyAfterItsLoadReportHasExpired() {
    recordReply("n1", 2, 1, false, 0);
    nowNanos += SECOND_NANOS / 2;
    monitor.pingSilentPeer(NODES.get(1));
    assertThat(pingedIds).isEmpty();
    nowNanos += SECOND_NANOS / 2;
    monitor.pingSilentPeer(NODES.get(1));
    assertThat(pingedIds).containsExactly("n1");
  }

  @Test
  void boundsTheRequestDelayByTaskDurationAndRemainingBacklog() {
    assertThat(monitor.computeRequestDelayNanos("n1")).isZero();
    IntStream.range(0, 50).forEach(_ -> recordReply("n1", 30, 1, false, 0));
    assertThat(monitor.computeRequestDelayNanos("n1"))
        .isBetween(SECOND_NANOS / 10, SECOND_NANOS / 5);
    nowNanos += 30 * SECOND_NANOS;
    assertThat(monitor.computeRequestDelayNanos("n1")).isZero();
  }

  private static ShardLayout.Entry createEntry(int bucket, List<String> candidates) {
    return new ShardLayout.Entry(Shard.of(new BucketRange(bucket, bucket + 1)), candidates, "");
  }

  private CombinerRouter createCombinerRouter(int nodeIndex, List<NodeInfo> nodes) {
    return new CombinerRouter(
        new WorkerRouter(NODES.get(nodeIndex), () -> nodes, monitor),
        96,
        CombinerRounds.Policy.AUTO);
  }

  private List<String> listCombinerIds(int nodeIndex) {
    CombinerRouter combiners = createCombinerRouter(nodeIndex, NODES);
    return combiners.groupEntries(LAYOUT, LAYOUT.entries()).stream()
        .map(group -> combiners.selectCombiner(group, Set.of()).nodeId())
        .toList();
  }

  private void recordReply(
      String nodeId,
      double backlogSeconds,
      double nanosPerRow,
      boolean isWarm,
      long roundTripNanos) {
    Set<Long> warmIds = listReadyIds(isWarm || readyNodeIds.contains(nodeId));
    WorkerLoad load =
        new WorkerLoad(
            (long) (backlogSeconds * SECOND_NANOS), nanosPerRow, true, stalledIds.contains(nodeId));
    monitor.recordResponse(
        nodeId,
        TABLE_ID,
        new Protocol.TaskResponse(
            null, List.of(), List.of(), load, warmIds, SECOND_NANOS, TaskTimes.ZERO, null),
        SECOND_NANOS + roundTripNanos);
  }

  private static Set<Long> listReadyIds(boolean isReady) {
    return isReady
        ? ENTRIES.stream().map(entry -> entry.shard().getId()).collect(Collectors.toSet())
        : Set.of();
  }

  private void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      nowNanos += WorkerMonitor.ROUND_INTERVAL.toNanos();
      monitor.runRound(router.getWorkers());
    }
  }

  private long countScans(String nodeId) {
    return ENTRIES.stream()
        .filter(entry -> router.selectScanNode(TABLE_ID, entry, Set.of()).nodeId().equals(nodeId))
        .count();
  }

  private NodeInfo selectHedgeNode() {
    return router.selectHedgeNode(
        TABLE_ID, ENTRIES.getFirst(), NODES.getFirst(), false, Set.of("n0"));
  }

  private String selectLookupNodeId() {
    return router.selectLookupNode(TABLE_ID, ENTRIES.getFirst(), Set.of()).nodeId();
  }
}
