package io.loglake.cache.block;

import java.util.Collection;

/** The sizes of the reused blocks, cached or not, with rows of the last day and without. */
record WorkingSet(long recentBytes, long oldBytes) {
  static WorkingSet measureEntries(Collection<CacheEntry> entries) {
    long recentBytes = 0;
    long totalBytes = 0;
    for (CacheEntry entry : entries) {
      if (entry.score >= EvictionPolicy.MIN_REUSED_SCORE && !entry.key.isWide()) {
        totalBytes += entry.sizeBytes;
        recentBytes += entry.group.isRecent.getAsBoolean() ? entry.sizeBytes : 0;
      }
    }
    return new WorkingSet(recentBytes, totalBytes - recentBytes);
  }
}
