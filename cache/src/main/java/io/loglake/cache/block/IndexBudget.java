package io.loglake.cache.block;

import io.loglake.cache.block.BlockGroup.Retention;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory of a node's optional indexes: what the other blocks in use leave of the memory tier.
 * Indexes compete for it by <em>value</em>, the CPU time that recent scans have saved per byte. An
 * index that saves a scan more than reading as many bytes from disk costs, such as a row bitmap, is
 * cached like a column instead. Thread-safe.
 */
final class IndexBudget {
  /** The rest of the tier is for new blocks. */
  private static final double PLANNED_SHARE = 0.9;

  /** Between two plans, new indexes may exceed the budget by this share of the tier. */
  private static final double EXCESS_SHARE = 0.05;

  /** An index replaces others only at this multiple of their value, so noise causes no builds. */
  private static final double HYSTERESIS = 1.5;

  /** Below the least score of the columns of a warm shard, and above that of a single request. */
  private static final float MIN_REQUIRED_SCORE = 1;

  /** About the share of a steady score that the requests between two plans make up. */
  private static final double MIN_AGE_SHARE = 0.05;

  /** The share of unused capacity that a plan releases to builds; half of it takes a minute. */
  private static final double GROWTH_SHARE = 0.06;

  private volatile long capacityBytes;

  /**
   * What new indexes may fill. It follows {@link #capacityBytes} down at once and up slowly, so
   * that shards which come and go do not cause the same builds again and again.
   */
  private volatile long stableCapacityBytes;

  private volatile long excessBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /** The highest value that the next plan would drop after {@link #excessBytes} of new indexes. */
  private volatile double marginalValue;

  private record ValuedEntry(CacheEntry entry, double value) {}

  IndexBudget(long tierBytes) {
    capacityBytes = (long) (PLANNED_SHARE * tierBytes);
    stableCapacityBytes = capacityBytes;
  }

  void registerGauges(MeterRegistry registry) {
    registry.gauge("loglake.cache.index.bytes", this, budget -> budget.usedBytes.get());
    registry.gauge("loglake.cache.index.capacity.bytes", this, budget -> budget.capacityBytes);
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  /** Accounts for a block that enters the memory tier, or leaves it if {@code sizeBytes} < 0. */
  void addBlock(BlockKey key, long sizeBytes) {
    usedBytes.addAndGet(key.isBudgeted() ? sizeBytes : 0);
  }

  /** Returns whether a new index would stay, whose recent scans could have saved that time. */
  boolean admitsIndex(BlockKey key, long sizeBytes, double savedNanos) {
    long totalBytes = usedBytes.get() + sizeBytes;
    return !key.isBudgeted()
        || totalBytes <= stableCapacityBytes
        || (totalBytes <= stableCapacityBytes + excessBytes
            && computeValue(savedNanos, sizeBytes) > HYSTERESIS * marginalValue);
  }

  /** Sizes the budget for {@code tierBytes}, and returns the indexes in memory that exceed it. */
  List<CacheEntry> planIndexes(Collection<CacheEntry> entries, long tierBytes) {
    long requiredBytes =
        entries.stream().filter(IndexBudget::isRequired).mapToLong(entry -> entry.sizeBytes).sum();
    capacityBytes = Math.max(0, (long) (PLANNED_SHARE * tierBytes) - requiredBytes);
    excessBytes = Math.min((long) (EXCESS_SHARE * tierBytes), capacityBytes / 4);
    stableCapacityBytes =
        Math.min(
            capacityBytes,
            stableCapacityBytes
                + (long)
                    Math.ceil(GROWTH_SHARE * Math.max(0, capacityBytes - stableCapacityBytes)));
    if (usedBytes.get() + excessBytes <= stableCapacityBytes) {
      marginalValue = 0;
      return List.of();
    }
    List<ValuedEntry> indexes =
        entries.stream()
            .filter(entry -> entry.key.isBudgeted() && entry.block != null)
            .map(entry -> new ValuedEntry(entry, computeValue(entry)))
            .sorted(Comparator.comparingDouble(ValuedEntry::value).reversed())
            .toList();
    int safeCount = countFitting(indexes, stableCapacityBytes - excessBytes);
    marginalValue = safeCount < indexes.size() ? indexes.get(safeCount).value : 0;
    return indexes.stream()
        .skip(countFitting(indexes, stableCapacityBytes))
        .map(ValuedEntry::entry)
        .toList();
  }

  private static boolean isRequired(CacheEntry entry) {
    return entry.score >= MIN_REQUIRED_SCORE
        && !entry.key.isBudgeted()
        && !entry.key.isWide()
        && entry.group.retention.get() != Retention.UNUSED;
  }

  private static double computeValue(CacheEntry entry) {
    // A new index has not had the time to collect requests.
    double score = entry.score / Math.max(MIN_AGE_SHARE, 1 - entry.missingScoreShare);
    return computeValue(score * entry.group.savedNanos.applyAsLong(entry.key), entry.sizeBytes);
  }

  private static double computeValue(double savedNanos, long sizeBytes) {
    return savedNanos / (sizeBytes + BlockCache.ENTRY_OVERHEAD_BYTES);
  }

  private static int countFitting(List<ValuedEntry> indexes, long limitBytes) {
    long sizeBytes = 0;
    for (int position = 0; position < indexes.size(); position++) {
      sizeBytes += indexes.get(position).entry.sizeBytes + BlockCache.ENTRY_OVERHEAD_BYTES;
      if (sizeBytes > limitBytes) {
        return position;
      }
    }
    return indexes.size();
  }
}
