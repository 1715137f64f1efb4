package io.loglake.cache.block;

import io.loglake.cache.block.BlockGroup.Retention;
import io.loglake.cache.block.CacheEntries.WorkingSet;
import io.loglake.cache.block.EvictionPolicy.Rank;
import io.loglake.cache.block.EvictionPolicy.TierPlan;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Blocks in native memory over local disk. Each tier evicts in the order of {@link EvictionPolicy}.
 * Thread-safe.
 */
public final class BlockCache implements AutoCloseable {
  /** The heap and allocator overhead that a block is charged for. */
  static final int ENTRY_OVERHEAD_BYTES = 256;

  /**
   * This much unevictable memory comes from the reserve, so that a very small tier still has
   * capacity.
   */
  public static final long UNCHARGED_BYTES = 16 << 20;

  /** Evicted blocks that wait for the disk take this much, or twice the size of one eviction. */
  private static final long MIN_WRITE_QUEUE_BYTES = 32 << 20;

  private static final double EVICTION_TARGET = 0.95;

  /** Exceeds the planned share of the disk tier, so that no planned file is deleted. */
  private static final double DISK_EVICTION_TARGET = 0.97;

  /** While no block is evicted, only one in this many plans includes the disk tier. */
  private static final int PLANS_PER_IDLE_DISK_PLAN = 12;

  /** Speculative work stops at this share of a tier. */
  private static final double FREE_SPACE_THRESHOLD = 0.85;

  /** Wide columns are loaded while the blocks in use take less than this share of the memory. */
  private static final double WIDE_COLUMN_THRESHOLD = 0.7;

  /**
   * The blocks of shared scans displace others from at most this share of the memory tier. The rest
   * of them use the reserve for blocks that queries still read.
   */
  private static final double MAX_SHARED_SCAN_SHARE = 0.9;

  /**
   * The blocks in use of the last day keep this share of the memory tier, whatever scans of older
   * rows load or reference.
   */
  private static final double MAX_PROTECTED_SHARE = 0.7;

  /**
   * An index costs as much as tens of scans, so in a full cache the rows before the last day get
   * one only at this score.
   */
  private static final float MIN_OLD_INDEX_SCORE = 32;

  private final Limits limits;
  private final Tier memory;
  private final Tier disk;
  private final IndexBudget indexBudget;
  private final CacheEntries entries = new CacheEntries();
  private final EvictionQueue evictionQueue = new EvictionQueue();

  /** Blocks that have left the cache, which readers may still reference. */
  private final Set<Block> removedBlocks = new HashSet<>();

  private final DiskTier diskTier;
  private final DiskWriteQueue diskWrites;
  private final BlockAdmission admission =
      new BlockAdmission(this::getScanCapacityBytes, System::nanoTime);
  private final Counter diskWrittenBytes;
  private final Counter diskReadBytes;
  private final Counter evictedBytes;
  private final Counter corruptFiles;
  private final AtomicInteger sharedScanCount = new AtomicInteger();
  private boolean isClosed;
  private volatile long unevictableBytes;

  private volatile EvictionPolicy policy = new EvictionPolicy(false);

  /** Whether a shared scan has started or ended since the last plan. */
  private volatile boolean hasRecentSharedScan;

  /** The result of the last {@link EvictionPolicy#planTiers plan}. */
  private volatile TierPlan plan = new TierPlan(0, 0);

  /** About the size of the blocks in memory that no recent query has requested. */
  private volatile long idleBytes;

  private volatile WorkingSet workingSet = new WorkingSet(0, 0, 0);

  /** Whether the disk had capacity for all blocks at the last plan. */
  private boolean fitsDisk;

  private long plansSinceEviction;

  /** The capacity that loads, readers and fragmentation have lately taken from the memory tier. */
  private volatile long displacedBytes;

  /** The native memory that readers leave beyond the capacity of the memory tier. */
  private long reserveBytes;

  /** The part of the reserve that shared scans used at the last eviction. */
  private long excessBytes;

  /**
   * The sizes of a cache.
   *
   * @param residentBytes the resident memory of all blocks, cached or not, which is exceeded only
   *     if all of them are referenced
   * @param nativeBytes the resident memory above which an allocation fails
   * @param diskBytes the limit of the disk tier, which also takes no more than {@code diskShare} of
   *     the space that other files leave
   */
  public record Limits(
      long memoryBytes, long residentBytes, long nativeBytes, long diskBytes, double diskShare) {}

