package io.loglake.cache.block;

import org.jspecify.annotations.Nullable;

/**
 * The state of one block. An entry outlives the eviction of its block, so that a block that is
 * requested again and again accumulates the score to stay. Writers lock the cache.
 */
final class CacheEntry {
  final BlockGroup group;
  final Object name;
  volatile @Nullable Block block;
  volatile DiskTier.@Nullable Copy diskCopy;

  /** The exponentially decayed number of requests. Concurrent updates may be lost. */
  float score;

  CacheEntry(BlockGroup group, Object name) {
    this.group = group;
    this.name = name;
  }
}
