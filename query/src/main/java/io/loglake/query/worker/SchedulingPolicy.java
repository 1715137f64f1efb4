package io.loglake.query.worker;

import io.loglake.core.cost.CostModel;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Gives the tasks of a worker their {@link Priority}. Those of costly or uncached queries, and
 * those over their CPU budget, are limited to a share of the cores. Lookups have cores of their
 * own.
 */
final class SchedulingPolicy {
  static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_SUSPENDED_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private static final long MIN_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * Applies to lookups, to the second level of ordinary queries, and while the node has no reliable
   * cost estimates.
   */
  private static final long DEFAULT_BUDGET_NANOS_PER_CORE = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MAX_BUDGET_NANOS_PER_CORE = TimeUnit.SECONDS.toNanos(2);

  /** The budget of a level, as a multiple of the ordinary cost of the task's rows. */
  private static final double BUDGET_FACTOR = 1.5;

  private static final double ORDINARY_BUDGET_FACTOR = 5;

  /** The least budget, as a multiple of the mean cost of a task. */
  private static final int BUDGET_TASK_FACTOR = 6;

  /**
   * A long task's deadline is later by this multiple of its CPU time, so that one which runs for
   * hours blocks no others. A large factor would raise p99. The time is rounded to a power of two,
   * because tasks that alternate in short slices all build the same index.
   */
  private static final int LONG_DELAY_FACTOR = 2;

  /**
   * The CPU time per core up to which regular tasks are of one size class. In a closed loop, each
   * task that passes makes the others wait longer, so ordinary scans must keep their order.
   */
  private static final long REGULAR_SIZE_UNIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long LIMITED_SIZE_UNIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The part of the mean cost of its rows that a task is assumed to need before it has run. */
  private static final double MIN_COST_SHARE = 0.25;

  private static final double MAX_BACKLOG_NANOS = 600e9;
  private static final long CONTENTION_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** For this long after its loads, a node still builds indexes and compiles kernels. */
  private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(25);

  private final LongSupplier clock;
  private final BooleanSupplier isLoading;
  private final CpuScheduler scanScheduler;
  private final CpuScheduler lookupScheduler;
  private final int coreCount;
  private final TaskCosts costs;
  private final StarvationDetector starvation;
  private final AtomicInteger taskCount = new AtomicInteger();
  private final AtomicInteger regularScanCount = new AtomicInteger();
  private final AtomicInteger limitedScanCount = new AtomicInteger();
  private final AtomicLong queuedRowCount = new AtomicLong();
  private volatile long lastProgressNanos;
  private volatile long warmUpEndNanos;

  /** Until this time the node counts as busy with regular tasks. */
  private volatile long contentionEndNanos;

  /**
   * While the node {@code isLoading} shards, costs are mostly index builds and say nothing about a
   * query.
   */
  SchedulingPolicy(
      int coreCount,
      Executor scanThreads,
      Executor lookupThreads,
      BooleanSupplier isLoading,
      LongSupplier clock,
      LongSupplier processCpuClock) {
    this.isLoading = isLoading;
    this.clock = clock;
    this.coreCount = coreCount;
    costs = new TaskCosts(coreCount);
    starvation = new StarvationDetector(coreCount, clock, processCpuClock);
    contentionEndNanos = clock.getAsLong();
    warmUpEndNanos = contentionEndNanos;
    scanScheduler = new CpuScheduler(coreCount, MAX_SUSPENDED_BYTES, scanThreads, clock);
    lookupScheduler =
        new CpuScheduler(Math.max(2, coreCount), MAX_SUSPENDED_BYTES, lookupThreads, clock);
  }

  int getCoreCount() {
    return coreCount;
  }

  /** Returns the number of queued and running tasks. */
  int getTaskCount() {
    return taskCount.get();
  }

  double getCpuNanosPerRow() {
    return costs.getCpuNanosPerRow();
  }

  int getLimitedTaskCount() {
    return limitedScanCount.get();
  }

  WorkerLoad measureLoad() {
    long rowCount = queuedRowCount.get();
    double nanosPerRow = Math.max(costs.getBusyNanosPerRow(), starvation.getStarvedNanosPerRow());
    boolean hasProgress = clock.getAsLong() - lastProgressNanos < STALL_NANOS;
    return new WorkerLoad(
        Math.round(Math.min(MAX_BACKLOG_NANOS, rowCount * nanosPerRow / coreCount)),
        hasProgress && costs.hasEnoughSamples() ? nanosPerRow : 0,
        getTaskCount() > coreCount,
        rowCount > 0 && !hasProgress);
  }

