package io.loglake.cache.block;

import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** A namespace of a {@link BlockCache} whose blocks are dropped together. */
public final class BlockGroup {
  private static final int MAX_QUICK_FILE_BYTES = 1 << 20;

  final ConcurrentHashMap<Object, CacheEntry> entries = new ConcurrentHashMap<>();
  final BooleanSupplier isStandby;
  final long rebuildCostBytes;
  volatile boolean isDropped;

  /**
   * @param isStandby whether the blocks are kept only for a failover: then they go to disk, and are
   *     evicted before all others
   * @param rebuildCostBytes the cost of building a block again that does not depend on its size, as
   *     an equivalent size
   */
  public BlockGroup(BooleanSupplier isStandby, long rebuildCostBytes) {
    this.isStandby = isStandby;
    this.rebuildCostBytes = rebuildCostBytes;
  }

  public BlockGroup() {
    this(() -> false, 0);
  }

  /** Returns whether the block is in memory or on disk. */
  public boolean contains(Object name) {
    CacheEntry entry = entries.get(name);
    return entry != null && (entry.block != null || entry.diskCopy != null);
  }

  public boolean isInMemory(Object name) {
    CacheEntry entry = entries.get(name);
    return entry != null && entry.block != null;
  }

  /**
   * Returns whether the block is in memory, or is a file that takes less time to read than a remote
   * request.
   */
  public boolean isQuickToRead(Object name) {
    CacheEntry entry = entries.get(name);
    return entry != null
        && (entry.block != null
            || (entry.diskCopy != null && entry.sizeBytes <= MAX_QUICK_FILE_BYTES));
  }

  /** Returns the size of the blocks that are in memory or on disk. */
  public long getSizeBytes() {
    return entries.values().stream()
        .filter(entry -> contains(entry.name))
        .mapToLong(entry -> entry.sizeBytes)
        .sum();
  }
}
