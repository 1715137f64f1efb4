package io.loglake.query.worker;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides the order of tasks on a worker. Tasks run in the order in which their queries arrived,
 * which minimizes the latency of the largest scans. Tasks that have used more CPU than any
 * interactive scan share about half of a busy node. Lookups have cores of their own.
 */
final class SchedulingPolicy {
  static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long INTERACTIVE_NANOS_PER_CORE = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_SUSPENDED_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private final CpuScheduler scanScheduler;
  private final CpuScheduler lookupScheduler;
  private final int coreCount;
  private final AtomicInteger taskCount = new AtomicInteger();
  private final AtomicInteger longTaskCount = new AtomicInteger();

  SchedulingPolicy(int coreCount, Executor scanThreads, Executor lookupThreads) {
    this.coreCount = coreCount;
    scanScheduler = new CpuScheduler(coreCount, MAX_SUSPENDED_BYTES, scanThreads);
    lookupScheduler = new CpuScheduler(Math.max(2, coreCount), MAX_SUSPENDED_BYTES, lookupThreads);
  }

  int getCoreCount() {
    return coreCount;
  }

  /** Returns the number of queued and running tasks. */
  int getTaskCount() {
    return taskCount.get();
  }

  /** Registers a task whose query arrived at {@code arrivalNanos}. */
  TaskSchedule openSchedule(long arrivalNanos, boolean isLookup) {
    taskCount.incrementAndGet();
    return new TaskSchedule(isLookup, arrivalNanos);
  }

  /** The position of one task in the order. Thread-safe. */
  final class TaskSchedule implements AutoCloseable {
    private final boolean isLookup;
    private final long arrivalNanos;
    private volatile long deadlineNanos;
    private volatile boolean isLong;
    private long usedCpuNanos;

    private TaskSchedule(boolean isLookup, long arrivalNanos) {
      this.isLookup = isLookup;
      this.arrivalNanos = arrivalNanos;
      deadlineNanos = arrivalNanos;
    }

    CpuScheduler getScheduler() {
      return isLookup ? lookupScheduler : scanScheduler;
    }

    boolean isLookup() {
      return isLookup;
    }

    boolean isLong() {
      return isLong;
    }

    long getArrivalNanos() {
      return arrivalNanos;
    }

    /** Returns the deadline at which the task starts on further shards. */
    long getStepDeadlineNanos() {
      return isLong ? deadlineNanos : arrivalNanos;
    }

    long getDeadlineNanos() {
      return deadlineNanos;
    }

    /**
     * Postpones the deadline for used CPU time, but never behind queries that have yet to arrive.
     */
    synchronized void chargeCpu(long cpuNanos) {
      usedCpuNanos += cpuNanos;
      if (!isLong && usedCpuNanos > INTERACTIVE_NANOS_PER_CORE * coreCount) {
        isLong = true;
        longTaskCount.incrementAndGet();
      }
      int delayFactor = isLong ? 2 * longTaskCount.get() : 1;
      deadlineNanos =
          Math.min(System.nanoTime(), deadlineNanos + cpuNanos * delayFactor / coreCount);
    }

    /** Unregisters the task. No CPU time may be charged afterwards. */
    @Override
    public synchronized void close() {
      taskCount.decrementAndGet();
      if (isLong) {
        longTaskCount.decrementAndGet();
      }
    }
  }
}
