package io.loglake.compaction;

import io.loglake.core.cluster.BackgroundSlowdown;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.table.Buckets;
import java.time.Duration;

/**
 * Limits the running tasks of merges above level 1. Those of one job all read and write on the few
 * nodes that also scan its buckets, and a scan waits for its slowest node; see
 * journal/design/paced-merges.md.
 */
record MergePacing(int queryCoreCount, int slowdownFactor) {
  private static final int QUERY_CORES_PER_TASK = 16;

  /** The limit of a job doubles at this interval, so that it commits within the upload timeout. */
  private static final Duration DOUBLING_INTERVAL = Duration.ofMinutes(2);

  static MergePacing read(Membership membership) {
    return new MergePacing(
        membership.getNodes().stream()
            .filter(node -> node.roles().contains(Role.QUERY) && node.state() == NodeInfo.State.UP)
            .mapToInt(NodeInfo::coreCount)
            .sum(),
        BackgroundSlowdown.readFactor(membership));
  }

  /**
   * Returns the limit of one job that has run for {@code elapsedMillis}. Unless {@code isPaced},
   * only slow scans limit it.
   */
  int computeMaxTaskCount(JobPlan plan, boolean isPaced, long elapsedMillis) {
    if (plan.isUrgent()) {
      return Integer.MAX_VALUE;
    }
    int slowedCount =
        slowdownFactor == 1
            ? Integer.MAX_VALUE
            : 2 * BackgroundSlowdown.MAX_FACTOR / slowdownFactor;
    double pacedCount =
        Math.scalb(
            (double) computeTaskShare(plan.countSpannedBuckets()),
            (int) (elapsedMillis / DOUBLING_INTERVAL.toMillis()));
    return isPaced ? (int) Math.min(slowedCount, pacedCount) : slowedCount;
  }

  /** Returns the limit of all paced jobs together that only {@link JobPlan#changesLayout}. */
  int computeMaxLayoutTaskCount() {
    return computeTaskShare(Buckets.BUCKET_COUNT);
  }

  private int computeTaskShare(long bucketCount) {
    return queryCoreCount == 0
        ? Integer.MAX_VALUE
        : (int)
            Math.ceilDiv(bucketCount * queryCoreCount, Buckets.BUCKET_COUNT * QUERY_CORES_PER_TASK);
  }
}