  /**
   * Deletes the files in {@code directory}. Evicted blocks are written on {@code diskWriter}, so
   * that no query waits for the disk to free space.
   */
  public BlockCache(Limits limits, Path directory, Executor diskWriter, MeterRegistry registry) {

    diskWrites = new DiskWriteQueue(diskWriter, this::writeToDisk);
    this.limits = limits;
    memory = new Tier();
    memory.capacityBytes = limits.memoryBytes;
    disk = new Tier();
    indexBudget = new IndexBudget(limits.memoryBytes);
    indexBudget.registerGauges(registry);
    diskTier = new DiskTier(directory);
    memory.registerGauges("loglake.cache.memory", registry);
    disk.registerGauges("loglake.cache.disk", registry);
    Gauge.builder("loglake.cache.pinned.bytes", this, BlockCache::measurePinnedBytes)
        .register(registry);
    Gauge.builder("loglake.cache.recent.bytes", this, cache -> cache.workingSet.recentBytes())
        .register(registry);
    BlockMemory.registerGauges(registry);
    admission.registerGauges(registry);
    diskReadBytes = registry.counter("loglake.cache.disk.read.bytes");
    diskWrittenBytes = registry.counter("loglake.cache.disk.written.bytes");
    evictedBytes = registry.counter("loglake.cache.evicted.bytes");
    corruptFiles = registry.counter("loglake.cache.corrupt.files");
    resizeTiers();
    BlockMemory.addCache(this);
  }

  /** Returns a new reference to a cached block, which the caller must release, or null. */
  public @Nullable Block tryAcquire(BlockGroup group, BlockKey key) {
    return tryAcquire(group, key, 1);
  }

  /** Acquires a block, and counts that as {@code score} requests. */
  public @Nullable Block tryAcquire(BlockGroup group, BlockKey key, float score) {
    CacheEntry entry = group.entries.get(key);
    if (entry == null) {
      return null;
    }
    Block block = entry.block;
    if (block == null || !block.tryRetain()) {
      block = readEvictedBlock(entry);
    }
    if (block != null) {
      entry.addScore(score);
    }
    return block;
  }

  /**
   * Adds a block as if it had been requested {@code score} times. The caller keeps its reference.
   */
  public void insertBlock(BlockGroup group, BlockKey key, Block block, float score) {
    long rebuildNanos = group.rebuildNanos.applyAsLong(key);
    runLocked(
        cleanup -> {
          if (group.isDropped || isClosed) {
            return;
          }
          CacheEntry entry = addEntry(group, key, block.getSizeBytes());
          entry.rebuildNanos = rebuildNanos;
          entry.addScore(score);
          // A rare column is evicted first, so it would be gone before the next plan.
          entry.isPlannedForDisk |=
              disk.capacityBytes > 0 && group.isRare.test(key) && policy.isWorthFile(entry, plan);
          if (entry.block == null && block.tryRetain()) {
            entry.block = block;
            evictionQueue.addEntry(entry);
            removedBlocks.remove(block);
            memory.usedBytes += getMemoryCharge(block);
            indexBudget.addBlock(key, getMemoryCharge(block));
            evictFromMemory(cleanup);
          }
        });
  }

  Limits getLimits() {
    return limits;
  }

  public BlockAdmission getAdmission() {
    return admission;
  }

  /** Returns the memory that scans of old rows may reference without displacing the last day. */
  public long getScanCapacityBytes() {
    return memory.capacityBytes
        - Math.max(0, unevictableBytes - UNCHARGED_BYTES)
        - Math.min(workingSet.recentBytes(), getMaxProtectedBytes());
  }

  private long getMaxProtectedBytes() {
    return (long) (MAX_PROTECTED_SHARE * memory.capacityBytes);
  }

  /**
   * Frees unprotected blocks that no reader references, or else a block that waits for the disk,
   * and returns whether there was any.
   */
  boolean evictUnprotectedBlocks(long neededBytes) {
    displacedBytes =
        Math.max(0, memory.capacityBytes - (long) (EVICTION_TARGET * memory.usedBytes));
    long batchBytes = (long) ((1 - EVICTION_TARGET) * memory.usedBytes);
    return evictUnreferencedBlocks(Math.max(neededBytes, batchBytes), Rank.SHARED_SCAN)
        || diskWrites.cancelLastWrite();
  }

