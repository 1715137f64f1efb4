package io.loglake.cache.block;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Blocks in native memory over local disk. Each tier evicts the blocks with the fewest recent
 * requests, so a one-off scan displaces only other blocks that were requested once. Thread-safe.
 */
public final class BlockCache implements AutoCloseable {
  /** The heap and allocator overhead that a block is charged for. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private static final int DISK_PAGE_BYTES = 4096;
  private static final double EVICTION_TARGET = 0.97;
  private static final double SCORE_HALF_LIFE_SECONDS = 60;
  private static final float MIN_REMEMBERED_SCORE = 0.25f;

  private final Tier memory;
  private final Tier disk;
  private final Set<CacheEntry> entries = new HashSet<>();
  private final DiskTier diskTier;
  private final Counter diskReadBytes;
  private final Counter evictedBytes;
  private boolean isClosed;

  public BlockCache(
      long memoryCapacityBytes, long diskCapacityBytes, Path directory, MeterRegistry registry) {
    memory = new Tier(memoryCapacityBytes);
    disk = new Tier(diskCapacityBytes);
    diskTier = new DiskTier(directory);
    Gauge.builder("loglake.cache.memory.bytes", memory, tier -> tier.usedBytes).register(registry);
    Gauge.builder("loglake.cache.disk.bytes", disk, tier -> tier.usedBytes).register(registry);
    diskReadBytes = registry.counter("loglake.cache.disk.read.bytes");
    evictedBytes = registry.counter("loglake.cache.evicted.bytes");
  }

  /** Returns a new reference to a cached block, which the caller must release, or null. */
  public @Nullable Block tryAcquire(BlockGroup group, Object name) {
    CacheEntry entry = group.entries.get(name);
    if (entry == null) {
      return null;
    }
    Block block = entry.block;
    if (block == null || !block.tryRetain()) {
      block = readFromDisk(entry);
    }
    if (block != null) {
      entry.score++;
    }
    return block;
  }

  /**
   * Adds a block as if it had been requested {@code score} times. The caller keeps its reference.
   */
  public void insertBlock(BlockGroup group, Object name, Block block, float score) {
    List<Runnable> cleanup = new ArrayList<>();
    synchronized (this) {
      if (group.isDropped || isClosed) {
        return;
      }
      CacheEntry entry = group.entries.computeIfAbsent(name, _ -> new CacheEntry(group, name));
      entries.add(entry);
      entry.score += score;
      if (entry.block == null && block.tryRetain()) {
        entry.block = block;
        memory.usedBytes += getMemoryCharge(block);
        evictFromMemory(cleanup);
      }
    }
    cleanup.forEach(Runnable::run);
  }

  /** Removes all blocks of {@code group} and ignores its later insertions. */
  public void dropGroup(BlockGroup group) {
    List<Runnable> cleanup = new ArrayList<>();
    synchronized (this) {
      group.isDropped = true;
      group.entries.values().forEach(entry -> removeEntry(entry, cleanup));
    }
    cleanup.forEach(Runnable::run);
  }

  /** Ages the scores and forgets evicted blocks that have not been requested for a while. */
  public synchronized void decayScores(Duration elapsed) {
    float factor = (float) Math.pow(0.5, elapsed.toMillis() / 1000.0 / SCORE_HALF_LIFE_SECONDS);
    for (Iterator<CacheEntry> iterator = entries.iterator(); iterator.hasNext(); ) {
      CacheEntry entry = iterator.next();
      entry.score *= factor;
      if (entry.block == null && entry.diskCopy == null && entry.score < MIN_REMEMBERED_SCORE) {
        entry.group.entries.remove(entry.name);
        iterator.remove();
      }
    }
  }

  /** Returns whether speculative loads would be kept without displacing other blocks. */
  public boolean hasFreeSpace() {
    return memory.usedBytes + disk.usedBytes < 0.8 * (memory.capacityBytes + disk.capacityBytes);
  }

  public long getMemoryBytes() {
    return memory.usedBytes;
  }

  @Override
  public void close() {
    List<Runnable> cleanup = new ArrayList<>();
    synchronized (this) {
      isClosed = true;
      List.copyOf(entries).forEach(entry -> removeEntry(entry, cleanup));
    }
    cleanup.forEach(Runnable::run);
  }

