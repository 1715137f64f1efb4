package io.loglake.query.worker;

import io.loglake.core.table.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one task that have yet to run, each over a group of its shards. Only the first step
 * is queued in the scheduler, so the order can change when the task joins {@link SharedScans}.
 * Thread-safe.
 */
final class ShardQueue {
  private final SharedScans sharedScans;
  private final SchedulingPolicy.TaskSchedule schedule;
  private final long tableId;
  private final int maxRunningCount;
  private final int shardCount;
  private final Runner runner;

  /** Lookups and tasks without shards never share scans, and do not contend for their lock. */
  private final boolean canShare;

  private final Object lock;
  private final List<Step> steps = new ArrayList<>();

  /** Identifies the scheduler's entry for the first step. Entries that it replaced do nothing. */
  private @Nullable Object queuedEntryId;

  /**
   * The running steps that have left their passes or started without one. They may run or wait for
   * any length of time, so no pass may depend on their end.
   */
  private final Set<Step> detachedSteps = new HashSet<>();

  private boolean readsProtectedRows;
  private boolean isCanceled;
  private int runningCount;
  private int startedShardCount;
  private long expectedResultBytes;

  /** The work of a task. Each call holds a core, and none may throw. */
  interface Runner {
    StepResult runStep(List<Shard> shards, @Nullable PassMembership membership);

    /** Is called once, after the last step. */
    void finishTask();

    /**
     * Returns whether the cache keeps the rows of the task, which then has no loads to share. Is
     * called once, before the first step and without a core or a lock, so it may wait for I/O.
     */
    default boolean readsProtectedRows() {
      return false;
    }
  }

  /**
   * The part of a running step in its pass.
   *
   * @param deadlineNanos replaces the task's own deadline
   * @param missNanos the step's share of the loads and index builds of the pass
   * @param detachAction lets the pass finish without the step; is run at most once
   */
  record PassMembership(long deadlineNanos, long missNanos, Runnable detachAction) {}

  /**
   * The outcome of a step.
   *
   * @param needsMoreSteps false if the task has failed or has enough rows
   * @param reservedBytes the memory that the task now holds
   */
  record StepResult(boolean needsMoreSteps, long busyNanos, long reservedBytes) {}

  /**
   * Without a pass, {@code deadlineNanos} is a lower bound of the task's own deadline. With one, it
   * is an offset from the deadline of the pass.
   */
  private record Step(List<Shard> shards, @Nullable ShardPass pass, long deadlineNanos) {
    boolean isRunnable() {
      return pass == null || pass.isOpen();
    }

    long computeDeadlineNanos() {
      return pass == null
          ? deadlineNanos
          : pass.isOpen() ? pass.getDeadlineNanos() + deadlineNanos : Long.MAX_VALUE;
    }
  }

  ShardQueue(
      SharedScans sharedScans,
      SchedulingPolicy.TaskSchedule schedule,
      long tableId,
      List<List<Shard>> shardGroups,
      int maxRunningCount,
      Runner runner) {
    this.sharedScans = sharedScans;
    this.schedule = schedule;
    this.tableId = tableId;
    this.maxRunningCount = maxRunningCount;
    this.runner = runner;
    shardCount = shardGroups.stream().mapToInt(List::size).sum();
    canShare = shardCount > 0 && !schedule.isLookup();
    lock = canShare ? sharedScans : this;
    shardGroups.forEach(shards -> steps.add(new Step(shards, null, Long.MIN_VALUE)));
  }

  /** Queues the first step. */
  void start() {
    boolean isProtected = canShare && runner.readsProtectedRows();
    synchronized (lock) {
      readsProtectedRows = isProtected;
      if (canShare) {
        sharedScans.addQueue(this);
      }
      submitFirstStep();
    }
  }

  /**
   * Replaces the waiting steps with one that waits for no pass. The runner must end that step at
   * once.
   */
  void cancelSteps() {
    synchronized (lock) {
      isCanceled = true;
      if (steps.stream().anyMatch(step -> step.pass != null)) {
        List<Shard> shards = removeSteps();
        steps.add(new Step(shards, null, Long.MIN_VALUE));
        submitFirstStep();
      }
    }
  }

