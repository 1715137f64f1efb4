package io.loglake.cache.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.LogLakeException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockCacheTest {
  private static final int BLOCK_BYTES = 64 << 10;

  private final BlockGroup group = new BlockGroup();
  @TempDir Path directory;

  @Test
  void keepsReusedBlocksDuringOneOffScan() {
    try (BlockCache cache = createCache(10, 0)) {
      for (int name = 0; name < 5; name++) {
        insertBlock(cache, name);
        readFirstValue(cache, name);
      }

      for (int name = 5; name < 100; name++) {
        insertBlock(cache, name);
      }

      assertThat(IntStream.range(0, 5).mapToObj(name -> readFirstValue(cache, name)))
          .containsExactly(0L, 1L, 2L, 3L, 4L);
      assertThat(cache.getMemoryBytes()).isLessThanOrEqualTo(10L * BLOCK_BYTES);
    }
  }

  @Test
  void refusesEvictedIndexThatWouldBeEvictedAgain() {
    BlockGroup costlyGroup = new BlockGroup(() -> BlockGroup.Retention.NORMAL, _ -> 1 << 20);
    try (BlockCache cache = createCache(10, 0)) {
      insertBlock(cache, 0);
      for (int name = 1; name < 20; name++) {
        Block block = Block.create(new long[0], MemorySegment.ofArray(new byte[BLOCK_BYTES]));
        cache.insertBlock(costlyGroup, name, block, 5);
        block.release();
      }
      cache.decayScores(Duration.ZERO);

      assertThat(IntStream.range(0, 20).mapToObj(_ -> cache.isWorthBuilding(group, 0)))
          .containsOnly(false);
      assertThat(cache.isWorthBuilding(group, "never built")).isFalse();
      assertThat(cache.isWorthBuilding(group, "never built")).isTrue();

      cache.dropGroup(costlyGroup);
      cache.decayScores(Duration.ZERO);
      assertThat(cache.isWorthBuilding(group, 0)).isTrue();
    }
  }

  @Test
  void keepsReferencedBlockReadableAfterItsGroupIsDropped() {
    try (BlockCache cache = createCache(10, 0)) {
      insertBlock(cache, 7);
      Block block = cache.tryAcquire(group, 7);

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
      IntStream.range(0, 10).forEach(name -> insertBlock(cache, name));
      assertThat(IntStream.range(0, 10).mapToObj(name -> readFirstValue(cache, name)))
          .containsExactlyElementsOf(LongStream.range(0, 10).boxed().toList());

      IntStream.range(10, 100).forEach(name -> insertBlock(cache, name));

      assertThat(listFiles()).hasSizeBetween(10, 20);
    }
  }

  @Test
  void missesOnCorruptTruncatedAndDeletedFiles() throws IOException {
    try (BlockCache cache = createCache(0, 20)) {
      IntStream.range(0, 3).forEach(name -> insertBlock(cache, name));
      List<Path> files = listFiles();
      byte[] content = Files.readAllBytes(files.get(0));
      content[1000] ^= 1;
      Files.write(files.get(0), content);
      Files.write(files.get(1), new byte[10]);
      Files.delete(files.get(2));

      assertThat(IntStream.range(0, 3).mapToObj(name -> readFirstValue(cache, name)))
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
  void refusesReadsWhileReadersReferenceAllMemory() {
    try (BlockCache cache = createCache(2, 20)) {
      IntStream.range(0, 10).forEach(name -> insertBlock(cache, name));
      List<Block> pinned = new ArrayList<>();
      assertThatThrownBy(
              () ->
                  IntStream.range(0, 10).forEach(name -> pinned.add(cache.tryAcquire(group, name))))
          .isInstanceOf(LogLakeException.class)
          .hasMessageContaining("pinnedBytes");
      assertThat(pinned).hasSizeBetween(4, 7);
      pinned.forEach(Block::release);
      assertThat(readFirstValue(cache, 9)).isEqualTo(9);
    }
  }

  @Test
  void leavesFreeSpaceOnDiskWhateverItsConfiguredSize() throws IOException {
    double diskShare = 5.0 * BLOCK_BYTES / directory.toFile().getUsableSpace();
    try (BlockCache cache =
        new BlockCache(
            new BlockCache.Limits(0, 1 << 30, Long.MAX_VALUE, diskShare),
            directory,
            Set.of(),
            new SimpleMeterRegistry())) {
      IntStream.range(0, 50).forEach(name -> insertBlock(cache, name));
      assertThat(listFiles()).hasSizeBetween(1, 10);
    }
  }

  private BlockCache createCache(int memoryBlockCount, int diskBlockCount) {
    return new BlockCache(
        new BlockCache.Limits(
            (long) memoryBlockCount * BLOCK_BYTES,
            (long) (memoryBlockCount + 2) * BLOCK_BYTES,
            (long) diskBlockCount * BLOCK_BYTES,
            1),
        directory,
        Set.of(),
        new SimpleMeterRegistry());
  }

  private void insertBlock(BlockCache cache, int name) {
    long[] values = new long[BLOCK_BYTES / Long.BYTES];
    Arrays.fill(values, name);
    Block block = Block.create(new long[0], MemorySegment.ofArray(values));
    cache.insertBlock(group, name, block, 1);
    block.release();
  }

  private Long readFirstValue(BlockCache cache, int name) {
    Block block = cache.tryAcquire(group, name);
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
