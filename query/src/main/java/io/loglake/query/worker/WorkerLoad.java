package io.loglake.query.worker;

import io.loglake.core.table.Shard;
import java.util.Set;

/**
 * What a worker tells coordinators with each reply.
 *
 * @param taskCount the queued and running tasks
 * @param warmStandbyIds the {@link Shard#getId ids} of the standby shards that it has in memory
 */
public record WorkerLoad(int taskCount, Set<Long> warmStandbyIds) {
  /** Queues that differ by fewer tasks than this are equal. */
  private static final int MIN_TASK_COUNT_DIFFERENCE = 8;

  /** A standby takes all tasks once its queue is shorter than the owner's by this share. */
  private static final double FULL_DIVERSION_SHARE = 0.75;

  /**
   * Returns the share of the tasks for {@code shard} that should go from this owner to {@code
   * standby}. It is proportional, because coordinators that all switch on old reports oscillate.
   */
  public double computeDivertedShare(Shard shard, WorkerLoad standby) {
    int excessTaskCount = taskCount - standby.taskCount - MIN_TASK_COUNT_DIFFERENCE;
    return excessTaskCount > 0 && standby.warmStandbyIds.contains(shard.getId())
        ? Math.min(1, excessTaskCount / (FULL_DIVERSION_SHARE * taskCount))
        : 0;
  }
}
