package io.loglake.cache.shard;

import java.time.Clock;

/**
 * Limits the rate at which a node builds segments that only replace warm ones. A scan waits for its
 * slowest node, so a burst of such builds on one node delays all scans. Thread-safe.
 */
public final class ReplacementBudget {
  /** The columns and indexes in use take about a tenth of each core at this rate. */
  private static final long ROWS_PER_CORE_MILLI = 250;

  /** Shards ask once in each round of maintenance, so unused time must last that long. */
  private static final long MAX_CREDIT_MILLIS = 1000;

  private final Clock clock;
  private final long rowsPerMilli;
  private long availableRowCount;
  private long updateMillis;

  public ReplacementBudget(Clock clock, int coreCount) {
    this.clock = clock;
    rowsPerMilli = ROWS_PER_CORE_MILLI * coreCount;
  }

  /** Returns false while earlier builds have exceeded the rate. */
  public synchronized boolean tryAcquireRows(long rowCount) {
    long nowMillis = clock.millis();
    availableRowCount =
        Math.min(
            rowsPerMilli * MAX_CREDIT_MILLIS,
            availableRowCount + rowsPerMilli * Math.max(0, nowMillis - updateMillis));
    updateMillis = nowMillis;
    if (availableRowCount < 0) {
      return false;
    }
    availableRowCount -= rowCount;
    return true;
  }
}
