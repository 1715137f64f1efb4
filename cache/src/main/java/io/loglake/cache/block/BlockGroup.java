package io.loglake.cache.block;

import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** A namespace of a {@link BlockCache} whose blocks are dropped together. */
public final class BlockGroup {
  private static final int MAX_QUICK_FILE_BYTES = 1 << 20;

  final ConcurrentHashMap<Object, CacheEntry> entries = new ConcurrentHashMap<>();
  final Supplier<Retention> retention;
  final ToLongFunction<Object> rebuildCostBytes;
  volatile boolean isDropped;

  /** Why the blocks of a group are cached, in the order of eviction. */
  public enum Retention {
    /** Only for a failover. The blocks go straight to disk. */
    STANDBY,
    NORMAL,
    /** Several waiting scans are about to read them. */
    SHARED_SCAN
  }

  /**
   * Creates an empty group.
   *
   * @param rebuildCostBytes for the name of a block, the cost of building it again that does not
   *     depend on its size, as an equivalent size
   */
  public BlockGroup(Supplier<Retention> retention, ToLongFunction<Object> rebuildCostBytes) {
    this.retention = retention;
    this.rebuildCostBytes = rebuildCostBytes;
  }

  public BlockGroup() {
    this(() -> Retention.NORMAL, _ -> 0);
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
