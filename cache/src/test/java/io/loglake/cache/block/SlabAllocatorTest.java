package io.loglake.cache.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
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
      long address = allocator.allocate(size);
      Map.Entry<Long, Long> before = sizeByAddress.lowerEntry(address + size);
      assertThat(before == null || before.getKey() + before.getValue() <= address).isTrue();
      assertThat(address % 64).isZero();
      sizeByAddress.put(address, size);
      addresses.add(address);
    }

    long usedBytes = sizeByAddress.values().stream().mapToLong(Long::longValue).sum();
    assertThat(allocator.getReservedBytes()).isLessThan(2 * usedBytes);
    sizeByAddress.forEach(allocator::free);
    assertThat(allocator.getReservedBytes()).isLessThanOrEqualTo(128 << 20);
  }

  @Test
  void reusesEmptySlabsAndFreesThemBeforeItGrows() {
    SlabAllocator allocator = new SlabAllocator();
    long slabBytes = 64 << 20;
    long[] addresses = LongStream.range(0, 8).map(_ -> allocator.allocate(slabBytes)).toArray();

    Arrays.stream(addresses, 0, 3).forEach(address -> allocator.free(address, slabBytes));
    assertThat(allocator.getReservedBytes()).isEqualTo(8 * slabBytes);

    long largeAddress = allocator.allocate(2 * slabBytes);
    assertThat(allocator.getReservedBytes()).isEqualTo(7 * slabBytes);

    allocator.free(largeAddress, 2 * slabBytes);
    Arrays.stream(addresses, 3, 8).forEach(address -> allocator.free(address, slabBytes));
    assertThat(allocator.getReservedBytes()).isLessThanOrEqualTo(2 * slabBytes);
  }
}
