package io.loglake.cache.dictionary;

import com.github.benmanes.caffeine.cache.Cache;

/** Measures on-heap caches that have a maximum weight. */
public final class CacheWeights {
  private CacheWeights() {}

  public static long getWeight(Cache<?, ?> cache) {
    return cache.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }
}