  /**
   * Registers a task. {@code rowCount} estimates the rows that it scans, and is 0 if it is no scan.
   */
  TaskSchedule openSchedule(
      String userName, long deadlineNanos, long rowCount, boolean isLookup, CostClass costClass) {
    taskCount.incrementAndGet();
    long backlogRowCount = countBacklogRows(rowCount, costClass);
    if (backlogRowCount > 0 && queuedRowCount.getAndAdd(backlogRowCount) == 0) {
      lastProgressNanos = clock.getAsLong();
    }
    if (regularScanCount.get() > coreCount) {
      contentionEndNanos = clock.getAsLong() + CONTENTION_NANOS;
    }
    TaskSchedule schedule =
        new TaskSchedule(
            userName, deadlineNanos, rowCount, isLookup, isLookup ? CostClass.ORDINARY : costClass);
    if (costClass == CostClass.COSTLY) {
      schedule.leaveBacklog();
    }
    return schedule;
  }

  /** Scans of old rows hardly delay regular ones, which must not move to other nodes for them. */
  private static long countBacklogRows(long rowCount, CostClass costClass) {
    return costClass == CostClass.UNCACHED ? 0 : rowCount;
  }

  private boolean isContended() {
    return clock.getAsLong() - contentionEndNanos < 0;
  }

  private boolean isWarmingUp() {
    long nowNanos = clock.getAsLong();
    if (isLoading.getAsBoolean()) {
      warmUpEndNanos = nowNanos + WARM_UP_NANOS;
    }
    return nowNanos - warmUpEndNanos < 0;
  }

  /** Returns the CPU time that a task may use in one level. */
  private long computeBudgetNanos(long rowCount, boolean usesDefault, CostClass costClass) {
    if (usesDefault
        || !costs.hasEnoughSamples()
        || (isWarmingUp() && costClass == CostClass.ORDINARY)) {
      return DEFAULT_BUDGET_NANOS_PER_CORE * coreCount;
    }
    double factor = costClass == CostClass.ORDINARY ? ORDINARY_BUDGET_FACTOR : BUDGET_FACTOR;
    double budgetNanos =
        Math.max(
            factor * costs.estimateOrdinaryNanos(rowCount),
            BUDGET_TASK_FACTOR * costs.getCpuNanosPerTask());
    return Math.clamp((long) budgetNanos, MIN_BUDGET_NANOS, MAX_BUDGET_NANOS_PER_CORE * coreCount);
  }

  /** The position of one task in the order. Thread-safe. */
  final class TaskSchedule implements AutoCloseable {
    private final boolean isLookup;
    private final CostClass costClass;
    private final long deadlineNanos;
    private final long rowCount;
    private final long minCpuNanos;
    private volatile Priority priority;
    private boolean isInBacklog = true;
    private boolean isLong;
    private boolean canPass = true;
    private long levelStartCpuNanos;
    private long usedCpuNanos;

    private TaskSchedule(
        String userName, long deadlineNanos, long rowCount, boolean isLookup, CostClass costClass) {
      this.isLookup = isLookup;
      this.costClass = costClass;
      this.deadlineNanos = deadlineNanos;
      this.rowCount = rowCount;
      minCpuNanos = (long) (MIN_COST_SHARE * rowCount * costs.getCpuNanosPerRow());
      priority =
          createPriority(
              getScheduler().getUser(userName),
              costClass == CostClass.ORDINARY ? Priority.Level.REGULAR : Priority.Level.LIMITED,
              deadlineNanos);
      countTask(priority, 1);
    }

    CpuScheduler getScheduler() {
      return isLookup ? lookupScheduler : scanScheduler;
    }

    boolean isLookup() {
      return isLookup;
    }

    /** See {@link io.loglake.engine.memory.QueryContext#isCostly}. */
    boolean isCostly() {
      return costClass == CostClass.COSTLY && isContended();
    }

    /** Returns the deadline of the task's query. */
    long getDeadlineNanos() {
      return deadlineNanos;
    }

    Priority getPriority() {
      return priority;
    }

    /**
     * Charges a time slice that has held a core for {@code busyNanos} at {@code slicePriority}. A
     * task that {@code holdsScarceMemory} passes no other, so that few such tasks grow at a time.
     */
    synchronized void chargeSlice(
        Priority slicePriority, long cpuNanos, long busyNanos, boolean holdsScarceMemory) {
      usedCpuNanos += cpuNanos;
      canPass = !holdsScarceMemory;
      if (isInBacklog && rowCount > 0) {
        costs.addBusyTime(busyNanos);
      }
      getScheduler().chargeSlice(slicePriority, cpuNanos, busyNanos);
      if (!isLookup) {
        lastProgressNanos = clock.getAsLong();
        starvation.recordSlice(busyNanos, costs.getBusyNanosPerRow());
      }
      updatePriority();
    }

