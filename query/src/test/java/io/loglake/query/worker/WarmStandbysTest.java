package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.worker.WarmStandbys.CacheState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WarmStandbysTest {
  private static final Shard FIRST = Shard.of(new BucketRange(0, 8));
  private static final Shard SECOND = Shard.of(new BucketRange(8, 16));
  private static final List<Shard> CANDIDATES = List.of(FIRST, SECOND);

  private final WarmStandbys standbys = new WarmStandbys();

  @Test
  void replacesAnUnusedShardWithOneInUse() {
    WarmStandbys node = new WarmStandbys();
    assertThat(
            node.updateShards(
                List.of(FIRST), List.of(), new WarmStandbys.CacheState(true, 0.5, 0.1), 1))
        .containsExactly(FIRST);
    assertThat(
            node.updateShards(
                List.of(FIRST), List.of(SECOND), new WarmStandbys.CacheState(false, 0.99, 0.1), 8))
        .containsExactly(SECOND);
    assertThat(node.getLoadedShardIds()).containsExactly(SECOND.getId());
  }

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
  void advertisesAShardOnlyOnceItIsLoaded() {
    assertThat(standbys.updateShards(CANDIDATES, List.of(), new CacheState(true, 0.4, 0.1), 1))
        .containsExactly(FIRST);
    assertThat(standbys.updateShards(CANDIDATES, List.of(), new CacheState(false, 0.45, 0.1), 1))
        .containsExactly(FIRST);
    assertThat(standbys.getLoadedShardIds()).isEmpty();

    assertThat(standbys.updateShards(CANDIDATES, List.of(), new CacheState(true, 0.5, 0.1), 1))
        .isEqualTo(CANDIDATES);
    assertThat(standbys.getLoadedShardIds()).containsExactly(FIRST.getId());
  }

  @Test
  void addsShardsLessOftenWhileScansAreSlow() {
    assertThat(
            IntStream.range(0, 8)
                .map(
                    _ ->
                        standbys
                            .updateShards(CANDIDATES, List.of(), new CacheState(true, 0.4, 0.1), 4)
                            .size()))
        .containsExactly(0, 0, 0, 1, 1, 1, 1, 2);
  }

  @Test
  void loadsRequestedShardsOneAtATimeAndAdvertisesThemOnceLoaded() {
    CANDIDATES.forEach(standbys::requestShard);
    List<Shard> firstShards = updateWithoutCandidates(true, 0.9);
    assertThat(firstShards).hasSize(1);
    assertThat(updateWithoutCandidates(false, 0.92)).isEqualTo(firstShards);
    assertThat(standbys.getLoadedShardIds()).isEmpty();

    assertThat(updateWithoutCandidates(true, 0.94)).containsExactlyInAnyOrder(FIRST, SECOND);
    assertThat(standbys.getLoadedShardIds()).containsExactly(firstShards.getFirst().getId());
  }

  @Test
  void dropsAnUnusedShardWhenItsRequestExpires() {
    standbys.requestShard(FIRST);
    for (int round = 0; round < 15; round++) {
      assertThat(updateWithoutCandidates(true, 0.9)).containsExactly(FIRST);
    }
    assertThat(updateWithoutCandidates(true, 0.9)).isEmpty();
  }

  @Test
  void addsNoRequestedShardToAFullCache() {
    standbys.requestShard(FIRST);
    assertThat(updateWithoutCandidates(true, 1.01)).isEmpty();
  }

  @Test
  void usesOnlySpareMemory() {
    assertThat(standbys.updateShards(CANDIDATES, List.of(), new CacheState(true, 0, 0), 1))
        .isEmpty();
    assertThat(standbys.updateShards(CANDIDATES, List.of(), new CacheState(true, 0.6, 0.1), 1))
        .containsExactly(FIRST);
    assertThat(standbys.updateShards(CANDIDATES, List.of(), new CacheState(true, 0.8, 0.1), 1))
        .containsExactly(FIRST);

    assertThat(standbys.updateShards(CANDIDATES, List.of(), new CacheState(true, 0.98, 0.1), 1))
        .isEmpty();
    assertThat(standbys.getLoadedShardIds()).isEmpty();
  }

  private List<Shard> updateWithoutCandidates(boolean isWarm, double memoryShare) {
    return standbys.updateShards(
        List.of(), List.of(), new CacheState(isWarm, memoryShare, 0.04), 8);
  }
}
