package io.loglake.cache.block;

import io.loglake.cache.block.BlockGroup.Retention;
import io.loglake.core.cost.CostModel;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Gives each block a value, which has three ranges. The highest is for reused blocks, by the work
 * that they save per byte. Blocks that were requested once follow, so a one-off scan does not
 * displace the working set. The lowest is for blocks that only scans with rare columns read.
 *
 * @param hasSharedScans whether passes lately shared their loads
 */
record EvictionPolicy(boolean hasSharedScans) {
  static final float MIN_REUSED_SCORE = 2;

  /** A block reaches this score about four minutes after a single request. */
  static final float MAX_IDLE_SCORE = 0.05f;

  /** A wide column ranks below any block that was requested in the last minute. */
  private static final float MAX_WIDE_SCORE = 0.4f;

  /** The limit of the score in shared scans, where a pass loads a block once for all requests. */
  private static final float MAX_SHARED_SCORE = 12;

  /** An index is expected to save each scan this share of the cost of loading a column. */
  private static final double INDEX_SAVING_SHARE = 0.03;

  /** A block replaces one on disk only at this multiple of its value, so noise causes no writes. */
  private static final double DISK_HYSTERESIS = 1.5;

  /** The share of a tier that is planned. The rest is for new blocks. */
  static final double PLANNED_SHARE = 0.95;

  /** During shared scans, the rest of the memory holds the shards of the open passes. */
  private static final double RESIDENT_SHARE = 0.6;

  /** The heap of an entry with its block, its file's description and its nodes in hash tables. */
  static final int ENTRY_HEAP_BYTES = 512;

  /** The classes of blocks in memory, in the order of eviction. */
  enum Rank {
    UNUSED,
    NORMAL,
    SHARED_SCAN,
    /** In use, and with rows of the last day. */
    PROTECTED,
    RECENT_SHARED_SCAN
  }

  /**
   * @param marginalValue the value of the best block that does not fit both tiers together, or 0
   * @param minDiskValue the least disk value of a planned file, or 0 if the disk has room
   */
  record TierPlan(double marginalValue, double minDiskValue) {}

  /** A candidate for eviction. The least one is evicted first. */
  record Victim(CacheEntry entry, Rank rank, double value) implements Comparable<Victim> {
    @Override
    public int compareTo(Victim other) {
      return rank != other.rank ? rank.compareTo(other.rank) : Double.compare(value, other.value);
    }

    boolean isInSharedScan() {
      return rank == Rank.SHARED_SCAN || rank == Rank.RECENT_SHARED_SCAN;
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isCurrent() {
      return entry.victim == this;
    }
  }

  /** Returns the present rank and value of a block in memory. */
  Victim createVictim(CacheEntry entry) {
    Rank rank = computeRank(entry.group);
    boolean isOfOtherScan = entry.score <= MAX_WIDE_SCORE || entry.key.isWide();
    return new Victim(
        entry,
        rank != Rank.UNUSED && isOfOtherScan ? Rank.NORMAL : rank,
        entry.isPlannedForDisk
            ? computeValue(entry, CostModel.REQUEST_NANOS)
            : computeRebuildValue(entry));
  }

  private static Rank computeRank(BlockGroup group) {
    boolean isRecent = group.isRecent.getAsBoolean();
    return switch (group.retention.get()) {
      case UNUSED -> Rank.UNUSED;
      case NORMAL -> isRecent ? Rank.PROTECTED : Rank.NORMAL;
      case SHARED_SCAN -> isRecent ? Rank.RECENT_SHARED_SCAN : Rank.SHARED_SCAN;
    };
  }

  /**
   * Returns the least requested of {@code entries} that are indexes beyond {@code maxHeapBytes}.
   */
  static List<CacheEntry> listExcessIndexes(List<CacheEntry> entries, long maxHeapBytes) {
    List<CacheEntry> indexes =
        entries.stream().filter(entry -> entry.key instanceof BlockKey.Index).toList();
    if (countFittingIndexes(indexes, maxHeapBytes) == indexes.size()) {
      return List.of();
    }
    indexes = sortEntries(indexes.stream(), entry -> -entry.score);
    return indexes.subList(countFittingIndexes(indexes, maxHeapBytes), indexes.size());
  }