  private @Nullable Block readFromDisk(CacheEntry entry) {
    // The entry's monitor merges concurrent reads of one file.
    synchronized (entry) {
      Block block = entry.block;
      if (block != null && block.tryRetain()) {
        return block;
      }
      DiskTier.Copy copy = entry.diskCopy;
      if (copy == null) {
        return null;
      }
      block = diskTier.readBlock(copy);
      if (block != null) {
        diskReadBytes.increment((double) block.getSizeBytes());
        insertBlock(entry.group, entry.name, block, 0);
        return block;
      }
      List<Runnable> cleanup = new ArrayList<>();
      synchronized (this) {
        removeDiskCopy(entry, cleanup);
      }
      cleanup.forEach(Runnable::run);
      return null;
    }
  }

  private void evictFromMemory(List<Runnable> cleanup) {
    if (memory.usedBytes <= memory.capacityBytes) {
      return;
    }
    for (CacheEntry entry : sortByScore(candidate -> candidate.block != null)) {
      if (memory.usedBytes <= EVICTION_TARGET * memory.capacityBytes) {
        return;
      }
      Block block = Objects.requireNonNull(entry.block);
      evictedBytes.increment((double) block.getSizeBytes());
      if (entry.diskCopy == null && getDiskCharge(block) <= disk.capacityBytes) {
        cleanup.add(() -> writeToDisk(entry, block));
      }
      removeBlock(entry, cleanup);
    }
  }

  private void writeToDisk(CacheEntry entry, Block block) {
    DiskTier.Copy copy = diskTier.writeBlock(block);
    if (copy == null) {
      return;
    }
    List<Runnable> cleanup = new ArrayList<>();
    synchronized (this) {
      if (entry.diskCopy != null || !entries.contains(entry)) {
        cleanup.add(() -> DiskTier.deleteFile(copy.path()));
      } else {
        entry.diskCopy = copy;
        disk.usedBytes += getDiskCharge(block);
        evictFromDisk(cleanup);
      }
    }
    cleanup.forEach(Runnable::run);
  }

  private void evictFromDisk(List<Runnable> cleanup) {
    if (disk.usedBytes <= disk.capacityBytes) {
      return;
    }
    // Copies of blocks that are also in memory go first, so the two tiers add up.
    List<CacheEntry> victims = new ArrayList<>(sortByScore(entry -> entry.diskCopy != null));
    victims.sort(Comparator.comparing(entry -> entry.block == null));
    for (CacheEntry entry : victims) {
      if (disk.usedBytes > EVICTION_TARGET * disk.capacityBytes) {
        removeDiskCopy(entry, cleanup);
      }
    }
  }

  private List<CacheEntry> sortByScore(Predicate<CacheEntry> filter) {
    record ScoredEntry(CacheEntry entry, float score) {}
    return entries.stream()
        .filter(filter)
        .map(entry -> new ScoredEntry(entry, entry.score))
        .sorted(Comparator.comparingDouble(ScoredEntry::score))
        .map(ScoredEntry::entry)
        .toList();
  }

  private void removeEntry(CacheEntry entry, List<Runnable> cleanup) {
    entries.remove(entry);
    entry.group.entries.remove(entry.name);
    removeBlock(entry, cleanup);
    removeDiskCopy(entry, cleanup);
  }

  private void removeBlock(CacheEntry entry, List<Runnable> cleanup) {
    Block block = entry.block;
    if (block != null) {
      entry.block = null;
      memory.usedBytes -= getMemoryCharge(block);
      cleanup.add(block::release);
    }
  }

  private void removeDiskCopy(CacheEntry entry, List<Runnable> cleanup) {
    DiskTier.Copy copy = entry.diskCopy;
    if (copy != null) {
      entry.diskCopy = null;
      disk.usedBytes -= getDiskCharge(copy.shape());
      cleanup.add(() -> DiskTier.deleteFile(copy.path()));
    }
  }

  private static long getMemoryCharge(Block block) {
    return block.getSizeBytes() + ENTRY_OVERHEAD_BYTES;
  }

  private static long getDiskCharge(Block block) {
    return block.getSizeBytes() + DISK_PAGE_BYTES;
  }

  /** The size of one tier. Writers lock the cache. */
  private static final class Tier {
    final long capacityBytes;
    volatile long usedBytes;

    Tier(long capacityBytes) {
      this.capacityBytes = capacityBytes;
    }
  }
}
