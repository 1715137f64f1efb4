package io.loglake.cache.block;

import io.loglake.cache.block.BlockGroup.Retention;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Ranks blocks for eviction: standby blocks first, then those that were requested once, so that a
 * one-off scan does not displace the working set, and then those that save the least work per byte.
 */
final class EvictionPolicy {
  static final float MIN_REUSED_SCORE = 2;

  /** The fixed cost of reading a file, as an equivalent size. */
  private static final int DISK_READ_COST_BYTES = 64 << 10;

  /**
   * A shared scan loads a block once however many queries read it, so requests beyond about one in
   * every pass add nothing to its value.
   */
  private static final float MAX_SHARED_SCORE = 8;

  /**
   * A small index that many scans of one pass read saves time even if it is evicted after the pass.
   */
  private static final float MIN_PASS_INDEX_SCORE = 16;

  private static final double MIN_PASS_INDEX_VALUE = 16 * MAX_SHARED_SCORE;

  private EvictionPolicy() {}

  /** A candidate for eviction. The least one is evicted first. */
  record Victim(CacheEntry entry, Retention retention, double value) implements Comparable<Victim> {
    @Override
    public int compareTo(Victim other) {
      return retention != other.retention
          ? retention.compareTo(other.retention)
          : Double.compare(value, other.value);
    }
  }

  /**
   * Ranks {@code candidates} for eviction. {@code movesToDisk} says whether a miss would read a
   * file or build the block again.
   */
  static List<Victim> listVictims(
      Collection<CacheEntry> candidates, boolean movesToDisk, boolean hasSharedScans) {
    float maxScore = hasSharedScans ? MAX_SHARED_SCORE : Float.MAX_VALUE;
    Map<BlockGroup, Retention> retentionByGroup = new IdentityHashMap<>();
    List<Victim> victims = new ArrayList<>(candidates.size());
    for (CacheEntry entry : candidates) {
      Retention groupRetention =
          retentionByGroup.computeIfAbsent(entry.group, group -> group.retention.get());
      long fixedCostBytes =
          movesToDisk ? DISK_READ_COST_BYTES : entry.group.rebuildCostBytes.applyAsLong(entry.name);
      victims.add(
          new Victim(
              entry,
              getRetention(entry, groupRetention),
              computeValue(entry, maxScore, fixedCostBytes)));
    }
    return victims;
  }

  /** Returns the value of the best entry that does not fit in {@code capacityBytes}, or 0. */
  static double findMarginalValue(Collection<CacheEntry> entries, double capacityBytes) {
    double freeBytes = capacityBytes;
    for (Victim block :
        entries.stream()
            .filter(entry -> entry.group.retention.get() != Retention.STANDBY)
            .map(entry -> new Victim(entry, Retention.NORMAL, computeRebuildValue(entry)))
            .sorted(Comparator.reverseOrder())
            .toList()) {
      freeBytes -= (double) block.entry.sizeBytes;
      if (freeBytes < 0) {
        return block.value;
      }
    }
    return 0;
  }

  /** Returns whether an evicted index would stay cached, or would save time within one pass. */
  static boolean isWorthRebuilding(CacheEntry entry, double marginalValue) {
    double value = computeRebuildValue(entry);
    return value > marginalValue
        || (entry.score >= MIN_PASS_INDEX_SCORE && value >= MIN_PASS_INDEX_VALUE);
  }

  static double computeRebuildValue(CacheEntry entry) {
    return computeValue(
        entry, MAX_SHARED_SCORE, entry.group.rebuildCostBytes.applyAsLong(entry.name));
  }

  /** A block that was requested once belongs to a one-off scan, whatever else reads its shard. */
  static Retention getRetention(CacheEntry entry, Retention retention) {
    return retention == Retention.SHARED_SCAN && entry.score < MIN_REUSED_SCORE
        ? Retention.NORMAL
        : retention;
  }

  /** Returns the work that a block saves per byte; below {@link #MIN_REUSED_SCORE}, its score. */
  private static double computeValue(CacheEntry entry, float maxScore, long fixedCostBytes) {
    float score = Math.min(entry.score, maxScore);
    return score < MIN_REUSED_SCORE
        ? score
        : score
            * (1 + (double) fixedCostBytes / (entry.sizeBytes + BlockCache.ENTRY_OVERHEAD_BYTES));
  }
}
