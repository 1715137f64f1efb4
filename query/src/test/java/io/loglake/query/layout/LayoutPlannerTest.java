package io.loglake.query.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.table.Buckets;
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
import org.junit.jupiter.api.Test;

class LayoutPlannerTest {
  private static final TableSize SKEWED_TABLE =
      new TableSize(2_000_000_000L, Map.of(0, 40_000_000L, 777, 100_000_000L), 250_000);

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
  void spreadsStandbysEvenlyOverOtherZonesOfTheOwnersGroup() {
    int nodeCount = 600;
    ShardLayout layout =
        planLayout(
            new TableSize(20_000_000_000L, Map.of(), 250_000),
            nodeCount,
            ShardLayout.INITIAL,
            Map.of());

    assertThat(layout.entries())
        .allSatisfy(
            entry -> {
              assertThat(NodeGroups.findGroupIndex(entry.standby(), nodeCount))
                  .isEqualTo(NodeGroups.findGroupIndex(entry.owner(), nodeCount));
              assertThat(Integer.parseInt(entry.standby().substring(5)) % 3)
                  .isNotEqualTo(Integer.parseInt(entry.owner().substring(5)) % 3);
            });
    assertThat(
            layout.entries().stream()
                .collect(Collectors.groupingBy(ShardLayout.Entry::standby, Collectors.counting()))
                .values())
        .hasSize(nodeCount)
        .allMatch(shardCount -> shardCount <= 3L * layout.entries().size() / nodeCount);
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

  @Test
  void movesFewShardsPerRoundToAnAddedNode() {
    ShardLayout before = planLayout(SKEWED_TABLE, 8, ShardLayout.INITIAL, Map.of());
    ShardLayout after = planLayout(SKEWED_TABLE, 9, before, Map.of());

    assertThat(after.entries().stream().map(ShardLayout.Entry::owner).toList())
        .isEqualTo(before.entries().stream().map(ShardLayout.Entry::owner).toList());
    assertThat(
            after.entries().stream()
                .map(ShardLayout.Entry::nextOwner)
                .filter(nodeId -> !nodeId.isEmpty()))
        .containsExactly("node-8", "node-8");
  }

  private static ShardLayout planLayout(
      TableSize size, int nodeCount, ShardLayout previous, Map<String, Long> load) {
    List<NodeInfo> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(
                index ->
                    new NodeInfo(
                        "node-" + index,
                        Set.of(Role.QUERY),
                        "zone-" + index % 3,
                        "",
                        2,
                        NodeInfo.State.UP,
                        Map.of()))
            .toList();
    return new LayoutPlanner(
            size, nodes, nodes.stream().map(NodeInfo::nodeId).collect(Collectors.toSet()), Set.of())
        .planLayout(previous, true, load);
  }
}
