package io.loglake.cache.shard;

/** The recent searches of one column of a {@link FileSet}. Thread-safe. */
final class SearchHistory {
  /** This many searches without an index may start before one has shown that values are rare. */
  private static final int MAX_TRIAL_COUNT = 4;

  private int trialCount;
  private int totalCost;

  /** Returns whether to search the column although the files have no index for it. */
  synchronized boolean tryStartTrial() {
    trialCount = Math.min(MAX_TRIAL_COUNT, trialCount) + 1;
    return trialCount <= MAX_TRIAL_COUNT;
  }

  /**
   * After a search for values that are not rare, the next scan loads the column unless it has an
   * index.
   */
  synchronized void recordOutcome(boolean areValuesRare) {
    trialCount = areValuesRare ? 0 : MAX_TRIAL_COUNT;
  }

  /** Returns whether the total cost has reached {@code threshold}, and then starts again from 0. */
  synchronized boolean addCost(int cost, int threshold) {
    totalCost = totalCost + cost < threshold ? totalCost + cost : 0;
    return totalCost == 0;
  }
}
