package io.loglake.query.worker;

import io.loglake.engine.QueryContext;
import io.loglake.engine.memory.Spiller;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The context of a task for one thread at a time. It measures CPU time and yields to the scheduler.
 */
final class DriverContext implements QueryContext {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final QueryAccount account;
  private final SchedulingPolicy.TaskSchedule schedule;
  private final CpuScheduler scheduler;
  private final long operatorShareBytes;

  private volatile Thread thread = Thread.currentThread();
  private OptionalLong passDeadlineNanos = OptionalLong.empty();
  private long sliceStartNanos;
  private long sliceStartCpuNanos;
  private long busyNanos;

  DriverContext(
      QueryAccount account, SchedulingPolicy.TaskSchedule schedule, long operatorShareBytes) {
    this.operatorShareBytes = operatorShareBytes;
    this.account = account;
    this.schedule = schedule;
    scheduler = schedule.getScheduler();
  }

  /** Binds this context to the calling thread, with the deadline of a {@link ShardPass}, if any. */
  void startStep(OptionalLong deadlineNanos) {
    thread = Thread.currentThread();
    passDeadlineNanos = deadlineNanos;
    sliceStartNanos = System.nanoTime();
    sliceStartCpuNanos = THREADS.getCurrentThreadCpuTime();
  }

  @Override
  public void checkCanceled() {
    account.checkCanceled();
    if (thread.equals(Thread.currentThread())
        && System.nanoTime() - sliceStartNanos > SchedulingPolicy.TIME_SLICE_NANOS) {
      finishSlice();
      if (schedule.isLong()) {
        // A long task starts with its pass, but must not hold up the other members.
        passDeadlineNanos = OptionalLong.empty();
      }
      if (scheduler.hasEarlierDeadline(getDeadlineNanos())) {
        suspend(false, () -> true);
      }
    }
  }

  @Override
  public void reserveMemory(long bytes) {
    account.reserveMemory(bytes);
  }

  @Override
  public void releaseMemory(long bytes) {
    account.releaseMemory(bytes);
  }

  @Override
  public long getOperatorMemoryShare() {
    return operatorShareBytes;
  }

  @Override
  public Spiller getSpiller() {
    return account;
  }

  @Override
  public void addCount(Counter counter, long amount) {
    account.addCount(counter, amount);
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    if (future.isDone() || !thread.equals(Thread.currentThread())) {
      return account.await(future);
    }

    finishSlice();
    return suspend(true, () -> account.await(future));
  }

  /** Waits until the consumer of the task's output has made room. */
  void awaitConsumer(CompletableFuture<Boolean> hasRoom) {
    if (!hasRoom.isDone()) {
      finishSlice();
      suspend(false, () -> account.await(hasRoom));
    }
  }

  /** Returns how long the slices finished since the previous call held a core. */
  long takeBusyNanos() {
    long result = busyNanos;
    busyNanos = 0;
    return result;
  }

  /** Charges the time since the previous call to the task. */
  void finishSlice() {
    long nowNanos = System.nanoTime();
    long cpuNanos = THREADS.getCurrentThreadCpuTime();
    account.addCount(Counter.CPU_NANOS, cpuNanos - sliceStartCpuNanos);
    schedule.chargeCpu(cpuNanos - sliceStartCpuNanos);
    busyNanos += nowNanos - sliceStartNanos;
    sliceStartNanos = nowNanos;
    sliceStartCpuNanos = cpuNanos;
  }

  private long getDeadlineNanos() {
    return passDeadlineNanos.orElse(schedule.getDeadlineNanos());
  }

  private <T> T suspend(boolean waitsForIo, Supplier<T> wait) {
    scheduler.releaseCore(waitsForIo);
    try {
      return wait.get();
    } finally {
      scheduler.acquireCore(getDeadlineNanos(), waitsForIo);
      sliceStartNanos = System.nanoTime();
    }
  }
}
