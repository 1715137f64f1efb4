package io.loglake.query.worker;

import io.loglake.core.table.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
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

  private int runningCount;
  private int startedShardCount;
  private long expectedResultBytes;

  /** The work of a task. Each call holds a core, and none may throw. */
  interface Runner {
    /** {@code deadlineNanos} is present if it replaces the task's own deadline. */
    StepResult runStep(List<Shard> shards, OptionalLong deadlineNanos);

    /** Is called once, after the last step. */
    void finishTask();
  }

  /**
   * The outcome of a step.
   *
   * @param needsMoreSteps false if the task has failed or has enough rows
   * @param reservedBytes the memory that the task now holds
   */
  record StepResult(boolean needsMoreSteps, long busyNanos, long reservedBytes) {}

  /** Without a pass, {@code deadlineNanos} is a lower bound of the task's own deadline. */
  private record Step(List<Shard> shards, @Nullable ShardPass pass, long deadlineNanos) {}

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
    synchronized (lock) {
      if (canShare) {
        sharedScans.addQueue(this);
      }
      submitFirstStep();
    }
  }

  /** Replaces the steps with one for each shard, in the order of their passes. */
  void joinPasses() {
    for (Shard shard : removeSteps()) {
      ShardPass pass =
          sharedScans.findPass(
              new SharedScans.TableShard(tableId, shard), schedule.getArrivalNanos());
      steps.add(new Step(List.of(shard), pass, pass.addMember()));
    }
    steps.sort(Comparator.comparingLong(Step::deadlineNanos));
    submitFirstStep();
  }

  private List<Shard> removeSteps() {
    List<Shard> shards = steps.stream().flatMap(step -> step.shards.stream()).toList();
    steps.forEach(this::leavePass);
    steps.clear();
    queuedEntryId = null;
    return shards;
  }

  private void leavePass(Step step) {
    if (step.pass != null) {
      sharedScans.leavePass(step.pass);
    }
  }

  private void submitFirstStep() {
    if (queuedEntryId == null && !steps.isEmpty() && runningCount < maxRunningCount) {
      Object entryId = new Object();
      queuedEntryId = entryId;
      Step step = steps.getFirst();
      schedule
          .getScheduler()
          .submit(
              step.pass != null
                  ? step.deadlineNanos
                  : Math.max(step.deadlineNanos, schedule.getStepDeadlineNanos()),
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
                step.pass == null ? OptionalLong.empty() : OptionalLong.of(step.deadlineNanos)))) {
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
        long deadlineNanos = sharedScans.getNextPassDeadlineNanos();
        removeSteps().forEach(shard -> steps.add(new Step(List.of(shard), null, deadlineNanos)));
      } else {
        step = steps.removeFirst();
        runningCount++;
        startedShardCount += step.shards.size();
        if (step.pass != null) {
          step.pass.startMember();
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
