package io.loglake.query.trace;

import java.util.function.LongSupplier;

/**
 * Divides the elapsed time of a task by the state of its drivers. The task runs while any driver
 * does, else reads while any driver does, and otherwise waits for a core. Thread-safe.
 */
public final class TaskTimer {
  private final LongSupplier clock;
  private long changeNanos;
  private boolean hasStarted;
  private int runningCount;
  private int readingCount;
  private long startNanos;
  private long queueNanos;
  private long readNanos;
  private long runNanos;

  /** The running time, summed over the drivers. */
  private long coreNanos;

  public TaskTimer(LongSupplier clock) {
    this.clock = clock;
    changeNanos = clock.getAsLong();
  }

  /** Ends {@link TaskPhase#START}. */
  public synchronized void markStarted() {
    chargeElapsedTime();
    hasStarted = true;
  }

  /** Changes the numbers of the drivers that hold a core and of those that wait for a read. */
  public synchronized void addDrivers(int runningDelta, int readingDelta) {
    chargeElapsedTime();
    runningCount += runningDelta;
    readingCount += readingDelta;
  }

  /** Returns the times until now, of a task that has used {@code cpuNanos} on all its threads. */
  public synchronized TaskTimes measureTimes(long cpuNanos) {
    chargeElapsedTime();
    long computationNanos =
        (long) (runNanos * Math.min(1, (double) cpuNanos / Math.max(1, coreNanos)));
    return new TaskTimes(
        startNanos / 1000,
        queueNanos / 1000,
        readNanos / 1000,
        (runNanos - computationNanos) / 1000,
        computationNanos / 1000);
  }

  private void chargeElapsedTime() {
    long elapsedNanos = clock.getAsLong() - changeNanos;
    changeNanos += elapsedNanos;
    coreNanos += runningCount * elapsedNanos;
    if (runningCount > 0) {
      runNanos += elapsedNanos;
    } else if (readingCount > 0) {
      readNanos += elapsedNanos;
    } else if (hasStarted) {
      queueNanos += elapsedNanos;
    } else {
      startNanos += elapsedNanos;
    }
  }
}