  private static int countFittingIndexes(List<CacheEntry> indexes, long maxHeapBytes) {
    Set<BlockKey> chargedKeys = new HashSet<>();
    long heapBytes = 0;
    for (int index = 0; index < indexes.size(); index++) {
      BlockKey.Index key = (BlockKey.Index) indexes.get(index).key;
      heapBytes += ENTRY_HEAP_BYTES + (chargedKeys.add(key) ? key.estimateHeapBytes() : 0);
      if (heapBytes > maxHeapBytes) {
        return index;
      }
    }
    return indexes.size();
  }

  /** Returns {@code candidates} in the order in which their files are deleted. */
  List<CacheEntry> sortDiskVictims(Stream<CacheEntry> candidates) {
    return sortEntries(candidates, this::computeDiskValue).stream()
        .sorted(
            Comparator.comparing((CacheEntry entry) -> entry.isPlannedForDisk)
                .thenComparing(entry -> entry.block == null))
        .toList();
  }

  /**
   * Plans the disk tier for those blocks beyond the memory whose files save the most CPU time per
   * byte, which few blocks of a local stored segment do. A scan that cycles over more data than
   * both tiers then finds the same files in every cycle, and writes none.
   *
   * @param protectedBytes the memory that recent blocks may take, whatever the value of others
   */
  TierPlan planTiers(
      List<CacheEntry> entries, long memoryBytes, long protectedBytes, long diskBytes) {
    List<CacheEntry> candidates =
        entries.stream()
            .filter(
                entry ->
                    entry.sizeBytes > 0
                        && !entry.key.isWide()
                        && entry.group.retention.get() != Retention.UNUSED)
            .toList();
    double plannedDiskBytes = PLANNED_SHARE * diskBytes;
    double marginalValue = 0;
    double minDiskValue = 0;
    if (countFitting(candidates, plannedDiskBytes, DiskTier.FILE_OVERHEAD_BYTES)
        < candidates.size()) {
      Set<CacheEntry> protectedEntries = selectProtectedEntries(candidates, protectedBytes);
      // Scans of old rows and passes move their blocks through a part of the memory.
      double plannedMemoryBytes =
          Math.max(
              0,
              (hasSharedScans || !protectedEntries.isEmpty() ? RESIDENT_SHARE : PLANNED_SHARE)
                      * memoryBytes
                  - protectedEntries.stream().mapToLong(entry -> entry.sizeBytes).sum());
      candidates.forEach(
          entry -> entry.rebuildNanos = entry.group.rebuildNanos.applyAsLong(entry.key));
      List<CacheEntry> others =
          sortEntries(
              candidates.stream().filter(entry -> !protectedEntries.contains(entry)),
              entry -> -computeRebuildValue(entry) / getHysteresis(entry));
      int keptCount =
          countFitting(
              others, plannedMemoryBytes + plannedDiskBytes, BlockCache.ENTRY_OVERHEAD_BYTES);
      marginalValue = keptCount < others.size() ? computeRebuildValue(others.get(keptCount)) : 0;
      int residentCount = countFitting(others, plannedMemoryBytes, BlockCache.ENTRY_OVERHEAD_BYTES);
      candidates =
          new ArrayList<>(
              sortEntries(
                  others.stream().skip(residentCount),
                  entry -> -computeDiskValue(entry) * getHysteresis(entry)));
      candidates.addAll(others.subList(0, residentCount).reversed());
      int plannedCount = countFitting(candidates, plannedDiskBytes, DiskTier.FILE_OVERHEAD_BYTES);
      if (plannedCount < others.size() - residentCount) {
        minDiskValue = computeDiskValue(candidates.get(Math.max(0, plannedCount - 1)));
      }
      candidates = candidates.subList(0, plannedCount);
    }
    Set<CacheEntry> planned = new ReferenceOpenHashSet<>(candidates);
    entries.forEach(entry -> entry.isPlannedForDisk = planned.contains(entry));
    return new TierPlan(marginalValue, minDiskValue);
  }

