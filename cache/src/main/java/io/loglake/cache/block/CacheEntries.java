package io.loglake.cache.block;

import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * The entries of all blocks, cached or evicted. Its totals let periodic work skip passes over the
 * entries, each of which misses the CPU cache. {@link BlockCache} guards it.
 */
final class CacheEntries {
  private final Set<CacheEntry> entries = new ReferenceOpenHashSet<>();
  private long diskBytes;
  private long indexHeapBytes;

  /**
   * @param recentBytes the reused blocks of shards in use, cached or not, with rows of the last day
   * @param oldBytes the other reused blocks
   * @param idleBytes the blocks in memory that no recent query has requested
   */
  record WorkingSet(long recentBytes, long oldBytes, long idleBytes) {}

  /** Sets the size of {@code entry}, and returns whether the entry is new. */
  boolean putEntry(CacheEntry entry, long sizeBytes) {
    boolean isNew = entries.add(entry);
    if (!isNew) {
      addTotals(entry, -1);
    }
    entry.sizeBytes = sizeBytes;
    addTotals(entry, 1);
    return isNew;
  }

  void removeEntry(CacheEntry entry) {
    if (entries.remove(entry)) {
      addTotals(entry, -1);
    }
    entry.group.entries.remove(entry.key, entry);
  }

  boolean contains(CacheEntry entry) {
    return entries.contains(entry);
  }

  List<CacheEntry> listEntries() {
    return List.copyOf(entries);
  }

  /** Returns the disk space that all blocks would take. */
  long getDiskBytes() {
    return diskBytes;
  }

  /** Returns the heap of the entries of indexes if no two of them shared a key. */
  long getMaxIndexHeapBytes() {
    return indexHeapBytes;
  }

  /**
   * Ages the scores, and removes the evicted entries that have not been requested for a while.
   * Returns the working set before that.
   */
  WorkingSet decayScores(long elapsedMillis) {
    float factor = ScoreDecay.computeFactor(elapsedMillis);
    float slowFactor = ScoreDecay.computeSlowFactor(elapsedMillis);
    long recentBytes = 0;
    long reusedBytes = 0;
    long idleBytes = 0;
    for (Iterator<CacheEntry> iterator = entries.iterator(); iterator.hasNext(); ) {
      CacheEntry entry = iterator.next();
      if (entry.score >= EvictionPolicy.MIN_REUSED_SCORE && !entry.key.isWide()) {
        // The scores of a shard that has moved to another node take minutes to decay.
        long sizeBytes =
            entry.group.retention.get() == BlockGroup.Retention.UNUSED ? 0 : entry.sizeBytes;
        reusedBytes += sizeBytes;
        recentBytes += entry.group.isRecent.getAsBoolean() ? sizeBytes : 0;
      } else if (entry.score < EvictionPolicy.MAX_IDLE_SCORE
          && entry.slowScore < EvictionPolicy.MIN_REUSED_SCORE
          && entry.block != null) {
        idleBytes += entry.sizeBytes;
      }
      entry.score *= factor;
      entry.missingScoreShare *= factor;
      entry.slowScore *= slowFactor;
      if (Math.max(entry.score, entry.slowScore) < ScoreDecay.MIN_REMEMBERED_SCORE
          && !entry.isCached()) {
        iterator.remove();
        addTotals(entry, -1);
        entry.group.entries.remove(entry.key, entry);
      }
    }
    return new WorkingSet(recentBytes, reusedBytes - recentBytes, idleBytes);
  }

  private void addTotals(CacheEntry entry, int sign) {
    diskBytes += sign * (entry.sizeBytes + DiskTier.FILE_OVERHEAD_BYTES);
    indexHeapBytes += sign * entry.maxIndexHeapBytes;
  }
}
