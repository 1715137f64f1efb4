package io.loglake.cache.block;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToLongFunction;

/**
 * The native memory of all blocks of the process, whether cached, being built or only referenced by
 * readers. Its resident size stays within the limits of the open caches. Thread-safe.
 */
final class BlockMemory {
  private static final Duration ALLOCATION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

  /** Larger blocks leave a part of the limit to the blocks of lookups and fresh rows. */
  private static final long MAX_SMALL_BLOCK_BYTES = 1 << 20;

  private static final int SMALL_BLOCK_RESERVE_DIVISOR = 32;
  private static final SlabAllocator ALLOCATOR = new SlabAllocator();
  private static final List<BlockCache> CACHES = new CopyOnWriteArrayList<>();

  /** Lets a very small cache still load one segment. */
  private static final long MIN_LIMIT_BYTES = 256 << 20;

  private BlockMemory() {}

  static void registerGauges(MeterRegistry registry) {
    Gauge.builder("loglake.cache.resident.bytes", BlockMemory::getResidentBytes).register(registry);
    Gauge.builder("loglake.cache.allocated.bytes", BlockMemory::getAllocatedBytes)
        .register(registry);
    Gauge.builder("loglake.cache.resident.limit.bytes", BlockMemory::getLimitBytes)
        .register(registry);
  }

  static void addCache(BlockCache cache) {
    CACHES.add(cache);
  }

  static void removeCache(BlockCache cache) {
    CACHES.remove(cache);
  }

  /**
   * At the resident target, evicts blocks that no reader references, the protected ones last. At
   * the limit, waits for readers, and then throws {@code OVERLOADED}.
   */
  static long allocate(long sizeBytes) {
    long limitBytes = getLimitBytes();
    if (sizeBytes > MAX_SMALL_BLOCK_BYTES) {
      limitBytes -= limitBytes / SMALL_BLOCK_RESERVE_DIVISOR;
    }
    if (sizeBytes > limitBytes) {
      throw new LogLakeException(
          ErrorCode.OUT_OF_MEMORY,
          "A block exceeds the cache memory of a node: sizeBytes=%d, limitBytes=%d"
              .formatted(sizeBytes, limitBytes));
    }
    long targetBytes = Math.min(getTargetBytes(), limitBytes);
    do {
      OptionalLong address = ALLOCATOR.tryAllocate(sizeBytes, targetBytes);
      if (address.isPresent()) {
        return address.getAsLong();
      }
    } while (CACHES.stream().anyMatch(cache -> cache.evictUnprotectedBlocks(sizeBytes))
        || CACHES.stream().anyMatch(cache -> cache.evictUnreferencedBlocks(sizeBytes)));
    return allocateAboveTarget(sizeBytes, limitBytes);
  }

  private static long allocateAboveTarget(long sizeBytes, long limitBytes) {
    long retryCount = ALLOCATION_TIMEOUT.dividedBy(RETRY_INTERVAL);
    while (true) {
      OptionalLong address = ALLOCATOR.tryAllocate(sizeBytes, limitBytes);
      if (address.isPresent()) {
        return address.getAsLong();
      }
      if (CACHES.stream().noneMatch(cache -> cache.evictUnreferencedBlocks(sizeBytes))) {
        if (retryCount-- == 0) {
          throw new LogLakeException(
              ErrorCode.OVERLOADED,
              "Running queries reference all cache memory; retry later: sizeBytes=%d, limitBytes=%d"
                  .formatted(sizeBytes, limitBytes));
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      }
    }
  }

  static void free(long address, long sizeBytes) {
    ALLOCATOR.free(address, sizeBytes);
  }

  static long getResidentBytes() {
    return ALLOCATOR.getResidentBytes();
  }

  static long getAllocatedBytes() {
    return ALLOCATOR.getUsedBytes();
  }

  static long getLimitBytes() {
    return Math.max(MIN_LIMIT_BYTES, sumLimits(BlockCache.Limits::nativeBytes));
  }

  private static long getTargetBytes() {
    return sumLimits(BlockCache.Limits::residentBytes);
  }

  private static long sumLimits(ToLongFunction<BlockCache.Limits> getBytes) {
    long sumBytes = 0;
    for (BlockCache cache : CACHES) {
      sumBytes += getBytes.applyAsLong(cache.getLimits());
    }
    return CACHES.isEmpty() ? Long.MAX_VALUE : sumBytes;
  }
}
