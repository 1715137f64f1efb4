package io.loglake.cache.block;

import io.loglake.cache.block.BlockGroup.Retention;
import io.loglake.cache.block.EvictionPolicy.Victim;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Blocks in native memory over local disk. Each tier evicts in the order of {@link EvictionPolicy}.
 * Thread-safe.
 */
public final class BlockCache implements AutoCloseable {
  /** The heap and allocator overhead that a block is charged for. */
  static final int ENTRY_OVERHEAD_BYTES = 256;

  private static final int DISK_PAGE_BYTES = 4096;

  private static final double EVICTION_TARGET = 0.95;

  /** Speculative work stops at this share of a tier. */
  private static final double FREE_SPACE_THRESHOLD = 0.85;

  private static final double SCORE_HALF_LIFE_SECONDS = 60;
  private static final float MIN_REMEMBERED_SCORE = 0.25f;

  /**
   * The blocks of shared scans displace others from at most this share of the memory tier. The rest
   * of them use the reserve for blocks that queries still read.
   */
  private static final double MAX_SHARED_SCAN_SHARE = 0.8;

  /** The rest of the memory holds the shards that shared scans are reading. */
  private static final double RESIDENT_SHARE = 0.8;

  private final Limits limits;
  private final Tier memory;
  private final Tier disk;
  private final Set<CacheEntry> entries = new HashSet<>();
  private final Set<CacheEntry> memoryEntries = new ReferenceOpenHashSet<>();

  /** Blocks that have left the cache, which readers may still reference. */
  private final Set<Block> removedBlocks = new HashSet<>();

  private final DiskTier diskTier;
  private final Counter diskReadBytes;
  private final Counter evictedBytes;
  private final Counter corruptFiles;
  private final AtomicInteger sharedScanCount = new AtomicInteger();
  private boolean isClosed;

  /**
   * The least {@link EvictionPolicy#computeRebuildValue value} of the blocks that would fill both
   * tiers if they held the best ones; 0 while a tier has free space.
   */
  private volatile double marginalValue;

  /** The native memory that readers leave beyond the capacity of the memory tier. */
  private long reserveBytes;

  /** The part of the reserve that shared scans used at the last eviction. */
  private long excessBytes;

  /**
   * The sizes of a cache.
   *
   * @param nativeBytes the limit of cached blocks plus the removed ones that readers still
   *     reference
   * @param diskBytes the limit of the disk tier, which also takes no more than {@code diskShare} of
   *     the space that other files leave
   */
  public record Limits(long memoryBytes, long nativeBytes, long diskBytes, double diskShare) {}

  /** Deletes the files in {@code directory}, except {@code restorableFileNames}. */
  public BlockCache(
      Limits limits, Path directory, Set<String> restorableFileNames, MeterRegistry registry) {
    this.limits = limits;
    memory = new Tier();
    memory.capacityBytes = limits.memoryBytes;
    disk = new Tier();
    diskTier = new DiskTier(directory, restorableFileNames);
    Gauge.builder("loglake.cache.memory.bytes", memory, tier -> tier.usedBytes).register(registry);
    Gauge.builder("loglake.cache.memory.capacity.bytes", memory, tier -> tier.capacityBytes)
        .register(registry);
    Gauge.builder("loglake.cache.disk.bytes", disk, tier -> tier.usedBytes).register(registry);
    Gauge.builder("loglake.cache.disk.capacity.bytes", disk, tier -> tier.capacityBytes)
        .register(registry);
    Gauge.builder("loglake.cache.pinned.bytes", this, BlockCache::measurePinnedBytes)
        .register(registry);
    Gauge.builder("loglake.cache.resident.bytes", BlockMemory::getResidentBytes).register(registry);
    diskReadBytes = registry.counter("loglake.cache.disk.read.bytes");
    evictedBytes = registry.counter("loglake.cache.evicted.bytes");
    corruptFiles = registry.counter("loglake.cache.corrupt.files");
    resizeTiers();
    BlockMemory.addCache(this);
  }

  /** Returns a new reference to a cached block, which the caller must release, or null. */
  public @Nullable Block tryAcquire(BlockGroup group, Object name) {
    return tryAcquire(group, name, 1);
  }

  /** Acquires a block, and counts that as {@code score} requests. */
  public @Nullable Block tryAcquire(BlockGroup group, Object name, float score) {
    CacheEntry entry = group.entries.get(name);
    if (entry == null) {
      return null;
    }
    Block block = entry.block;
    if (block == null || !block.tryRetain()) {
      block = readEvictedBlock(entry);
    }
    if (block != null) {
      entry.score += score;
    }
    return block;
  }

