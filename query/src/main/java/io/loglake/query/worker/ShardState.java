package io.loglake.query.worker;

import io.loglake.core.table.Shard;

/**
 * What a node knows about one shard of which it is a candidate.
 *
 * @param scanCount its recent scans on this node, which decay by a tenth a second
 * @param others its other candidates
 */
public record ShardState(Shard shard, double scanCount, Others others) {
  /** Fewer scans, as from a coordinator with outdated node states, are no use of a shard. */
  private static final double MIN_SERVED_SCAN_COUNT = 8;

  /**
   * The other candidates that are ready for a shard.
   *
   * @param hasHealthyNode whether one of them can replace this node
   * @param backlogNanos the shortest backlog among them, or 0 if there is none or one has no queue
   * @param speed the sum of their speeds, where a node that is at least as fast as the median has 1
   */
  public record Others(boolean hasHealthyNode, long backlogNanos, double speed) {
    public static final Others NONE = new Others(false, 0, 0);
  }

  /** Returns whether scans of the shard keep coming to this node. */
  boolean isServed() {
    return scanCount >= MIN_SERVED_SCAN_COUNT;
  }
}
