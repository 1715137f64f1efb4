package io.loglake.cache.block;

import java.util.concurrent.ConcurrentHashMap;

/** A namespace of a {@link BlockCache} whose blocks are dropped together. */
public final class BlockGroup {
  final ConcurrentHashMap<Object, CacheEntry> entries = new ConcurrentHashMap<>();
  volatile boolean isDropped;

  /** Returns whether the block is in memory or on disk. */
  public boolean contains(Object name) {
    CacheEntry entry = entries.get(name);
    return entry != null && (entry.block != null || entry.diskCopy != null);
  }

  public boolean isInMemory(Object name) {
    CacheEntry entry = entries.get(name);
    return entry != null && entry.block != null;
  }
}