    /** Charges a time slice at the task's own priority. */
    void chargeSlice(long cpuNanos, long busyNanos) {
      chargeSlice(priority, cpuNanos, busyNanos, false);
    }

    /** Returns whether the task has exceeded its budget in the limited level. */
    synchronized boolean isLong() {
      return isLong;
    }

    /**
     * A pass waits for all of its members. So a user with few tasks stays out of the passes of one
     * with many, and limited queries out of those of regular tasks.
     */
    boolean canJoinPasses() {
      boolean wouldDelayRegularTasks =
          costClass != CostClass.ORDINARY
              && priority.level() != Priority.Level.REGULAR
              && isContended();
      return !wouldDelayRegularTasks && !getScheduler().isMinorUser(priority.user());
    }

    /** See {@link io.loglake.core.CpuAccount#chargeCpu}. The task may have been closed. */
    synchronized void chargeLoad(long cpuNanos, boolean isShared) {
      usedCpuNanos += isShared ? 0 : cpuNanos;
      getScheduler().chargeTime(priority, cpuNanos, cpuNanos);
    }

    private void updatePriority() {
      Priority previous = priority;
      boolean isRegular = previous.level() == Priority.Level.REGULAR;
      // Among the long tasks, an outlier of an ordinary query could wait for minutes.
      boolean isOutlier = previous.level() == Priority.Level.OUTLIER;
      if (!isLong
          && usedCpuNanos - levelStartCpuNanos
              <= computeBudgetNanos(rowCount, isLookup || isOutlier, costClass)) {
        priority = createPriority(previous.user(), previous.level(), previous.deadlineNanos());
        return;
      }
      recordCost();
      levelStartCpuNanos = usedCpuNanos;
      isLong = !isRegular;
      priority =
          isLong
              ? createPriority(
                  previous.user(),
                  Priority.Level.LIMITED,
                  deadlineNanos + LONG_DELAY_FACTOR * Long.highestOneBit(usedCpuNanos))
              : createPriority(previous.user(), Priority.Level.OUTLIER, deadlineNanos);
      if (priority.level() != previous.level()) {
        countTask(priority, 1);
        countTask(previous, -1);
      }
    }

    /** Size classes are powers of two, because tasks that alternate all build the same index. */
    private Priority createPriority(UserQueue user, Priority.Level level, long orderNanos) {
      long unitNanos =
          coreCount
              * (level == Priority.Level.REGULAR
                  ? REGULAR_SIZE_UNIT_NANOS
                  : LIMITED_SIZE_UNIT_NANOS);
      long unitCount = Math.max(usedCpuNanos, estimateMinCpuNanos(unitNanos)) / unitNanos;
      int sizeClass = Long.SIZE - (canPass ? Long.numberOfLeadingZeros(unitCount) : 0);
      return new Priority(user, level, orderNanos, sizeClass);
    }

    /**
     * The mean may come from far costlier scans, so it counts for one unit at most. A costly plan
     * has a bound of its own, or the first slices of large tasks would use up the passing share.
     */
    private long estimateMinCpuNanos(long unitNanos) {
      return Math.max(
          Math.min(minCpuNanos, unitNanos),
          costClass == CostClass.COSTLY
              ? (long) (MIN_COST_SHARE * CostModel.HASH_NANOS_PER_ROW * rowCount)
              : 0);
    }

    private void countTask(Priority countedPriority, int count) {
      getScheduler().addTasks(countedPriority, count);
      // A backlog of scans of old rows must not take time from the others.
      if (countedPriority.level() != Priority.Level.REGULAR && costClass != CostClass.UNCACHED) {
        getScheduler().addCostlyTasks(countedPriority.user(), count);
      }
      (countedPriority.level() == Priority.Level.REGULAR ? regularScanCount : limitedScanCount)
          .addAndGet(isLookup ? 0 : count);
    }

    private void recordCost() {
      if (isInBacklog && rowCount > 0) {
        costs.addTask(rowCount, usedCpuNanos);
      }
      leaveBacklog();
    }

    /**
     * Stops counting the task in the backlog and the mean costs, once it is canceled or waits for
     * its consumer.
     */
    synchronized void leaveBacklog() {
      if (isInBacklog) {
        isInBacklog = false;
        queuedRowCount.addAndGet(-countBacklogRows(rowCount, costClass));
      }
    }

    /** Unregisters the task. No CPU time may be charged afterwards. */
    @Override
    public synchronized void close() {
      taskCount.decrementAndGet();
      countTask(priority, -1);
      if (costClass == CostClass.COSTLY && rowCount > 0) {
        // If most queries are costly, their cost becomes the ordinary one.
        costs.updateOrdinaryCost(rowCount, usedCpuNanos);
      }
      recordCost();
    }
  }
}