  /** Like {@link #evictUnprotectedBlocks}, and then takes {@code neededBytes} of the others. */
  boolean evictUnreferencedBlocks(long neededBytes) {
    return evictUnprotectedBlocks(neededBytes)
        || evictUnreferencedBlocks(neededBytes, Rank.RECENT_SHARED_SCAN);
  }

  private boolean evictUnreferencedBlocks(long neededBytes, Rank maxRank) {
    List<Runnable> cleanup = new ArrayList<>();
    synchronized (this) {
      long targetBytes = memory.usedBytes - neededBytes;
      evictionQueue.startEviction(getMaxProtectedBytes(), false);
      while (memory.usedBytes > targetBytes
          && evictionQueue.findVictim(maxRank, false) instanceof CacheEntry victim) {
        evictBlock(victim, cleanup);
      }
    }
    cleanup.forEach(Runnable::run);
    return !cleanup.isEmpty();
  }

  /** Removes all blocks of {@code group} and ignores its later insertions. */
  public void dropGroup(BlockGroup group) {
    group.isDropped = true;
    dropBlocks(group, _ -> true);
  }

  /** Removes the blocks of {@code group} whose keys match. */
  public void dropBlocks(BlockGroup group, Predicate<BlockKey> isDropped) {
    runLocked(
        cleanup -> {
          for (CacheEntry entry : group.entries.values()) {
            if (isDropped.test(entry.key)) {
              removeEntry(entry, cleanup);
            }
          }
        });
  }

  /**
   * Removes the least requested indexes until the entries and keys of the rest take at most {@code
   * maxHeapBytes}. The tiers' sizes do not bound those, because an index can be very small.
   */
  public void dropExcessIndexes(long maxHeapBytes) {
    synchronized (this) {
      if (entries.getMaxIndexHeapBytes() <= maxHeapBytes) {
        return;
      }
    }
    List<CacheEntry> excess = EvictionPolicy.listExcessIndexes(listEntries(), maxHeapBytes);
    runLocked(cleanup -> excess.forEach(entry -> removeEntry(entry, cleanup)));
  }

  /**
   * Charges the memory tier for native memory that cannot be evicted; a negative size returns it.
   */
  public void addUnevictableBytes(long sizeBytes) {
    runLocked(
        cleanup -> {
          memory.usedBytes -= Math.max(0, unevictableBytes - UNCHARGED_BYTES);
          unevictableBytes += sizeBytes;
          memory.usedBytes += Math.max(0, unevictableBytes - UNCHARGED_BYTES);
          evictFromMemory(cleanup);
        });
  }

  /** Ages the scores and removes evicted blocks that have not been requested for a while. */
  public synchronized void decayScores(Duration elapsed) {
    displacedBytes = (long) (ScoreDecay.computeFactor(elapsed.toMillis()) * displacedBytes);
    evictionQueue.resetOrder(policy);
    workingSet = entries.decayScores(elapsed.toMillis());
    idleBytes = workingSet.idleBytes();
  }

  /** Decides again which blocks belong on disk, and which optional indexes to keep and build. */
  public void planTiers() {
    List<CacheEntry> allEntries = listEntries();

    // Scans of a protected day join no pass, so passes then have few members.
    boolean protectsRecentBlocks = hasRecentBlocks() && keepsRecentBlocks();
    policy =
        new EvictionPolicy(
            !protectsRecentBlocks && (hasRecentSharedScan || sharedScanCount.get() > 0));
    hasRecentSharedScan = false;
    boolean needsPlan;
    synchronized (this) {
      needsPlan = !fitsDisk;
      fitsDisk = entries.getDiskBytes() < EvictionPolicy.PLANNED_SHARE * disk.capacityBytes;
      needsPlan |= !fitsDisk;
      // The plan sorts all entries several times, and matters only to evictions.
      needsPlan &=
          fitsDisk
              || plan.marginalValue() > 0
              || plansSinceEviction++ % PLANS_PER_IDLE_DISK_PLAN == 0;
    }
    if (needsPlan) {
      plan =
          policy.planTiers(
              allEntries,
              memory.capacityBytes,
              protectsRecentBlocks ? (long) (EVICTION_TARGET * getMaxProtectedBytes()) : 0,
              disk.capacityBytes);
    }
    List<CacheEntry> excessIndexes =
        indexBudget.planIndexes(
            allEntries, memory.capacityBytes - Math.max(0, unevictableBytes - UNCHARGED_BYTES));
    runLocked(
        cleanup -> {
          evictionQueue.resetOrder(policy);
          for (CacheEntry entry : excessIndexes) {
            removeBlock(entry, cleanup);
            removeDiskCopy(entry, cleanup);
          }
        });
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
    return !isOvercommitted()
        && memory.usedBytes + displacedBytes < FREE_SPACE_THRESHOLD * memory.capacityBytes;
  }

