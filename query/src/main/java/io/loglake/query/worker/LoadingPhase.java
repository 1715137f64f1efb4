package io.loglake.query.worker;

/**
 * The time in which a node loads shards that scans wait for, and then builds their indexes. The
 * costs of its tasks say nothing about their queries meanwhile. One thread updates it once a
 * second, and any thread reads it.
 */
final class LoadingPhase {
  /** The rounds after the last load in which the node works off its queue. */
  private static final int RECOVERY_ROUND_COUNT = 20;

  /** A node that needs longer than this is slow. */
  private static final int MAX_ROUND_COUNT = 120;

  private boolean hasPendingLoads;
  private int remainingRoundCount;
  private int elapsedRoundCount;
  private volatile boolean isActive;

  void recordNewShards() {
    hasPendingLoads = true;
  }

  /** A cache that {@code isEmpty} has seen no scan yet, so all of its loads are ahead. */
  void advanceRound(boolean isWarm, boolean isEmpty) {
    hasPendingLoads = isEmpty || (hasPendingLoads && !isWarm);
    remainingRoundCount =
        hasPendingLoads ? RECOVERY_ROUND_COUNT : Math.max(0, remainingRoundCount - 1);
    elapsedRoundCount = isEmpty || remainingRoundCount == 0 ? 0 : elapsedRoundCount + 1;
    isActive = remainingRoundCount > 0 && elapsedRoundCount < MAX_ROUND_COUNT;
  }

  boolean isActive() {
    return isActive;
  }
}
