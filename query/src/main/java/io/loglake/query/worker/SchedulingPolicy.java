package io.loglake.query.worker;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides the order of tasks on a worker. Tasks run in the order in which their queries arrived,
 * which minimizes the latency of the largest scans. A task that has used more CPU than any
 * interactive scan falls back to a fair share. Lookups have cores of their own.
 */
final class SchedulingPolicy {
  static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long INTERACTIVE_NANOS_PER_CORE = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int INTERACTIVE_DELAY_FACTOR = 2;

  private final CpuScheduler scanScheduler;
  private final CpuScheduler lookupScheduler;
  private final int coreCount;
  private final AtomicInteger taskCount = new AtomicInteger();

  SchedulingPolicy(int coreCount, Executor threads) {
    this.coreCount = coreCount;
    scanScheduler = new CpuScheduler(coreCount, threads);
    lookupScheduler = new CpuScheduler(Math.max(2, coreCount), threads);
  }

  int getCoreCount() {
    return coreCount;
  }

  /** Returns the number of queued and running tasks. */
  AtomicInteger getTaskCount() {
    return taskCount;
  }

  CpuScheduler getScheduler(boolean isLookup) {
    return isLookup ? lookupScheduler : scanScheduler;
  }

  /** Returns how far a time slice of one driver postpones the deadline of its task. */
  long computeDelayNanos(long sliceNanos, long taskCpuNanos) {
    int factor =
        taskCpuNanos < INTERACTIVE_NANOS_PER_CORE * coreCount
            ? INTERACTIVE_DELAY_FACTOR
            : Math.max(INTERACTIVE_DELAY_FACTOR, taskCount.get());
    return sliceNanos * factor / coreCount;
  }
}
