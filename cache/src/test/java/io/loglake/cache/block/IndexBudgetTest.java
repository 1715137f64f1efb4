package io.loglake.cache.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.cost.IndexEstimate;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The memory tier holds 100 blocks. */
class IndexBudgetTest {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int CHARGED_BYTES = BLOCK_BYTES + BlockCache.ENTRY_OVERHEAD_BYTES;

  private static final IndexKey NEW_KEY = new IndexKey(-1, 1);

  private final BlockGroup group =
      new BlockGroup(
          () -> BlockGroup.Retention.NORMAL,
          () -> false,
          _ -> 0,
          key -> ((IndexKey) key).savedNanos,
          _ -> false);
  private BlockCache cache;

  private record ColumnKey(int fieldId) implements BlockKey.ColumnValues {}

  private record IndexKey(int id, long savedNanos) implements BlockKey.Index {
    @Override
    public IndexEstimate getEstimate() {
      return new IndexEstimate((double) savedNanos, 1, BLOCK_BYTES);
    }
  }

  @BeforeEach
  void createCache(@TempDir Path directory) {
    cache =
        new BlockCache(
            new BlockCache.Limits(100L * CHARGED_BYTES, 1 << 30, 1 << 30, 0, 1),
            directory,
            Runnable::run,
            new SimpleMeterRegistry());
  }

  @AfterEach
  void closeCache() {
    cache.close();
  }

  @Test
  void leavesMemoryToColumnsThatNoScanHasRequested() {
    IntStream.range(0, 60).forEach(fieldId -> insertBlock(new ColumnKey(fieldId), 1.5f));

    for (int id = 0; id < 200; id++) {
      cache.planTiers();
      if (cache.admitsIndex(NEW_KEY, BLOCK_BYTES, 1000.0 * (id + 1))) {
        insertBlock(new IndexKey(id, id + 1), 1000);
      }
    }
    cache.planTiers();

    assertThat(IntStream.range(0, 60)).allMatch(id -> group.isInMemory(new ColumnKey(id)));
    assertThat(IntStream.range(0, 200).filter(id -> group.contains(new IndexKey(id, id + 1))))
        .hasSize(30)
        .allMatch(id -> id > 100);
  }

  @Test
  void dropsIndexesThatSaveLeastWhenColumnsGrow() {
    // The first ten are requested most, but save least.
    IntStream.range(0, 10).forEach(id -> insertBlock(new IndexKey(id, 1), 50));
    IntStream.range(10, 30).forEach(id -> insertBlock(new IndexKey(id, 100), 5));
    IntStream.range(0, 70).forEach(fieldId -> insertBlock(new ColumnKey(fieldId), 1.5f));

    cache.planTiers();

    assertThat(IntStream.range(0, 10)).noneMatch(id -> group.contains(new IndexKey(id, 1)));
    assertThat(IntStream.range(10, 30)).allMatch(id -> group.contains(new IndexKey(id, 100)));
    assertThat(cache.admitsIndex(NEW_KEY, BLOCK_BYTES, 600)).isFalse();
    assertThat(cache.admitsIndex(NEW_KEY, BLOCK_BYTES, 1000)).isTrue();
    assertThat(cache.admitsIndex(NEW_KEY, 10L * BLOCK_BYTES, 1e9)).isFalse();
  }

  @Test
  void comparesNewIndexByItsRateOfRequests() {
    IntStream.range(0, 90).forEach(id -> insertBlock(new IndexKey(id, 100), 20));
    IndexKey newKey = new IndexKey(90, 100);
    Block block = Block.allocate(new long[0], BLOCK_BYTES);
    cache.insertBlock(group, newKey, block, 5);
    block.release();

    cache.decayScores(Duration.ofSeconds(5));
    cache.planTiers();
    assertThat(group.contains(newKey)).isTrue();
    assertThat(IntStream.range(0, 90).filter(id -> group.contains(new IndexKey(id, 100))))
        .hasSize(89);
  }

  @Test
  void keepsIndexesThatSaveMoreThanADiskReadWhereColumnsFillTheTier() {
    IntStream.range(0, 30).forEach(id -> insertBlock(new IndexKey(id, 2L * BLOCK_BYTES), 5));
    IntStream.range(30, 35).forEach(id -> insertBlock(new IndexKey(id, 100), 5));
    IntStream.range(0, 60).forEach(fieldId -> insertBlock(new ColumnKey(fieldId), 1.5f));

    cache.planTiers();

    assertThat(IntStream.range(0, 30))
        .allMatch(id -> group.contains(new IndexKey(id, 2L * BLOCK_BYTES)));
    assertThat(IntStream.range(30, 35)).noneMatch(id -> group.contains(new IndexKey(id, 100)));
    assertThat(cache.admitsIndex(NEW_KEY, BLOCK_BYTES, 1e9)).isFalse();
    assertThat(cache.admitsIndex(new IndexKey(-1, 2L * BLOCK_BYTES), BLOCK_BYTES, 0)).isTrue();
  }

  @Test
  void admitsIndexesOnlyToMemoryThatStaysFree() {
    IntStream.range(0, 90).forEach(fieldId -> insertBlock(new ColumnKey(fieldId), 1.5f));
    cache.planTiers();
    cache.dropBlocks(group, key -> ((ColumnKey) key).fieldId >= 40);

    cache.planTiers();
    assertThat(cache.admitsIndex(NEW_KEY, 20L * BLOCK_BYTES, 1e9)).isFalse();

    IntStream.range(0, 12).forEach(_ -> cache.planTiers());
    assertThat(cache.admitsIndex(NEW_KEY, 20L * BLOCK_BYTES, 1e9)).isTrue();
  }

  private void insertBlock(BlockKey key, float score) {
    Block block = Block.allocate(new long[0], BLOCK_BYTES);
    cache.insertBlock(group, key, block, 1);
    group.raiseScore(key, score);
    block.release();
  }
}
