package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.worker.WarmStandbys.NodeState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WarmStandbysTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final Shard FIRST = Shard.of(new BucketRange(0, 8));
  private static final Shard SECOND = Shard.of(new BucketRange(8, 16));

  /** The node is a candidate of this shard, but not its standby. */
  private static final Shard DISTANT = Shard.of(new BucketRange(800, 808));

  private final WarmStandbys standbys = new WarmStandbys();
  private final Map<Shard, Double> scanCounts = new HashMap<>();
  private final Map<Shard, ShardState.Others> others = new HashMap<>();
  private final Set<Shard> readyShards = new HashSet<>();
  private List<Shard> thirdShards = List.of();
  private boolean isWarm = true;
  private long backlogNanos;
  private int slowdown = 1;

  @Test
  void listsTheShardsOfAllOwnersInTurn() {
    List<ShardLayout.Entry> entries =
        IntStream.range(0, 5)
            .mapToObj(
                index ->
                    new ShardLayout.Entry(
                        Shard.of(new BucketRange(index, index + 1)),
                        List.of("owner-" + index / 2, index < 4 ? "self" : "other"),
                        ""))
            .toList();
    assertThat(WarmStandbys.listCandidates(entries, "self"))
        .map(shard -> shard.buckets().start())
        .containsExactly(0, 2, 1, 3);
  }

  @Test
  void loadsOneStandbyShardAtATime() {
    assertThat(runRounds(1, 0.4)).containsExactly(FIRST);
    isWarm = false;
    assertThat(runRounds(1, 0.45)).containsExactly(FIRST);
    isWarm = true;
    assertThat(runRounds(100, 0.5)).containsExactly(FIRST, SECOND);
  }

  @Test
  void addsShardsLessOftenWhileScansAreSlow() {
    slowdown = 4;
    assertThat(IntStream.range(0, 8).map(_ -> runRounds(1, 0.4).size()))
        .containsExactly(0, 0, 0, 1, 1, 1, 1, 2);
  }

  @Test
  void usesOnlySpareMemory() {
    assertThat(runRounds(1, 0)).isEmpty();
    assertThat(runRounds(1, 0.6)).containsExactly(FIRST);
    assertThat(runRounds(1, 0.8)).containsExactly(FIRST);
    assertThat(runRounds(1, 0.98)).isEmpty();
  }

  @Test
  void replacesAnUnusedShardWithOneThatNoOtherNodeServes() {
    assertThat(runRounds(1, 0.5)).containsExactly(FIRST);
    isWarm = false;
    scanCounts.put(SECOND, 100.0);
    others.put(SECOND, ShardState.Others.NONE);

    assertThat(runRounds(5, 1.2)).containsExactly(SECOND);
  }

  @Test
  void loadsAShardWhoseScansKeepWaitingLongerElsewhere() {
    others.put(DISTANT, new ShardState.Others(true, 2 * SECOND_NANOS, 1));
    backlogNanos = 17 * SECOND_NANOS / 10;
    assertThat(runRounds(100, 0.8)).isEmpty();

    backlogNanos = 0;
    assertThat(runRounds(1, 0.8)).isEmpty();
    assertThat(runRounds(6, 0.8)).containsExactly(DISTANT);
  }

  @Test
  void loadsNothingForSeparateBursts() {
    for (int burst = 0; burst < 50; burst++) {
      others.put(DISTANT, new ShardState.Others(true, 2 * SECOND_NANOS, 1));
      assertThat(runRounds(1, 0.8)).isEmpty();
      others.clear();
      runRounds(1, 0.8);
    }
  }

  @Test
  void dropsAnUnusedShardBeforeItLoadsANeededOne() {
    assertThat(runRounds(2, 0.5)).containsExactly(FIRST, SECOND);
    scanCounts.put(FIRST, 50.0);
    others.put(DISTANT, new ShardState.Others(true, 20 * SECOND_NANOS, 1));

    assertThat(runRounds(5, 0.84)).containsExactly(FIRST);
    assertThat(runRounds(1, 0.74)).containsExactly(FIRST, DISTANT);
  }

  @Test
  void fillsItsMemoryOnlyToReplaceAnUnhealthyNode() {
    others.put(DISTANT, new ShardState.Others(true, 20 * SECOND_NANOS, 1));
    assertThat(runRounds(5, 0.88)).isEmpty();

    others.put(DISTANT, new ShardState.Others(false, 20 * SECOND_NANOS, 1));
    assertThat(runRounds(5, 0.95)).isEmpty();
    assertThat(runRounds(1, 0.88)).containsExactly(DISTANT);
  }

  @Test
  void keepsAShardAfterItsOwnershipWhileItIsUsedAndFits() {
    readyShards.add(DISTANT);
    scanCounts.put(DISTANT, 50.0);
    assertThat(runRounds(1, 0.95)).containsExactly(DISTANT);
    readyShards.clear();
    assertThat(runRounds(100, 0.95)).containsExactly(DISTANT);

    assertThat(runRounds(1, 1.05)).isEmpty();
    assertThat(runRounds(5, 0.95)).isEmpty();
  }

  @Test
  void dropsADistantShardAfterAMinuteWithoutUse() {
    readyShards.add(DISTANT);
    assertThat(runRounds(59, 0.8)).containsExactly(DISTANT);
    assertThat(runRounds(1, 0.8)).isEmpty();
  }

  @Test
  void keepsAThirdCopyOnlyWhileOneOfTheOtherTwoIsOnASlowNode() {
    thirdShards = List.of(DISTANT);
    others.put(DISTANT, new ShardState.Others(true, 0, 1.7));
    assertThat(runRounds(100, 0.5)).containsExactly(FIRST, SECOND);

    others.put(DISTANT, new ShardState.Others(true, 0, 1.2));
    assertThat(runRounds(2, 0.5)).containsExactly(FIRST, SECOND);
    assertThat(runRounds(100, 0.5)).containsExactly(FIRST, SECOND, DISTANT);

    others.put(DISTANT, new ShardState.Others(true, 0, 2));
    assertThat(runRounds(20, 0.5)).containsExactly(FIRST, SECOND);
  }

  @Test
  void loadsNoThirdCopyOfATableWithoutScans() {
    thirdShards = List.of(DISTANT);
    others.put(DISTANT, ShardState.Others.NONE);

    assertThat(runRounds(100, 0.5)).containsExactly(FIRST, SECOND);
  }

  @Test
  void loadsFirstTheShardThatOnlyASlowNodeHas() {
    others.put(SECOND, new ShardState.Others(true, 0, 0.3));
    isWarm = false;
    runRounds(30, 0.5);
    isWarm = true;

    assertThat(runRounds(1, 0.5)).containsExactly(SECOND);
  }

  private List<Shard> runRounds(int roundCount, double memoryShare) {
    List<ShardState> candidates =
        Stream.of(FIRST, SECOND, DISTANT)
            .map(
                shard ->
                    new ShardState(
                        shard,
                        scanCounts.getOrDefault(shard, 0.0),
                        others.getOrDefault(shard, new ShardState.Others(true, 0, 1))))
            .toList();
    NodeState node =
        new NodeState(isWarm, memoryShare, memoryShare == 0 ? 0 : 0.1, backlogNanos, 100);
    List<ShardState> kept = List.of();
    for (int round = 0; round < roundCount; round++) {
      kept =
          standbys.updateShards(
              candidates,
              List.of(FIRST, SECOND),
              thirdShards,
              readyShards::contains,
              node,
              slowdown);
    }
    return kept.stream().map(ShardState::shard).toList();
  }
}
