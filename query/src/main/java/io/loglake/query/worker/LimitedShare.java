package io.loglake.query.worker;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.loglake.query.worker.Priority.Level;

/**
 * The share of the CPU time that the limited level gets while regular tasks wait. It delays those
 * by a factor of 1 / (1 - share). {@link CpuScheduler} guards it.
 */
final class LimitedShare {
  private static final double MIN_SHARE = 0.17;

  /** A costly task gets the time of this many regular ones, so a large class is not starved. */
  private static final double COSTLY_TASK_WEIGHT = 4.5;

  /** Fewer regular tasks count as this many, so that they keep most of the time. */
  private static final int MIN_REGULAR_TASK_COUNT = 300;

  /** A user without regular tasks counts with at most this many, which give the least share. */
  private static final int MAX_BATCH_TASK_COUNT = 14;

  private final CpuShare credit;
  private final Multiset<UserQueue> costlyTasks = HashMultiset.create();

  LimitedShare(int coreCount) {
    credit = new CpuShare(coreCount);
  }

  /** Counts limited tasks that raise the share. A negative {@code count} removes them. */
  void addCostlyTasks(UserQueue user, int count) {
    costlyTasks.setCount(user, costlyTasks.count(user) + count);
  }

  boolean hasCredit() {
    return credit.hasCredit();
  }

  /**
   * Records that work of {@code level} has held a core for {@code busyNanos}. Only CPU time earns
   * credit, so the share shrinks while the compiler or the collector slows all tasks.
   */
  void chargeTime(Level level, long cpuNanos, long busyNanos, int regularTaskCount) {
    double weight = 0;
    for (UserQueue user : costlyTasks.elementSet()) {
      int count = costlyTasks.count(user);
      boolean isBatchUser = user.getQueue(Level.REGULAR).getTaskCount() == 0;
      weight += COSTLY_TASK_WEIGHT * (isBatchUser ? Math.min(count, MAX_BATCH_TASK_COUNT) : count);
    }
    double share =
        Math.max(MIN_SHARE, weight / (weight + Math.max(MIN_REGULAR_TASK_COUNT, regularTaskCount)));
    // Time that no regular task needed is no debt to them.
    credit.recordCpu(
        (long) (share * cpuNanos), level == Level.REGULAR || regularTaskCount == 0 ? 0 : busyNanos);
  }
}
