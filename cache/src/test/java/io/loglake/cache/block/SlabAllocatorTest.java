package io.loglake.cache.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlabAllocatorTest {
  @Test
  void keepsAllocationsDisjointAndReusesFreedMemory() {
    SlabAllocator allocator = new SlabAllocator();
    Random random = new Random(1);
    TreeMap<Long, Long> sizeByAddress = new TreeMap<>();
    List<Long> addresses = new ArrayList<>();

    for (int index = 0; index < 20_000; index++) {
      if (addresses.size() == 500) {
        long address = addresses.remove(random.nextInt(addresses.size()));
        allocator.free(address, sizeByAddress.remove(address));
      }
      long size = (long) Math.pow(8 << 20, random.nextDouble());
      long address = allocator.tryAllocate(size, Long.MAX_VALUE).orElseThrow();
      Map.Entry<Long, Long> before = sizeByAddress.lowerEntry(address + size);
      assertThat(before == null || before.getKey() + before.getValue() <= address).isTrue();
      assertThat(address % 64).isZero();
      sizeByAddress.put(address, size);
      addresses.add(address);
    }

    long usedBytes = sizeByAddress.values().stream().mapToLong(Long::longValue).sum();
    assertThat(allocator.getResidentBytes()).isLessThan(2 * usedBytes);
    sizeByAddress.forEach(allocator::free);
    assertThat(allocator.getResidentBytes()).isLessThanOrEqualTo(128 << 20);
  }

  @Test
  void usesMostOfItsLimitWhileSmallBlocksAreReplaced() {
    SlabAllocator allocator = new SlabAllocator();
    long limitBytes = 128 << 20;
    Random random = new Random(1);
    List<Map.Entry<Long, Long>> allocations = new ArrayList<>();
    long minUsedBytes = limitBytes;
    for (int index = 0; index < 50_000; index++) {
      long size = (long) Math.pow(1 << 20, random.nextDouble());
      OptionalLong address = allocator.tryAllocate(size, limitBytes);
      while (address.isEmpty()) {
        minUsedBytes = Math.min(minUsedBytes, allocator.getUsedBytes());
        for (int count = allocations.size() / 20; count > 0; count--) {
          Map.Entry<Long, Long> evicted = allocations.remove(random.nextInt(allocations.size()));
          allocator.free(evicted.getKey(), evicted.getValue());
        }
        address = allocator.tryAllocate(size, limitBytes);
      }
      allocations.add(Map.entry(address.getAsLong(), size));
    }
    allocations.forEach(allocation -> allocator.free(allocation.getKey(), allocation.getValue()));

    assertThat(minUsedBytes).isBetween(limitBytes / 5 * 4, limitBytes - 1);
  }

  @Test
  void releasesFragmentedPagesAtTheLimitAndKeepsLiveBytes() {
    SlabAllocator allocator = new SlabAllocator();
    long limitBytes = 200 << 20;
    long smallBytes = 1_000_000;
    List<Long> addresses =
        Stream.generate(() -> allocator.tryAllocate(smallBytes, limitBytes))
            .takeWhile(OptionalLong::isPresent)
            .map(OptionalLong::getAsLong)
            .toList();
    addresses.forEach(address -> NativeMemory.ALL.asSlice(address, smallBytes).fill((byte) 7));
    assertThat(addresses).hasSizeGreaterThan(200);
    assertThat(allocator.tryAllocate(80 << 20, limitBytes)).isEmpty();

    for (int index = 0; index < addresses.size(); index += 2) {
      allocator.free(addresses.get(index), smallBytes);
    }

    assertThat(allocator.tryAllocate(80 << 20, limitBytes)).isPresent();
    assertThat(allocator.getResidentBytes()).isLessThanOrEqualTo(limitBytes);
    MemorySegment expected = MemorySegment.ofArray(new byte[(int) smallBytes]).fill((byte) 7);
    for (int index = 1; index < addresses.size(); index += 2) {
      assertThat(NativeMemory.ALL.asSlice(addresses.get(index), smallBytes).mismatch(expected))
          .isEqualTo(-1);
    }
  }
}
