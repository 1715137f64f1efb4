package io.loglake.cache.column;

/**
 * Counts the quantiles up to a time without a search. A table has the rank at the start of equal
 * intervals.
 */
final class RankTable {
  private static final int MAX_INTERVAL_COUNT = 8192;

  /** The first and the last quantiles may be far from the others. */
  private static final int OUTLIER_COUNT = 2;

  private final long[] quantiles;
  private final long minTime;
  private final long maxTime;
  private final int intervalBits;
  private final byte[] rankByInterval;

  /** The table is no larger than {@code lookupCount} justifies. */
  RankTable(long[] quantiles, int lookupCount) {
    this.quantiles = quantiles;
    minTime = quantiles[OUTLIER_COUNT];
    maxTime = quantiles[quantiles.length - 1 - OUTLIER_COUNT];
    intervalBits =
        Math.max(
            0,
            Long.numberOfLeadingZeros(Math.clamp(lookupCount, 1, MAX_INTERVAL_COUNT - 1))
                - Long.numberOfLeadingZeros(maxTime - minTime));
    rankByInterval = new byte[findInterval(maxTime) + 1];
    for (int interval = 1; interval < rankByInterval.length; interval++) {
      rankByInterval[interval] =
          (byte)
              advanceRank(
                  rankByInterval[interval - 1], minTime + ((long) interval << intervalBits));
    }
  }

  int findRank(long time) {
    return advanceRank(rankByInterval[findInterval(time)], time);
  }

  private int findInterval(long time) {
    return (int) ((Math.clamp(time, minTime, maxTime) - minTime) >>> intervalBits);
  }

  private int advanceRank(int minRank, long time) {
    int rank = minRank;
    while (rank < quantiles.length && quantiles[rank] <= time) {
      rank++;
    }
    return rank;
  }
}
