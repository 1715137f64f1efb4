package io.loglake.query.worker;

import io.loglake.engine.memory.MemoryPool;

/**
 * Whether the recent scans of a session were costly for their rows. Any workload has some costly
 * scans, and delaying those would ruin its p99, so a task's CPU budget depends on its session.
 * Thread-safe.
 */
public final class CostHistory {
  private static final int MIN_SCAN_COUNT = 4;
  private static final double DECAY_PER_SCAN = 1.0 / 64;

  /**
   * An ordinary session needs this many costly scans of 16 to become costly, so outliers do not
   * suffice.
   */
  private static final int MIN_COSTLY_COUNT = 9;

  /** Any other session needs this share. */
  private static final double MIN_COSTLY_SHARE = 0.2;

  /** Has a bit for each of the last 16 scans, which is set if it was costly. */
  private char costlyBits;

  private double excessNanos;
  private int scanCount;
  private CostClass costClass = CostClass.UNKNOWN;

  /** What is known of the cost of a session's scans. */
  public enum CostClass {
    UNKNOWN,
    ORDINARY,
    COSTLY;

    public MemoryPool.Priority selectMemoryPriority(boolean isLookup) {
      if (isLookup) {
        return MemoryPool.Priority.LOOKUP;
      }
      return this == ORDINARY ? MemoryPool.Priority.ORDINARY_SCAN : MemoryPool.Priority.SCAN;
    }
  }

  /** See {@link QueryAccount#getExcessNanos}. */
  public synchronized void recordScan(long scanExcessNanos) {
    excessNanos = (1 - DECAY_PER_SCAN) * excessNanos + scanExcessNanos;
    costlyBits = (char) (costlyBits << 1 | (scanExcessNanos > 0 ? 1 : 0));
    scanCount = Math.min(Character.SIZE, scanCount + 1);
    double minCostlyCount =
        costClass == CostClass.ORDINARY ? MIN_COSTLY_COUNT : MIN_COSTLY_SHARE * scanCount;
    if (excessNanos > 0 && Integer.bitCount(costlyBits) >= minCostlyCount) {
      costClass = CostClass.COSTLY;
    } else {
      costClass = scanCount < MIN_SCAN_COUNT ? CostClass.UNKNOWN : CostClass.ORDINARY;
    }
  }

  public synchronized CostClass getCostClass() {
    return costClass;
  }
}
