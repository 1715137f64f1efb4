package io.loglake.query.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.query.worker.WarmStandbys.CacheState;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WarmStandbysTest {
  private static final Shard FIRST = Shard.of(new BucketRange(0, 8));
  private static final Shard SECOND = Shard.of(new BucketRange(8, 16));
  private static final List<Shard> CANDIDATES = List.of(FIRST, SECOND);

  private final WarmStandbys standbys = new WarmStandbys();

  @Test
  void advertisesAShardOnlyOnceItIsLoaded() {
    assertThat(standbys.updateShards(CANDIDATES, new CacheState(true, 0.4, 0.1)))
        .containsExactly(FIRST);
    assertThat(standbys.updateShards(CANDIDATES, new CacheState(false, 0.45, 0.1)))
        .containsExactly(FIRST);
    assertThat(standbys.getLoadedShardIds()).isEmpty();

    assertThat(standbys.updateShards(CANDIDATES, new CacheState(true, 0.5, 0.1)))
        .isEqualTo(CANDIDATES);
    assertThat(standbys.getLoadedShardIds()).containsExactly(FIRST.getId());
  }

  @Test
  void usesOnlySpareMemory() {
    assertThat(standbys.updateShards(CANDIDATES, new CacheState(true, 0, 0))).isEmpty();
    assertThat(standbys.updateShards(CANDIDATES, new CacheState(true, 0.6, 0.1)))
        .containsExactly(FIRST);
    assertThat(standbys.updateShards(CANDIDATES, new CacheState(true, 0.8, 0.1)))
        .containsExactly(FIRST);

    assertThat(standbys.updateShards(CANDIDATES, new CacheState(true, 0.98, 0.1))).isEmpty();
    assertThat(standbys.getLoadedShardIds()).isEmpty();
  }

  @Test
  void divertsTasksInProportionToTheQueuesAndOnlyToAWarmStandby() {
    WorkerLoad owner = new WorkerLoad(200, Set.of());
    Set<Long> warmIds = Set.of(FIRST.getId());

    assertThat(owner.computeDivertedShare(FIRST, new WorkerLoad(195, warmIds))).isZero();
    assertThat(owner.computeDivertedShare(FIRST, new WorkerLoad(117, warmIds))).isEqualTo(0.5);
    assertThat(owner.computeDivertedShare(FIRST, new WorkerLoad(0, warmIds))).isOne();
    assertThat(owner.computeDivertedShare(SECOND, new WorkerLoad(0, warmIds))).isZero();
  }
}
