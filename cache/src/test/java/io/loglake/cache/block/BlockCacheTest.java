package io.loglake.cache.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.testing.ExpectedFailure;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockCacheTest {
  private static final int BLOCK_BYTES = 64 << 10;

  private final BlockGroup group = new BlockGroup();
  @TempDir Path directory;

  private record TestKey(int fieldId) implements BlockKey.ColumnValues {}

  @Test
  void keepsReusedBlocksDuringOneOffScan() {
    try (BlockCache cache = createCache(10, 0)) {
      for (int fieldId = 0; fieldId < 5; fieldId++) {
        insertBlock(cache, fieldId);
        readFirstValue(cache, fieldId);
      }

      for (int fieldId = 5; fieldId < 100; fieldId++) {
        insertBlock(cache, fieldId);
      }

      assertThat(IntStream.range(0, 5).mapToObj(fieldId -> readFirstValue(cache, fieldId)))
          .containsExactly(0L, 1L, 2L, 3L, 4L);
      assertThat(cache.getMemoryBytes()).isLessThanOrEqualTo(10L * BLOCK_BYTES);
    }
  }

  @Test
  void keepsRecentBlocksDuringSharedScansOfOldRows() {
    BlockGroup recent =
        new BlockGroup(() -> BlockGroup.Retention.NORMAL, () -> true, _ -> 0, _ -> 0, _ -> false);
    BlockGroup old =
        new BlockGroup(
            () -> BlockGroup.Retention.SHARED_SCAN, () -> false, _ -> 0, _ -> 0, _ -> false);
    try (BlockCache cache = createCache(20, 0)) {
      for (int fieldId = 0; fieldId < 100; fieldId++) {
        Block block = Block.allocate(new long[0], BLOCK_BYTES);
        cache.insertBlock(fieldId < 18 ? recent : old, new TestKey(fieldId), block, 2 + fieldId);
        block.release();
      }

      assertThat(IntStream.range(0, 18).filter(fieldId -> recent.isInMemory(new TestKey(fieldId))))
          .containsExactlyElementsOf(IntStream.range(5, 18).boxed().toList());
      assertThat(old.isInMemory(new TestKey(99))).isTrue();
    }
  }

  @Test
  void countsFreePagesAndReferencedBlocksTowardTheResidentTarget() {
    long targetBytes = 256 << 20;
    try (BlockCache cache =
        new BlockCache(
            new BlockCache.Limits(targetBytes / 10 * 9, targetBytes, 4 * targetBytes, 0, 1),
            directory,
            Runnable::run,
            new SimpleMeterRegistry())) {
      Block.allocate(new long[0], 2 * targetBytes).release();
      Block pinned = Block.allocate(new long[0], targetBytes / 6);
      for (int fieldId = 0; fieldId < 300; fieldId++) {
        Block block = Block.allocate(new long[0], (1L + fieldId % 3) << 20);
        cache.insertBlock(group, new TestKey(fieldId), block, 1);
        block.release();
        assertThat(BlockMemory.getResidentBytes()).isLessThanOrEqualTo(targetBytes);
      }
      assertThat(cache.getMemoryBytes()).isGreaterThan(targetBytes / 2);
      pinned.release();
    }
  }

  @Test
  void evictsUnreferencedBlocksBeforeReadersExceedTheResidentTarget() {
    long targetBytes = 256 << 20;
    List<Block> pinnedBlocks = new ArrayList<>();
    try (BlockCache cache =
        new BlockCache(
            new BlockCache.Limits(targetBytes / 10 * 9, targetBytes, 4 * targetBytes, 0, 1),
            directory,
            Runnable::run,
            new SimpleMeterRegistry())) {
      for (int fieldId = 0; fieldId < 200; fieldId++) {
        Block block = Block.allocate(new long[0], 1 << 20);
        cache.insertBlock(group, new TestKey(fieldId), block, 1);
        block.release();
      }

      while (pinnedBlocks.size() < 200) {
        pinnedBlocks.add(Block.allocate(new long[0], 1 << 20));
      }

      assertThat(BlockMemory.getResidentBytes())
          .as("resident bytes beside unreferenced blocks")
          .isLessThanOrEqualTo(targetBytes);
    } finally {
      pinnedBlocks.forEach(Block::release);
    }
  }

  @Test
  void evictsForAReaderOnlyAsManyRecentBlocksAsItNeeds() {
    BlockGroup recent = createRecentGroup();
    List<Block> pinnedBlocks = new ArrayList<>();
    try (BlockCache cache = createCappedCache(0, Runnable::run)) {
      IntStream.range(0, 140).forEach(fieldId -> insertMebibyte(cache, recent, fieldId).release());
      for (int fieldId = 0; fieldId < 80; fieldId++) {
        pinnedBlocks.add(insertMebibyte(cache, group, fieldId));
      }
      while (cache.getMemoryBytes() >= 220L << 20) {
        pinnedBlocks.add(Block.allocate(new long[0], 1 << 20));
      }
      assertThat(countBlocksInMemory(recent, 140)).isBetween(137L, 139L);

      // The released blocks are evictable again, and go before any recent one.
      pinnedBlocks.subList(0, 80).forEach(Block::release);
      pinnedBlocks.subList(0, 80).clear();
      long recentCount = countBlocksInMemory(recent, 140);
      IntStream.range(0, 60).forEach(_ -> pinnedBlocks.add(Block.allocate(new long[0], 1 << 20)));
      assertThat(countBlocksInMemory(recent, 140)).isEqualTo(recentCount);
    } finally {
      pinnedBlocks.forEach(Block::release);
    }
  }

  @Test
  void dropsQueuedDiskWritesBeforeRecentBlocks() {
    BlockGroup recent = createRecentGroup();
    List<Block> pinnedBlocks = new ArrayList<>();
    List<Runnable> writes = new ArrayList<>();
    try (BlockCache cache = createCappedCache(1L << 30, writes::add)) {
      IntStream.range(0, 140).forEach(fieldId -> insertMebibyte(cache, recent, fieldId).release());
      IntStream.range(0, 80).forEach(fieldId -> insertMebibyte(cache, group, fieldId).release());

      IntStream.range(0, 100).forEach(_ -> pinnedBlocks.add(Block.allocate(new long[0], 1 << 20)));

      assertThat(countBlocksInMemory(recent, 140)).isEqualTo(140);
    } finally {
      writes.forEach(Runnable::run);
      pinnedBlocks.forEach(Block::release);
    }
  }

  @Test
  void ranksEachBlockAFewTimesWhateverTheNumberOfEvictions() {
    AtomicInteger rankCount = new AtomicInteger();
    BlockGroup counted =
        new BlockGroup(
            () -> BlockGroup.Retention.NORMAL,
            () -> rankCount.incrementAndGet() < 0,
            _ -> 0,
            _ -> 0,
            _ -> false);
    List<Block> pinnedBlocks = new ArrayList<>();
    try (BlockCache cache = createCappedCache(0, Runnable::run)) {
      IntStream.range(0, 200).forEach(id -> pinnedBlocks.add(insertMebibyte(cache, counted, id)));
      pinnedBlocks.add(Block.allocate(new long[0], 60 << 20));

      // Each of these allocations is above the resident target, and evicts one block at most.
      for (int index = 0; index < 100; index++) {
        pinnedBlocks.removeFirst().release();
        pinnedBlocks.add(Block.allocate(new long[0], 1 << 20));
      }

      assertThat(rankCount.get()).isBetween(200, 600);
      assertThat(countBlocksInMemory(counted, 200)).isEqualTo(100);
    } finally {
      pinnedBlocks.forEach(Block::release);
    }
  }

  @Test
  @ExpectedFailure(value = "CH18", message = "[resident bytes of referenced blocks]")
  void refusesReferencedBlocksAboveTheResidentTarget() {
    long targetBytes = 128 << 20;
    List<Block> pinnedBlocks = new ArrayList<>();
    try (var _ =
        new BlockCache(
            new BlockCache.Limits(targetBytes / 10 * 9, targetBytes, 4 * targetBytes, 0, 1),
            directory,
            Runnable::run,
            new SimpleMeterRegistry())) {
      try {
        while (pinnedBlocks.size() < 200) {
          pinnedBlocks.add(Block.allocate(new long[0], 1 << 20));
        }
      } catch (LogLakeException refusal) {
        assertThat(refusal.getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
      }

      assertThat(BlockMemory.getResidentBytes())
          .as("resident bytes of referenced blocks")
          .isLessThanOrEqualTo(targetBytes);
    } finally {
      pinnedBlocks.forEach(Block::release);
    }
  }

  @Test
  void indexesOldRowsInAFullCacheOnlyAfterManyRequests() {
    BlockGroup recent =
        new BlockGroup(() -> BlockGroup.Retention.NORMAL, () -> true, _ -> 0, _ -> 0, _ -> false);
    BlockKey index = new BlockKey.Index() {};
    try (BlockCache cache = createCache(10, 0)) {
      Block block = Block.allocate(new long[0], 9L * BLOCK_BYTES);
      cache.insertBlock(recent, new TestKey(0), block, 5);
      block.release();
      cache.decayScores(Duration.ZERO);

      assertThat(cache.shouldBuildIndex(recent, index)).isTrue();
      assertThat(IntStream.range(0, 31).mapToObj(_ -> cache.shouldBuildIndex(group, index)))
          .containsOnly(false);
      assertThat(cache.shouldBuildIndex(group, index)).isTrue();
    }
  }

  @Test
  void leavesTheMemoryOfAnUnusedShardsRecentBlocksToScansOfOldRows() {
    AtomicReference<BlockGroup.Retention> retention =
        new AtomicReference<>(BlockGroup.Retention.NORMAL);
    BlockGroup recent = new BlockGroup(retention::get, () -> true, _ -> 0, _ -> 0, _ -> false);
    try (BlockCache cache = createCache(10, 0)) {
      scanBlocks(cache, recent, 0, 6, 100);
      cache.decayScores(Duration.ZERO);
      assertThat(cache.getScanCapacityBytes()).isLessThanOrEqualTo(4L * BLOCK_BYTES);

      retention.set(BlockGroup.Retention.UNUSED);
      cache.decayScores(Duration.ZERO);

      assertThat(cache.getScanCapacityBytes()).isEqualTo(10L * BLOCK_BYTES);
    }
  }

  @Test
  void refusesEvictedIndexThatWouldBeEvictedAgain() {
    BlockGroup costlyGroup =
        new BlockGroup(
            () -> BlockGroup.Retention.NORMAL, () -> false, _ -> 1 << 20, _ -> 0, _ -> false);
    try (BlockCache cache = createCache(10, 0)) {
      insertBlock(cache, 0);
      for (int fieldId = 1; fieldId < 20; fieldId++) {
        Block block = Block.create(new long[0], MemorySegment.ofArray(new byte[BLOCK_BYTES]));
        cache.insertBlock(costlyGroup, new TestKey(fieldId), block, 5);
        block.release();
      }
      cache.planTiers();

      assertThat(
              IntStream.range(0, 20).mapToObj(_ -> cache.shouldBuildIndex(group, new TestKey(0))))
          .containsOnly(false);
      BlockKey neverBuilt = new BlockKey.Index() {};
      assertThat(cache.shouldBuildIndex(group, neverBuilt)).isFalse();
      assertThat(cache.shouldBuildIndex(group, neverBuilt)).isTrue();

      cache.dropGroup(costlyGroup);
      cache.planTiers();
      assertThat(cache.shouldBuildIndex(group, new TestKey(0))).isTrue();
    }
  }

  @Test
  void writesNothingOnceACyclicScanHasFilledBothTiers() throws IOException {
    try (BlockCache cache = createCache(10, 20)) {
      IntStream.range(0, 10).forEach(_ -> scanBlocks(cache, 0, 60, 1));
      List<Path> files = listFiles();

      for (int cycle = 0; cycle < 5; cycle++) {
        assertThat(scanBlocks(cache, 0, 60, 1)).isGreaterThanOrEqualTo(17);
      }

      assertThat(listFiles()).hasSizeBetween(17, 20).containsExactlyInAnyOrderElementsOf(files);
    }
  }

  @Test
  void givesTheDiskToTheBlocksThatCostMostToRebuild() {
    BlockGroup costlyGroup =
        new BlockGroup(
            () -> BlockGroup.Retention.NORMAL, () -> false, _ -> 1 << 20, _ -> 0, _ -> false);
    try (BlockCache cache = createCache(10, 10)) {
      for (int cycle = 0; cycle < 10; cycle++) {
        scanBlocks(cache, 0, 30, 1);
        scanBlocks(cache, costlyGroup, 0, 8, SegmentReader.RARE_BLOCK_SCORE);
      }

      assertThat(scanBlocks(cache, costlyGroup, 0, 8, SegmentReader.RARE_BLOCK_SCORE)).isEqualTo(8);
    }
  }

  @Test
  void writesACostlyRareColumnThatIsEvictedBeforeTheNextPlan() {
    BlockGroup rareGroup =
        new BlockGroup(
            () -> BlockGroup.Retention.NORMAL, () -> false, _ -> 1 << 20, _ -> 0, _ -> true);
    try (BlockCache cache = createCache(10, 10)) {
      IntStream.range(0, 10).forEach(_ -> scanBlocks(cache, 0, 30, 1));

      assertThat(scanBlocks(cache, rareGroup, 0, 6, SegmentReader.RARE_BLOCK_SCORE)).isZero();

      assertThat(scanBlocks(cache, rareGroup, 0, 6, SegmentReader.RARE_BLOCK_SCORE)).isEqualTo(6);
    }
  }

  @Test
  void keepsBlocksOfOrdinaryScansInMemoryAndThoseOfRareScansOnDisk() {
    try (BlockCache cache = createCache(10, 30)) {
      scanBlocks(cache, 0, 8, 1);
      cache.decayScores(Duration.ofMinutes(3));
      scanBlocks(cache, 8, 28, SegmentReader.RARE_BLOCK_SCORE);

      for (int cycle = 0; cycle < 50; cycle++) {
        assertThat(scanBlocks(cache, 8, 28, SegmentReader.RARE_BLOCK_SCORE)).isEqualTo(20);
      }

      assertThat(IntStream.range(0, 8)).allMatch(fieldId -> group.isInMemory(new TestKey(fieldId)));
    }
  }

  @Test
  void servesEvictedBlocksWhoseWritesAreQueued() throws IOException {
    List<Runnable> writes = new ArrayList<>();
    try (BlockCache cache =
        new BlockCache(
            new BlockCache.Limits(0, 1 << 30, 1 << 30, 1 << 20, 1),
            directory,
            writes::add,
            new SimpleMeterRegistry())) {
      insertBlock(cache, 3);

      assertThat(group.contains(new TestKey(3))).isTrue();
      assertThat(readFirstValue(cache, 3)).isEqualTo(3);
      assertThat(listFiles()).isEmpty();

      Iterables.getOnlyElement(writes).run();
      assertThat(listFiles()).hasSize(1);
      assertThat(readFirstValue(cache, 3)).isEqualTo(3);
    }
  }

  @Test
  void keepsReferencedBlockReadableAfterItsGroupIsDropped() {
    try (BlockCache cache = createCache(10, 0)) {
      insertBlock(cache, 7);
      Block block = cache.tryAcquire(group, new TestKey(7));

      cache.dropGroup(group);
      Block.create(new long[0], MemorySegment.ofArray(new byte[BLOCK_BYTES])).release();

      assertThat(NativeMemory.getLong(block.getSection(0), 0)).isEqualTo(7);
      assertThat(readFirstValue(cache, 7)).isNull();
      assertThat(cache.getMemoryBytes()).isZero();
      block.release();
    }
  }

  @Test
  void readsEvictedBlocksFromDiskWithinItsCapacity() throws IOException {
    try (BlockCache cache = createCache(2, 20)) {
      IntStream.range(0, 10).forEach(fieldId -> insertBlock(cache, fieldId));
      assertThat(IntStream.range(0, 10).mapToObj(fieldId -> readFirstValue(cache, fieldId)))
          .containsExactlyElementsOf(LongStream.range(0, 10).boxed().toList());

      IntStream.range(10, 100).forEach(fieldId -> insertBlock(cache, fieldId));

      assertThat(listFiles()).hasSizeBetween(10, 20);
    }
  }

  @Test
  void missesOnCorruptTruncatedAndDeletedFiles() throws IOException {
    try (BlockCache cache = createCache(0, 20)) {
      IntStream.range(0, 3).forEach(fieldId -> insertBlock(cache, fieldId));
      List<Path> files = listFiles();
      byte[] content = Files.readAllBytes(files.get(0));
      content[1000] ^= 1;
      Files.write(files.get(0), content);
      Files.write(files.get(1), new byte[10]);
      Files.delete(files.get(2));

      assertThat(IntStream.range(0, 3).mapToObj(fieldId -> readFirstValue(cache, fieldId)))
          .containsOnlyNulls();
      assertThat(listFiles()).isEmpty();
    }
  }

  @Test
  void deletesFilesOfEarlierProcess() throws IOException {
    Files.write(directory.resolve("0.block"), new byte[BLOCK_BYTES]);

    try (BlockCache cache = createCache(2, 20)) {
      assertThat(readFirstValue(cache, 0)).isNull();
      assertThat(listFiles()).isEmpty();
    }
  }

  @Test
  void evictsForBlocksUnderConstructionAndRefusesThemAtTheLimit() {
    long blockBytes = 32 << 20;
    try (BlockCache cache =
        new BlockCache(
            new BlockCache.Limits(8 * blockBytes, 10 * blockBytes, 10 * blockBytes, 0, 1),
            directory,
            Runnable::run,
            new SimpleMeterRegistry())) {
      for (int fieldId = 0; fieldId < 7; fieldId++) {
        Block block = Block.allocate(new long[0], blockBytes);
        cache.insertBlock(group, new TestKey(fieldId), block, 1);
        block.release();
      }
      List<Block> pinned = new ArrayList<>();

      assertThatThrownBy(
              () ->
                  IntStream.range(0, 11)
                      .forEach(_ -> pinned.add(Block.allocate(new long[0], blockBytes))))
          .isInstanceOf(LogLakeException.class)
          .hasMessageContaining("reference all cache memory");

      assertThat(pinned).hasSize(9);
      assertThat(cache.getMemoryBytes()).isZero();
      assertThat(BlockMemory.getResidentBytes()).isLessThanOrEqualTo(10 * blockBytes);
      insertBlock(cache, 9);
      assertThat(readFirstValue(cache, 9)).isEqualTo(9);
      pinned.forEach(Block::release);
    }
  }

  @Test
  void leavesFreeSpaceOnDiskWhateverItsConfiguredSize() throws IOException {
    double diskShare = 5.0 * BLOCK_BYTES / directory.toFile().getUsableSpace();
    try (BlockCache cache =
        new BlockCache(
            new BlockCache.Limits(0, 1 << 30, 1 << 30, Long.MAX_VALUE, diskShare),
            directory,
            Runnable::run,
            new SimpleMeterRegistry())) {
      IntStream.range(0, 50).forEach(fieldId -> insertBlock(cache, fieldId));
      assertThat(listFiles()).hasSizeBetween(1, 10);
    }
  }

  private int scanBlocks(BlockCache cache, int firstFieldId, int endFieldId, float score) {
    return scanBlocks(cache, group, firstFieldId, endFieldId, score);
  }

  /** Requests the blocks of a range of field ids in order, and returns the number of hits. */
  private static int scanBlocks(
      BlockCache cache, BlockGroup blockGroup, int firstFieldId, int endFieldId, float score) {
    int hitCount = 0;
    for (int fieldId = firstFieldId; fieldId < endFieldId; fieldId++) {
      Block block = cache.tryAcquire(blockGroup, new TestKey(fieldId), score);
      if (block == null) {
        block = Block.allocate(new long[0], BLOCK_BYTES);
        cache.insertBlock(blockGroup, new TestKey(fieldId), block, score);
      } else {
        hitCount++;
      }
      block.release();
    }
    cache.planTiers();
    return hitCount;
  }

  private static BlockGroup createRecentGroup() {
    return new BlockGroup(
        () -> BlockGroup.Retention.NORMAL, () -> true, _ -> 0, _ -> 0, _ -> false);
  }

  /** Returns a cache with a resident target of 256 MiB, and a memory tier of 90% of that. */
  private BlockCache createCappedCache(long diskBytes, Executor diskWriter) {
    long targetBytes = 256 << 20;
    return new BlockCache(
        new BlockCache.Limits(targetBytes / 10 * 9, targetBytes, 4 * targetBytes, diskBytes, 1),
        directory,
        diskWriter,
        new SimpleMeterRegistry());
  }

  /** Returns the caller's reference. */
  private static Block insertMebibyte(BlockCache cache, BlockGroup blockGroup, int fieldId) {
    Block block = Block.allocate(new long[0], 1 << 20);
    cache.insertBlock(blockGroup, new TestKey(fieldId), block, 5);
    return block;
  }

  private static long countBlocksInMemory(BlockGroup blockGroup, int fieldCount) {
    return IntStream.range(0, fieldCount)
        .mapToObj(TestKey::new)
        .filter(blockGroup::isInMemory)
        .count();
  }

  private BlockCache createCache(int memoryBlockCount, int diskBlockCount) {
    return new BlockCache(
        new BlockCache.Limits(
            (long) memoryBlockCount * BLOCK_BYTES,
            1 << 30,
            (long) (memoryBlockCount + 2) * BLOCK_BYTES,
            (long) diskBlockCount * BLOCK_BYTES,
            1),
        directory,
        Runnable::run,
        new SimpleMeterRegistry());
  }

  private void insertBlock(BlockCache cache, int fieldId) {
    long[] values = new long[BLOCK_BYTES / Long.BYTES];
    Arrays.fill(values, fieldId);
    Block block = Block.create(new long[0], MemorySegment.ofArray(values));
    cache.insertBlock(group, new TestKey(fieldId), block, 1);
    block.release();
  }

  private Long readFirstValue(BlockCache cache, int fieldId) {
    Block block = cache.tryAcquire(group, new TestKey(fieldId));
    if (block == null) {
      return null;
    }
    long value = NativeMemory.getLong(block.getSection(0), 0);
    block.release();
    return value;
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
