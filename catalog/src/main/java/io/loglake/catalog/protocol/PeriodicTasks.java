package io.loglake.catalog.protocol;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each task on its own thread until closed. A task that fails runs again after its interval.
 */
public final class PeriodicTasks implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTasks.class);

  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private volatile boolean isClosed;

  public void startTask(String name, Duration interval, Runnable task) {
    startTask(name, interval, RetryDelays.MIN_DELAY, task);
  }

  /** Starts a task whose own running time counts toward {@code period}. */
  public void startFixedRateTask(String name, Duration period, Runnable task) {
    startTask(
        name,
        Duration.ZERO,
        () -> {
          long endNanos = System.nanoTime() + period.toNanos();
          try {
            task.run();
          } finally {
            while (!isClosed && endNanos - System.nanoTime() > 0) {
              LockSupport.parkNanos(endNanos - System.nanoTime());
            }
          }
        });
  }

  /** Starts a task whose consecutive failures back off up to {@code maxRetryDelay}. */
  public void startTask(String name, Duration interval, Duration maxRetryDelay, Runnable task) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .name(name)
            .start(() -> runTask(name, interval, maxRetryDelay, task)));
  }

  @Override
  public void close() {
    isClosed = true;
    threads.forEach(Thread::interrupt);
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private void runTask(String name, Duration interval, Duration maxRetryDelay, Runnable task) {
    int failureCount = 0;
    while (!isClosed) {
      try {
        task.run();
        failureCount = 0;
      } catch (RuntimeException exception) {
        if (!isClosed && failureCount == 0) {
          if (exception instanceof LogLakeException known
              && known.getErrorCode() == ErrorCode.UNAVAILABLE) {
            LOGGER.info("Task {} will retry: {}", name, exception.getMessage());
          } else {
            LOGGER.warn("Task {} failed and will retry", name, exception);
          }
        }
        failureCount++;
      }
      try {
        Thread.sleep(
            failureCount > 0
                ? Comparators.max(interval, RetryDelays.computeDelay(failureCount, maxRetryDelay))
                : interval);
      } catch (InterruptedException _) {
        return;
      }
    }
  }
}