  /** Returns whether new blocks would displace only budgeted indexes and blocks out of use. */
  public boolean hasReclaimableMemory() {
    return !isOvercommitted() && indexBudget.getCapacityBytes() > displacedBytes;
  }

  /**
   * Returns whether the budget of optional indexes has room for {@code key} of {@code sizeBytes},
   * which would have saved recent scans {@code savedNanos}.
   */
  public boolean admitsIndex(BlockKey key, long sizeBytes, double savedNanos) {
    return indexBudget.admitsIndex(key, sizeBytes, savedNanos);
  }

  /**
   * Returns whether an optional block is cached, or has enough value to be built. The call counts
   * as a request for a block that is not cached.
   */
  public boolean shouldBuildIndex(BlockGroup group, BlockKey key) {
    if (hasFreeMemory() || group.contains(key)) {
      return true;
    }
    boolean isOld = hasRecentBlocks() && !group.isRecent.getAsBoolean();
    if (!isOld && !isOvercommitted()) {
      return true;
    }
    CacheEntry entry = group.entries.get(key);
    if (entry == null) {
      synchronized (this) {
        if (group.isDropped) {
          return false;
        }
        // The size is unknown until its second request builds it.
        entry = addEntry(group, key, 0);
      }
    }
    boolean isRepeated = entry.score > 0;
    entry.score += 1;
    if (isOld && entry.score < MIN_OLD_INDEX_SCORE) {
      return false;
    }
    if (entry.sizeBytes == 0) {
      return isRepeated;
    }
    return policy.shouldRebuildIndex(entry, plan.marginalValue());
  }

  /** Returns the limit of all blocks, including those that only readers reference. */
  public long getResidentLimitBytes() {
    return BlockMemory.getLimitBytes();
  }

  /** Returns whether scans repeatedly read rows of the last day. */
  public boolean hasRecentBlocks() {
    return workingSet.recentBytes() > 0;
  }

  /** Returns whether misses, if there are any, are mostly of rows before the last day. */
  public boolean keepsRecentBlocks() {
    return workingSet.recentBytes() <= Math.max(getMaxProtectedBytes(), workingSet.oldBytes());
  }

  /** Notes that {@code count} shared scans have started, or ended if it is negative. */
  public void addSharedScans(int count) {
    sharedScanCount.addAndGet(count);
    hasRecentSharedScan = true;
    if (count < 0) {
      evictionQueue.recordSharedScanEnd();
    }
  }

  /** Returns whether a wide column of {@code sizeBytes} would displace no block that is in use. */
  public boolean hasCapacityForWideColumn(long sizeBytes) {
    return !isOvercommitted()
        && sizeBytes + memory.usedBytes + displacedBytes - idleBytes
            < WIDE_COLUMN_THRESHOLD * memory.capacityBytes;
  }

  /** Returns whether the reused blocks exceed both tiers together. */
  public boolean isOvercommitted() {
    return plan.marginalValue() >= EvictionPolicy.MIN_REUSED_SCORE;
  }

  public long getMemoryBytes() {
    return memory.usedBytes;
  }

  public long getMemoryCapacityBytes() {
    return memory.capacityBytes;
  }

