package io.loglake.query.balance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.loglake.core.cluster.BucketRing;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.table.Buckets;
import io.loglake.query.balance.WorkerStates.State;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.layout.ShardLayout.Entry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayoutPlannerTest {
  private static final TableSize SKEWED_TABLE =
      new TableSize(2_000_000_000L, Map.of(0, 40_000_000L, 777, 100_000_000L), 250_000);

  private final Map<String, State> stateOverrides = new HashMap<>();
  private Set<Role> roles = Set.of(Role.QUERY);
  private int zoneCount = 3;

  @Test
  void coversEveryRowOnceWhileTheTableGrowsAndHotKeysMove() {
    ShardLayout layout = ShardLayout.INITIAL;
    Map<Integer, Long> hotRowCounts = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    for (long rowCount = 1000; rowCount < 30_000_000_000L; rowCount *= 2) {
      hotRowCounts.put(random.nextInt(Buckets.BUCKET_COUNT), rowCount / 10);
      layout =
          planLayout(
              new TableSize(rowCount, hotRowCounts, 250_000),
              2 + random.nextInt(8),
              layout,
              Map.of());

      double[] coverage = new double[Buckets.BUCKET_COUNT];
      for (ShardLayout.Entry entry : layout.entries()) {
        for (int bucket = entry.shard().buckets().start();
            bucket < entry.shard().buckets().end();
            bucket++) {
          coverage[bucket] += 1.0 / entry.shard().stripeCount();
        }
      }
      assertThat(coverage).containsOnly(1.0);
      assertThat(layout.entries().stream().map(ShardLayout.Entry::shard)).doesNotHaveDuplicates();
      assertThat(ShardLayout.decode(layout.encode())).isEqualTo(layout);
    }
  }

  @Test
  void addsShardsBeyondOnePerCoreOnlyForLargeTables() {
    assertThat(
            LongStream.of(1_000_000, 300_000_000, 600_000_000, 20_000_000_000L)
                .mapToObj(rowCount -> new TableSize(rowCount, Map.of(), 250_000))
                .map(size -> size.computeRangeCount(4, 32)))
        .containsExactly(4, 32, 64, 128);
    assertThat(new TableSize(300_000_000, Map.of(), 250_000).computeRangeCount(16, 32))
        .isEqualTo(64);
  }

  @Test
  void spreadsAHotBucketOverNodes() {
    ShardLayout layout = planLayout(SKEWED_TABLE, 32, ShardLayout.INITIAL, Map.of());

    assertThat(
            layout.entries().stream()
                .filter(entry -> entry.shard().buckets().contains(777))
                .map(ShardLayout.Entry::owner)
                .distinct())
        .hasSizeGreaterThanOrEqualTo(4);
    assertThat(layout.entries())
        .allMatch(entry -> !entry.standby().isEmpty() && !entry.standby().equals(entry.owner()));
  }

  @Test
  void movesShardsAwayFromASlowNodeAndThenStops() {
    ShardLayout layout = planLayout(SKEWED_TABLE, 8, ShardLayout.INITIAL, Map.of());
    ToLongFunction<ShardLayout.Entry> getLoad =
        entry ->
            SKEWED_TABLE.estimateRowCount(entry.shard()) * (entry.owner().equals("node-0") ? 2 : 1);
    ShardLayout previous = null;
    for (int round = 0; round < 20; round++) {
      previous = layout;
      layout =
          planLayout(
              SKEWED_TABLE,
              8,
              layout,
              layout.entries().stream()
                  .collect(
                      Collectors.groupingBy(
                          ShardLayout.Entry::owner, Collectors.summingLong(getLoad))));
    }

    Collection<Long> loads =
        layout.entries().stream()
            .collect(
                Collectors.groupingBy(ShardLayout.Entry::owner, Collectors.summingLong(getLoad)))
            .values();
    assertThat((double) Collections.max(loads) / Collections.min(loads)).isLessThan(1.25);
    assertThat(layout).isEqualTo(previous);
  }

  @ParameterizedTest
  @CsvSource({
    "7, 3, 700000000",
    "26, 3, 2500000000",
    "26, 1, 2500000000",
    "26, 2, 2500000000",
    "26, 4, 2500000000",
    "217, 3, 20000000000",
    "891, 3, 20000000000"
  })
  void balancesShardsOverTheBlobNodesOfTheirBuckets(int nodeCount, int zones, long rowCount) {
    roles = Set.of(Role.BLOB, Role.QUERY);
    zoneCount = zones;
    TableSize size =
        new TableSize(
            rowCount,
            Map.of(
                0,
                rowCount / 50,
                777,
                rowCount / 20,
                20_000,
                rowCount / 40,
                41_000,
                rowCount / 80,
                60_000,
                rowCount / 160),
            250_000);

    ShardLayout layout = planLayout(size, nodeCount, ShardLayout.INITIAL, Map.of());

    BucketRing blobRing = BucketRing.create(BucketRing.listBlobMembers(createNodes(nodeCount)));

    for (Entry entry : layout.entries()) {
      int position = GroupPlanner.computePosition(entry.shard());
      assertThat(entry.candidates()).hasSize(4).doesNotHaveDuplicates();
      assertThat(entry.candidates().subList(0, 3))
          .containsExactlyInAnyOrderElementsOf(
              blobRing.findGroup(position).selectNodeIds(position, 3, _ -> true));
      assertThat(layout.listGroups()).anyMatch(group -> group.containsAll(entry.candidates()));
    }

    assertThat(computeLoadRatio(size, layout, nodeCount, -1)).isLessThan(1.2);
    for (int lostZone = 0; zones > 1 && lostZone < zones; lostZone++) {
      assertThat(computeLoadRatio(size, layout, nodeCount, lostZone))
          .isLessThan(zones > 3 ? 1.3 : 1.2);
    }
    assertThat(planLayout(size, nodeCount, layout, Map.of())).isEqualTo(layout);
  }

  @Test
  void scattersTheLastCandidatesOfEachNodesShards() {
    ShardLayout layout =
        planLayout(
            new TableSize(3_000_000_000L, Map.of(), 250_000), 30, ShardLayout.INITIAL, Map.of());

    assertThat(
            layout.entries().stream()
                .collect(
                    Collectors.groupingBy(
                        Entry::owner,
                        Collectors.mapping(
                            entry -> entry.candidates().getLast(), Collectors.toSet())))
                .values())
        .hasSize(30)
        .allMatch(nodeIds -> nodeIds.size() >= 5);
  }

  @Test
  void followsTheBlobNodesOnTheHostsOfSeparateQueryProcesses() {
    List<NodeInfo> nodes = new ArrayList<>();
    for (int host = 0; host < 26; host++) {
      // The ids of the two roles have different orders.
      nodes.add(
          new NodeInfo(
              "blob-" + host,
              Set.of(Role.BLOB),
              "zone-" + host % 3,
              "host" + host + ":1",
              1,
              NodeInfo.State.UP,
              Map.of()));
      nodes.addFirst(
          new NodeInfo(
              "query-" + host,
              Set.of(Role.QUERY),
              "zone-" + host % 3,
              "host" + host + ":2",
              2,
              NodeInfo.State.UP,
              Map.of()));
    }
    WorkerStates states =
        new WorkerStates(
            nodes.stream().collect(Collectors.toMap(NodeInfo::nodeId, _ -> State.WARM)));
    BucketRing blobRing = BucketRing.create(BucketRing.listBlobMembers(nodes));
    BucketRing ring = LayoutPlanner.planRing(BucketRing.EMPTY, blobRing, nodes, states);

    for (Entry entry :
        new LayoutPlanner(SKEWED_TABLE, ring, states, true)
            .planLayout(ShardLayout.INITIAL, true, Map.of())
            .entries()) {
      int position = GroupPlanner.computePosition(entry.shard());
      assertThat(entry.candidates().subList(0, 3))
          .map(nodeId -> nodeId.replace("query", "blob"))
          .containsExactlyInAnyOrderElementsOf(
              blobRing.findGroup(position).selectNodeIds(position, 3, _ -> true));
    }
  }

  @Test
  void fillsAnAddedNodeGraduallyAndChangesOnlyItsGroup() {
    TableSize size = new TableSize(20_000_000_000L, Map.of(), 250_000);
    ShardLayout before = planLayout(size, 180, ShardLayout.INITIAL, Map.of());
    stateOverrides.put("node-180", State.WARMING);
    ShardLayout after = planLayout(size, 181, before, Map.of());
    assertThat(after.entries()).noneMatch(entry -> entry.owner().equals("node-180"));

    stateOverrides.clear();
    for (int round = 0; round < 30; round++) {
      after = planLayout(size, 181, after, Map.of());
    }
    assertThat(after.entries().stream().filter(entry -> entry.owner().equals("node-180")))
        .hasSizeGreaterThan(after.entries().size() / 181 / 2);
    assertThat(Sets.difference(Set.copyOf(after.entries()), Set.copyOf(before.entries())))
        .hasSizeLessThan(after.entries().size() / before.listGroups().size());
  }

  @Test
  void movesAShardOnlyAfterItsNextOwnerHasLoadedIt() {
    ShardLayout before = planLayout(SKEWED_TABLE, 8, ShardLayout.INITIAL, Map.of());
    ShardLayout after = planLayout(SKEWED_TABLE, 9, before, Map.of());
    assertThat(after.entries().stream().map(Entry::owner).toList())
        .isEqualTo(before.entries().stream().map(Entry::owner).toList());
    assertThat(after.entries().stream().map(Entry::nextOwner).filter(nodeId -> !nodeId.isEmpty()))
        .contains("node-8")
        .hasSizeLessThan(after.entries().size() / 4);
  }

  @Test
  void givesAZoneItsShardsBackOnlyWhenItIsWarm() {
    ShardLayout before = planLayout(SKEWED_TABLE, 9, ShardLayout.INITIAL, Map.of());
    List<String> zone = List.of("node-0", "node-3", "node-6");
    ShardLayout layout = before;
    for (State state :
        List.of(State.ABSENT, State.ABSENT, State.COLD, State.WARMING, State.UNRESPONSIVE)) {
      zone.forEach(nodeId -> stateOverrides.put(nodeId, state));
      layout = planLayout(SKEWED_TABLE, 9, layout, Map.of("node-1", 900L, "node-2", 100L));
      assertThat(layout.entries().stream().map(Entry::owner).toList())
          .isEqualTo(
              before.entries().stream()
                  .map(entry -> zone.contains(entry.owner()) ? entry.standby() : entry.owner())
                  .toList());
    }
    stateOverrides.clear();
    assertThat(planLayout(SKEWED_TABLE, 9, layout, Map.of())).isEqualTo(before);
  }

  @Test
  void givesShardsBackAtOnceIfTheirStandbysAreColdToo() {
    ShardLayout before = planLayout(SKEWED_TABLE, 9, ShardLayout.INITIAL, Map.of());
    createNodes(9).forEach(node -> stateOverrides.put(node.nodeId(), State.COLD));
    stateOverrides.put("node-4", State.ABSENT);
    ShardLayout layout = planLayout(SKEWED_TABLE, 9, before, Map.of());
    stateOverrides.put("node-4", State.COLD);

    assertThat(planLayout(SKEWED_TABLE, 9, layout, Map.of()))
        .isEqualTo(before)
        .isNotEqualTo(layout);
  }

  @Test
  void spreadsTheShardsOfAReplacedNodeBeyondItsNeighbors() {
    roles = Set.of(Role.BLOB, Role.QUERY);
    ShardLayout layout = planLayout(SKEWED_TABLE, 27, ShardLayout.INITIAL, Map.of());
    stateOverrides.put("node-5", State.REPLACED);
    for (int round = 0; round < 20; round++) {
      layout = planLayout(SKEWED_TABLE, 27, layout, sumCosts(SKEWED_TABLE, layout, -1));
    }
    assertThat(layout.entries()).noneMatch(entry -> entry.candidates().contains("node-5"));
    assertThat(computeLoadRatio(SKEWED_TABLE, layout, 26, -1)).isLessThan(1.15);
  }

  /** Returns the largest load over the mean while {@code lostZone} is down. */
  private double computeLoadRatio(TableSize size, ShardLayout layout, int nodeCount, int lostZone) {
    Collection<Long> costs = sumCosts(size, layout, lostZone).values();
    return (double) Collections.max(costs)
        * IntStream.range(0, nodeCount).filter(index -> index % zoneCount != lostZone).count()
        / costs.stream().mapToLong(Long::longValue).sum();
  }

  private Map<String, Long> sumCosts(TableSize size, ShardLayout layout, int lostZone) {
    return layout.entries().stream()
        .collect(
            Collectors.groupingBy(
                entry ->
                    Integer.parseInt(entry.owner().substring(5)) % zoneCount == lostZone
                        ? entry.standby()
                        : entry.owner(),
                Collectors.summingLong(entry -> size.estimateCost(entry.shard()))));
  }

  private List<NodeInfo> createNodes(int nodeCount) {
    return IntStream.range(0, nodeCount)
        .mapToObj(
            index ->
                new NodeInfo(
                    "node-" + index,
                    roles,
                    "zone-" + index % zoneCount,
                    "",
                    nodeCount > 500 ? 1 : 2,
                    NodeInfo.State.UP,
                    Map.of()))
        .toList();
  }

  private ShardLayout planLayout(
      TableSize size, int nodeCount, ShardLayout previous, Map<String, Long> load) {
    List<NodeInfo> nodes = createNodes(nodeCount);
    WorkerStates states =
        new WorkerStates(
            nodes.stream()
                .collect(
                    Collectors.toMap(
                        NodeInfo::nodeId,
                        node -> stateOverrides.getOrDefault(node.nodeId(), State.WARM))));
    BucketRing ring =
        LayoutPlanner.planRing(
            previous.ring(), BucketRing.create(BucketRing.listBlobMembers(nodes)), nodes, states);
    return new LayoutPlanner(size, ring, states, true).planLayout(previous, true, load);
  }
}
