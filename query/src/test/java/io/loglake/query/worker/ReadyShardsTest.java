package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadyShardsTest {
  private static final List<Shard> SHARDS =
      IntStream.range(0, 3).mapToObj(index -> Shard.of(new BucketRange(index, index + 1))).toList();
  private static final Set<Shard> ALL = Set.copyOf(SHARDS);
  private static final ShardState.Others SERVED_ELSEWHERE = new ShardState.Others(true, 1000, 1);

  private final ReadyShards ready = new ReadyShards();

  @Test
  void offersAShardOnlyOnceItIsLoadedAndUntilItIsDropped() {
    List<ShardState> states = createStates(0, ShardState.Others.NONE);
    ready.updateShards(states, Set.of(), WorkerLoad.IDLE);
    assertThat(ready.getShardIds()).isEmpty();

    ready.updateShards(states, ALL, WorkerLoad.IDLE);
    assertThat(ready.getShardIds()).hasSize(3);

    ready.updateShards(states.subList(0, 1), Set.of(), WorkerLoad.IDLE);
    assertThat(ready.getShardIds()).containsExactly(SHARDS.getFirst().getId());
  }

  @Test
  void offersAShardThatItServesBeforeItsPrefetchEnds() {
    ready.updateShards(createStates(100, ShardState.Others.NONE), Set.of(), WorkerLoad.IDLE);

    assertThat(ready.getShardIds()).hasSize(3);
  }

  @Test
  void takesShardsFromOtherNodesOneByOneWhileItKeepsUp() {
    List<ShardState> states = createStates(0, SERVED_ELSEWHERE);
    ready.updateShards(states, ALL, WorkerLoad.IDLE);
    assertThat(ready.getShardIds()).hasSize(1);

    WorkerLoad beforeFirstScan = new WorkerLoad(0, 0, true, false);
    ready.updateShards(states, ALL, beforeFirstScan);
    ready.updateShards(states, ALL, new WorkerLoad(5000, 1, true, false));
    assertThat(ready.getShardIds()).hasSize(1);

    ready.updateShards(states, ALL, new WorkerLoad(500, 1, true, false));
    assertThat(ready.getShardIds()).hasSize(2);
  }

  private static List<ShardState> createStates(double scanCount, ShardState.Others others) {
    return SHARDS.stream().map(shard -> new ShardState(shard, scanCount, others)).toList();
  }
}