  /** Frees the memory. The next process deletes the files. */
  @Override
  public void close() {
    BlockMemory.removeCache(this);
    runLocked(
        cleanup -> {
          isClosed = true;
          for (CacheEntry entry : entries.listEntries()) {
            removeBlock(entry, cleanup);
            entries.removeEntry(entry);
          }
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

  private synchronized List<CacheEntry> listEntries() {
    return entries.listEntries();
  }

  private void removeEntry(CacheEntry entry, List<Runnable> cleanup) {
    entries.removeEntry(entry);
    removeBlock(entry, cleanup);
    removeDiskCopy(entry, cleanup);
  }

  private CacheEntry addEntry(BlockGroup group, BlockKey key, long sizeBytes) {
    CacheEntry entry = group.entries.computeIfAbsent(key, _ -> new CacheEntry(group, key));
    if (entries.putEntry(entry, sizeBytes)) {
      entry.isPlannedForDisk = plan.marginalValue() == 0 && disk.capacityBytes > 0;
    }
    return entry;
  }

  /**
   * Returns the size of the removed blocks that are still referenced, and shrinks the memory tier
   * to leave capacity for them.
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

        block = diskTier.readBlock(stored);
        if (block == null) {
          corruptFiles.increment(entry.diskCopy == null ? 0 : 1);
          runLocked(cleanup -> removeDiskCopy(entry, cleanup));
          return null;
        }
        diskReadBytes.increment((double) block.getSizeBytes());
      }
      insertBlock(entry.group, entry.key, block, 0);
      return block;
    }
  }

  private void evictFromMemory(List<Runnable> cleanup) {
    if (memory.usedBytes <= memory.capacityBytes + (sharedScanCount.get() > 0 ? excessBytes : 0)) {
      return;
    }
    evictionQueue.startEviction(getMaxProtectedBytes(), true);
    excessBytes = 0;
    // A referenced block moves to the reserve, so a one-off scan displaces no better block.
    while (evictionQueue.findVictim(Rank.RECENT_SHARED_SCAN, true) instanceof CacheEntry victim) {
      long maxSharedBytes = (long) (MAX_SHARED_SCAN_SHARE * memory.capacityBytes);
      excessBytes =
          Math.clamp(
              evictionQueue.getSharedScanBytes() - maxSharedBytes, excessBytes, reserveBytes);
      if (memory.usedBytes <= EVICTION_TARGET * memory.capacityBytes + excessBytes) {
        return;
      }
      evictBlock(victim, cleanup);
    }
  }

  private void evictBlock(CacheEntry entry, List<Runnable> cleanup) {
    Block block = Objects.requireNonNull(entry.block);
    evictedBytes.increment((double) entry.sizeBytes);
    plansSinceEviction = 0;
    idleBytes = Math.max(0, idleBytes - entry.sizeBytes);
    double maxPendingBytes =
        Math.max(MIN_WRITE_QUEUE_BYTES, 2 * (1 - EVICTION_TARGET) * memory.capacityBytes);
    if ((fitsDisk ? entry.group.retention.get() != Retention.UNUSED : entry.isPlannedForDisk)
        && entry.diskCopy == null
        && !entry.isWritePending
        && diskWrites.getPendingBytes() < maxPendingBytes
        && block.tryRetain()) {
      cleanup.add(diskWrites.addWrite(entry, block));
    }
    entry.evictedBlock = block;
    removeBlock(entry, cleanup);
  }

  private void writeToDisk(CacheEntry entry, Block block) {
    if (entry.diskCopy != null
        || entry.key.isWide()
        || getDiskCharge(block.getSizeBytes()) > disk.capacityBytes) {
      return;
    }
    StoredBlock stored = diskTier.writeBlock(block);
    if (stored == null) {
      return;
    }
    diskWrittenBytes.increment((double) stored.getSizeBytes());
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
    for (CacheEntry entry :
        policy.sortDiskVictims(
            entries.listEntries().stream().filter(stored -> stored.diskCopy != null))) {
      if (disk.usedBytes > DISK_EVICTION_TARGET * disk.capacityBytes) {
        removeDiskCopy(entry, cleanup);
      }
    }
  }

  private void removeBlock(CacheEntry entry, List<Runnable> cleanup) {
    Block block = entry.block;
    if (block != null) {
      evictionQueue.removeEntry(entry);
      entry.block = null;
      memory.usedBytes -= getMemoryCharge(block);
      indexBudget.addBlock(entry.key, -getMemoryCharge(block));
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

  static long getMemoryCharge(Block block) {
    return block.getSizeBytes() + ENTRY_OVERHEAD_BYTES;
  }

  private static long getDiskCharge(long sizeBytes) {
    return sizeBytes + DiskTier.FILE_OVERHEAD_BYTES;
  }
}