  /**
   * Adds a block as if it had been requested {@code score} times. The caller keeps its reference.
   */
  public void insertBlock(BlockGroup group, Object name, Block block, float score) {
    runLocked(
        cleanup -> {
          if (group.isDropped || isClosed) {
            return;
          }
          CacheEntry entry = addEntry(group, name, block.getSizeBytes());
          entry.score += score;
          if (entry.block == null && block.tryRetain()) {
            entry.block = block;
            memoryEntries.add(entry);
            removedBlocks.remove(block);
            memory.usedBytes += getMemoryCharge(block);
            if (group.retention.get() == Retention.STANDBY) {
              evictBlock(entry, cleanup);
            } else {
              evictFromMemory(cleanup);
            }
          }
        });
  }

  /**
   * Throws {@code OVERLOADED} if readers alone reference all the memory, so that no block may be
   * added.
   */
  public void checkPinnedBytes() {
    long pinnedBytes = measurePinnedBytes();
    if (pinnedBytes > limits.nativeBytes) {
      throw new LogLakeException(
          ErrorCode.OVERLOADED,
          "Running queries reference all cache memory: pinnedBytes=%d, limitBytes=%d"
              .formatted(pinnedBytes, limits.nativeBytes));
    }
  long getNativeLimitBytes() {
    return limits.nativeBytes;
  }

  /**
   */
  boolean evictUnreferencedBlocks(long neededBytes) {
    List<Runnable> cleanup = new ArrayList<>();
    synchronized (this) {
      evictVictims(
              memoryEntries.stream()
                  .filter(entry -> Objects.requireNonNull(entry.block).hasSingleReference())
          Math.min((double) (memory.usedBytes - neededBytes), EVICTION_TARGET * memory.usedBytes),
          cleanup);
    }
    cleanup.forEach(Runnable::run);
    return !cleanup.isEmpty();
  }

  /**
   * Returns the file of a block, or null. Writes it if the block is in memory and the disk has free
   * space.
   */
  public @Nullable StoredBlock storeBlock(BlockGroup group, Object name) {
    CacheEntry entry = group.entries.get(name);
    Block block = entry == null ? null : entry.block;
    if (entry != null
        && entry.diskCopy == null
        && hasFreeDisk()
        && block != null
        && block.tryRetain()) {
      writeToDisk(entry, block);
      block.release();
    }
    return findStoredBlock(group, name);
  }

  public @Nullable StoredBlock findStoredBlock(BlockGroup group, Object name) {
    CacheEntry entry = group.entries.get(name);
    return entry == null ? null : entry.diskCopy;
  }

  /**
   * Adds a block that an earlier process stored, unless its file is gone. Its checksum is verified
   * when it is read.
   */
  public synchronized void restoreBlock(BlockGroup group, Object name, StoredBlock stored) {
    if (!group.contains(name) && diskTier.claimFile(stored.fileName())) {
      addEntry(group, name, stored.getSizeBytes()).diskCopy = stored;
      disk.usedBytes += getDiskCharge(stored.getSizeBytes());
    }
  }

  /** Deletes the files of an earlier process that {@link #restoreBlock} has not taken. */
  public void deleteUnclaimedFiles() {
    diskTier.deleteUnclaimedFiles();
  }

  /** Removes all blocks of {@code group} and ignores its later insertions. */
  public void dropGroup(BlockGroup group) {
    runLocked(
        cleanup -> {
          group.isDropped = true;
          for (CacheEntry entry : group.entries.values()) {
            entries.remove(entry);
            removeBlock(entry, cleanup);
            removeDiskCopy(entry, cleanup);
          }
          group.entries.clear();
        });
  }

  /** Ages the scores and forgets evicted blocks that have not been requested for a while. */
  public synchronized void decayScores(Duration elapsed) {
    float factor = (float) Math.pow(0.5, elapsed.toMillis() / 1000.0 / SCORE_HALF_LIFE_SECONDS);
    marginalValue =
        hasFreeMemory() || hasFreeDisk()
            ? 0
            : EvictionPolicy.findMarginalValue(
                entries, RESIDENT_SHARE * memory.capacityBytes + disk.capacityBytes);
    for (Iterator<CacheEntry> iterator = entries.iterator(); iterator.hasNext(); ) {
      CacheEntry entry = iterator.next();
      entry.score *= factor;
      if (entry.block == null && entry.diskCopy == null && entry.score < MIN_REMEMBERED_SCORE) {
        entry.group.entries.remove(entry.name);
        iterator.remove();
      }
    }
  }

  /**
   * Fits the disk tier to the space that other files leave, and the memory tier to what readers
   * leave.
   */
  public void resizeTiers() {
    long usableBytes = diskTier.getUsableBytes();
    runLocked(
        cleanup -> {
          disk.capacityBytes =
              Math.min(
                  limits.diskBytes, (long) (limits.diskShare * (usableBytes + disk.usedBytes)));
          evictFromDisk(cleanup);
          measurePinnedBytes();
          excessBytes = 0;
          evictFromMemory(cleanup);
        });
  }

  /** Returns whether speculative loads would stay in memory without displacing other blocks. */
  public boolean hasFreeMemory() {
    return memory.usedBytes < FREE_SPACE_THRESHOLD * memory.capacityBytes;
  }

  /**
   * Returns whether an optional block is cached, or has enough value to be built. The call counts
   * as a request for a block that is not cached.
   */
  public boolean isWorthBuilding(BlockGroup group, Object name) {
    if (marginalValue < EvictionPolicy.MIN_REUSED_SCORE || group.contains(name)) {
      return true;
    }
    CacheEntry entry = group.entries.get(name);
    if (entry == null) {
      synchronized (this) {
        if (group.isDropped) {
          return false;
        }
        // The size is unknown until its second request builds it.
        entry = addEntry(group, name, 0);
      }
    }
    boolean isRepeated = entry.score > 0;
    entry.score += 1;
    if (entry.sizeBytes == 0) {
      return isRepeated;
    }
    return EvictionPolicy.isWorthRebuilding(entry, marginalValue);
  }

  /** Notes that {@code count} shared scans have started, or ended if it is negative. */
  public void addSharedScans(int count) {
    sharedScanCount.addAndGet(count);
  }

  /** Returns whether the block would be kept for a shared scan if it were loaded now. */
  public boolean isAwaitedBySharedScan(BlockGroup group, Object name) {
    CacheEntry entry = group.entries.get(name);
    return entry != null
        && EvictionPolicy.getRetention(entry, group.retention.get()) == Retention.SHARED_SCAN;
  }

  public boolean hasFreeDisk() {
    return disk.usedBytes < FREE_SPACE_THRESHOLD * disk.capacityBytes;
  }

  public long getMemoryBytes() {
    return memory.usedBytes;
  }

  public long getMemoryCapacityBytes() {
    return memory.capacityBytes;
  }

  /** Frees the memory and leaves the files. */
  @Override
  public void close() {
    BlockMemory.removeCache(this);
    runLocked(
        cleanup -> {
          isClosed = true;
          for (CacheEntry entry : entries) {
            removeBlock(entry, cleanup);
            entry.group.entries.remove(entry.name);
          }
          entries.clear();
        });
  }

  /**
   * Runs {@code action} under the lock, and then the I/O and releases that it added to its
   * argument.
   */
  private void runLocked(Consumer<List<Runnable>> action) {
    List<Runnable> cleanup = new ArrayList<>();
    synchronized (this) {
      action.accept(cleanup);
    }
    cleanup.forEach(Runnable::run);
  }

  private CacheEntry addEntry(BlockGroup group, Object name, long sizeBytes) {
    CacheEntry entry = group.entries.computeIfAbsent(name, _ -> new CacheEntry(group, name));
    entry.sizeBytes = sizeBytes;
    entries.add(entry);
    return entry;
  }

  /**
   * Returns the size of the removed blocks that are still referenced, and shrinks the memory tier
   * to leave room for them.
   */
  private synchronized long measurePinnedBytes() {
    removedBlocks.removeIf(Block::isFreed);
    long pinnedBytes = removedBlocks.stream().mapToLong(Block::getSizeBytes).sum();
    memory.capacityBytes = Math.clamp(limits.nativeBytes - pinnedBytes, 0, limits.memoryBytes);
    reserveBytes = Math.max(0, limits.nativeBytes - pinnedBytes - memory.capacityBytes);
    return pinnedBytes;
  }

  private @Nullable Block readEvictedBlock(CacheEntry entry) {
    // The entry's monitor merges concurrent reads of one file.
    synchronized (entry) {
      Block block = entry.block;
      if (block != null && block.tryRetain()) {
        return block;
      }
      block = entry.evictedBlock;
      if (block == null || !block.tryRetain()) {
        StoredBlock stored = entry.diskCopy;
        if (stored == null) {
          return null;
        }
        checkPinnedBytes();
        block = diskTier.readBlock(stored);
        if (block == null) {
          corruptFiles.increment(entry.diskCopy == null ? 0 : 1);
          runLocked(cleanup -> removeDiskCopy(entry, cleanup));
          return null;
        }
        diskReadBytes.increment((double) block.getSizeBytes());
      }
      insertBlock(entry.group, entry.name, block, 0);
      return block;
    }
  }

  private void evictFromMemory(List<Runnable> cleanup) {
    if (memory.usedBytes <= memory.capacityBytes + (sharedScanCount.get() > 0 ? excessBytes : 0)) {
      return;
    }
    List<Victim> victims =
        EvictionPolicy.listVictims(
            memoryEntries, disk.capacityBytes > 0, sharedScanCount.get() > 0);
    long sharedBytes =
        victims.stream()
            .filter(victim -> victim.retention() == Retention.SHARED_SCAN)
            .mapToLong(victim -> victim.entry().sizeBytes)
            .sum();
    excessBytes =
        Math.clamp(
            sharedBytes - (long) (MAX_SHARED_SCAN_SHARE * memory.capacityBytes), 0, reserveBytes);
    evictVictims(victims, EVICTION_TARGET * (memory.capacityBytes + excessBytes), cleanup);
  }

  private void evictVictims(List<Victim> victims, double targetBytes, List<Runnable> cleanup) {
    // A heap is built in linear time, and only a few of the blocks are evicted.
    Queue<Victim> queue = new PriorityQueue<>(victims);
    while (memory.usedBytes > targetBytes && !queue.isEmpty()) {
      Victim victim = queue.remove();
      evictedBytes.increment((double) victim.entry().sizeBytes);
      evictBlock(victim.entry(), cleanup);
    }
  }

  private void evictBlock(CacheEntry entry, List<Runnable> cleanup) {
    Block block = Objects.requireNonNull(entry.block);
    // A full disk tier would delete a block of little value before it is read.
    if (entry.diskCopy == null
        && getDiskCharge(block.getSizeBytes()) <= disk.capacityBytes
        && EvictionPolicy.computeRebuildValue(entry) >= marginalValue) {
      cleanup.add(() -> writeToDisk(entry, block));
    }
    entry.evictedBlock = block;
    removeBlock(entry, cleanup);
  }

  private void writeToDisk(CacheEntry entry, Block block) {
    StoredBlock stored = diskTier.writeBlock(block);
    if (stored == null) {
      return;
    }
    runLocked(
        cleanup -> {
          if (entry.diskCopy != null || !entries.contains(entry)) {
            cleanup.add(() -> diskTier.deleteFile(stored.fileName()));
          } else {
            entry.diskCopy = stored;
            disk.usedBytes += getDiskCharge(stored.getSizeBytes());
            evictFromDisk(cleanup);
          }
        });
  }

  private void evictFromDisk(List<Runnable> cleanup) {
    if (disk.usedBytes <= disk.capacityBytes) {
      return;
    }
    // Copies of blocks that are also in memory go first, so the two tiers add up.
    List<CacheEntry> victims =
        EvictionPolicy.listVictims(
                entries.stream().filter(entry -> entry.diskCopy != null).toList(),
                false,
                sharedScanCount.get() > 0)
            .stream()
            .sorted()
            .map(Victim::entry)
            .sorted(Comparator.comparing(entry -> entry.block == null))
            .toList();
    for (CacheEntry entry : victims) {
      if (disk.usedBytes > EVICTION_TARGET * disk.capacityBytes) {
        removeDiskCopy(entry, cleanup);
      }
    }
  }

  private void removeBlock(CacheEntry entry, List<Runnable> cleanup) {
    Block block = entry.block;
    if (block != null) {
      entry.block = null;
      memoryEntries.remove(entry);
      memory.usedBytes -= getMemoryCharge(block);
      removedBlocks.add(block);
      cleanup.add(block::release);
    }
  }

  private void removeDiskCopy(CacheEntry entry, List<Runnable> cleanup) {
    StoredBlock stored = entry.diskCopy;
    if (stored != null) {
      entry.diskCopy = null;
      disk.usedBytes -= getDiskCharge(stored.getSizeBytes());
      cleanup.add(() -> diskTier.deleteFile(stored.fileName()));
    }
  }

  private static long getMemoryCharge(Block block) {
    return block.getSizeBytes() + ENTRY_OVERHEAD_BYTES;
  }

  private static long getDiskCharge(long sizeBytes) {
    return sizeBytes + DISK_PAGE_BYTES;
  }

  /** The size of one tier. Writers lock the cache. */
  private static final class Tier {
    volatile long capacityBytes;
    volatile long usedBytes;
  }
}