  /** Returns whether the next plan is likely to give {@code entry} a file. */
  boolean isWorthFile(CacheEntry entry, TierPlan plan) {
    return !entry.key.isWide() && computeDiskValue(entry) > DISK_HYSTERESIS * plan.minDiskValue;
  }

  /** Returns the CPU time that a file of the block saves per byte, whichever scans request it. */
  private double computeDiskValue(CacheEntry entry) {
    double requestCount = Math.max(entry.score, entry.slowScore / ScoreDecay.SLOW_HALF_LIFE_FACTOR);
    return (hasSharedScans ? saturate(requestCount, MAX_SHARED_SCORE) : requestCount)
        * Math.max(1, entry.rebuildNanos - CostModel.REQUEST_NANOS)
        / (entry.sizeBytes + DiskTier.FILE_OVERHEAD_BYTES);
  }

  private Set<CacheEntry> selectProtectedEntries(List<CacheEntry> entries, long protectedBytes) {
    List<CacheEntry> recent =
        sortEntries(
            entries.stream()
                .filter(
                    entry ->
                        protectedBytes > 0
                            && entry.score > MAX_WIDE_SCORE
                            && entry.group.isRecent.getAsBoolean()),
            entry -> -computeValue(entry, CostModel.REQUEST_NANOS));
    return new ReferenceOpenHashSet<>(
        recent.subList(0, countFitting(recent, protectedBytes, BlockCache.ENTRY_OVERHEAD_BYTES)));
  }

  /** Returns whether an evicted index would stay cached, or would save time within one pass. */
  boolean shouldRebuildIndex(CacheEntry entry, double marginalValue) {
    double scansPerPass = entry.score / MAX_SHARED_SCORE;
    return computeRebuildValue(entry) > DISK_HYSTERESIS * marginalValue
        || scansPerPass
                * INDEX_SAVING_SHARE
                * entry.group.rebuildNanos.applyAsLong(BlockKey.Structure.TIMES)
            > entry.rebuildNanos;
  }

  private double computeRebuildValue(CacheEntry entry) {
    return computeValue(entry, entry.rebuildNanos);
  }

  private double computeValue(CacheEntry entry, long fixedNanos) {
    float score = entry.key.isWide() ? Math.min(entry.score, MAX_WIDE_SCORE) : entry.score;
    double costPerByte =
        CostModel.BLOCK_READ_NANOS_PER_BYTE
            + (double) fixedNanos / (entry.sizeBytes + BlockCache.ENTRY_OVERHEAD_BYTES);
    if (score < MAX_IDLE_SCORE) {
      return saturate(entry.slowScore * costPerByte, MAX_IDLE_SCORE);
    }
    // Most indexes are built only for queries that repeat.
    return score < (entry.key instanceof BlockKey.Index ? 0 : MIN_REUSED_SCORE)
        ? score
        : MIN_REUSED_SCORE
            + costPerByte * (hasSharedScans ? saturate(score, MAX_SHARED_SCORE) : score);
  }

  /** Is about {@code value} if that is small, and increases toward {@code limit}. */
  private static double saturate(double value, double limit) {
    return value * limit / (value + limit);
  }

  private static double getHysteresis(CacheEntry entry) {
    return entry.diskCopy != null ? DISK_HYSTERESIS : 1;
  }

  /** Computes each value once, because scores change concurrently. */
  private static List<CacheEntry> sortEntries(
      Stream<CacheEntry> entries, ToDoubleFunction<CacheEntry> value) {
    return entries
        .map(entry -> new Victim(entry, Rank.NORMAL, value.applyAsDouble(entry)))
        .sorted()
        .map(Victim::entry)
        .toList();
  }

  private static int countFitting(
      List<CacheEntry> entries, double capacityBytes, int overheadBytes) {
    long sizeBytes = 0;
    for (int index = 0; index < entries.size(); index++) {
      sizeBytes += entries.get(index).sizeBytes + overheadBytes;
      if (sizeBytes > capacityBytes) {
        return index;
      }
    }
    return entries.size();
  }
}