  /** Replaces the steps with one for each shard, in the order of their passes. */
  void joinPasses() {
    if (detachedSteps.size() == maxRunningCount
        || !schedule.canJoinPasses()
        || readsProtectedRows
        || isCanceled) {
      return;
    }
    for (Shard shard : removeSteps()) {
      ShardPass pass =
          sharedScans.findPass(
              new SharedScans.TableShard(tableId, shard), schedule.getDeadlineNanos());
      steps.add(new Step(List.of(shard), pass, pass.addMember(this, schedule.getDeadlineNanos())));
    }

    submitFirstStep();
  }

  private List<Shard> removeSteps() {
    List<Step> removed = List.copyOf(steps);
    steps.clear();
    queuedEntryId = null;
    removed.forEach(this::leavePass);
    return removed.stream().flatMap(step -> step.shards.stream()).toList();
  }

  private void leaveAllPasses(long deadlineNanos) {
    removeSteps().forEach(shard -> steps.add(new Step(List.of(shard), null, deadlineNanos)));
  }

  /** A task that cannot start another step also leaves its later passes, until a step finishes. */
  private void detachStep(Step step) {
    synchronized (lock) {
      detachedSteps.add(step);
      if (detachedSteps.size() == maxRunningCount) {
        leaveAllPasses(Long.MIN_VALUE);
      }
      leavePass(step);
    }
  }

  private void leavePass(Step step) {
    if (step.pass != null) {
      sharedScans.leavePass(step.pass, this);
    }
  }

  /** Queues the first step if it may run. The caller holds the lock. */
  void submitFirstStep() {
    if (queuedEntryId == null && !steps.isEmpty() && runningCount < maxRunningCount) {
      steps.sort(Comparator.comparingLong(Step::computeDeadlineNanos));
      if (!steps.getFirst().isRunnable()) {
        return;
      }
      Object entryId = new Object();
      queuedEntryId = entryId;
      Step step = steps.getFirst();
      Priority priority = schedule.getPriority();
      schedule
          .getScheduler()
          .submit(
              step.pass != null
                  ? priority.withPassDeadline(step.computeDeadlineNanos())
                  : priority.withDeadline(Math.max(step.deadlineNanos, priority.deadlineNanos())),
              () -> runFirstStep(entryId));
    }
  }

  private void runFirstStep(Object entryId) {
    Step step = takeFirstStep(entryId);
    if (step != null
        && finishStep(
            step,
            runner.runStep(
                step.shards,
                step.pass == null
                    ? null
                    : new PassMembership(
                        step.computeDeadlineNanos(),
                        sharedScans.estimateStepMissNanos(),
                        () -> detachStep(step))))) {
      runner.finishTask();
    }
  }

  private @Nullable Step takeFirstStep(Object entryId) {
    synchronized (lock) {
      if (canShare) {
        sharedScans.updateOrder(0);
      }
      if (!entryId.equals(queuedEntryId)) {
        return null;
      }
      queuedEntryId = null;
      Step step = null;
      if (steps.getFirst().pass != null && startedShardCount == 0 && sharedScans.tryDefer(this)) {
        leaveAllPasses(sharedScans.getNextPassDeadlineNanos());
      } else {
        step = steps.removeFirst();
        runningCount++;
        startedShardCount += step.shards.size();
        if (step.pass != null) {
          step.pass.startMember();
        } else if (canShare) {
          detachedSteps.add(step);
        }
      }
      submitFirstStep();
      return step;
    }
  }

  /** Returns whether it was the task's last step. */
  private boolean finishStep(Step step, StepResult result) {
    synchronized (lock) {
      runningCount--;
      leavePass(step);
      if (!result.needsMoreSteps) {
        removeSteps();
      }
      boolean isFinished = steps.isEmpty() && runningCount == 0;
      if (canShare) {
        updateExpectedResult(isFinished || step.pass == null ? 0 : result.reservedBytes);
        if (detachedSteps.remove(step) && detachedSteps.size() + 1 == maxRunningCount) {
          sharedScans.rejoinPasses(this);
        }
        if (isFinished) {
          sharedScans.removeQueue(this);
        }
        sharedScans.updateOrder(result.busyNanos);
      }
      submitFirstStep();
      return isFinished;
    }
  }

  private void updateExpectedResult(long reservedBytes) {
    long sizeBytes = reservedBytes * shardCount / startedShardCount;
    sharedScans.addResultBytes(sizeBytes - expectedResultBytes);
    expectedResultBytes = sizeBytes;
  }
}
