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

  /**
   * The block that was evicted last, which can be shared for as long as a reader keeps it alive.
   */
  volatile @Nullable Block evictedBlock;

  volatile @Nullable StoredBlock diskCopy;
  volatile long sizeBytes;

  /** The exponentially decayed number of requests. Concurrent updates may be lost. */
  float score;

  CacheEntry(BlockGroup group, Object name) {
    this.group = group;
    this.name = name;
  }
}
